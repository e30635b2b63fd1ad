# `backup` accepted the replacement of a lost group once it was truncated

**Found by** an independent model reviewer of the backup fixes.

**How it showed.** After a rollback of all nodes, `backup` reported a lost group, and refused the new group with its name and ID. Once a truncation or a
retention had passed the saved offsets, `backup` accepted that group without `--accept-replaced`, and `prune` removed the last copy of the lost one.

**Cause.** An equal ID counted as proof that the group had truncated the saved records itself.

**Fix.** With a [loss marker](backup-forgets-lost-group.md), only the records or the ID of a restore prove that. A second independent model
reviewer found that an equal ID still sufficed if the saved records were unreadable; it no longer does.

**Tests.** `sidelog.TestBackupRefusesATruncatedGroupWithTheIDOfALostOne` and `TestBackupRefusesAGroupWithTheIDOfALostOneWhoseCopyIsUnreadable`.
