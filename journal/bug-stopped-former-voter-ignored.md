# A recovery ignored a stopped former voter with the only copy of acknowledged records

**Found by** an independent model reviewer of recovery fixes, on real processes.

**How it showed.** `node decommission` of a stopped former voter waited for a recovery. `recover group` used a shorter replica without naming that node,
and the decommissioning then ended, so the node could be wiped.

**Cause.** Only live stores with a pending removal counted as holders.

**Fix.** A stopped store with a pending removal must answer or be marked as lost. So must a decommissioning store whose removals the meta leader does not know.

**Still open.** A new meta leader does not know the removals of a stopped store that is not yet decommissioning. That needs a catalog field. To wait for every
such store would make each recovery depend on unrelated dead nodes, and was not tried.

**Tests.** `TestStoppedStoreIsNotDecommissionedWhileItMayHoldALastCopy`, and `TestRecoveryWaitsForAStoppedFormerVoter`, which ends in the expected failure.
