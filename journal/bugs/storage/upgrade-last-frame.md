# A damaged last frame of the previous release was unguarded after the upgrade (I7)

An independent model tester of the storage fixes suspected it from the code, and real processes confirmed it.

## How it showed

A leader and a follower of 9e0eb49 store a record and are killed. One bit of the follower's last frame flips. The follower starts with the new
binary and elects a leader with the lagging third voter at once. The record's offset then returns another record.

## Cause

[The tail file](last-frame.md) replaced the election guard, but covers only frames that the new binary wrote. Counting the store as a copy
is not enough: below cluster version 4 a handshake confirmed a copy, and a crashed leader has no objection. An [old copy](outdated-copy.md)
lost a record in the same way until that version.

## Fix

`logstore/uncertain_end.go`. Below format 4, any nonzero byte after the last frame, or the previous release's own record of such bytes
(`has_uncertain_end`), makes the start that of a copy. So that a plain kill leaves no such bytes, no segment is recycled below format 4.

A copy's first handshake with a peer makes its end uncertain until all its replicas have caught up. After the handshakes, such a replica follows a leader but
votes for no log. That ends with an entry of the leader's term, or with pre-votes of all other voters; their newest log is then
the bound. Peers of the previous release send those too. No timer ends the wait, and `status`, the log and the operator's step are those of any copy.

A first version stored a mark of each boot and each replica's bound, which format 3 does not define. Nothing that it does define names the writer of a frame:
the previous release also leaves an empty frame after each commit, and a current marker, if its commits are far enough apart.

An independent model tester of that version lost a record in three more ways, on real processes:

| Case | Cause | Test |
|---|---|---|
| The first 4 KiB of a longer last frame read as zeros. | The replay looked at only that page. | `segmentlog.TestFrameWithAZeroedFirstPageIsADiscardedFrame` |
| Two voters of five are old copies. | Pre-votes that covered every quorum were enough, so each copy counted the other's. | `node.TestTwoUncertainEndsOfFiveVotersLoseNoAcknowledgedRecord` |
| 9e0eb49 has started an old copy once before the upgrade. | Only the start that found the copy set `has_uncertain_end`. | `node.TestCopyThatRanAnEarlierReleaseLosesNoAcknowledgedRecord` |

A reading of the code found that the write which ends the uncertainty could overtake a replica's catch-up. It now waits until that is durable
(`node.TestUncertainEndLastsUntilTheCatchUpIsDurable`).

An independent model tester of the upgrade found that a restarted copy which had caught up stopped voting in all groups at its first handshake with a node
outside them. A first handshake now affects only the groups of that node; the others behave as if it were still down
(`node.TestFirstHandshakeOutsideAGroupDoesNotStopAConfirmedCopy`).

## Cost

All of it ends with format 4.

- After a crash of 9e0eb49, a voter of three may not vote while another is down, because the stale bytes of a recycled segment look like a torn frame.
  A clean stop causes no wait.
- A frame that the new binary tore causes the same wait. That takes a power loss, or a kill inside the write call of a frame of several pages.
- A restart before all replicas of such a store have caught up, or a kill within a second after that, forgets the bounds of all of them.
- Removing `is_copy` after a torn frame takes effect only once a peer has answered the waiting node. Only `confirmed_by` tells that edit from a crash of 9e0eb49.
- New segments make commits slower than recycled ones.

## What remains

| Case | Why | Expected failure |
|---|---|---|
| The last frame of 9e0eb49 reads as zeros or is cut off. | The disk is byte for byte that of a plain kill before the write, after which a majority must elect. | `node.TestZeroedLastFrameOfAnEarlierReleaseLosesNoAcknowledgedRecord` |
| Below cluster version 4, a copy follows a deposed leader, or asks the voters of an outdated configuration. | That version has no message with which a follower can ask for the others' terms and configurations. | `simulation.TestOldCopyBelowVersion4AcknowledgesNoDeposedLeader` |
| 9e0eb49 has saved the handshakes of an old copy, which is upgraded before it has caught up. | The directory equals that of a copy that has caught up, whose restart must not wait. | `node.TestCopyThatAnEarlierReleaseConfirmedLosesNoAcknowledgedRecord` |
| A frame that the new binary tore, or a restart before all replicas have caught up, makes a majority wait. | Format 3 holds neither a frame's writer nor a bound. | `node.TestTornFrameOfThisReleaseInFormat3NeedsNoConfirmation`, `TestRestartWithAnUncertainEndKeepsTheCaughtUpGroupsAvailable` |

## Tests

`node.TestAlteredLastFrameOfAnEarlierReleaseLosesNoAcknowledgedRecord`, `TestOldCopyBelowVersion4LosesNoAcknowledgedRecord`, the other tests of
`node/uncertain_end_test.go`, and `segmentlog/discarded_frame_test.go`.
