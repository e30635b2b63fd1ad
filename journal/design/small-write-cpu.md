# CPU per small write, outside the main store

This continues [small-write-path.md](small-write-path.md). The load is `sidelog bench --groups 20000 --small-rate 150000
--imports-in-flight 0` unless stated. The goal was 2.5 cores per node, from 6.6.

**The machines were not quiet.** The local one had a load average of 40 to 130 on 32 cores. On the separate one, the host
withheld 113 to 426 vCPU-seconds in runs of 25 to 50 s. A starved node batches by itself: the unchanged code used 1.8 cores at a
p50 of 1.9 s, and 4.1 cores at 11 ms. So cores per node mean nothing without the latency beside them.

## Account

`perf record -e cpu-clock -g` of one node for 4 s, kernel included, on tmpfs, with Pebble as the main store and `GOGC=400`.
The node used 3.42 cores of user and 0.63 of system time, or 27 µs per write. It made 28,000 write calls, 7,800 voluntary
context switches and 12,000 page faults a second. Each sample counts for one row.

| Part | Share | µs per write and node | Share on 12 nodes, with rounds and prefetch |
|---|---|---|---|
| Workers, our code | 29.5% | 8.0 | 28.0% |
| Workers, inside the Raft library | 24.3% | 6.6 | 12.0% |
| Main store | 18.1% | 4.9 | 17.0% |
| Peer connections | 9.8% | 2.6 | 21.0% |
| Go scheduler: spinning, parking | 6.8% | 1.8 | 15.9% |
| Garbage collector | 6.4% | 1.7 | 2.2% |
| gRPC and decoding of requests | 3.0% | 0.8 | 3.1% |
| Tailing readers | 1.7% | 0.5 | none on this node |

- Allocation is 9.8%, spread over those rows. A node allocates about 1.6 KB per write, a quarter of it in the library.
- The client and the generator used 2.5 cores: a third in the generator's goroutines, a sixth in the scheduler.
- The fixes of issue 10 are cheap: `checkEnvelope` 0.2%, time bounds 0.7%, `CheckKnownFields` 0.8% (the entry's first
  cache miss), lag tracking 0.8%, `WithProgress` about 1%. None was changed, except that the count of voters no longer follows the
  descriptor's pointers (0.7% of a profile).
- `replica.BenchmarkAppend` isolates the workers. Three replicas spend 22 µs and 116 allocations on a request with 200 groups,
  and 69 µs and 210 allocations with 20,000 uniformly loaded ones.
- The workers' profile is flat. Each replica needs two Ready cycles per entry, which is the library's minimum.

Roofline: with Zipf(1.1) over 20,000 groups, a window of 1, 2, 4 and 10 ms holds about 0.61, 0.55, 0.48 and 0.41 distinct groups
per write (computed). At 23 µs per cold entry and replica, the workers alone need 1.9 cores at 2 ms. Batching cannot lower that
much. What it can remove is packets and wake-ups.

## Rounds: removed

Commits b1e656a and 8565768 ran the workers of a node with more than 32 pending appends in rounds of up to 2 ms. The commit
"Remove the workers' rounds" took them out again, with the tests that are named below.

| Question | Options | Choice |
|---|---|---|
| Signal | The rate of tasks, or pending appends | Pending appends. A rate threshold would hold 64 callers that wait for each response at that rate. |
| Output | Each worker sends its own, or the round's last worker sends all | The last. Aligned turns alone still made 22,000 to 28,000 write calls a second. |
| A stuck worker | Wait for it, or skip it | The next round's end flushes the others (`TestStuckWorkerDoesNotHoldTheOutputOfItsRound`). |
| Peak load | Always wait, or not after a long turn | Not after a turn that took a period. |

My first version made follower reads wait too. A subscription reads its groups one after the other, so it would have got 500
pages a second per reader. They now overtake the waiting tasks (`TestFollowerReadsDoNotWaitForRounds`).

On 12 nodes few appends are pending on each, and the client made 30,000 write calls a second for 150,000 writes. A client with
many pending calls and many streams now sends on one period (`getSharedPeriod`).

