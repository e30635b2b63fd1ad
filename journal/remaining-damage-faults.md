# Faults that the work on damage left open (I13 to I15)

Each was found by reading, and its test failed before the fix.

## A start freed the survivors of lost frames

An altered WAL rolls Pebble back to an earlier checkpoint. If a rewrite has removed every later segment of commits, the replay sees no gap, and
the rewrite's `.data` segment looks like garbage. On a short disk `Open` deleted it, before the stamp marker found the store lost.

| Option | Result |
|---|---|
| Check the marker before `Open` frees anything | Not built. A power loss can leave an old marker. Then only a peer finds the loss, maybe hours after the maintenance has freed the segment, with any amount of space. |
| Never free an unindexed `.data` segment | Not built. Each crash during a rewrite would leak one, and it is often the space that a full disk needs (I15). |
| A frame of survivors names the checkpoint before it | Chosen. The replay ends before that sequence only if frames are lost. The header's field was 0 and unread, so the format stays. |

Segments that e5d310c rewrote lack the sequence, so its last WAL, altered before the first start of this release, is not covered.
Test: `TestSurvivorsOfLostFramesAreNotFreed`.

## A bad block at the end of the log

The block may hide an acknowledged frame, which is exactly the doubt about a copied directory. The start now sets `is_copy`, then writes a checkpoint
past that segment. Without the checkpoint a block that becomes readable again would give two frames of one sequence. If the marker, Pebble
or a peer has seen a later frame, the store is lost, and `lost-*` keeps its files for `recover`.

Keeping the store in that case too would need a replica that catches up without voting, and its forgotten vote is unknown. The earlier
worry, a temporary EIO that loses all nodes at once, still holds for a segment without any readable block, so that start still fails.
A side file that only the hidden frame references is removed, as after a torn frame.

The damage simulation had an exception for this failed start, which is gone.

## The log of a halted replica

Its log matches the leader's, so it got no snapshot, and it could not truncate what it had not applied.

| Option | Result |
|---|---|
| Refuse entries while halted | Not built. With one more failure the group needs those acknowledgements. |
| Truncate without applying | Wrong: the state would lack the keys and cursors of the dropped entries. |
| The repair's snapshot, which keeps the suffix | Chosen. Each sweep asks the peers with an empty range, whose answer is a snapshot only if they have truncated the entry. |

The log now exceeds its group's by at most one sweep of writes. Test: `TestHaltedReplicaFollowsTheTruncationOfItsGroup`.
