# A flat replica, and fewer rounds per tick

This continues [append-tick.md](append-tick.md), beside [the Raft core](raft-core.md). The unit is µs of CPU time per write and replica.
The load is `sidelog bench --imports-in-flight 0 --groups 20000 --small-rate 150000` unless stated.

## Where the time went

One node at d1cbda5b: 24.5 µs, 28 objects and 2.4 KB allocated per write, 7 KB of live heap per replica, 13,000 context switches a second.

| Part | Share | What it waits for |
|---|---|---|
| Workers: the Raft library and its wrapper | 32% | Removed by the core |
| Workers: applying entries | 8.5% | Half of it is the producer table: a slice, a producer, a slice and a result |
| Workers: the rest | 21% | The first access to each of about 30 objects per replica |
| Committer | 9% | The write call and two syncs |
| Go's scheduler | 7% | Wake-ups. Its monitor thread, which this profile does not sample, adds about 3%. |
| Collector and sweeper | 5.6% | |
| Peer connections | 4.6% | |
| Tailing readers | 3.4% | |
| Append streams and gRPC | 5% | |

An entry visits its three replicas ten times, each time on another core or after other replicas have displaced them. So I counted
objects instead of instructions: each costs a TLB miss and a chain of cache misses per visit.

## The replica

The log, the group's state, three members and one producer are now part of the replica's allocation (1,656 bytes), and a leader's tail state and followers
are part of its own (984). The producer table is one array of values, and proposals are linked through themselves. Damage and takeover state is behind a pointer.

- **Inline arrays for the proposal queues** were my first version. A slice that outgrows its inline array leaves stale pointers in it, here to batches of up to 4 MiB,
  and clearing them during an append would break a caller that is iterating. The linked list has neither problem.
