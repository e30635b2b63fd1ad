# After a rollback of all nodes, `backup` took a lost group for deleted

**Found by** an independent model tester of the operator's tools.

**How it showed.** All nodes returned to copies from before a group's creation. The next `backup` added a complete generation without
the group, and `prune` removed its last copy.

**Cause.** A missing name counted as deleted unless the meta group had been recovered.

**Fix.** It also keeps its copy if the catalog has not issued its ID, or lists that ID under another name. Later runs [inherit that verdict](bug-backup-forgets-lost-group.md).

**Open.** A rolled-back catalog issues IDs again. If the group that takes the ID is deleted before a backup has noticed the loss, or
the caller may not list it, the lost group still counts as deleted. To tell them apart, the catalog would have to keep a record of every deletion.
Likewise, a group with the same name and ID that has truncated all saved offsets by then counts as the saved one. That needs an identity which a rollback cannot repeat.

**Tests.** `sidelog.TestBackupKeepsGroupsThatARollbackHasLost`. `TestBackupAfterARollbackAndTheDeletionOfAReusedID` and `TestBackupAfterARollbackAndTheTruncationOfAReusedID` are expected to fail.
