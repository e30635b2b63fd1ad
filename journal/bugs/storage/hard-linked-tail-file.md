# A start destroyed the store of a hard-linked directory

**Found by** an independent model tester of full disks, as a `cp -al` copy that later failed `fsck`.

**How it showed.** After `cp -al` of three stopped nodes, the copies ran and took an append. The original directories then started as new, empty stores.
Nothing was misjudged as current: the marker's link count makes both directories count as copies.

**Cause.** Both shared `db/log-tail`, which is overwritten in place. It then named frames that the idle directory lacks.

**Fix.** Before its first write to a linked slot file, a start replaces it with a copy of both records. That takes 64 KiB. `db/peer-positions` has the same layout.
The other writes to existing files leave a linked directory valid: a start writes the same bytes again, cuts a WAL after its last record, or shrinks a ballast.

**Test.** `node.TestStartLeavesAHardLinkedDirectoryIntact`.
