# A returning node destroyed a group's last copy

**Found by** an independent model tester of the operator's tools.

**How it showed.** A stopped node was decommissioned, the group's voters were lost, and the node returned. With the meta group lost too, `recover group --all`
found no group in 1 of 16 runs. With the meta group alive, the copy was destroyed in the first run.

**Cause.** The controller destroyed any replica that its group had removed. In the rare case the node started with 2 replicas and had none 6 s later, before
`recover meta`. A meta leader that had just lost its majority still took its report.
With that leader as the only other survivor, 3 of 3 runs lost the copy before the fix, and 0 of 3 after it.

**Fix.** The removal waits for a report of the group's live leader since the node's return. Liveness alone lags by 4 s.
Until then the replica is a source for `recover group`, and a decommissioning of its node [waits](../placement/decommissioned-holder-of-retired-replica.md).

**Tests.** `control.TestRemovedReplicaStaysUntilItsGroupHasALeader`.
