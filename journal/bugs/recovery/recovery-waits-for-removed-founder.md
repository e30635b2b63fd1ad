# Bug: `recover group` waited for a founder that had removed its replica

**Found by** an independent model tester of the operator's tools, on real processes of bb1140e.

**How it showed.** A group's current voters were lost. A former founder returned with the initial configuration, which `recover meta` adopted. Another founder was live,
and its replica had moved away. `recover group` retried "has yet to create its replica" without end, and `group delete --force` failed with "it has no leader".

**Cause.** `CheckMissingVoters` and `IsBeyondRepair` expected every live founder of an initial configuration to get a replica. A creation that a tombstone
prevents was reported as a plain success.

**Fix.** The result of a creation has `is_removed`. Each meta leader repeats the creation, so nothing is stored. A recovery does not wait for such a founder.
A forced deletion counts it as lost only while every store is live or given up, because the voter that replaced it may be on any of them.

**Tests.** `control.TestRecoveryAndDeletionDoNotWaitForARemovedFounder` and `placement.TestCreationReportsARemovedReplica`.
