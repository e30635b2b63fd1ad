# Testing damage on all nodes at once

## Problem

Commit e5d310c passed 21 million appends under faults, yet one flipped bit on each of three nodes lost the cluster. The
fault runs damaged one disk at a time and wiped it afterwards, so a discarded store counted as a repair.

An oracle for I13 must know whether a record still has an intact copy. Random bytes of random files do not tell it that.

## Options

| Option | Verdict |
|---|---|
| A fixed node per entry that is never damaged | Wrong: that node may lag, so the other two hold the only copies. |
| Search the files for a record's bytes | Needs no format, but misses commands, and the neighbours in an unreadable block. |
| List the frames of all disks at one moment, and keep a ledger by group, index and term | Chosen: `internal/diskdamage`. `chaos` pauses the nodes for the scan; the simulation uses `synctest.Wait`. |

A kind of bytes is drawn before an offset, or nearly every flip would hit a side file or the ballast. Entries that are already damaged
elsewhere and the latest entries get extra weight. The first `chaos` version made 6 hits per run and passed without any repair; with
those weights and 16 to 80 attempts per disk it failed as it should.

A rule that fails every read of a file is not how disks fail, and no repair can be tested under it. The fault layer therefore
has bad blocks, which follow the inode and end with a write.

## What the oracles exclude

- A flip in a node's last frame looks like a torn write. The last two frames are excluded, since the last may
  be unsynced or torn. `last-frame-damage` covers the case on one node, whose peers are reachable.
- The strict oracle also excludes EIO in the last frame or the block after it, and a damaged frame whose successor's summary is
  damaged. The weak oracle includes those.
- A running node's later frames can end at a bad block of the unused tail (seed 31184, rarely). After a failed store, the simulation accepts
  the refusal to start only if it gets EIO itself right after the last frame, and then requires a start with the same store without bad blocks.
- A bad block ends at a power loss, and in `chaos` with the process. New ones are injected before starts.

## Findings

| Code | Result |
|---|---|
| Before the fix | 24 of 24 seeds of `TestRandomRecordDamage` fail: 13 cannot start because of EIO in an unused tail, 10 lose a store or fail `fsck`, and 1 exits. |
| Local damage without frame summaries | 35 of 80 seeds lose a store or fail `fsck`: a flip in a frame after the checkpoint. |
| First version of halting | 8 of 400 seeds crash the process: `ListKeyedViews` on a halted replica without a Raft group. |
| One bad block in a table | Pebble's statistics job retries without a pause, and floods the log. |
| First version of the repair | 3 of 760 seeds stop a group for good. Both voters halt before the entry that added a learner, which has the only intact copy and sends nothing. A halted replica now asks every known store. |
| That fix | 1 of 350 seeds (2067, in about one run of 12) still stops. The damaged entries are the last ones and not known to be committed, so the voters neither campaign nor halt, and never ask the learner. |
| Mutant without the entry checksum | 22 of 24 seeds of `TestRandomEveryCopyDamage` fail. |

No run found a wrong answer.

One run of the promise check had a node that refused to start, because EIO hid the end of its log. That is the documented answer for
an unreadable last frame. By reading, the injector could hit one when SIGKILL had cut a write short, and it no longer can. The directory
was not kept, and 240 further kills produced neither a torn frame nor the failure, so this cause is not confirmed.

## The fixture of format 2

Three processes of the released binary wrote it, with `--max-disk 64MiB` for segments of 1 MiB. A deleted group's filler between
the records caused the rewrite, a restart moved the index into a table, and SIGKILL left the last changes after the checkpoint.

## Fuzzing for ten minutes

At 628b9ee, one worker for each target, on an overloaded machine. The segment and backup targets had run before.

| Target | Inputs |
|---|---|
| `FuzzDecoders`, `FuzzDecodeEnvelope`, `FuzzReadMessage`, `FuzzDecodeEntry`, `FuzzReceiveFrame` | 760,000 to 1,440,000 each |
| `FuzzStoredRecord` | 49,585 |
| `FuzzBulkMessagesLoseNoPayload`, `FuzzEnvelopesStopNoOtherGroup` | 6,993 and 2,734 |
| `FuzzHTTP`, `FuzzPublicRPC`, `FuzzPeerRPC` | 4,263, 2,584 and 1,044 |

No input failed. `FuzzDecodeEnvelope` ended at 600.09 s with the engine's own "context deadline exceeded" and saved no input.

## Review of the eased upgrade test

3e0a5fd moved the flips of `TestDamagedEntriesAreReadableDuringAnUpgrade` behind a checkpoint after a store was lost. The former
test asked for something unsound: it altered several bytes of one entry in a format 2 frame that had to be replayed. That frame's
batch, which may hold a vote, has no checksum apart from the whole body's, so the store cannot establish its votes. Format 3 has no such limit.