- **A pointer to the rare fields of `GroupState`** would save 250 bytes twice. I did not build it: a database's groups have cursors, a snapshot or a retention, so only the benchmark would gain.
- **Prefetching** [had failed before](small-write-cpu.md#prefetch-removed), with 50 lines in 30 objects. With two objects it pays: a turn first reads all lines of its next 32 replicas.
  `BenchmarkAppend` (20,000 uniform groups, pairs run at the same time on a busy machine) takes 20.6 and 22.7 µs instead of 30.3 and 32.1.
  Loading one replica's lines at its lookup showed nothing (P below). A group's queue of pending writes in one object gave 1 to 6% more.

## The tick

One cluster switched its variant every second, with the core and the flat replica. Cells are µs, p50 and p99 in ms, as medians of three seconds, for each of three runs
on a separate 32-core machine. Its host withheld 29 vCPU-seconds from the second run, and 3 to 6 from the others. Single cells on 3 nodes differ by about 1 µs.

| Variant | 3 nodes | 12 nodes, 60,000/s |
|---|---|---|
| Unchanged | 15.6, 8.6, 16; 15.9, 7.7, 14; 14.0, 8.0, 13 | 58.9, 6.4, 11; 74.4, 10.3, 22; 66.9, 7.1, 11 |
| P: prefetch at the lookup | 16.9; 14.0; 14.5 | |
| **Q: prefetch 32 replicas** | 15.5; 14.1; 13.7 | 57.6; 73.8; 65.0 |
| A: answers at the end of the round | 16.0; 14.3; 15.1 | 57.6; 75.1; 65.5 |
| I: the worker writes to the sockets | 16.9, 7.1, 12; 14.6, 7.8, 12; 16.2, 7.1, 12 | 58.1, 6.9, 11; 75.9, 8.8, 18; 66.9, 7.4, 12 |
| A goroutine per 128 tasks; per 384 | 16.7, 13.1, 14.0; 15.3, 14.4, 14.7 (µs only) | |
| A, and small rounds wait 1 ms | 14.0, 8.6, 13; 15.0, 8.5, 14; 13.8, 8.1, 14 | 49.7, 8.4, 13; 66.5, 10.7, 21; 57.7, 8.4, 13 |
| That, but not after a commit | | 54.6, 7.8, 12; 73.8, 10.2, 19; 64.5, 7.7, 12 |
| **That with commits, and the tick's writes wait too** | | 48.6, 8.5, 13; 65.9, 11.5, 25; 53.1, 8.7, 14 |
| **C: the client sends every 4 ms** | 13.1, 8.4, 16; 12.7, 8.8, 16; 12.7, 9.3, 16 | 53.1, 6.5, 11; 71.0, 8.9, 18; 60.7, 6.7, 12 |
| A tick of 8 ms | 12.9, 11.9, 20; 11.6, 10.7, 17; 12.0, 10.9, 17 | 44.5, 10.2, 16; 54.2, 11.5, 19; 48.9, 10.2, 16 |

The bold variants are in the product, without A.

- I had expected the most from removing hand-offs (A and I). They gained nothing: a hand-off costs little beside the packet or the commit that it causes.
- C gains more than its three messages fewer per tick can explain. The likely cause is that more appends to a hot group share a batch, which every replica decodes and applies once.
- Rounds are deferred only from six stores on. With three they gained nothing, and beside imports a millisecond could make the entries miss the disk's tick. Reads end the wait.
- The tick of 8 ms is the cheapest, and needs no code. It takes 3 ms more of the 25 that imports also need, so it stays at 4.

## 200,000 groups

**The offset before a write to an idle group** was a goroutine and a `GetGroup` call, for about 5% of the writes (computed), and for most writes of a client among thousands.
It is now a request on the append stream. For a node that does not know the field, it is an append whose `expected_offset` must fail, and that refusal names the offset.
With 60,000 uniform groups at 10,000/s, during their first 17 s, a node took 100 µs instead of 134 and the client 75 instead of 127 (one run each, busy machine).
No protocol without the round trip is safe: a retry cannot tell whether the group has forgotten the first attempt or an earlier producer.

**Collections** stalled writes for 50 to 150 ms. I had blamed the marking of 800 MB. `GODEBUG=gctrace=1` showed collections that *started* above their goal (3,055 MB against 2,644),
with up to 1.7 CPU-seconds of assists, and a profile showed 5% in `madvise` under the allocator. The tuner raised the memory limit for each burst of allocations and let it decay,
through the heap's size. A busy node now keeps its limit unless the budget falls. Collections start below their goal, and every 20 to 25 s instead of 8, because the heap grows to 5 times its live size.

Sent frames were 12% of the allocated bytes, and are recycled. The decoded request, the batch and the proposal are another 20%, and are not: they would save about 0.3 µs (estimated).

## The landed code

3c33cc3e (the core and the flat replica, without the rest of this entry) against 6ee8ea20, in three alternating runs with short windows. The host withheld
74 and 151 vCPU-seconds from the first pair, and at most 12 from the others. To save time, the runs skipped the final read-back and `verify`. No request failed.

| Load | Before | After |
|---|---|---|
| 12 nodes, 60,000/s, 6 s: µs, p50, p99 | 70.6, 11.8, 24; 63.7, 7.3, 12; 64.5, 7.1, 12 | 49.8, 9.5, 18; 57.7, 7.7, 14; 56.7, 7.6, 14 |
| Main job, 15 s: MiB/s@p99 | 756@22, 662@24, 799@19 | 732@23, 789@20, 787@21 |
| 512 in flight: writes/s | 100,700; 124,000; 121,000 | 106,800; 121,600; 123,600 |

The other loads ran only with the later commit. "Earlier" is the build of the variants, with Q and A and the client's former period, 40 minutes before.

| Load | Earlier | After |
|---|---|---|
| 200,000 groups, 24 s and 55 s: p99; RSS | 28, 23, 231; 3.4 GiB | 26, 19, 22; 5.1 GiB |
| 600,000/s: p99 | 528, 24, 27 | 1,319, 31, 30 |
| 300,000/s, uniform: p99 | 27, 21, 24 | 53, 28, 32 |
| 16 clients, sizes with a mean of 512 B, 5 s: µs, p99 | | 21.7, 25; 24.7, 15; 24.5, 15 |

- **The client's period of 4 ms probably cost the two high rates about 5 ms at the p99** (the two columns did not alternate). A node releases their batches early anyway, and a burst of 400 requests queues there. A stream with more than
  64 requests a millisecond therefore keeps the period of 1 ms. **That correction has not been timed.**
- The load of 3 nodes at 150,000/s and the idle median were lost to a mistake in my script.
  Two pairs on the busy machine, on tmpfs, gave 22.4 and 24.6 µs for d1cbda5b, and 12.5 and 12.9 for the final code with the core. Their idle medians were 1.09 and 1.03 ms, against 0.89 and 1.07.
- On 12 nodes the sum gains 11%, where the variants promised a fifth. They deferred reads too, and their client always waited 4 ms. The landed deferral was not timed by itself;
  six pairs on the busy machine were too noisy to show a difference.
- Sixteen clients merge few appends, and each sends its own messages. The gain of the client's period is one of few, busy clients.

## What limits each target

| Target | Reached | Limit |
|---|---|---|
| 12 µs on 3 nodes | About 13 | Workers are half of a node, and a fifth of that is the prefetch and the lookup of the replica. The committer is 16%. A tick of 8 ms reaches 12. |
| 45 µs on 12 nodes | 57 | Workers are a quarter. The scheduler and its monitor take 23%, commits 17% and peer connections 14%, all per packet or commit. A tick of 8 ms takes off a quarter. |
| 600,000/s and 300,000/s within 25 ms | At the edge | Probably the commits of three nodes on one disk; not profiled. One run in three at 600,000/s built a backlog. |
| 2 KB per replica | About 3.1, and the catalog's share | The replica takes 1.8 KB in its size class, its descriptor 0.5 and a third of a leader 0.4. The collector still scans about 8 objects. |
| 8 µs in the client | 14 with the load generator and its readers; 8.5 at 600,000/s | By a profile, the library and its connections are about 55% of that process. Each write touches its group on three cores. |

## High rates again

One cluster switched its variant every 512 ms. Cells are p50 and p99 in ms, from one quiet run each. Three repetitions had a starved host, so **nothing was changed**.

| Variant | 600,000/s, Zipf | 300,000/s, uniform |
|---|---|---|
| Unchanged | 14.6, 33 | 15.2, 37 |
| The client sends every 4 ms instead of 1 | 15.2, 33 | 16.0, 37 |
| The node passes a batch on at 32 KiB instead of 128 | 15.5, 29 | 11.0, 23 |
| A tick of 2 ms | 14.8, 34 | 12.2, 24 |

- The smaller batch is the most promising, but it also splits the ticks of 150,000/s, whose CPU time was not measured. Try 64 KiB.
- At 600,000/s only 8 of the median's 15 ms are in the node. I suspect the client, which holds a group's next batch back above 4,096 pending calls.
- Over half of the slowest 1% of the writes coincide with a collection, against a fifth or less of all. A node collects about once a second at these rates.
- At 150,000/s, a tick and a client period of 2 ms gave 6.5 and 11 ms instead of 8.9 and 15.
- One run each at 150,000/s: a hot set of 20 groups that moves every second had no write above 25 ms. With 64 clients, 2 to 7% took longer, at 40 µs per write and replica.
  Bursts of 450,000/s with a mean size of 512 B gave seconds with a p99 of 44 to 96 ms.
