# A lost store listed a displaced group of which no node had a copy

**Found by** an independent model tester of the operator's tools.

**How it showed.** `verify` failed for an unavailable group, and `recover group` said that it had no reachable replica.

**Cause.** Membership in the recorded configuration counted as proof of a copy, although the store had destroyed its replica.

**Fix.** Only the node's scan of its lost stores lists the group. The files stay until that scan, as they did for non-members.

**Tests.** `control.TestLostStoreOfARecordedMemberListsOnlyTheGroupsThatItHolds`.
