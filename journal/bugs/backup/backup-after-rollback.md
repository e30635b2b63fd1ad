# After a rollback of all nodes, `backup` took a lost group for deleted

**Found by** an independent model tester of the operator's tools.

**How it showed.** All nodes returned to copies from before a group's creation. The next `backup` added a complete generation without
the group, and `prune` removed its last copy.

**Cause.** A missing name counted as deleted unless the meta group had been recovered.

**Fix.** It also keeps its copy if the catalog has not issued its ID, or lists that ID under another name. Later runs [inherit that verdict](backup-forgets-lost-group.md).

**Reused IDs.** An independent model reviewer showed that a rolled-back catalog issues IDs again, so the deletion or truncation of the new group passed for that of the lost one.
From cluster version 4, each meta leader draws a random token when it issues its first ID. The token is in each group's descriptor, so a backup reads it without the meta group, and
the catalog keeps one range of IDs for each token. A group is the saved one only with the same token, and a missing one was deleted only if its range has that token.
A group of an earlier generation needs the catalog's record of its deletion. A token for each group would need a record of every deletion.

The manifest holds the token in `status.leader`. A new field would be unreadable for release 9e0eb49, and a separate file could get lost unnoticed.

**Limits.** The catalog keeps 32,768 ranges; the deletion of an older group needs `--accept-replaced`. An image that includes the meta leader's memory repeats its token.
A copy that was saved before version 4, or by 9e0eb49, has no token, and is [kept](backup-unconfirmed-copies.md).

**Tests.** `sidelog.TestBackupKeepsGroupsThatARollbackHasLost`, `TestBackupAfterARollbackAndTheDeletionOfAReusedID`, `TestBackupAfterARollbackAndTheTruncationOfAReusedID` and `backup.TestHasHeldGroup`.
