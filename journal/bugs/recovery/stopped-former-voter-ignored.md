# A recovery ignored a stopped former voter with the only copy of acknowledged records

**Found by** an independent model reviewer of recovery fixes, on real processes.

**How it showed.** `node decommission` of a stopped former voter waited for a recovery. `recover group` used a shorter replica without naming that node,
and the decommissioning then ended, so the node could be wiped.

**Cause.** Only live stores with a pending removal counted as holders.

**Fix.** A stopped store with a pending removal must answer or be marked as lost. So must a decommissioning store whose removals the meta leader does not know.

**Left open at first.** A new meta leader does not know the removals of a stopped store that is not yet decommissioning. That needs a catalog field. To wait for every
such store would make each recovery depend on unrelated dead nodes, and was not tried.

**Tests.** `TestStoppedStoreIsNotDecommissionedWhileItMayHoldALastCopy`.

## After a change of the meta leader

**How it showed.** On five real processes, a voter was killed and replaced, and all other nodes restarted. After the loss of two current voters, `recover group` succeeded without naming the former voter.

**Cause.** Each kind of holder had its own rule, and two kinds counted only while they were live or decommissioning. A stopped learner was ignored too.

**Fix.** One rule: every store that may have a replica must answer, or be given up by the operator. That includes each store that has not reported to this meta leader.

| Option | Result |
|---|---|
| Wait for every unreported store | Chosen. It costs one `node mark-lost` for each unrelated dead node, and the error names them. |
| Record pending removals in the catalog | Not built. It needs a new cluster version, a commit for each removed replica, and still the first rule for the removals from before that version. |

**Tests.** `sidelog.TestRecoverGroupWaitsForAStoppedFormerVoterAfterAChangeOfTheMetaLeader`, `control.TestRecoveryWaitsForAStoppedFormerVoter` and `control.TestRecoveryWaitsForAStoppedLearner`.
