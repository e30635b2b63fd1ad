# Catch-up and other reads beside the workers

## Problem

N5. A leader evicts an entry when it applies it, and the library read every older one through `Storage.Entries`, on the worker.
Its limits are per follower and group (R5): 500 groups times 8 MiB were read, encoded and queued at once. The workers
served no small write meanwhile, and the bytes sat in memory.

## Decision

| Part | Choice | Why |
|---|---|---|
| How the library is kept from reading | `Storage.Entries` returns nothing for applied, evicted entries; `SendEntries` offers them later | The library still builds every append and keeps its own flow control. S15 in [raft-boundary](raft-boundary.md) |
| What is read | Only applied entries, and only for a follower in `StateReplicate` | No delay can outdate a committed entry. An empty probe finds the follower's position, so no read is wasted on a rejection. It costs one round trip. |
| Unit | A piece of 256 KiB, counting 128 B per entry; one read at a time per follower, requested when the last one is sent | A FIFO of pieces is round robin among groups, and one group alone still fills the window. |
| Node's budget | 8 reads (2 at `--memory 512MiB`) in the scheduler's background class, half of them for one peer | A piece can end in a 4 MB entry, and its size is unknown before the read. |
| Peer's budget | 4 MiB unacknowledged; less from 9 stores on | All leaders of a rebuilt node together must stay below its backlog limit, at which it refuses live entries too. |
| Urgent pieces | Their own reads, window and scheduler class | A quorum, a transfer or the meta group waits. A queued piece is requested again when it becomes urgent. |
| Network | The ordinary Raft connection, after the bulk pacer's rate limits | A second connection would reorder the last piece and the live appends behind it. |
| Receiver | Nothing new here | The writer paces large writes, whoever sent them. |
| End of a catch-up | While it reads the last piece, a leader evicts nothing, up to 2 MiB per worker | A busy group otherwise applies more during every read, and its follower never returns to the entries in memory. |

Not built or measured:

- **`ErrCompacted` for a miss.** The library sends a snapshot. At the truncation point that one is obsolete, and the exchange repeats.
- **Appends built by hand.** They need a second flow control, and the library's `Next` would be wrong.
- **A cache that is filled ahead of the library.** It gives no per-peer bound, because `Entries` does not name the follower.
- **Refusing committed entries at half the backlog.** Urgent pieces look the same, and each refusal costs 200 ms or more.

## Other reads on a worker

| Read | How often | Now |
|---|---|---|
| Key lookup of a keyed append, import or stream | Each one; up to 4 and the aliases for an import | Moved. The query runs beside the worker to collect records, then on it to decide. Records that were unsaved or are applied meanwhile take precedence. The group's later proposals wait, which keeps their order. |
| `LookupKey`, `LookupStream`, `CheckImport` | Up to thousands per call | Moved, the same way. |
| `GetPosition` and `sumRecordBytes` at a truncation | Two reads of the oldest entries on each replica, each second under retention | Gone from cluster version 2 on: the proposer reads them, and the entry carries them. A follower that holds the entry ignores the heartbeat's truncation point. |
| The same at a heartbeat's truncation point | Only on a follower that lacks the entry | Left: two entries. |
| Applying after a restart | At most 256 entries or 4 MiB per group | Left: it ends before the node serves. The uncommitted tail is read later, but recovery has just read its end. |
| Applying after a snapshot | | None: entries stay in memory until they are applied. |
| `GetPosition` at an overwrite; a damaged uncommitted payload's entry | One entry next to the tail, per event | Left. |
| An import whose second run takes another path | A concurrent import of the same name | Left: one record. |
| `ListKeys` | Snapshots below cluster version 2 | Left; see [streamed-snapshots](streamed-snapshots.md). |

Deferring the truncation until an asynchronous read had finished was rejected: a view's size would no longer cover exactly its offsets.

## Cold reads by clients

A read cannot tell whether it will hit a cache, so age stands in. After its first 64 KiB, a read of entries older than 5 s
takes a slot of the scheduler's read class for each 256 KiB. Point reads and tailing readers never take one. `Subscribe` and
backups use the same path. `verify` scans in the verification class.

## Measurements

`costs.BenchmarkCatchUp`: three processes, 2,000 open-loop probe writes/s to other groups, from the restart until every
group has caught up. On the quiet machine, three alternating runs of commit c4ee0e9 (Pebble, with the writer's pacing of bulk
writes), against the same commit with the three mechanisms switched off in the source. The idle p99 was 3 to 5 ms.

| | Reads on the workers | Beside them |
|---|---|---|
| Wiped, 8 million records of 100 B in 500 groups: p99 | 1,344, 1,046, 1,277 ms | 13.9, 16.1, 12.0 ms |
| Its p99.9 | 1,635, 1,346, 1,680 ms | 23, 27, 14 ms |
| Its duration | 4.5, 3.9, 4.5 s | 3.0, 4.7, 2.7 s |
| Its peak RSS | 1,703, 1,700, 1,643 MiB | 382, 433, 372 MiB |
| Missed 256 MiB in one group: p99 | 16, 20, 30 ms | 7.5, 7.0, 7.3 ms |
| Its duration, restart included | 1.3, 1.4, 0.7 s | 1.3, 0.7, 1.3 s |
| Missed 2 GiB of 16 KiB records in 500 groups | No run finished | One run: p99 10.7 ms, p99.9 13 ms, 10.2 s, 377 MiB |
| 32 clients read the 8 million records: p99 | 20, 12, 16 ms | 13, 20, 13 ms (no gain) |
| Keyed appends to one group, 64 in flight | 47, 61, 53 µs each | 59, 61, 59 µs |
| The same again, all duplicates | 30, 29, 28 µs each | 53, 53, 52 µs |

