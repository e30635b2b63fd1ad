# One tick for small writes

This continues [small-write-hand-offs.md](small-write-hand-offs.md). The unit is µs of CPU time per write and replica.

## Problem

A write cost 38 µs on 3 nodes at 150,000/s, and 95 on 12 nodes at 60,000/s. The same nodes cost 25 µs (on tmpfs) when other processes starved
them, because a starved node batches by itself. So the difference is wake-ups, packets and syncs, and entries that a longer wait would merge.

## Where to wait

A write passes the worker pool four times: the append, the follower's frame, its sync, and the acknowledgement. If every turn waits for a tick
of T, a write waits about 2.5 T, and a peer gets one packet per T. If only appends wait, for a tick of P, a write waits P/2, and
the batch stays together by itself: about 2.5 packets per P. For equal latency the second should send half the packets.

One cluster switched its variant every second, with 20,000 groups. Cells are medians of three runs on a quiet 32-core machine:
µs of a node, µs of the load generator, p50 and p99 in ms. Single seconds differ by about 2 µs on 3 nodes and 10 on 12.

| Variant | 3 nodes | 12 nodes | 64 in flight | 512 in flight |
|---|---|---|---|---|
| Unchanged | 38.5, 22.6, 5.0, 12 | 95, 48, 5.6, 10 | 21,100/s | 115,500/s |
| The client's period of 1 ms alone | 32.4, 17.0, 5.0, 9 | 96, 49, 5.8, 12 | | |
| Appends every 2 ms alone | 30.5, 21.2, 5.7, 11 | 90, 47, 6.9, 12 | | |
| Both | 29.0, 15.9, 6.5, 12 | 91, 48, 7.0, 12 | | |
| That, with one flush of frames per round | 27.0, 16.0, 7.1, 15 | 91, 46, 6.7, 11 | | |
| That, and of writes | 25.0, 15.2, 7.5, 14 | 89, 46, 6.8, 12 | 17,000/s (no client period) | 92,700/s (likewise) |
| That, with 4 ms | 22.7, 14.3, 9.3, 20 | 78, 40, 7.2, 12 | 15,800/s | 74,300/s |
| That, with a goroutine per 128 tasks instead of 32 | 21.7, 14.4, 10.4, 17 | 77, 41, 7.9, 13 | | |
| **4 ms, and no early release when the workers run dry** | **20.9, 13.4, 9.3, 15** | **74, 38, 7.6, 12** | | |
| Every turn on a tick of 1 ms, rounds, client period | 21.7, 13.7, 10.8, 18 | 65, 36, 7.8, 13 | 8,900/s (no client period) | 63,700/s (likewise) |
| The same with 2 ms | 21.6, 13.6, 11.1, 19 | 66, 34, 8.1, 13 | | |

My guess held on 3 nodes and failed on 12, where ticking every turn is an eighth cheaper: the frames of 11 peers do not arrive together.
I chose appends anyway. They need no signal of load on followers, delay no read, vote or heartbeat, and wait once instead of four times beside the disk's own tick.

## Closed loops

