# An unfinished decommissioning blamed a lost store for a hung disk

- **Found by:** not recorded.
- **Showed:** when `node decommission --wait` gave up on a live node without replicas, it only advised recovering the unavailable groups.
- **Cause:** the controller also waits until a live node confirms the removal of its replicas, which a hung disk prevents. The node's status does not tell the two cases apart.
- **Fix** (6493728): the message names both causes, and says to stop such a node. A stopped node's removals are not awaited.
- **Test:** `TestUnfinishedDecommissioningNamesItsCauses`.
