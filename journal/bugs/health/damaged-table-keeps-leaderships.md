# A node with a damaged table kept its leaderships

**Found by** an independent model reviewer of the [fix for damaged tables](damaged-table-counts-as-healthy.md). `verify` reported a
zeroed block on a leader, which still led 40 s later. When another node's disk was replaced, the leader read the block for the
snapshot and lost its store. The groups then had no majority, although the third node was intact.

**Cause.** Only the controller counted the table, and it only withholds new assignments. Handovers follow the health in the pings.

**Fix.** The pings report a node with a damaged table as degraded, so it leads only groups that no healthy node can lead.

**Cost.** Uploads do not wait for that node while the other voters form a majority.

**Test.** `TestNodeWithADamagedTableTransfersItsLeaderships`.
