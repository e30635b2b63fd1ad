# Faults that the work on damage left open (I13 to I15)

Each was found by reading, and its test failed before the fix.

## A start freed the survivors of lost frames

An altered WAL rolls Pebble back to an earlier checkpoint. If a rewrite has removed every later segment of commits, the replay sees no gap, and
the rewrite's `.data` segment looks like garbage. On a short disk `Open` deleted it, before the stamp marker found the store lost.

| Option | Result |
|---|---|
| Check the marker before `Open` frees anything | Not built. A power loss can leave an old marker. Then only a peer finds the loss, maybe hours after the maintenance has freed the segment, with any amount of space. |
| Never free an unindexed `.data` segment | Not built. Each crash during a rewrite would leak one, and it is often the space that a full disk needs (I15). |
| A frame of survivors names the checkpoint before it | Chosen. The replay ends before that sequence only if frames are lost. Format 2 keeps the field at 0. |

Segments that were rewritten before format 3 lack the sequence, so they are not covered.
Test: `TestSurvivorsOfLostFramesAreNotFreed`.

## Not fixed: a bad block at the end of the log

The block may hide an acknowledged frame, so the node refuses to start. That looked like the doubt about a copied directory, and 948dd87 started the
store as a copy that waits for its peers. It was removed, because it lost data in two ways:

- A peer saves the positions that it has seen with its next commit, up to 200 ms later. A copy is usually older than that, but the hidden frame
  is the last one. After a power loss of leader and follower, the leader confirmed the follower, which then elected the lagging third voter.
  An acknowledged record was lost in 6 of 30 runs; in the others the store was found lost.
- The start removed a side file that only the hidden frame references, before any peer had answered.

| Option | Result |
|---|---|
| Accept only the confirmation of a peer that has not restarted since the frame | Not built. It needs a stored boot ID per peer, and decides nothing after a power loss of the cluster, the likely case. |
| Declare the store lost | Not built. An error that is temporary, or on two nodes, would need a `recover`. |
| Catch up without voting | Not built. The forgotten vote is unknown. |
| Refuse to start | Chosen. The other voters keep the record, and the operator replaces the node if the error lasts. |

Test: `TestUnreadableLastFrameLosesNoAcknowledgedRecord`.

## The log of a halted replica

Its log matches the leader's, so it got no snapshot, and it could not truncate what it had not applied.

| Option | Result |
|---|---|
| Refuse entries while halted | Not built. With one more failure the group needs those acknowledgements. |
| Truncate without applying | Wrong: the state would lack the keys and cursors of the dropped entries. |
| The repair's snapshot, which keeps the suffix | Chosen. Each sweep asks the peers with an empty range, whose answer is a snapshot only if they have truncated the entry. |

The log now exceeds its group's by at most one sweep of writes. Test: `TestHaltedReplicaFollowsTheTruncationOfItsGroup`.

## `recover` destroyed the former replicas beside one new copy

A group that had halted on three live nodes had one copy until its learners caught up. The removal was what kept the former replicas out of a
majority with a returning node.

| Option | Result |
|---|---|
| Move the name only at three voters | Not built. The group is unreadable meanwhile, and the former one can regain a majority during the whole copy. |
| Delay the removal, and revoke the name | Not built. A request with only the former ID would still be served, and the replicas would still acknowledge a returning leader. |
| Keep any deleted group of the same name | Not built. It needs no catalog field, but an unrelated, earlier group could become the source of the next recovery. |
| Retire the replicas durably, and name their group in the successor's record | Chosen. |

A retired replica is a closed, halted one whose checkpoint says so. It goes once its store votes in the successor, is short of space (I15), or the successor has three voters.
A further recovery takes the newest log of the group and its predecessors. The successor has acknowledged nothing, so a predecessor wins only against partial learners.

Limits: nothing is retired before cluster version 3, because e5d310c would run a retired replica after a downgrade. `recover meta` destroys the retired replicas.
Tests: `TestFormerReplicasOutliveTheOnlyCopyOfARecoveredGroup`, `TestRetiredReplicaKeepsItsLogAndJoinsNoMajority`.

## Not fixed: a rebuild past an applied entry without an intact copy

A snapshot cannot cover the entry, because that would drop the intact records before it. So the learner would have to store a hole, which needs:

- an entry type with the lost entry's index, term and totals, in appends and in the segments;
- a state and a configuration from beyond the hole, because the entry may hold keys, a cursor, a fence or a membership change;
- a rule that no replica with a damaged copy is removed while a new one has the hole. Promotion leads to that removal, which would turn a
  temporary EIO, or a copy on a node that returns, into a permanent loss (I13).

The first two change log matching and state machine safety, and need their own review and simulation. Until then the stop loses nothing: the old replicas stay.
