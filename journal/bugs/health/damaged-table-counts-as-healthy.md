# A node with a damaged table counted as healthy

**Found by** an independent model tester of the core, and suspected by a model reviewer of the check before a voter's removal. One block
of idempotency keys was zeroed on one node. `verify` passed, a restart forgot the scrub's finding, and `safe-to-stop` allowed another
node to stop. A repeated key then read the block, which lost the store and the groups' majority. A resize or the discard of a lost
store could likewise leave only such nodes.

**Cause.** A replica's check read no block that holds only keys. The scrub's count was in memory, and reached only the node's status.

**Fix.** A replica's check reads all tables of its store, since any damaged block can lose the whole store. While one is damaged, every
replica of the node counts as damaged, also after a restart, and the node gets no replica or leadership that another can take.

**Cost.** `verify` and the checks before a removal read the tables. Checks share a pass, whose result is reused for four times its
duration, so a store spends at most a fifth of the time on them. A healthy voter stays in a group with such a node until that is replaced.

**Tests.** `TestDamagedTableCountsForEveryReplica` and `TestStoreWithADamagedTableGetsNoReplica`.
