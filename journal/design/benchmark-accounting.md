# What the benchmark counts

## Problem

Every speed decision rests on `sidelog bench`, so it must not flatter the system. Three things make that hard: 200
uploads in flight hold about 7 GiB, which is ten seconds of the disk; a stalled system can hide its slow requests by
never answering them; and several client machines must share 20,000 groups without breaking each other's checks.

## Goodput at the edges of the window

| Option | Error |
|---|---|
| Bytes acknowledged in the window | Too high if the uploads were nearly sent when it began; too low if they were at its end. Up to 7 GiB either way. |
| Bytes sent in the window | Counts uploads that fail, or never reach the third replica. |
| Wait for all uploads and divide by the total time | The tail runs with few uploads in flight, and adds ten seconds to every run. |
| The nodes' own payload counters | The system under test would grade itself, and catch-up copies count twice. |
| **The smaller of replicated and sent bytes** | Never too high, apart from a change in the bytes buffered on the way. Too low in short windows. |

"Replicated" is a follower read of the record's offset on every healthy replica. That read proves nothing once the
offset is truncated, because a follower can skip the payload with a snapshot, so truncation waits for it. The hold
starts when the upload's last byte is read. Starting it with the upload is simpler, but a hot group always has an upload
running, and would keep ten more seconds of files.

The price showed in the first 4 s comparison runs at 50 MiB/s, which hold about five imports: 36 MiB/s counted against
38 sent, and 41 against 46. The report shows both figures.

The first version dated an import when the benchmark had finished checking it. After a node was killed that took 2 s,
the time to notice that the node was down, and a steady 80 MiB/s showed as 27, 38 and 174. It now uses the time at which
the last healthy replica answered.

## The roofline

The first probe used 2, 4 and 16 `O_DIRECT` writers and found 990-1,120 MiB/s. A buffered probe in the same minute
reached 1,885, so the "roofline" was barely half of the disk, and efficiency would have looked almost twice as good.

| Method, with sync and unlink | MiB/s |
|---|---|
| Direct, 1 MiB writes, 2 or 64 writers | 1,120-1,430 |
| Direct, 8 or 32 MiB writes, 2 to 16 writers | 910-1,020 |
| Buffered, 8 or 16 writers | 1,780-1,990 |
| Direct, 1 MiB writes from huge pages, 2 or 8 writers | 1,380-1,960 |

My first guess, that the writes were too small or too few, was wrong. The buffer's pages made the difference, probably
because a megabyte of scattered 4 KiB pages reaches the virtual disk as 256 segments. The probe now takes the best of
the last two rows.

## Write amplification

Subtracting the small writes' cost, as measured without imports, gave an impossible 0.912 on 12 nodes with bursts. That
cost (2,914 bytes per write there) is probably mostly the rewritten last block of each WAL sync, and falls when batches
grow. The report now adds an upper bound that subtracts only the records' own bytes.

## Latency

A write is counted when it is due, and a latency is added only on success. Infinite latency is the difference, so no
code path can forget a request. The generator works through its schedule even when the client blocks it.

Its own floor, against a target that does nothing (`go test ./internal/bench/workload -bench Generator`; 32 shared
cores, two alternating runs each, p99 in ms):

| Writes/s | `GOGC=100` | `GOGC=800` |
|---|---|---|
| 20,000 | 0.47, 0.40 | 0.28, 0.46 |
| 150,000 | 0.44, 0.38 | 0.27, 0.35 |
| 2,000,000 | 5.8, 8.6 | 2.7, 3.5 |

The median is 0.06-0.08 ms at the lower rates. The collector matters only at the top rate; `bench` runs with 400.
Payloads come from a counter-based generator (7.2 GB/s on one core), so any range can be produced or checked without
storing it.

## Several clients

If every client wrote to every group, none would know which groups have an import in flight, how long a log should be,
or whether another client still needs a record that it wants to truncate. All three would need a protocol between the
clients. Instead each group has one owner, which sends that group's share of the global Zipf distribution. The sum is
the same Poisson process per group. What is lost: a hot group is fed by one client, so its writes batch better than
they would from twenty.

## Peers

Tan, dragonboat's newer log store, has a multiplexed mode that would avoid one preallocated log per group. It is in an
internal package and cannot be selected, so Tan runs with at most 48 groups. I expected dragonboat's old Pebble to
conflict with ours; the major versions are different modules, and link into one binary without trouble.
