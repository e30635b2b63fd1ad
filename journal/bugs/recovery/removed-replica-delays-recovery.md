# A removed replica delayed a recovery

**Found by** an independent model tester of the placement fixes.

**How it showed.** After a replaced follower resumed, `recover group` retried with "still has a leader" for about 28 s. It was a regression of keeping removed replicas.

**Cause.** An idle removed replica remembers its live former leader for three sweeps, and `checkMajorityLost` trusted it.

**Fix.** That check ignores the leader of a replica that the newest configuration has removed. No second tester has reviewed it.

**Tests.** `placement.TestRecoveryIgnoresTheLeaderOfARemovedReplica`. On real processes, the recovery took 19 s before the fix and 1 s after it, in one run each.
