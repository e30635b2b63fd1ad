# A damaged last frame of the previous release was unguarded after the upgrade (I7)

An independent model tester of the storage fixes suspected it from the code, and real processes confirmed it.

## How it showed

A leader and a follower of 9e0eb49 store a record and are killed. One bit of the follower's last frame flips. The follower starts with the new
binary and elects a leader with the lagging third voter at once. The record's offset then returns another record.

## Cause

[The tail file](bug-last-frame.md) replaced the election guard, but covers only frames that the new binary wrote. Counting the store as a copy
is not enough: below cluster version 4 a handshake confirmed a copy, and a crashed leader has no objection. An [old copy](bug-outdated-copy.md)
lost a record in the same way until that version.

## Fix

`logstore/uncertain_end.go`. Below format 4 each boot marks itself. Invalid bytes after the last frame of an unmarked boot, or the previous
release's own record of such bytes, make the start that of a copy.

Every copy below format 4 has an uncertain end until all its replicas have caught up. After the handshakes, such a replica follows a leader but
votes for no log. That ends with an entry of the leader's term, or once the pre-votes of the other voters cover every quorum; their newest log is then
the bound. Peers of the previous release send those too. No timer ends the wait, and `status`, the log and the operator's step are those of any copy.

## Cost

- If 9e0eb49 crashed and the next start is the new binary's, a voter of three does not vote while another is down. The stale bytes of a
  recycled segment look like a torn frame, so a plain kill can cause this too. A clean stop does not.
- Below format 4 the main store holds the mark of the boot, and each replica's bound while the end is uncertain. The previous release ignores both.

## What remains

| Case | Why | Expected failure |
|---|---|---|
| The last frame of 9e0eb49 reads as zeros or is cut off. | The disk is byte for byte that of a plain kill before the write, after which a majority must elect. | `node.TestZeroedLastFrameOfAnEarlierReleaseLosesNoAcknowledgedRecord` |
| Below cluster version 4, a copy follows a deposed leader, or asks the voters of an outdated configuration. | That version has no message with which a follower can ask for the others' terms and configurations. | `simulation.TestOldCopyBelowVersion4AcknowledgesNoDeposedLeader` |

## Tests

`node.TestAlteredLastFrameOfAnEarlierReleaseLosesNoAcknowledgedRecord`, `TestOldCopyBelowVersion4LosesNoAcknowledgedRecord`, the other tests of
`node/uncertain_end_test.go`, and `segmentlog/discarded_frame_test.go`.
