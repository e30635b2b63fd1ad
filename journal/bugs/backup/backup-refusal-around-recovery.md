# The first backup after a recovery can refuse a group that has lost nothing

**Found by** an independent model tester of backups.

**How it showed.** A group is recovered and then deleted, or restored without retained records and then recovered. Each later backup fails until `--accept-replaced`.

**Cause.** A recovered catalog does not record whether a deleted group was intact or lost. A recovery forgets the group's restore, which would vouch for records that it may have lost.

**Fix.** A recovery stores the ID of the group's restore with the end of what it kept, so the restore vouches only for those records.
A group that the recovered catalog knows as deleted is left out. It may have been deleted because it was incomplete, so its copy is [kept](backup-unconfirmed-copies.md).

**Limit.** Both need cluster version 4. An earlier recovery leaves the same tombstone as a deletion, so a missing group that was last saved before that version still fails.

**Tests.** `sidelog.TestBackupAcceptsGroupsThatChangedAroundARecovery`, `backup.TestFindRestoredEnd` and `node.TestCloneDescribesARestoreThatItHasNotApplied`.