The first runs on the separate machine were too starved to show anything. In the second, the variant changed every second
within one run. These are medians of 3 to 5 seconds each, with the segment log and without prefetch. The host still
withheld 69 to 153 vCPU-seconds in the runs of the first three loads, and 0 to 38 in the others.

| Load | Variant | Cores per node | Client cores | p50, p99 (ms) | Rate |
|---|---|---|---|---|---|
| 3 nodes | Neither | 4.41 | 2.60 | 14.0, 46 | |
| | Rounds | 3.58 | 2.66 | 19.8, 42 | |
| | Rounds of 1 ms | 3.97 | 2.63 | 18.8, 60 | |
| 12 nodes | Neither | 2.01 | 3.44 | 9.9, 36 | |
| | Rounds | 1.79 | 3.21 | 18.0, 52 | |
| | Rounds and the client's period | 1.81 | 2.46 | 15.4, 36 | |
| | That, with `GOMAXPROCS` 6 on the nodes | 1.91 | 3.03 | 8.0, 25 | |
| 3 nodes, 200 imports | Neither | 6.12 | 4.09 | 11.5, 31 | 637 MiB/s |
| | Rounds | 4.56 | 3.80 | 18.7, 44 | 420 MiB/s |
| | Rounds of 1 ms | 5.05 | 3.87 | 15.9, 39 | 568 MiB/s |
| 512 in flight, 2,000 groups | Neither | 4.86 | 2.79 | 3.2, 7.8 | 140,000/s |
| | Rounds | 2.90 | 1.98 | 4.9, 8.6 | 98,000/s |
| 65,536 in flight | Neither | 6.04 | 5.57 | 73, 167 | 772,000/s |
| | Rounds | 5.91 | 5.41 | 76, 161 | 740,000/s |
| 32,768 in flight, 200 groups | Neither | 3.13 | 8.93 | 12.5, 28 | 1,465,000/s |
| | Rounds | 3.15 | 9.37 | 13.1, 30 | 1,497,000/s |

Rounds save 11 to 25% of a node's CPU at 150,000/s, but add 6 to 8 ms to the median. Beside imports they raise the p99 and lower
the goodput, which is the number that matters, so they were removed. The client's period stays: it saved a quarter of the client's CPU
and lowered the p99, although it was timed only together with rounds. So 2.5 cores per node and 1,200,000/s with 20,000 groups are
missed. The cause is the workers' cost per entry on cold replicas, half of it inside the library. The best lead for nodes that
share a machine is a lower `GOMAXPROCS`, which has had only this one run.

## Prefetch: removed

Commit 71d993a loaded about 50 cache lines for each of the next 32 tasks, one level of pointers at a time, so that misses
overlap. It found the library's private fields by reflection. Commit e9f6bb7 removed it.

| | Without | With |
|---|---|---|
| `BenchmarkAppend`, 20,000 groups, one run | 69 µs | 54 µs |
| The same, 200 groups | 22.4 µs | 22.7 µs |
| Real nodes at peak load, switched every second, medians of 5 | 6.7 µs per write and node | 6.5 µs |
| The same at 150,000/s, medians of 4 | 1.73 cores | 1.74 cores |

I had guessed that it would halve the workers' time. The loads themselves took 13% of the node. Skewed traffic also keeps many
replicas warm, which the uniform benchmark hides. A variant that read only our own structures gained nothing either.

## Smaller changes, not timed

- At peak load with 200 groups, tailing readers took 23% of one node's profile. The cache of recent entries stopped at
  2 MiB until the next tick, and each tick emptied it, which sends readers to the main store. It now keeps two generations.
- The closed loop's writers all locked the context's channel for each write (`selectgo` was 11% of the client's profile).

## Not taken

- **Profile-guided optimization.** The extra build took 4.5 CPU-minutes, which every `go test ./...` on a cold cache would pay.
  Its gain was not measured.
- **Huge pages** for the heap: no gain was visible in three noisy runs.
- **Pooling sent frames** (15% of allocated bytes at peak) and **decoding requests by hand**: at most 1 to 2% of the CPU each, by the profile.
- **Announcing commit indexes less often** would save an estimated 3%, and make first follower reads staler.
