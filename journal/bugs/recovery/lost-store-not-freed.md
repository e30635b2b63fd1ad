# A node without space for the salvage index never freed its lost store

**Found by** an independent model reviewer of the fix in [lost-store-discarded.md](lost-store-discarded.md), which caused it.

**How it showed.** After the recovery of an unrelated group, a node whose disk was 67% full of records with 1 KiB keys lost its store. Every scan of that store
failed with ENOSPC, `lost-*` stayed, and the node's groups remained under-replicated (I15).

**Cause.** A lost store stays until the node has looked up the replaced groups in it. That lookup built the whole index of entries and keys on the same disk.

**Fix.** Listing the groups and revocations of lost stores runs the same scan without the index, also after `recover meta`. Its result and the conditions for a
discard are unchanged.

**Cost.** A `recover group` that follows such a listing reads the lost stores a second time, to build the index.

**Test.** `node.TestListingTheGroupsOfALostStoreNeedsNoIndex`. `node.TestSalvageWithoutSpaceFailsAndCanBeRepeated` injects the same faults as before, into
`ReadCopy`, which still builds the index.
