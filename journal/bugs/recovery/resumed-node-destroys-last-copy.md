# A resumed node destroyed a group's last copy

**Found by** an independent model tester of the placement fixes.

**How it showed.** A voter was paused and replaced, the new voters were killed, and the node resumed within 1.5 s. It destroyed its replica in 5 of 5 runs.

**Cause.** `mayHoldLastCopy` took the start of the session for the time of the return, but a resumed node continues its session.

**Fix.** The leader's report must also follow the time at which the store last became live. No second tester has reviewed it.

**Tests.** `control.TestRemovedReplicaOfAResumedNodeStaysAsARecoverySource`. On real processes, one run failed before the fix and one passed after it.
