# Replicas never left a zone whose nodes were full

- **Found by** an independent model tester of the core.
- **Showed:** the only node of a zone had no free byte. Its replica stayed there, 90 entries behind, beside an empty node of another zone.
- **Cause:** the moves off a full store used only `Substitute`, which never lowers the zone spread.
- **Fix:** for a store that refuses all payloads, the balancer then asks `ReplaceExcluding`, which lowers the spread if no store that would keep it has room. The replicas return with the space.
- **Test:** `TestReplicasLeaveAZoneWhoseNodesAreFull`.

An independent model tester of this fix found two regressions. Up to 16 groups left for one missing MiB, and they returned as soon as the node was below 80%, so a node with
few inodes or a shared file system was refilled without end. Now one group leaves at a time, a return respects the reported reserve, and its wait doubles from a minute to an hour.
Test: `TestFewReplicasLeaveAndReenterAZoneWithoutInodes`.
A second tester found the same loop for a learner that fills the node, which now starts that wait too: `TestReturnsToAZoneThatFillItAsALearnerBecomeRare`.
