# A crash during the drop of a blocked entry left it without its side file

**Found by** an independent model reviewer of [the fix that drops blocked entries](../replication/blocked-replica-prevents-failover.md) (ff48b74, after c6ae687).

**Symptom.** A follower was blocked on a missing file, with 30 inline records of 200 kB behind it, and was killed after the first batch of its drop.
`fsck` reported a dangling reference, and two of three nodes elected no leader. If the leader returned, the record was acknowledged with one copy (I1).

**Cause.** The writer released a blocked write as soon as a later write dropped its entry, but could commit the two in different batches.
An overwrite, a snapshot and a removal had the same window. The commit index of a replacing entry or snapshot also released the replaced entry, before its drop was queued.

**Fix.** The writer merges the changes from the blocked write through the dropping one into one write, once all of them are linked and none is blocked itself.
Each write with side files has its own commit index, which stops before its first dropped entry. No format or frame changes.

**Cost.** That one batch holds the group's whole blocked backlog, so it may exceed the usual 8 MiB. A write with side files has one more allocation.

**Test.** `logstore.TestNoBatchStoresADroppedEntryWithAMissingFile` checks the stored reference after every batch, in nine cases that all fail without the fix.
`TestWriteThatDropsItsOwnMissingFileIsNotBlocked` covers an entry that its own write drops.

**On real processes**, both of the reviewer's scripts fail before the fix, and pass 3 of 3 runs after it: no dangling reference, a failover at once, and no acknowledgement with one copy.
