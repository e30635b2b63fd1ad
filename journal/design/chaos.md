# Checking the guarantees on real processes

## Problem

Unit tests and the simulation check each layer against its author's model. Nothing had checked the assembled binary,
with its client, placement and Pebble, against the four promises. The checker was written without reading the
implementation's tests, and uses only the client, signals, the fault layer, the data directories and `fsck`.

## Design

**The final log is copied while it is written.** Truncation destroys the evidence that a history check needs, but a run
without truncation never tests snapshots or file removal. One consumer per group therefore copies records with leader
reads and advances a cursor, and truncation is never forced. At the end a seal stops late appends, and every replica
is read byte by byte.

**Porcupine sees three numbers**: first offset, next offset and cursor. Contents are compared with the final log by
linear checkers. That log also says whether, and where, each append with an unknown outcome landed, so no operation
has two possible effects. A 50 s history of about 55,000 operations is checked in about a second.

**Partitions hold bytes instead of resetting connections**, as TCP does, so old messages arrive after the heal. The
proxy reads the dialer's address from the peer handshake. Placement's gRPC connections do not name their dialer, so
they are cut only on the way into a fully isolated node.

**Syncs are slowed before a power loss.** On tmpfs a sync takes microseconds, so a random moment has almost nothing
unsynced. With delays of up to 60 ms, a crash image holds 1.8 staged or unreferenced files on average.

## Bugs found

| Symptom | Cause | Fix |
|---|---|---|
| After one EIO on a MANIFEST sync, the main store held every key of a memtable twice: 68 MB of size drift, and a panic in the next compaction. | Pebble expects `Logger.Fatalf` to exit. Ours returns, so Pebble repeated the flush and appended a second edit after the first, which was still readable. | `failStopFS` refuses MANIFEST writes, new tables and removals after a fatal error. `Open` returns at such an error, since Pebble would retry its flush forever. |
| A node panicked after 10 s on a full disk. | The WAL write gave up waiting for space, and Pebble panics if it cannot rotate the WAL. | The write waits until space returns or the node closes. The node counts as stalled meanwhile. |
| A node with a missing format marker or a shortened table exited on every start. | Neither error was classified as damage, so the store was never replaced. | Both are `ErrDamaged`. A test now deletes, shortens and alters every file of the main store. |
| A node exited after a rollback instead of rejoining. | A peer proved the store lost between `node.Open` and `placement.Start`, whose error did not wrap `ErrStoreLost`. | The server joins the node's own error. Only `--faults rollback` covers this race. |
| Writes resumed up to 3.2 s after a leader's WAL stalled. | After the handover, the former leader waited 1 s to learn the result of entries that it could not apply. | A stalled store fails them at once. Two seeds of each version: median 2.48 s to 2.19 s, maximum 3.17 s to 2.26 s. |

No run lost, altered, duplicated or reordered an acknowledged record.

## Wrong guesses

- **Small records exercise the main store.** They did not: a 32 MiB memtable hardly ever flushed within a run, and the
  first 1,600 crashes missed the MANIFEST bug. Large inline records, `--max-disk 256MiB` and sync errors on tables and
  the MANIFEST found it within a minute.
- **Four seconds is long enough for any fault.** The full-disk panic needed ten. One fault in 24 now lasts five times as long.
- **A client's reads would find a deposed leader that still answers.** Its route can move on first, so some leader
  reads go to every replica. This was reasoned, not observed.
- **A clean `verify` means that a rebuild is over.** Three runs failed the final `fsck` because the node still kept a
  lost store's files, as it must until it hears that all groups have replaced that store. The run now waits for
  their removal, which also checks that it happens. `fsck` called such files orphans until it got `retained_count`.

## Review of the wait for a lost store's removal

The wait changed a test that had failed, so it was checked apart from its author, by reading the commits.

| Commit | Change | Verdict |
|---|---|---|
| 0d33e96 | Waits up to 60 s after each rebuild. | As strict. The former test was wrong, since the design requires keeping those files. The final `fsck` still allows no orphan, and the wait is a new liveness check. |
| 0b1bafe | Waits only before the final `fsck`, and also for `lost-*/`. | As strict for safety, weaker for liveness. A removal that hung passed if that node was later wiped or restored, or if a restart released it. |
| 09ea246 | `TestSeededRun` runs 9 crashes instead of 15. | Weaker, and the commit message does not mention it. |

The wait now precedes every fault that replaces a disk and ends every run. It also follows half of the rebuilds at once,
so both a removal without a restart and faults during a removal occur. The final `fsck` allows no retained file either,
and the test has its 15 crashes back.

