# A recovery missed the removed replica of a resumed node

**Found by** an independent model tester of the placement fixes.

**How it showed.** A voter was paused and replaced, the new voters were killed, and the node resumed 8 or 15 s later. It kept its replica, but `recover group` found none in 4 of 11 runs.

**Cause.** The configuration no longer listed the store, and a continued session does not report an unchanged replica.

**Fix.** `listKnownHolders` includes the live stores with a pending removal of the group. No second tester has reviewed it.

**Tests.** `control.TestRemovedReplicaOfAResumedNodeStaysAsARecoverySource`, which fails without this fix alone. The intermittent real-process case passed once both before and after it.