- The 2 GiB case had a limit of 35 s for writing, catch-up and reading together, which was too short: the other five runs printed
  nothing. On the shared machine, with 1 GiB and before the writer's pacing, one run each gave a p99 of 2,564 and 27 ms (idle 18 and
  19 ms), 1,748 and 355 MiB, and 8.2 and 12.1 s.
- Duplicates are 1.8 times slower. A closed loop waits for two more goroutine hand-overs in each round; no lookup runs twice.
  I did not profile it. The price buys a worker that no cold lookup stalls.
- Every read in these runs hit the page cache. So the gain of scheduling cold reads, and of moving key and truncation reads, is
  not measured in time. The tests count them.
- Not measured: 20 million records, a real network, a catch-up during imports, and the segment log.

## Tests

| Case | Test |
|---|---|
| No read on a worker; bytes in flight | `node.TestCatchUpReadsNothingOnAWorkerAndBoundsTheBytesInFlight`, `node.TestCatchUpBudgetAlternatesPeersAndStartsUrgentPiecesAtOnce` |
| Keys and truncation | `node.TestKeyLookupsAndTruncationsReadNothingOnAWorker`, `simulation.TestKeyThatIs...DuringItsReadIsADuplicate`, and the checker "a truncation carries the log's totals" |
| Delayed, truncated and outdated pieces | `simulation/scenario_catchup_test.go`. `TestRandomFaults` delays each read and its result apart, holds 2 pieces per node so that a leak stops it, and must reach a missing and a released piece. |
| Cold reads | `node.TestOnlyLongReadsOfOldRecordsWaitForTheDiskScheduler`, `sidestore.TestScanHoldsOneSlotUntilItIsSuspended` |

Eleven mutants belong to these. Three survived at first, all through weak tests: an isolated leader releases its pieces because
the follower looks dead, not because it steps down; a second lookup hits the cache that the first has filled; and a log of two
entries is read whole by recovery. A fourth, which withholds unapplied entries, makes the simulation spin, so a unit test catches it.

The truncation test then failed now and then, rightly: a heartbeat reached a follower that held the entry but had not
acknowledged it, or got it in the same turn, and that follower read the store. It now waits for the entry in both cases.

## Rebuild of a destroyed node

`bench --fault destroy --retention 1h --import-rate 200` had a p99 of 106 ms before the fault. Retention in the nodes is not the cause: that
flag only delays the client's truncations. The probable one is the virtual disk, which writes 395 MiB/s once 13 GiB of new blocks are used
([round-figures](round-figures.md)). That load writes 600 MiB/s and passes 13 GiB just before the fault. With 100 MiB/s, 600 groups and
under 4 GiB, the same command had a p99 of 13 ms before the fault.

So `--preload` (fd231f7) stores the data first, the load keeps reusing its blocks, and emulated links define the spare bandwidth.
One run on six nodes with 1,000 Mbit/s, at a load average above 100:

| Rebuilt | Rate | Spare bandwidth | Imports before and meanwhile | p99 before and meanwhile |
|---|---|---|---|---|
| 753 MiB that 5 peers held | 93 MiB/s | 91 MiB/s | 35, 39 MiB/s | 30, 33 ms |

Nothing held that rebuild back, so the product was not changed. The run shows neither 3 GiB nor the latency bound.

## The resulting limits

When a node returns, each worker wakes 128 of its idle leaders per tick, and a write wakes its group at once. If many
followers are late although their node answers, they get one heartbeat a second.

A Raft snapshot brings a replica to the truncation point, and retained entries follow as ordinary appends, so a slow
follower never blocks truncation. The snapshot carries the configuration as of its own index, and the sender's current
idempotency and cursor state. Keys are numbered, so the receiver fetches only those after its own last one: in 128 KiB
pieces on a bulk connection, for 4 groups at a time, beside the workers. It stores them as they come, and keeps them if
a newer snapshot replaces this one. They take effect with the one write that installs the snapshot.

A fetch of a snapshot or a payload leaves a source that is silent for 2 s for another replica, and later fetches avoid it for 30 s.

A worker does not wait for the disk. A leader keeps an entry in memory until it has applied it. A follower that needs
earlier ones gets them in pieces of 256 KiB, which other goroutines read under the disk scheduler and pace like bulk traffic.
A node sends each peer at most 4 MiB that it has not acknowledged, less with a small `--memory` or many peers. Groups take
turns, up to 64 small pieces share one read, and a piece that a quorum waits for has a budget of its own.

Idempotency keys are looked up beside the workers too, and a truncation's entry carries the totals that replicas would
otherwise read. A client's read of entries older than 5 s shares the scheduler after its first 64 KiB, and so does `verify`.
