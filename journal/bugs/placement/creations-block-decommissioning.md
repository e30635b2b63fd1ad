# Group creations blocked the decommissioning of a dead node

**Found by** an independent model reviewer of recovery fixes, on real processes.

**How it showed.** While clients created and deleted groups, `node decommission --wait` of a node that had not reported to the meta leader timed out.

**Cause.** The [wait for last copies](decommissioned-holder-of-retired-replica.md) counted every group without a leader, including those in creation.

**Fix.** It omits the groups that this meta leader has created since the node stopped being live.

**Tests.** `TestGroupCreationDoesNotDelayTheDecommissioningOfASilentStore`.
