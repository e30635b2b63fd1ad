# A Raft core of our own

## Problem

A small write cost 25 to 39 µs on each replica, where a model with real sockets and syncs needs 3. `go.etcd.io/raft` made most of its allocations,
and 25 of an idle replica's 30 heap objects, which every collection scans. Around it had grown [23 shortcuts](raft-boundary.md), many of
which forged messages to make the library do what it has no call for.

The rule was fixed beforehand: a core of our own replaces the library only if it passes the simulation, a differential test and a mutant for every safety rule,
and if it saves a quarter of the CPU time or brings 200,000 groups inside the latency bound.

## Options

| Option | Result |
|---|---|
| Keep the library | 24.6 µs per write and replica |
| Bypass it in the steady state | An earlier experiment went from 39 to 29 µs. It is a second state machine, and the library can re-create a leader only from forged votes. |
| **Replace it** | 14.9 µs, for 450 more lines |

## First: two checkers

The simulation had missed two mutants of the bypass. Both needed an unlucky crash or reordering *after* the faulty step, so the new checkers look at the step itself.

| Mutant | Checker | Caught |
|---|---|---|
| A leader counts its unsynced entries | Each index that a leader commits needs a majority among the acknowledgements of its term on the wire and its own store | After 0.9 s of a default seed |
| No term check on appends | A follower's leader is the store that leads the follower's term | After 5 s of a default seed |
| No term check on acknowledgements | The first checker, or the older one of heartbeats, in a scenario that delivers one after the same node leads again | Always |

## Design

| Question | Options | Choice |
|---|---|---|
| Entries that are not durable | A second, unstable log as in the library, or `logstore.Log` alone | The log alone. It already is the log "as it will be". One number, `durable.lastIndex`, says how much of it may be counted and applied, and a conflict lowers it. |
| When appends are built | For each proposal and response, or once per turn | Once, in `HandleReady`, from the follower's `next`. No message queue exists on the leader. |
| Responses that wait for a write | One number for the acknowledgement, or a queue | A queue of values, since votes and rejections wait too. It comes from a free list, so an idle replica has none and a busy one gets a warm one. |
| Pre-votes and rejections | At once, since they promise nothing, or after the disk | After the disk, as before. The election timers assume that a voter with a stuck disk does not encourage a new term. |
| Appends in flight | A list of messages; a share per acknowledged entry; four parts of 2 MiB | Four parts: 40 bytes and no pointer. The share is unbounded for uneven sizes. Each append counts at least 32 KiB, which replaces the separate limit of 256 messages. |
| Configuration | Sets of IDs, or the owner's descriptor | The descriptor. A follower never reads it in the steady state. |
| When the owner learns of a new role | At once, or in `HandleReady` | In `HandleReady`, because it calls `Tick` and `StepDown` in the middle of its leader's code. An input reports it earlier only before a new term changes the log or the commit index. `LearnCommit` at first did not, and a delayed append of the same turn halted the replica as diverged. |

These differ from the library on purpose. Each is stricter, or is a loss of messages:

- A member campaigns only when it has applied every committed entry. The library reads those entries to look for a membership change, which needed a placeholder for damaged ones.
- A change of the term discards the held responses. So no envelope is ever obsolete, and every one that fails the outgoing check is a bug.
- A granted pre-vote counts only for its own term. A response beyond the log or the last read is ignored.
- A second membership change is refused. The library turned it into an empty entry and reported success.
- A snapshot of an earlier term is answered like an append, so its sender steps down.

What the shortcuts became: S1 is the absence of a send; S2, S4, S6, S7 and S9 are assignments instead of forged messages; S12's made-up learner, S14's
reused messages, S15's forged heartbeat responses and the placeholders are gone. S3, S5, S8, S10, S11, S13 and S16 to S23 never depended on the library.

## Tests

Every member of `TestRandomSchedulesMatchTheOracle` runs the core and a `RawNode` on the same inputs. After each turn their terms, votes, roles, logs, commit and match
indexes, responses and confirmed reads must agree. Only one of the two sends, so the same harness gives mixed clusters. A leader's appends are not compared, because the flow control
differs; the receiving oracles check them. The paper's safety properties are checked separately, in case both are wrong.

The core passed the replica simulation and this test on their first runs. The whole-node tests found one omission: the library panicked on a configuration that lists a replica twice,
and the core would have counted it twice. It is an assertion now. One mutant survived because its line is redundant: the next append repeats a snapshot's lowering of the durable index.

## Measurements

Three nodes on one machine of 32 cores, alternating with the parent commit, three runs each. Cells hold µs per write and replica @ p99 in ms.

| Load | Library | Core |
|---|---|---|
| 20,000 groups, 150,000/s, Zipf, 25 s | 26.3@18, 24.6@16, 24.1@14 | 14.9@13, 14.2@13, 15.2@35 |
| The same, median in ms | 9.3, 8.9, 8.5 | 7.6, 7.4, 7.8 |
| The same, largest resident size in MiB | 1,020, 1,062, 1,003 | 765, 751, 795 |
| 20,000 groups, 100,000/s, uniform, 12 s | 39.5@17, 38.9@17, 36.1@15 | 19.2@14, 22.5@15, 22.8@20 |
| `--flood batches`, 8 s, MiB/s @ p99 | 323@33, 337@32, 318@36 | 349@33, 320@35, 311@35 |
| Median of the idle phase in ms, 9 runs | 2.3 to 3.3 | 2.3 to 3.0 |

I do not know the cause of the one p99 of 35 ms; that run's median and CPU time were normal. Counts, from three Sets in one process:

| | Library | Core |
|---|---|---|
| Allocations per write on three replicas, 200 and 20,000 groups (`BenchmarkAppend`) | 111, 202 | 14, 20 |
| Heap of an idle replica that has taken one write: bytes; objects; scanned bytes | 4,155; 30.4; 3,703 | 2,595; 5.9; 2,429 |

The remaining allocations are the entry's data, its decoded form in each log, and the benchmark's own requests and frames. The figures include the change of `logstore.RaftEntry` from the library's type to a value.

On real nodes with 100,000 groups and 40,000 uniform writes a second, `GODEBUG=gctrace=1` gave these ranges over the last two collections of three nodes. It is one run of each on a busy
machine, where the library's run fell behind, so its heap also holds queued writes. The live heap includes the catalog and all caches.

| | Library | Core |
|---|---|---|
| Live heap of a node | 643 to 903 MB | 410 to 518 MB |
| CPU time of one collection's marking | 1.8 to 5.9 s | 1.0 to 1.6 s |

The p99 with 200,000 groups was not timed for this change alone, because the CPU time had already decided it.
