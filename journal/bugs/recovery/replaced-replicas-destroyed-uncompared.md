# Replicas of a recovered group were destroyed although no listed group had their records

**Found by** an independent model reviewer of the recovery fixes. The last two cases were known limits of the
[first fix](returning-nodes-lose-their-records.md).

| How it showed | Cause | Fix |
|---|---|---|
| A repeated recovery kept 17 of 60 records. Replicas with all 60 then returned, and were destroyed. | The description of the first recovery was inherited unchanged, and a retired replica was never compared. | Each recovery lowers the descriptions that it inherits. It also needs the holders of retired replicas to answer or be lost. |
| Nodes that returned after the displaced group's recovery served a second group of that name, which was never listed. | The displaced name was taken. | The group is listed as `NAME.2.displaced-ID`, and so on. |
| After a later `recover meta`, returning replicas and displaced groups were destroyed. | The survivors' tombstones passed for a deletion. | A replaced group has its own tombstone. A recovered catalog lists every replica that is left of such a group. |
| A returning node discarded a lost store with later records. | Only replicas were compared. | A member's lost store that the recovery has not read lists the group again. |

One rule replaces the comparison of reports: a replica that the recovery has not read is retired first, and the answer to that action
describes its final log. A report could be older than the replica's last acknowledged record.

The first version also compared a replica that the recovery had read, if its successor became complete during the retirement. A test on a loaded
machine then found a needless displaced group. `TestReplicaThatTheRecoveryHasReadIsDestroyedAfterALateRetirement` covers that.

An independent model reviewer of this fix found three more cases. A recovered catalog left a replaced group its own name, and did not list one
whose displaced name was taken: it now chooses a free displaced name (`TestRecoveredCatalogListsAReplacedGroupUnderAFreeDisplacedName`). A recovery right after
`node mark-lost` ran before cluster version 4 was active: it now [requires that version](recovery-before-cluster-version-4.md).

| Rejected option | Reason |
|---|---|
| Store the description in the successor's log | The successor may be unreachable when the former replicas report. |
| Compare a lost store's log | Its node would have to index all its files after every loss of a store. |

**Cost.** In the last two cases a displaced group may hold nothing new, and still needs `recover group` or `group delete --force`.
An unread replica takes one more action to remove.

**Tests.** In `internal/placement/control`: `TestReturningReplicaIsComparedWithTheLatestRecovery`, `TestRecoveryWaitsForTheHolderOfARetiredReplica` and
`TestGroupIsListedAgainAfterTheRecoveryOfItsDisplacedGroup`. On real processes: `sidelog.TestRecordsOfReturningNodesOutliveALaterMetaRecovery` and
`sidelog.TestRecordsInTheLostStoreOfAReturningNodeAreKept`.
