# An outdated file copy was confirmed, and voted

Found by an independent model tester of consensus. Its siblings were admitted in the docs and in
[../../design/directory-identity.md](../../design/directory-identity.md) and [../../design/raft-boundary.md](../../design/raft-boundary.md).

## How it showed

Copy an idle follower's directory. Append once with the third node down, and kill the leader within 200 ms. Restore the follower, and let
the former leader connect to it once. The copy and the third node then elected a leader, which overwrote the acknowledged record.

## Cause

A copy counted as current once the other voters had connected without objection. A voter objected only if it remembered a later sync
position of the store. That memory is no evidence:

| Case | Why the voter does not object |
|---|---|
| The leader has crashed. | It saves a position up to 200 ms after it has counted the acknowledgement. |
| A group of 5 | A voter that holds the entry may never have talked to the store. |
| The group has moved. | The copy asks the voters of its own, outdated configuration. |
| The voter is a copy too. | It has forgotten what it saw. |

A copy from within 200 ms of the last write was not even recognized as a copy, because the marker was renamed only that often.

## Fix

`replica/confirmation.go`. Each replica of a copy asks the other voters for their term, last entry and configuration. It is silent until
it has a bound, and then enters the bound's term, gives no vote in that term, and none to a log that ends before the bound's entry. An
outdated copy therefore catches up like a lagging follower. Remembered positions remain as proof of a loss, never of its absence.

A bound needs one of two proofs. Reports carry the boot ID of their query, so all were made after the start.

1. **All other voters of the latest reported configuration have answered.** A vote went to a candidate that was durably in that term. An
   acknowledgement went to a leader that had the entry, and a committed entry is on a second voter. So the maxima cover every forgotten
   message, unless that second store has forgotten it too. Then a majority's disks did not survive, and the newest log is the best there
   is. This proof lets a cluster of copies start by itself.
2. **A leader has committed an entry that it proposed after its first report.** Silent replicas are in no quorum, so no store that may have
   forgotten is a witness. Any quorum with a forgotten message shares a voter with this one, and that voter refuses a candidate without
   the entry. This proof lets a group of 5, or a new learner, go on while a voter is dead. An idle leader proposes an empty entry for it.

A copy may have forgotten whole replicas, so each replica that it gets later is confirmed too. That alone would stall a new group while one
founder is down. The meta leader's confirmed answers therefore name the next group ID, and groups from the first such ID on need no bound.
The fix caused [four needless or unexplained waits](../replication/reboot-availability.md).

The marker is now renamed before every commit is acknowledged. The rename needs no sync: only a reboot loses it, and
[a reboot proves nothing anyway](old-disk-image.md). That replaced the synced rename after an idle tick.

| Rejected option | Why |
|---|---|
| Sync the position before counting an acknowledgement | One more sync in series on the leader, and it fixes only the first row. |
| Reports from three of the four other voters | The fourth may be a candidate or leader that still counts the forgotten message, and completes its quorum later. |
| Count a voter whose store is lost as an empty log | It has forgotten, so it is no witness. Its lost store or unmounted disk may hold the only copy of a record, whose offset would be reused without an error. |
| Always all voters | One dead voter would keep a learner out, and so prevent its own replacement. |

## Cost

- One rename in each commit.
- One round trip for each replica after such a start. Each new replica of an existing group on such a store waits about one tick more, or
  about five with a dead voter. The main store keeps one small value for each replica.
- If the longest reported log is on a voter that cannot campaign, the group waits for it, even if its extra entries are uncommitted. No
  replica can tell.
- Reports need cluster version 4. Below it, [pre-votes bound the log](upgrade-last-frame.md), and nothing bounds the term.

## Tests

`node.TestCopyTakesItsBoundFromTheLogOfACrashedLeader`, `node.TestRestoreOfCopyIsDetectedAfterOneWrite`, and in `simulation`:
`TestOldCopyOfOneOfFiveVotersDoesNotVoteForALogWithoutItsAcknowledgement`, `TestOldCopyAcknowledgesNoDeposedLeader`,
`TestOldCopyAsksTheVotersOfALaterConfiguration` and `TestCopyReplacesADeadVoterOfAnIdleGroup`.
