# A stopped node finished decommissioning with a group's last copy

**Found by** an independent model tester of recovery fixes.

**How it showed.** A recovered group lost all its nodes. A node returned with a replica from before the recovery, and was stopped. `node decommission --wait`
exited with 0, so the only copy could be wiped. The same happened on real processes after a change of the meta leader, with a node that was still marked
as lost, and with a replica that its group had merely moved.

**Cause.** Only a live store's pending removals delayed its decommissioning. The catalog does not record removals, and a lost store gets none, so the
controller may not know of the replica at all.

**Fix.** A pending removal delays a stopped store while the group, or its successor, has no leader or too few voters. If the store's removals may be
incomplete, every such group delays it. `node mark-lost` gives up its copies, and the error of `--wait` says so.

**Cost.** An unrelated unavailable group, a displaced one included, delays the decommissioning of a dead node that was marked as lost or has not reported
to the current meta leader. Recording the removals would avoid that, but needs a new catalog field.

**Limit.** `recover group` does not wait for [every stopped former voter](../recovery/stopped-former-voter-ignored.md). Once the recovered group works, that node is decommissioned without a
comparison of its replica, because a dead node would otherwise never finish.

**Tests.** `internal/placement/control/stopped_holder_test.go` and `TestUnfinishedDecommissioningNamesItsCauses`.
