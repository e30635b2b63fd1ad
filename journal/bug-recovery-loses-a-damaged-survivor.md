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
