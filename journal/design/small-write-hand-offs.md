# Hand-offs, entries and collections per small write

This continues [worker-pool.md](worker-pool.md). The load is `sidelog bench --groups 20000 --small-rate 150000
--imports-in-flight 0` on 3 local nodes. The goal was 2.5 cores per node, or 50 µs per write for the cluster. **It is missed.**

## Account

A CPU profile of one node for 4 s: 5.6 cores, 6.7 million allocations and 560 MB a second.

| Part | Share | Of that |
|---|---|---|
| Workers | 55% | The library's `Step`, `Ready`, `HasReady` and `Propose` are about 24 points. No function has more than 1.6 points of its own. |
| Committer | 10% | The write call 5.1, the sync 2.2, encoding 1.2, Pebble and the index 1.1, validation 0.2 |
| Go scheduler | 6% | |
| Collector and sweeper | 7% | Allocation is another 11%, spread over all rows. The library makes about 60% of the objects. |
| Peer connections | 7% | |
| Append streams, subscriptions, gRPC | 13% | |

The workers' samples lie on the first access to each structure. They wait for memory, and do not compute.

## Results

Six runs in alternation, in which the machine ran little else. CPU time and allocations are sums over the nodes, per write,
from 6 s of each run. Each row includes the earlier ones.

| Variant | CPU, µs | Allocations | Bytes | Collections | p50, p99 (ms) | RSS, MiB |
|---|---|---|---|---|---|---|
| Before | 123 | 140 | 10,180 | 17 | 4.8, 18.2 | 900 |
| 14ed0a2, 0fc8953, e03d247, and `GOGC=2000` (0a8d8ce) | 123, 124 | 134, 133 | 9,400, 9,360 | 4, 6 | 4.8, 20.1; 4.9, 19.5 | 1,960 |
| One entry per millisecond and group (7df8b80) | 119 | 126 | 8,950 | 3 | 5.2, 22.5 | 1,960 |
| The same with 2 ms | 120 | 120 | 8,620 | 3 | 5.2, 18.6 | 1,960 |

The sixth run, of the third row, was disturbed: 94 µs at a p99 of 85 ms. A starved node batches by itself.

## Kept

These three save 5% of the allocations and 8% of the bytes. They were timed together, and **show no gain in CPU time or latency**.

