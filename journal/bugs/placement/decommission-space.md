# A decommissioning stalled beside another one, or was refused although it fitted

An independent model tester of placement fixes found the first two bugs on real processes. The tests are in `internal/placement/control/decommission_test.go`.

## Two decommissionings were accepted for the same space

- **Showed:** both commands succeeded, and one node never finished. The requests arrived during one commit of the meta group, or the first waited for a restarting node of its zone.
- **Cause:** the check counted only the room that targets had reserved, and the first decommissioning had changed no target yet.
- **Fix:** the check and the plan pack the replicas of all decommissioning nodes together. Replicas that no longer fit anyway are left out, so a stalled decommissioning blocks no other.
- **Tests:** `TestDecommissioningCountsAnotherOneBeforeItsSweep`, `TestDecommissioningCountsAnotherOneThatWaitsForItsZone` and `TestTwoDecommissioningsEndWithTheLeastAcceptedSpace`.

## The zone preference caused a refusal

- **Showed:** a group of 3 replicas was assigned to the only node that could take the replica of a group of 5, so the request was refused.
- **Cause:** the packing tried one order, the largest first.
- **Fix:** up to three more attempts start with the replicas that did not fit. An attempt without the zone preference would have lowered the spread of groups that can keep it.
- **Cost:** the displaced group can lose zone spread, as it does when its zone has no room at all.
- **Test:** `TestZonePreferenceLeavesAGroupItsOnlyReceiver`.
- **Open:** this is bin packing, and the attempts are a heuristic. Replicas of 300, 300, 200, 200 and 200 MiB are refused for two nodes with room for 610 MiB each. An exact search takes
  exponential time under the controller's lock, and was not tried. `TestDecommissioningWithOneFittingAssignmentIsAccepted` is expected to fail.

## A decommissioning stalled beside a down node of its zone

- **Found by** an independent model reviewer of the previous fix, on real processes.
- **Showed:** the request was accepted, a group of 3 replicas moved to the only receiver of a group of 5, and the node never finished.
- **Cause:** both assignments lowered the zone spread, so both groups waited for the down node, and no target reserved their room. The sweep's `repairTarget` then ignored the packing.
- **Fix:** a waiting group is repaired only while the other waiting replicas count as planned on their receivers. Skipping its repair would have delayed the replacement of a lost member.
- **Limit:** that room is not reserved against the repairs of other groups, or against balancing.
- **Tests:** `TestGroupKeepsItsOnlyReceiverWhileItWaitsForItsZone` and `TestGroupThatWaitsForItsZoneReplacesAnotherMember`.

## A sweep missed a copy that had just finished

- **Found by** a model developer, in 1 of 1,000 seeds of the simulation of two decommissionings. It was not seen on real processes.
- **Cause:** between a promotion and the group's next step, the copy counted neither as planned nor as unreported. A sweep then gave its room to another group, and a waiting one no longer fitted.
- **Fix:** the sweep first counts finished copies as unreported.
- **Test:** `TestSweepCountsACopyThatHasJustFinished`.

**Cost,** measured by an independent model reviewer: during such a wait each sweep rewrites the waiting groups' targets, which adds 28.5 kB/s to the meta log for 200 groups. Compaction kept it at about 600 kB.
