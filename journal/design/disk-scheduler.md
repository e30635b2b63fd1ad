# Disk scheduler

## Problem

A WAL sync waits in the device's queue behind all bulk writes in flight. With 96 concurrent 32 MiB files and a bound
of 64 MiB per store, WAL commit p99 was 1.0 s with 3 stores on one disk and 1.9 s with 12. Nodes on one disk add up
their queue depths, so no fixed bound suits both.

## Design

- Chunks are written with `O_DIRECT` into a file sized by `fallocate`. The final partial block goes through the page
  cache, so the file needs no padding and a shared chunk is never modified.
- Every bulk operation takes a slot. Classes share the bound by weighted fair queueing: file syncs, quorum-blocking
  fetches, Pebble tables and unlinks 64 each, imports and client reads 8 each, catch-up 4, verification 1.
- Older and small uploads go first, by at most 1 s. Without that cap a healthy follower would look stalled to the
  leader of a new upload. Unlinks bypass the scheduler after 5 s.
- Every 50 ms the bound rises by 128 KiB, or falls by 15 to 50% if the time-weighted WAL sync latency exceeds
  baseline + max(3 ms, baseline / 2).
- Below one chunk the bound becomes a duty cycle, down to 1/16. Smaller writes were not tried.

## Fixed against adaptive bound

`BenchmarkSharedDisk`: 96 concurrent 32 MiB files that are staged, linked and released, and one open-loop WAL commit
per millisecond and store, timed from its intended start. Each run is 4 s, of which 3 s count. The machine is a
32-core VM with one ext4 disk (no journal, `discard`), shared with other work, so these are first figures.

Load average 8 to 12. Four plain `O_DIRECT` writers reached 1,163, 1,261 and 1,211 MiB/s before, between and after.

| Stores | Bound | MiB/s, two runs | Of roofline | Commit p99, ms |
|---|---|---|---|---|
| 3 | adaptive | 943, 1,066 | 78%, 88% | 14, 13 |
| 3 | 1 MiB | 1,233, 1,270 | 102%, 105% | 32, 21 |
| 12 | adaptive | 906, 948 | 75%, 78% | 22, 19 |
| 12 | 1 MiB | 1,279, 1,201 | 106%, 99% | 95, 127 |

An earlier single run, during which the load average rose to 66 and the roofline fell from 1,639 MiB/s (4 writers) to
766 (2 writers):

| Bound | 3 stores: MiB/s, p99 ms | 12 stores: MiB/s, p99 ms |
|---|---|---|
| adaptive, first baseline rule | 1,244, 13 | 774, 33 |
| 1 MiB | 1,355, 19 | 798, 153 |
| 4 MiB | 1,452, 71 | 872, 460 |
| 64 MiB | 1,351, 997 | 1,040, 1,857 |

One chunk per node is already too much for 12 nodes, so the duty cycle is needed. The adaptive bound gives up 12 to
25% of the bandwidth. `allowedQueueDelay` sets that trade and has not been tuned.

## The baseline: a wrong guess

The baseline keeps an inherently slow WAL from starving imports. The first rule raised it while the bound was at its
floor, on the theory that the latency then cannot be this node's doing. It is the neighbours' doing: a node at the
floor adopts their queue delay, aims 3 ms higher and pushes them to the floor in turn. A decay of 4% per second did
not stop this (commit 4a60c40).

Nodes that share a disk also share a wall clock. Busy nodes now pause bulk I/O for the first 40 ms of every 2 s and
take the baseline from the syncs in that window. It costs 2% of the bandwidth and needs no communication.

`TestControllerOnASharedDisk`, a FIFO disk model under virtual time; utilization and WAL sync p99:

| Scenario | Raise at the floor | Clock-aligned probe |
|---|---|---|
| 1 node, 1,000 MiB/s | 1.00, 3.5 ms | 0.98, 4.4 ms |
| 3 nodes | 1.00, 15 ms | 0.98, 5.1 ms |
| 12 nodes | 1.00, 57 ms | 0.95, 7.0 ms |
| 1 node, 250 MiB/s | 0.82, 4.4 ms | 0.98, 7.9 ms |
| WAL slows to 20-60 ms | 0.88, 63 ms | 0.99, 74 ms |
| 3 nodes after a 2 s disturbance | 1.00, 11 ms | 0.98, 5.2 ms |

## Bursts of 256 KiB files

One store reaches 115 to 245 MiB/s (460 to 980 files/s), three reach 485, and one on tmpfs reaches 1,444. The bound
is not the limit: a fixed 64 MiB gave 141 MiB/s. An execution trace showed 89% of system call time in `rename`, `lstat`
and `open`, which share the directory's inode lock, and 1% in `pwrite`. The unlinker was busy all the time and ended
1.6 s behind.

Creates now queue in the process and hold no slot, so a rename on the commit path competes with one create instead of
dozens. That did not raise this benchmark's throughput (before: 244, 166, 136 MiB/s; after: 153, 197, 115), in which 96
goroutines also call `Link` separately. Wrong guess: that creates are slow after many recent unlinks; alone they take
45 us. Several side directories are the next option to measure.

## Later measurements

The tables above come from a loaded machine and from the store alone. [import-alternatives](import-alternatives.md)
repeats fixed against adaptive on the whole system and tunes `allowedQueueDelay`; the sync of a directly written file
no longer takes a slot. [side-file-throughput](side-file-throughput.md) revisits unlinks and bursts of small files.
[admission](admission.md) adds inline bytes, raises the weight of client reads, and accounts for the disk.
