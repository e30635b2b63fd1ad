# A restore of selected groups let revoked certificates read them

**Found by** a review of the manual.

**Cause.** Only a restore of all groups brought back the revocations, although the new cluster has the same CA either way.

**Fix.** Every restore does. A caller without that right gets a warning, as before. Generations of e5d310c hold no revocations to bring back.

**Test.** `sidelog.TestFullRestoreBringsBackRevocationsAndDefaultRetention` restores one group into a new cluster.
