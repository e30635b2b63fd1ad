# Alternative import designs

Commit ee3be18 adds every design below behind an `X_*` environment variable, and commit e34689d removes them again.

## Method

`sidelog bench --small-only 1s --disk-probe 0` with a window of 3 to 7 s: 3 nodes, 200 imports of 8-64 MiB in flight and
20,000 small writes/s, on an otherwise idle 32-core VM with one ext4 disk. The variants of one table ran in turn, in
rounds. Each cell lists the rounds in order. The disk slowed by a third during some series, so compare within a round.

## The plain design

`X_PLAIN=1 X_THRESHOLD_KIB=9999999 GOGC=100`: the leader buffers the whole payload and proposes it inside a Raft entry.
Each replica writes it to a file through the page cache when it stores the entry, with one unscheduled `fsync` per file
and all pending files at once, then syncs the directory and commits. The byte limits on proposals and queues are lifted.

It differs from the textbook design in ways that favor it:

- Failure detection still has its own connection, so the storm causes **no elections** here. With heartbeats behind the
  payloads it probably would.
- Groups without a file still skip the wait for the files, and one directory sync serves many.
- It has no checksums and no recovery. The runs had no readers, and imports of at most 63 MiB to fit a frame.

`X_UNSCHEDULED=1 X_NO_SPARES=1 X_WHOLE_UNLINKS=1` is the step between the two: payloads are staged outside Raft, but all
200 at once, through the page cache, with one unscheduled `fsync` each.

| Design | Imports | Goodput, MiB/s | p99, ms | RSS, MiB |
|---|---|---|---|---|
| Plain, one run | paced to 50 MiB/s | 50 | 189 | 636 |
| Plain, one run | 16 in flight | 674 | 811 | 3,408 |
| Plain, one run of 15 s | 200 in flight | 2 | over half time out at 5 s | 17,516 |
| Staged, unscheduled | 200 in flight | 55, 0, 2 | over half time out at 5 s | 472, 428, 400 |
| Default | 200 in flight | 805, 789, 510 | 13, 13, 15 | 429, 428, 426 |

The plain design misses the latency bound at 50 MiB/s, because every small write to that peer queues behind a 36 MiB
message. Taking payloads out of Raft is not enough: with 200 unscheduled files the WAL waits behind gigabytes.

## Direct against paced buffered writes

`X_BUFFERED=1` writes each chunk to the page cache and waits for `sync_file_range`, inside the same scheduler slot.

| | Goodput, MiB/s | p99, ms |
|---|---|---|
| `O_DIRECT` | 938, 788, 677 | 15, 14, 14 |
| Buffered | 485, 525, 474 | 15, 15, 18 |

Buffered writes lose a third or more at the same latency and CPU. Probably the copy, and the 4 KiB pages that reach the
device as separate segments, both lengthen the slot. They stay as the fallback for file systems without `O_DIRECT`.

## Fixed against adaptive bound on bytes in flight

| 3 nodes | Goodput, MiB/s | p99, ms |
|---|---|---|
| Adaptive, 3 ms of queue delay | 938, 788, 677 | 15, 14, 14 |
| Adaptive, 5 ms (`X_DELAY_US`) | 923, 811, 728 | 21, 19, 21 |
| Adaptive, steps in proportion to the error (`X_PROPORTIONAL`) | 830, 762, 628 | 17, 16, 16 |
| 1 MiB (`X_LIMIT_KIB`) | 774, 692, 642 | 13, 19, 20 |
| 2 MiB | 813, 809, 637 | 37, 25, 42 |
| 8 MiB | 945, 839, 856 | 107, 165, 131 |

| 12 nodes, one run | Goodput, MiB/s | p99, ms |
|---|---|---|
| Adaptive | 499 | 18 |
| 1 MiB | 726 | 71 |

1 MiB is the only fixed bound that holds for 3 nodes, and it fails for 12. I expected a longer permitted delay to buy
much of the gap to the roofline. It buys 3%: even with 8 MiB in flight per node the disk gives only 1 to 26% more, so with 3
nodes the device is already busy nearly all the time.

## Chain against fan-out

`X_CHAIN=1` sends to one follower, which forwards to the next. It handles no failure.

| | Goodput, MiB/s | p99, ms |
|---|---|---|
| Fan-out | 805, 789, 510 | 13, 13, 15 |
| Chain | 681, 753, 492 | 15, 14, 15 |

A chain halves one leader's egress, but with leaders spread evenly every node sends the same total either way. It would
help only a single hot group on a slow network, which loopback cannot show. Against that, one slow follower would stall
those behind it, and a failure would need the chain to be rebuilt in mid-upload.

## One sync per file against shared syncs

`X_SHARED_SYNCS=1` replaces each file's `fsync` with a `syncfs` that all waiting files share.

| Files | Sync | Goodput, MiB/s | p99, ms | Write amplification |
|---|---|---|---|---|
| 8-64 MiB | Per file | 805, 789, 510 | 13, 13, 15 | 1.00 |
| 8-64 MiB | Shared | 688, 781, 580 | 14, 15, 15 | 0.99 |
| 256 KiB | Per file, 32 at once | 380, 365 | 26, 24 | 1.02 |
| 256 KiB | Shared | 308, 385 | 30, 23 | 1.10 |

There is no gain. After direct writes a file's sync has almost nothing left to write, and the kernel merges concurrent
cache flushes. `syncfs` also writes back other files, and cannot say which file an error belongs to.

The sync did cost something while it held a scheduler slot (`X_SYNC_IN_SLOT=1`), since its round trips kept the next
chunk from the device: 816, 727 and 549 MiB/s against 938, 788 and 677. About 50 MiB/s of each difference is the disk's drift.

## The sideload threshold

200 uploads of one size in flight, stored inline or in side files (`X_THRESHOLD_KIB`):

| Size | Storage | Goodput, MiB/s | p99, ms | Write amplification |
|---|---|---|---|---|
| 64 KiB | Inline (default) | 110, 132 | 412, 324 | 2.5, 2.7 |
| 64 KiB | Side file | 136, 131 | 17, 17 | 1.02 |
| 256 KiB | Inline | 148, 157 | 946, 762 | 2.3, 2.2 |
| 256 KiB | Side file (default; 32 syncs at once) | 380, 365 | 26, 24 | 1.02 |
| 1 MiB | Inline | 78, 88 | 4,915, 3,818 | 3.2, 3.0 |
| 1 MiB | Side file (default) | 686, 596 | 14, 14 | 1.00 |

A higher threshold is clearly worse. I expected inline storage to win at 64 KiB, but throughput is already equal there,
and only side files protect other writes: inline bytes share the WAL and the Raft connection, and nothing paces them.

The threshold stays at 256 KiB, as a judgment rather than a clear win. A side file costs a stream, an inode and three
syncs in sequence instead of one, and appends below the threshold are batched and pipelined within a group. The price
is that an unpaced flood of records just below the threshold breaks the latency bound. A lower threshold for bulk
imports alone is the next thing to try.
