# Fewer wake-ups and envelopes per small write

This continues [small-write-cpu.md](small-write-cpu.md).

## Account

With 5,000 writes/s per node, as on 30 machines, workers took 35% of a node's CPU, system calls 24% and Go's scheduler 14%.
Each sync woke up to eight workers for a few tasks each, and each sent its own packets. One worker instead of eight gave
the upper bound of a fix: 2.1 instead of 2.8 cores locally, and 1.7 instead of 1.9 on 30 machines (one run).

At the full load on 3 nodes, workers take 67%, with a flat profile. The checks against damage cost 1.7% there: the commit
validator's map 1.0%, and `CheckApplicable` 0.75%. Frame summaries and the recovery from panics had no sample; `runIsolated` itself had 1%.

## Results

Each row includes the earlier ones. Three alternating rounds on a separate 32-core machine. Its host withheld so much CPU
time in the first round that all variants used 455 to 492 µs at a p99 of 47 to 120 ms; the table has the other two.
Counts are sums over the cluster, per write.

| 6 nodes, 4,000 groups, 30,000 writes/s, 4 s | CPU, µs | Write calls | Acknowledgements | Announcements | p99, ms |
|---|---|---|---|---|---|
| Before | 554, 521 | 4.85, 4.35 | 1.91, 1.91 | 0.98, 1.00 | 5.0, 5.9 |
| b3c8ea6: worker pool | 428, 420 | 3.33, 3.19 | 1.88, 1.89 | 0.98, 0.98 | 5.2, 4.9 |
| 9842074 and 548e0e8: fewer envelopes | 418, 424 | 3.21, 2.85 | 1.69, 1.65 | 0.70, 0.71 | 4.9, 5.8 |
| 08873c9: four entries in flight | 376, 410 | 2.83, 3.26 | 1.69, 1.69 | 0.70, 0.70 | 4.6, 5.0 |

- **The pool** saves a fifth of the CPU time here. It keeps eight Sets, but wakes another goroutine only for each 32 pending
  tasks. A worker that blocked delayed the others until that much was pending, or until the next tick; see the review.
- **No prompt announcements from a busy worker** removes 28% of the announcements, and **one acknowledgement per group and
  sync** 11 to 17% of the acknowledgements. Their CPU gain is within the noise. Both only omit messages, so they need no new frame.

At the full load only the third round was nearly undisturbed: e5d310c used 6.2 cores per node at a p99 of 14.5 ms, and 548e0e8
5.6 cores at 24.8 ms. The host withheld 0.4 vCPU-seconds from the first, and 92 from the series of the second. The other
rounds had a p99 above 300 ms for both. **The goals of 2.5 cores and of half the CPU are missed, and no gain in the tail is shown.**
The cause remains the cost of an entry on a cold replica. Most of its allocations are inside the Raft library.

## Removed

| Design | Commits | Result |
|---|---|---|
| Small proposals wait while four entries are in flight | 08873c9, 1925cc7 | 0 to 3% fewer entries. I had expected 18%. |
| Reuse of producer results, the proposal message and short slices | 6053f52, 07eae44 | 202 instead of 215 allocations, but 18.4 to 19.6 instead of 18.0 to 18.1 CPU-seconds in `BenchmarkAppend` |
| The transport's coalescer and the client's pacing by latency | b39a132, 543608e | Without both, on 30 machines (one run): the same CPU, 19,700 instead of 13,300 packets/s, 935 instead of 956 MiB/s, a p99 of 53 instead of 63 ms |

The client's shared period stays. It had a gain of its own on 12 local nodes.

## Not built

- **A committer that only writes and syncs.** Applying the batch and indexing the frame take 1.4 to 2.9% of a node's CPU. Overlapping
  them with the next sync would add a hand-off to every write.
- **One acknowledgement frame for all groups of a sync.** The pool already merges their packets, and the library needs one
  message for each group anyway.

## Review

- **A blocked turn delayed the other workers by up to 100 ms**, and also held the frames of turns that had already finished.
  Tests on virtual time show both. A worker does read the disk: the unapplied entries after a restart, for example. A cost in tasks
  cannot predict that, so marking more tasks as long would miss cases. A timer now adds a goroutine and flushes the outbox after 2 ms.
  It starts only when something waits and is never stopped, so it expires at most 500 times a second. Several workers that block
  add 2 ms each. Its CPU cost was not measured, and the table above precedes it.
- **Merged acknowledgements** are sound. The held message is the library's own and keeps its term, and it is sent before the next
  Ready changes the log. The outbox adds only a delay, and the stamp is still read after it (I7). Two tests were missing: that the
  last acknowledgement frees the library's whole window, and an overwrite that arrives while one is held.
- **`TestDamagedMainStoreKeepsSideFiles/corrupt_WAL`** failed in 14 of 400 runs, and the test was wrong. Its flush raced with the
  first commit to the segment log. If the checkpoint reached a table, frames and a summary replaced all that the test had damaged,
  and the store rightly survived. Each order now has its own test.
  A second reader found dceb762 as strict: the damage and the assertions are unchanged. Both tests passed 100 runs.

## A node that never closed

One test run hung in `Node.Close`, with one worker idle and not stopped. A turn checked the node's context, the node then stopped
and posted its last tick, and the turn took that tick as an ordinary one. A turn now checks the context again at its end.