The last two columns are why rounds were [removed before](small-write-cpu.md#rounds-removed). No threshold separates these loads: 512 callers keep
170 appends pending on each node, between the 30 and the 400 of the open loops. A threshold of 32 pending appends saved only the 64 callers.
Releasing a batch once the previous one is answered still lost 26 to 36%, because two cohorts then wait for each other.

What differs is whether waiting lowers the rate, so `wakeup.Pacer` measures that, in two windows of 64 ms a second. At 5,000 writes/s the
difference of its decayed counts has a deviation of 4.6% (computed), against a threshold of 12.5%. An open loop loses a sixteenth of the gain. The client
uses the same type, which also covers its former period.

## Beside imports

With the disk's time division (commits every 8 ms), switched every second, six seconds each. Cells are µs, p50, p99 and the MiB/s sent.
The host withheld CPU time in four of the six runs.

| Variant | Main job | Full load |
|---|---|---|
| No waiting, a flush per turn | 118, 10.0, 25, 684 | 35.6, 15.1, 61, 590 |
| Rounds alone | 118, 10.0, 23, 704 | 33.1, 17.7, 65, 589 |
| Appends every 2 ms, client period | 100, 11.9, 20, 730 | 30.0, 17.1, 49, 604 |
| 4 ms, on the disk's ticks | 93, 13.9, 23, 696 | 27.4, 17.4, 37, 614 |
| **4 ms, 2 ms before them** | **94, 12.3, 22, 698** | **28.1, 16.6, 41, 592** |

## Separate machines

The question was: with clocks that differ by more than a period, and round trips of 2 ms, does the tick still save CPU time, and what does it cost?
Twelve nodes and two clients with 4 cores each, 6,000 groups, 60,000 writes/s, then 32 imports; without time division. Rows are in the order of the runs.

| Build | Idle p50 | Small writes alone: µs, p50, p99 | With imports: MiB/s, p99 |
|---|---|---|---|
| Before | 7.3 | 66, 9.8, 57 | 350, 58 |
| After | 6.8 | 59, 11.7, 51 | 476, 38 |
| After, with a timer slack of 0.5 ms | 7.3 | 51, 17.3, 98 | 471, 110 |
| Before | 8.2 | 59, 13.1, 59 | 303, 118 |
| After | 9.9 | 54, 15.6, 79 | 341, 99 |

The machines got slower from run to run, until the sixth overran its time and spoiled the rest. Two pairs show a tenth less CPU time for 2 ms at
the median, and no lower goodput. They decide nothing about the idle median. Nodes with 4 busy cores already batch by themselves.
The timer slack is not in the product: a process can give it to Go's monitor thread only by executing itself again, and it delays the disk's ticks too.

That left two questions, for three nodes and one client: does the idle median change, and does the probe protect a closed loop when the clocks differ?

| 1,000 groups | Before | After |
|---|---|---|
| 40,000 writes/s: µs | 39.7, 36.0, 37.1 | 35.3, 28.4, 33.4 |
| Its p50 | 22.3, 14.1, 10.7 | 19.2, 10.0, 12.2 |
| 256 in flight | 29,900/s | 26,100, 25,600/s |
| Idle p50 | 6.5 | 6.9, 6.9 |

The first three closed-loop runs, of both builds, printed nothing within my limit of 15 s. The loss of 13% is what the probe cannot tell from noise.
I had overlooked that a latency of 7 ms alone leaves about 12 appends pending on the busiest node at the idle rate. So pacing now also needs
3,000 writes/s, which fill a tick with 12.

## The offset before a write to an idle group

The client read the group's status through a quorum, to get a recent `min_offset`. Any applied offset is valid, so it now asks for the leader's
local state, which every release serves, and asks a quorum only if it reached a follower. One round trip remains. Removing it needs a new field:
the node would have to tell its streams that none of its groups has forgotten a producer since they last saw it. Without that, a first attempt that is
lost after 1,024 other producers have written cannot be retried (`TestFirstAppendIsRetriedAfterOtherProducersExpired`). This change was not timed by itself.

## What remains

The highest rate within the bound, the peak, and closed loops on one machine were not timed with the final code.

Profiles with `perf` of one node, on a busy machine. The rows of allocation and of the library are parts of the others.

| Part | 3 nodes, before | 3 nodes, after | 12 nodes, after |
|---|---|---|---|
| Workers | 64% | 69% | 32% |
| Of all: `Step`, `Ready`, `HasReady` and `Propose` of the Raft library | 24% | 27% | |
| Of all: allocation | 12% | 11% | 7% |
| Committer | 11% | 8% | 11% |
| Peer connections | 5% | 4% | 13% |
| Go's scheduler and monitor thread | 6% | 4% | 27% |
| Collector | 3% | 3% | |

No cheap, large step is left in the workers. Their samples lie on the first access to each structure, and no function has more than 3.2%.

- The library makes 71% of the objects. Removing all others would save about 3% of the CPU time, and the largest single one 0.5%. None was changed.
- The producer table is the longest chain of our own pointers, with 4.5%. Flattening it changes the type that checkpoints and snapshots share.
- Never announcing a commit index to a follower without readers, the upper bound of announcing less often, gave 23.4 and 24.2 instead of 23.2 µs. I had expected 7%.
- An idle replica's largest parts are the library's (1.5 KB), `replica` (0.7 KB) and `Log` (0.4 KB).

So 12 µs needs a Raft core with value types, and 45 µs on 12 nodes needs that and sockets that the workers poll themselves.
