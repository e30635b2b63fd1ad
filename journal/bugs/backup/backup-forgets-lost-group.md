# `backup` forgot that a rollback had lost a group

**Found by** an independent model reviewer of the backup fixes.

**How it showed.** `backup` reported a lost group. That run added no generation, or a backup of another group followed. After a group had
taken the ID and been deleted, the next `backup` left the lost group out, and `prune` removed its last copy.

**Cause.** The [verdict](backup-after-rollback.md) was only a failure in the preceding manifest.

**Fix.** The run writes a marker file before it reports the loss. Only a committed generation that saves the name again, or leaves it out
with `--accept-replaced`, removes the marker. Manifests are unchanged, and release 9e0eb49 ignores the file.

An independent model reviewer of that fix lost the copy through the name: a new group took it, `backup` refused that group, and the operator
deleted it in order to restore. A `backup` before the restore then counted the saved group as deleted. Such a refusal now writes the marker too.

**Tests.** `sidelog.TestBackupRemembersALostGroup` and `TestBackupKeepsAGroupWhoseReplacementIsDeleted`.
