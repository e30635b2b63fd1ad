# A group that was saved before cluster version 4, and that a rollback had lost, counted as deleted

**Found by** an independent model reviewer of the backup fixes. An independent model tester of backups added the case of two groups from before that version.

**How it showed.** After a rollback of all nodes, a new group took the lost one's ID, and was deleted or truncated. `backup` succeeded, and `prune` removed the last copy.

**Cause.** Without a [token](backup-after-rollback.md), an equal ID counted as proof.

**Fix.** Such a cluster answers exactly as after an ordinary deletion or truncation, so a refusal would fail every backup of a group with a short retention during an upgrade.
The run instead writes a second manifest of the previous generation, with only the unconfirmed copies, before its own. `prune` replaces that generation with it, by a hard link,
and removes it only with `--accept-replaced`. Keeping the whole generation would keep the truncated records of every other group too.

The activation of version 4 starts a range of group IDs, and the copy of an earlier group stores the catalog's latest token. Its deletion is confirmed if the catalog has that token.

**Cost.** The space of those copies. The `prune` of release 9e0eb49 does not keep them.

**Tests.** `sidelog.TestBackupAfterARollbackAtVersion3`, `TestBackupConfirmsTheDeletionOfAGroupFromBeforeTheUpgrade` and `backup.TestUnconfirmedCopies`.
