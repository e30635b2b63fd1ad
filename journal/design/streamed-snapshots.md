# Streamed snapshots and the key index

## Problem

A snapshot listed every key of its group on the Raft worker and sent them in one message (faults G1, G2). It cost the same
whatever the receiver lacked, could exceed the 64 MiB frame, and was stale on arrival when retention moved once a second.

G1 on real processes: 200 groups of 10,000 keys, 7 keyed writes/s each, `--max-age 10s`, one of 3 nodes down for 15 s,
2,000 probe writes/s to other groups. One run each, on a machine that others were loading (load average 40 to 85).

| | 99022a9 | Streamed |
|---|---|---|
| Catch-up after the restart | None: the first group had not caught up after 60 s | 1.15 s for all 200 |
| Probe p99 after the restart (before the kill) | 436 ms (24 ms) | 14 ms (72 ms; noise of the machine) |
| Peak RSS of the restarted node | 7.0 GiB | 159 MiB |

## Decision

Key records are a function of committed entries, numbered by `key_count`. So a replica's keys are always a prefix, a snapshot
never has to delete any, and a key received from any replica at any time is right for good.

- Each record is also stored under (group, sequence).
- The message has base, configuration and a small state, but no keys. A receiver that lacks something holds the message, and
  fetches the sender's *current* state with the keys after its own last one, in 128 KiB pieces, at most 4 streams per node.
- Pieces go into the real key table, with a watermark (`p`). The held message then goes to Raft with the fetched state, and
  the ordinary snapshot write installs it.
- The leader's repeated snapshots replace the held one, and are also the retry. No new message kind, timer or blocked state.

## Cases

| Case | Why it is right |
|---|---|
| The replica becomes leader meanwhile | Staged keys are committed, so a leader has applied them before it looks up a hash. |
| A hash is reused or overwritten | Applying an entry at or below the watermark writes no key, so an older record never replaces a staged one. The index keeps both, which gives readers the exact state at any key count. |
| The sender has pruned keys | A piece names the range that it covers, and gaps are allowed. The sender checks after each read that its replica still exists, because deleted keys would look pruned. |
| The replica does not exist yet | Its keys are deleted on removal, after 60 s without a piece, and at recovery. Placement would never remove them. Such a fetch restarts from zero after a crash. |
| `recover group` from such a replica | It copies the index through the state's key count, 1,024 keys per write, off the worker. |
| 99022a9 ran in between | Each boot records that its index is complete. After a boot without that mark the index is rebuilt in the background with conditional writes, and readers scan and sort meanwhile. |
| A full store | It fetches at most 1,024 keys; heartbeats still truncate its log. |

## Options not taken

- **No index; filter a scan by sequence.** No second write per key, but every round costs the sender all its keys.
- **Index of hashes only.** Smaller, but one point read per key, and overwritten records would be lost to backup and recovery.
- **Recent keys in the message.** Needs a disk read on the worker, and a guess of what the receiver has.
- **Fetch, then ask for a new snapshot.** The new one has newer keys, so it never converges. Holding the message does.
- **A separate staging table.** Installing would be one write of all keys.
- **Rebuilding the index in `Open`.** Simpler, but it delays the start by all keys of the node and needs free space.

None of these was built or measured.

## What went wrong

- `imports` overwrites a hash once per batch. `Log.Complete` dropped the unsaved record of a later write when an earlier one
  became durable, so a lookup could see the older record (`TestLookupFindsTheLatestOfTwoUnsavedRecords`).
- Skipping the barrier in `Set.Export` when no write was pending made `TestInterruptedCloneIsCompleteOrUnreadable` miss its
  "partial" outcome in 18 of 30 runs. Its crash seeds are the ordinals of the syncs, which the [review](raft-boundary.md#independent-review) confirmed as the reason.

## Truncated files (G7)

The 11 to 21 s were pins. Twelve groups import 32 MiB records and truncate after each; a client downloads each record at
1.4 MiB/s. Time from the truncation until no node has the file, one run each:

| | 99022a9 | Now |
|---|---|---|
| No downloads | median 0.2 s, max 4.2 s | 0.2 s, 4.2 s |
| Downloads | 15.9 s, 20.7 s | 4.2 s, 4.6 s |

A file waited for its slowest reader, and only then began its 4 s as a spare. Downloads, fetches, resends and scrubs now lose
their pin 4 s after the last reference, even while their consumer blocks, and that time counts as the spare's. The price is
that such a download fails with `truncated`. Unlinking under the open descriptor would let it finish, but frees no space.

The first version revoked every pin passed to `ReadChunks`; the ownership property test linked such a pin afterwards and
panicked. Revocation is now declared with `MarkRevocable`.

A follower also cancels its fetches, and discards their staged files, once a heartbeat or snapshot shows their entries truncated.

## Tests

| Case | Test |
|---|---|
| G1 | `node.TestSnapshotTrafficFollowsTheMissingKeys`, `simulation.TestSnapshotSendsOnlyTheMissingKeys`, `simulation.TestSnapshotConvergesWhileTruncationMoves`; on processes `sidelog.TestKeyedGroupsCatchUpUnderRetention` (the figures above need `-keyed-group-count 200 -group-key-count 10000 -keyed-max-age 10s`) and the `snapshot` fault of `chaos` |
| G2 | `node.TestSnapshotWithMoreKeyBytesThanAFrame`, `node.TestOversizedEnvelopeLosesNoMessageOfAnotherGroup`, `simulation.TestLargeProducerTableIsStreamed` |
| Interruptions | The other tests of `scenario_snapshot_test.go`, `node.TestCloneDuringASnapshotHasTheFormerKeys`, `logstore.TestKeyIndexIsRebuiltAfterABootOfAnOlderBinary` |
| G7 | `node.TestStalledDownloadDoesNotKeepATruncatedFile`, `node.TestTruncationEndsARunningFetch`, `simulation.TestTruncationCancelsFetchesAndRemovesStagedFiles` |

The mutation list turns streaming, the wait for keys, the deletion of staged keys and the cancellation off, and names the tests that
then fail. The scaled-down process test and the convergence scenario were not run against the former code.

An uncommitted experiment moved a cluster of the real 99022a9 binary to this one and back, one node at a time, then to version 2.
Every restarted node needed a snapshot. In all 13 steps it caught up, and every earlier key was a duplicate.

## Left

Below cluster version 2 a snapshot still lists all keys on the worker, so G1 and G2 remain during a rolling upgrade.
