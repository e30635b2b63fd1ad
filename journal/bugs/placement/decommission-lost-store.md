# A node was decommissioned while its lost store had the last copy of records

**Found by** an independent model tester of the operator's tools.

**How it showed.** One voter lagged, one was destroyed, and the third set its store aside. `node decommission --wait` on the third exited with 0.
After that node was stopped, `recover group` kept 1 of 21 acknowledged records and did not mention it.

**Cause.** The controller counted only the current store's memberships. A lost store has another ID. A retired replica, and one that an outdated
configuration lacks, were not counted either.

**Fix.** The decommissioning of a live node waits until it has discarded its lost stores. That of a stopped node that may have any waits until they are
no group's member, and every group has a leader and three voters. The other two kinds of replica also delay it while their group needs them.

An independent model reviewer found that a first version also waited for a dead node to scan its lost store, and so never ended. That condition is removed
(`control.TestDecommissioningOfADeadNodeDoesNotWaitForItsScan`).

**Cost.** An unavailable group, or a lost store that cannot be removed, delays such a decommissioning. After a change of the meta leader, a dead node's waits until its liveness is known.

**Test.** `control.TestDecommissioningWaitsForCopiesOutsideAnyConfiguration`.