## The checks can fail

Each safeguard was removed with `go build -overlay`, and one run of up to 40 s followed.

| Removed | `--faults` | Caught by |
|---|---|---|
| Side file sync | `power-loss` | Digest mismatch in the first crash image |
| Side directory sync | `power-loss` | Dangling references in the first crash image |
| ReadIndex | `partition,pause` | Linearizability: stale leader reads |
| Key lookup before an append | `kill` | Duplicates |
| Witness check (I7) | `rollback` | Raft panics on a commit index past the log |

## Figures

All runs together: 218, of which the 11 failures are explained above; the other 207 had 5,543 crashes. After the last
fix: 36 runs, 1,100 crashes, 1.7 million operations, no violation. `docs/internals/testing.md` has that campaign's timings. One
run with race-instrumented binaries (35 crashes) and one with `--addr` on a real disk without the fault layer
(36 external SIGKILLs) were also clean.

After the speed work, with spare files and direct writes reachable under the fault layer: 16 runs of 2 minutes (seeds 101
to 116; 3, 5 and 7 nodes; tmpfs; 167da9c to ca99eec), with 1,069 crashes and 2.4 million operations. They had no violation
and 0 bytes of drift. The longest write gap was 2.2 s, and the slowest file removal 1.9 s. Imports of at most 3 MiB never
reach the stepwise freeing of a large file; the crash-point enumeration does.

Before the campaign of 36 runs, one write gap after a kill was 3.2 s. The nodes were capped at 96 MiB, and the only other
follower had just had a full disk. Its cause was not isolated.

## Not fixed

On a checksum mismatch Pebble searches the block for a single flipped bit, at a cost that grows with the block's
size. A node with a damaged table took up to 14.6 s to rejoin, against 0.1 s otherwise. The search cannot be disabled.

## The campaign after the wrong-answer fixes

28 runs with every fault, two per 8-core VM, on tmpfs (8 at 69dd4c7, 20 at d9b696f). Three failed.

| Seed | Failure | Cause | Fix (bef1fa9) |
|---|---|---|---|
| 7004, 7102 | `write.lock is locked by another sidelog process` | A `flock` belongs to the open file, and a child holds every descriptor between its fork and its exec. `chaos` starts nodes while it makes backups, so `Close` sometimes released nothing. This is inferred from the code; the unit test shows the mechanism with `dup`. | `Close` unlocks first. |
| 7113, 3 nodes | `snapshot` waited 2 minutes for a truncation | The test. A clock was still 100 years ahead from an earlier episode, and the fault then killed another voter. No majority agreed on the time, so `max_age` rightly kept everything. | The fault corrects the clocks of a group with 3 voters. |

The same seeds then passed. In one `disk-stall` of seed 7004 a group took 10.1 s to accept a write, where 2.2 s is usual. That is
not explained.

## Recovery times and runs at commits 99022a9 and ddd315f

At commit ddd315f, 12 runs of `--duration 100s --dir /dev/shm` with all faults enabled, on 3 and 5 nodes, two per 8-core VM, had 334
crashes and 1.7 million operations, with no violation and 0 bytes of size drift.

The table and the run on separate VMs are from commit 99022a9 or earlier. The table covers 36 runs of about a minute on 3, 5 and 7
nodes, eight at a time on a busy 32-core machine, with `--dir /dev/shm` and `GOMAXPROCS=2`.

| Time until | Typical (median of the runs' medians) | Maximum | Samples |
|---|---|---|---|
| A write succeeds after its leader is killed | 0.38 s | 0.82 s | 94 |
| ... loses power | 0.33 s | 0.57 s | 162 |
| ... is paused | 1.4 s | 1.7 s | 29 |
| ... is partitioned, one way or both | 1.6 s | 2.4 s | 83 |
| ... has a stalled disk | 2.2 s | 2.2 s | 24 |
| A node with 5,000 replicas is ready (`--nodes 3 --groups 5000`) | 0.46 s | 1.0 s | 44 |
| A lost or damaged disk with up to 9 small replicas is rebuilt | 1.2 s | 2.7 s | 47 |

tmpfs makes syncs free, so a real disk adds to all these times.

One further run used `--addr` on 5 separate VMs for 290 s, with real power loss: the VM's unsynced writes were dropped 42 times,
8 times on three nodes at once, beside 10 partitions and 7 pauses. Its 273,000 operations had no violation and no drift, recovery
removed 191 staged or unreferenced files, and a final `fsck` of each node was clean.
