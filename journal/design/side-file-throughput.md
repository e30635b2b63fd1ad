# Side-file throughput

## Problem

The first complete version reached far less than the disk's bandwidth. The disk is a virtual device with one FIFO queue,
under ext4 with `discard`. A small C program that writes 32 MiB files with `O_DIRECT` showed what its time goes to
(1.5 s each):

| Writers | Beside them | MiB/s | WAL sync p50, p99 |
|---|---|---|---|
| None | 1 WAL | | 0.14, 0.34 ms |
| 2, unlinking | | 1,195 | |
| 2, keeping their files | | 2,049 | |
| 2, overwriting | | 3,222 | |
| 2, overwriting 2 GiB | 3 WALs | 2,931 | 1.6, 3.6 ms |
| 4, overwriting 2 GiB | 3 WALs | 2,435 | 4.8, 8.1 ms |

Allocating and freeing blocks cost more than writing them, and a WAL sync passes through the queue at least twice. So
there are three rooflines, and `sidelog bench` divides by the highest.

## Changes

Each is switched off in turn at commit ee3be18, with the method of [import-alternatives](import-alternatives.md).

| Variant | Goodput, MiB/s | p99, ms |
|---|---|---|
| All three | 805, 789, 510 | 13, 13, 15 |
| Without huge pages (`X_SMALL_PAGES`) | 663, 704, 630 | 16, 14, 20 |
| Without spare files (`X_NO_SPARES`) | 501, 400, 305 | 18, 17, 17 |
| Without spare files and stepwise freeing (`X_WHOLE_UNLINKS` too) | 380, 186, 278 | 30, 28, 26 |

**Spare files** gain 60 to 97%. A released file stays for 4 s while uploads run, and the next upload of a similar size
renames and overwrites it. The length of the retention does not matter, only that files are released while others
arrive. A time of 12 s was tried for 12 nodes, each of which finishes only three files per second, and dropped because
truncated files must be gone within 10 s.

**Stepwise freeing** is what keeps the path without spares inside the latency bound. Unlinking a 64 MiB file discards
it in one request, which holds the queue for about 13 ms. The controller then blames the imports and cuts them too.
Truncating 4 MiB per scheduler slot gains 10 to 115% and takes a third off the p99.

**Huge pages** gained 21% and 12%, and lost 19% in the round in which the disk slowed down. A chunk in one huge page
reaches the device as one segment instead of 256. The pages are outside the Go heap, so the collector's limit subtracts them.

All changes together, against the tag `baseline` in alternating 10 s runs: 842, 697 and 740 MiB/s at a p99 of 15 ms,
against 352, 269 and 258 at 34 to 40 ms. The limiter for volumes with a quota costs nothing on this disk: 820, 780 and 683 without it.

## Not taken

- **Stepwise freeing during recovery.** A restarted node unlinks its staged files and spares whole, and I blamed that
  for a p99 of 162 ms on its neighbors. That run's host had withheld CPU. On a quiet one the p99 was 24 ms as it is and
  18 ms in steps, with a restart 0.2 s longer (one run each), against a target of 100 ms.
- **Several side directories** for bursts of small files. The 460 to 980 files/s of
  [disk-scheduler](disk-scheduler.md) were measured on an overloaded machine and before spare files. The whole system
  now stores about 1,500 files of 256 KiB per second on each of three nodes, and 2,100 of 64 KiB.

## A host that withholds CPU

In one series the VM's host withheld 6 to 13 of its cores. Small writes then missed the bound without any imports (p99
of 114 to 448 ms), and the controller cut imports to 10-200 MiB/s for up to 20 s, which did not help them. The 60 s main job
gave 476 MiB/s at a p99 of 119 ms. The baseline probe sees only 28 ms in every 2 s, so it misses most such stalls.

## The fall after 13 GiB without truncation

Imports without truncation fell from about 880 to 87 MiB/s after 5 s. The quota limiter was the suspect, but three alternating
20 s runs gave 206, 205 and 209 MiB/s with it, and 197, 201 and 210 without. Four plain `O_DIRECT` writers, with no sidelog
running, fell at the same point from 4,500 to 395 MiB/s in both of two runs. It is the virtual disk, probably its host's write
cache. The benchmark's probes are too short to reach that point.
