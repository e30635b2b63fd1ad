#!/bin/bash
# Runs the overloads of journal/design/overload.md at once. $1 is the variant: none, or small to shed small calls too.
export SHED=$1 TMPDIR=/dev/shm
run() { name=$1; shift; echo "$name $(timeout 70 ./loadbench -binary ./sidelog "$@" 2>&1 | tail -1 | cut -c1-260)"; }
{
cpu="-cores 1 -one -overload 3 -warm-up 1s -seconds 30 -window 10 -check"
disk="-cores 3 -one -groups 60 -clients 8 -sync-delay 50ms -overload 3 -warm-up 2s -seconds 30 -window 10 -check"
run unary16k $disk -mode unary -size 16000 -callers 2048 &
run http16k $disk -mode http -size 16000 -callers 2048 &
run unary100 $cpu -mode unary -groups 60 -clients 16 -callers 4096 &
if [ $1 = none ]; then
  run stream100 $cpu -mode stream -groups 3000 -clients 4 -callers 60000 &
  run stream4k $cpu -mode stream -groups 60 -clients 4 -callers 8000 -size 4000 &
else
  run unary64k $disk -sync-delay 5ms -mode unary -size 64000 -callers 512 &
  (for SHED in none all tap; do run cost-$SHED -cores 1 -one -groups 60 -clients 16 -callers 1024 -mode unary -seconds 6 -window 6; done
  for SHED in none all; do run httpcost-$SHED -cores 1 -one -groups 60 -clients 16 -callers 512 -mode http -seconds 6 -window 6; done) &
fi
wait
} | sort
