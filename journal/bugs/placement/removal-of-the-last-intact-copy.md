# A resize removed the only intact copies

**Found by** reading the chaos test's exemption for groups that may lose a voter, and then shown on real processes by an independent
model tester: one flipped bit in one record on the three voters that stay, and `group set --replicas 3`. The two intact copies were
destroyed, and the record was unreadable for good.

**Cause.** The controller removed a voter if enough of the others were healthy. Health covers only damage that a read or the 4 MiB/s scrub
has found. Known damage had a gap too: if the leaving voter was damaged elsewhere, no voter was healthy, and the rule "do not lower the
number of healthy voters" allowed any removal.

**Fix.** Before a voter leaves, the other voters read their whole replicas, with the call that `verify` uses. That starts the repair of
what they find, while the leaving voter is still a source. The removal needs an intact majority of the remaining voters, and a damaged
minority gets one more round. The call exists in every release, so the rule holds as soon as the meta leader has it.

Options that I dropped:

- Trust the new replica of a move, which has just checked every byte. A resize has none, and one intact copy is no majority.
- Require every remaining voter to be intact. One index table that cannot be repaired would then block all moves of its groups.
- Check inside the membership change. That call has a 3 s timeout, and a log can take minutes to read.

**Cost.** Each removal of a voter reads the group's log once on every remaining voter, at the scrub's priority. A group with a record
that is damaged on every replica keeps its surplus voters until a truncation passes that record. Damage between the check and the
removal, which is at most 10 s later, stays undetected.

A check that hangs counts as failed after a minute plus the log's size at 1 MiB/s.

**Tests.** `TestResizeRepairsUndetectedDamageFromTheVotersThatLeave`, `TestHangingCheckOfAMinorityDoesNotBlockARemoval` and `TestVoterLeavesOnlyAfterAMajorityOfTheOthersIsIntact`.

The check also fails for any other error of the recount, such as a missing entry, except a difference in the reported size
(`TestReplicaWithAnErrorOtherThanDriftIsNotIntact`), and for a [damaged table](../health/damaged-table-counts-as-healthy.md).