- **One hand-off per worker and sync** (14ed0a2). The committer used to lock a worker's inbox for each write, and the first of
  them woke the worker. Now one turn completes all of them, so their acknowledgements to a peer share a frame.
  A closure (1.5% of the profile's allocations) and a map entry per write are gone.
- **Completed writes are reused** (0fc8953). They were 5.4% of the allocated bytes.
- **One response object instead of two** (e03d247): 0.7% of the allocations.

An import whose followers lacked an earlier payload polled its leader every 20 ms. The leader now holds the refusal until the
acknowledgement that makes a retry succeed, or until its next tick (cb9c79d). That was not timed. A small write polls nowhere.

## Removed

| Design | Commits | Result |
|---|---|---|
| `GOGC=2000` above 96 MiB of live heap, so that only the soft limit starts a collection | 0a8d8ce, 3779a4b | A third of the collections, twice the RSS, and the same CPU time and p99. I had expected 4% and a lower tail. |
| On a busy worker, small writes wait until their group's last entry is answered or 1 ms old | 7df8b80, 1cc0c74 | 4% less CPU time, 0.4 ms more at the median, and no lower tail. |

For the second I had expected 30% fewer entries, from a sampled profile that suggested 0.85 entries per write. On virtual
time with turns of 0.4 ms, it gave 0.65 instead of 0.71. The turns batch most of what a millisecond can.

## Not built

- **A committer that only writes and syncs.** Encoding, validating and indexing take 14% of its time, and the write call 29%.
  Seven tenths of that call allocate the page cache of new segments. A second goroutine could take only the 14%,
  and would add two hand-offs.
- **A new frame for acknowledgements.** With the change above, it would save only bytes: the library needs a message for each group.
- **Fewer commit announcements.** Appends already carry the commit index. What remains goes at a tick, in shared frames, to groups
  that had no later append, and at once to followers with readers. Stepping them is 0.9% of a node's CPU, and sending them 0.5%.
- **Fewer allocations in the Go client.** Its profile is system calls (30%) and the scheduler (19%); allocation is 7%.

## Leads

One run each, beside other work. Allocations per write show how much a run batched, so only rows with about 133 compare with
the 102 to 104 µs of user time in the runs above.

| Prototype | User, system time (µs) | Allocations | p50, p99 (ms) |
|---|---|---|---|
| The heap in huge pages: `MADV_HUGEPAGE` and `MADV_COLLAPSE` on its mappings every second | 88, 21 | 133 | 4.4, 84 |
| That, with a `GOGC` that leaves collections to the soft limit | 84, 35 | 132 | 4.5, 44 |
| Profile-guided optimization of the code before these changes | 93, 18 | 134 | 5.9, 29 |
| Four workers, each on its own locked thread that sleeps on a futex | 77, 17 | 104 | 14.5, 93 |

**Huge pages save about 15% of the user time**, which fits workers that wait for memory. `MADV_HUGEPAGE` alone, every 100 ms,
put only 50 to 66 MiB of the heap in huge pages, which may explain why earlier attempts showed nothing. It is not in the product:
the tail was worse, for an unknown reason, and its effect on an idle node's RSS and on the memory budget was not measured.
The last row, four workers in the pool and `GOMAXPROCS=12` were too disturbed to show anything.

## On a quiet machine

Three rounds of 6 s. The columns are the p99 in ms and the cores per node.

| Variant | p99 | Cores |
|---|---|---|
| Before the three kept changes | 10.9, 10.5, 12.1 | 5.9, 5.7, 5.8 |
| With them; the following rows add one change each | 14.5, 12.0, 10.8 | 5.8, 5.8, 5.7 |
| Collections only at the soft limit (twice the RSS) | 14.5, 10.6, 10.8 | 5.9, 5.7, 5.7 |
| Huge pages | 10.0, 10.5, 10.6 | 5.4, 5.3, 5.4 |
| Four workers in the pool | 17.5, 16.1, 13.7 | 5.6, 5.5, 5.5 |
| Four workers on locked threads | 13.4, 13.1, 12.9 | 5.9, 5.7, 5.9 |
| Profile-guided optimization | 12.3, 9.9, 10.4 | 5.9, 5.6, 5.7 |
| **`GOMAXPROCS=12`** instead of 32 | **7.3, 7.5, 7.6** | 6.0, 5.9, 6.0 |

**A node now runs on at most 12 threads by default.** Two further pairs gave 8.5 against 19.1 ms, and 7.2 against 13.1. One run
with 16 gave 9.3, and one with 8 gave 12.0.

The likely cause is the collector. With 32, a cycle marks for 13 to 24 ms on 8 dedicated threads and about 6 idle ones, on a machine
with 8 to 12 idle cores. With 12, it marks for 29 to 65 ms on 3 and about 2. Idle workers alone do not explain it: a runtime
patched to start none gave 10.5 and 12.0 ms. A run without any collection was useless (311 ms), because it touched new memory all the time.

| One run each | 32 | 12 |
|---|---|---|
| Peak small writes, 200 groups | 1,287,000/s | 1,280,000/s |
| Imports with TLS and read-back, unpaced | 662 MiB/s | 699 MiB/s |
| The full load's first 20 s | 544 to 616 MiB/s, p99 22 to 30 ms | 583 to 635 MiB/s, p99 20 to 21 ms |

No measured load uses more than 6.5 cores per node. A node that needs more than 12 needs `--max-procs`.

Huge pages stay out: with 12 threads, the prototype's p99 was 23 and 129 ms. So does profile-guided optimization, whose 2% does not pay for a stored profile.
