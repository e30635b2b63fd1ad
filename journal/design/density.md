# Idle nodes with many replicas

## Problem

With 20,000 replicas an idle node used 6.6 to 8.1% of a core on a busy VM, against a target of 5%. Current figures are
in [performance.md](../../docs/performance.md#many-groups).

## Steps

Percent of a core over 20 s, for the meta leader and the other two nodes. The variants of one row group ran at the same
time on a shared VM, where waking a thread costs about twice what it does on an idle one. One run each.

| Variant | Meta leader | Others |
|---|---|---|
| As it was | 10.2 | 7.6, 7.3 |
| Sweep heartbeats without Raft, controller sweep in allocation order | 6.2 | 5.0, 5.0 |
| That, and idle workers defer their ticks | 6.5 | 5.2, 5.5 |
| *One* group instead of 20,000 | 4.5 | 3.4, 4.0 |
| | | |
| The second row again | 6.3 | 5.5, 5.7 |
| That, and periodic tasks aligned (kept) | 6.6 | 4.2, 4.4 |
| That, and deferred ticks | 5.3 | 4.5, 4.2 |

**Sweep heartbeats.** A heartbeat and its response made three visits to cold Raft state. A follower that has the whole
log now gets one that needs no response, and drops it after comparing three fields. Any mismatch still reaches Raft, so a
deposed leader learns of the later term. The first version also sent it when another follower needed Raft's heartbeat,
which goes to all; 4 of 10,000 simulation seeds saw the duplicate, and 2,000 seeds had not.

**Wrong guess: "the rest is per replica too."** The CPU profile showed 3.3% when `/proc` showed 6.8%. A node with one group
cost nearly as much: about 100 timers a second, each with its own phase, and each waking two threads and the runtime's
monitor thread, which the profile does not sample. Aligning the timers cut context switches from 620 to 430 a second. The
phase comes from the store ID, so that 300 nodes do not report to the meta leader in the same millisecond.

**Deferred ticks** had no measurable effect either way, because the workers' timers already fired together. Not kept.

**Retention by age** sought in the main store for every led group, every second. The oldest record's time is now cached:
10.4% instead of 16.1% on the shared VM, where the same nodes used 5.6 to 5.9% without retention. One run each.

## 100,000 groups

Nothing failed, and every time grew linearly. Memory is the first limit. The live heap is about 6 KiB per replica, most of
it Raft's maps and pointer fields, and the collector's headroom is twice that. Less headroom would trade memory for more
collections, which already set the tail latency. Unloading idle groups' Raft state would remove it, at the price of a second
life cycle for every replica; it was not built.
