# Catch-up of many groups

A node that had missed one record in each of 100,000 groups needed minutes with e5d310c, and 10 s with 99022a9.

The test: 3 local nodes, 100,000 groups. One node is killed, each group gets 256 B, and the node restarts under 500 small
writes/s and 64 MiB/s of imports. The time runs from the restart, whose recovery takes about 3.5 s, until `status` shows at
most 250 under-replicated groups. **One run each, at a load average of 70 to 130 on 32 cores.**

| Build | Time | Small writes meanwhile: p50, p99 | p99 before |
|---|---|---|---|
| 99022a9 | Unknown: its status showed no lag at 5.4 s | 3.9, 1,468 ms | 46 ms |
| Before dd085f8; the disk charge was already one block | 22.8 s | 22, 1,333 ms | 48 ms |
| dd085f8: batched pieces, no ticks while waiting, limited heartbeats | 9.7 s | 6.5, 650 ms | 46 ms |
| 11776b2: gradual wake-up, spread sweep | 12.1 s | 3.3, 49 ms | 30 ms |
| 1432e08, paged listing, with the [worker pool](worker-pool.md) | 10.9 s; 10.1 s | 2.4, 98 ms; 3.8, 36 ms | 16 ms; 13 ms |

## What each step found

- **Reads.** The charges were not the only limit. A peer had four reads at a time, and each made a round trip through the
  scheduler and a worker. A read now takes up to 64 small pieces. It stops after 256 KiB of real bytes and returns the rest to
  the queue, because a piece's estimate is only the log's mean.
- **Heartbeats.** A late follower got one in every tick, and each response triggers a probe. Beyond 32 per worker and tick,
  a follower whose store answers in other groups now gets one a second. A silent store is not limited, since Raft's check of the
  quorum counts ticks. Starved runs at 150,000 writes/s: e5d310c sent 0.13 per write at a p50 of 38 ms, and collapsed once with
  3.4 per write. With the limit there were 0.06 to 0.10 at a p50 of 83 to 146 ms. The runs were not equally starved.
- **The wake-up.** I had guessed that the tail came from the pieces. Most of it came from all groups resuming contact in one
  tick. Leaders now wake 128 idle groups per worker and tick. The restarted node would campaign in the others, so it holds its
  campaigns while wakes keep arriving.
- **Status reports.** A log of slow tasks showed that listing all replicas stopped each worker for 24 to 100 ms, once a second
  while health changed. It now takes 256 replicas per task.

## What remains

The p99 is still above 25 ms. In the last run, 61 of 102 slow writes started in the first 0.9 s after the node was ready, and 32 in
one event 3 s later. Each store event still visits all of a worker's replicas in one task, which took up to 21 ms, and a
restart causes several. That is the next candidate. No run was made on a quiet machine.

## Paged visits (4fd2dbb, removed in f699dba, and restored)

Store events, ticks, the sweep, handovers and all listings visited 256 replicas per turn. `BenchmarkManyGroupsCatchUp` has 2,000 small
writes/s and no imports. Each cell is one run's p99 in ms during the catch-up, with the p99 before it.

| | Shared machine, different loads | Raised priority | That, alternating 4fd2dbb and f699dba |
|---|---|---|---|
| Without paging | 41 (36) | 20 (11) | 133 (7), 78 (68) |
| With paging | 103 (58), 69 (20) | 140 (9) | 22 (103), 61 (160) |

It was removed on the first two columns, whose paged builds had other changes too. The third came later, and shows that the runs
vary too much to rank the designs. A quiet machine must decide. With paging, the
turns that took most CPU time, 16 to 51 ms, mostly held hundreds to thousands of envelopes in the first second after the restart.
That burst is the next candidate.

## The burst was pre-votes

The restarted node's campaigns are due 0.6 s after it loads its replicas, and its peers reached it only about then. If no wake had
arrived yet, it campaigned in all groups at once. A Set now starts 128 first campaigns per tick, and 4 more for each that wins, so a
restart of the whole cluster stays fast.

The p99 in ms during the catch-up, on a separate machine with 12 threads per node:

| | Without paging | With paging |
|---|---|---|
| Unlimited campaigns | 33, 41 | 28 |
| Limited campaigns | 29, 22, 41 | **13, 20** |

Both are kept. Five more runs lost 3 to 13 cores to the host, had p99s of up to 17 s, and rank nothing. The benchmark has no imports.

The remaining slow writes come mostly in the first 1.5 s of the other node's recovery, before it sends anything. Several workers of one process
then stop together for 30 to 70 ms, in allocations. I suspect page faults of the shared virtual machine, but did not show it.

## Review

- **`TestSnapshotTrafficFollowsTheMissingKeys`** found a fault of the transport that e5d310c has too. The guesses were pings,
  degradation reports and repeated fetches. A trace of the bytes showed liveness handshakes with rising session IDs at one instant.
  A store without a session dials when it accepts one, so two such stores prompted each other until a dialer's goroutine ran.
  Prompted dials are now 20 ms apart. The largest count fell from 49,137 bytes (240 runs) to 6,075 (300 runs).
- **The meta group's campaign** after a restart waited while other groups' wakes arrived, although its leader is never queued. It no
  longer does. A data group whose voters have all restarted still waits until the other nodes' queues are empty.
- The pieces of one read are read in sequence, so a read that stalls on a bad sector delays up to 63 other groups of that peer and
  class. That was not tested or changed.
- Reading found no lost wake-up in the unticked groups, the wake queue, the sweep or the listing.
