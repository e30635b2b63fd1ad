# `recover group` lost the store of a survivor with a damaged table, and then waited for ever

**Found by** a model reader of the handling of damaged tables.

**How it showed.** Two of three nodes were lost, and the third had two altered bytes in its key index. `recover group --all` copied a small group, and then read that block for another
one. The node restarted as a new store, without the small group's only copy. The command kept waiting for three copies. A second run recovered every record.

**Causes.** The copy read the keys only by sequence, although each is also stored by its hash. The command's wait had no end for a group that could not grow.

**Fix.** A page of keys continues from the second copies at a damaged block. The wait fails, and says to repeat the command, once a store of the group is lost and a preview finds no majority.
Any other reader of that block, such as a compaction, still loses the store.

**Not a bug.** With a damaged table on all three voters, the groups stay available and count as under-replicated until the nodes are replaced, as the manual says. Three new nodes and
`node decommission --wait` for the old ones made them healthy, with 3,000 of 3,000 records.

**Tests.** `node.TestCloneReadsKeysPastADamagedBlockOfTheKeyIndex` and `sidelog.TestRecoverGroupFailsWhenItsOnlyCopyIsLost`.

## The damaged store still got the only copy

**Found by** an independent model tester of the operator's tools. The command no longer waited for ever, but failed: the store was lost right after the copy.

**Cause.** The recipient was always the node with the newest log. Its status showed no damage, because the first scrub follows a start by minutes.

**Fix.** Each candidate checks its tables, and the damaged ones come last. That alone failed in 1 of 2 runs: the damaged store became the second voter, and took the majority with it. It is now added last too.

**Cost.** A recovery waits for a pass over the recipient's tables. Concurrent ones share it.

**Tests.** `sidelog.TestRecoverGroupCopiesToAnotherNodeIfTheSurvivorHasADamagedTable` and `control.TestRecoveredGroupAddsAStoreWithADamagedTableLast`.
