# Backup and restore on the public client

**Problem.** Consumers store offsets, so a restored group must have the same offsets, but a new group starts at 0 and the
backup starts at the truncation point. A restore must also be repeatable after an interruption, and never change a group
that is in use.

## Offsets

| Option | Verdict |
|---|---|
| Renumber from 0 and shift cursors | Rejected: offsets stored outside sidelog would silently name other records. |
| A start offset in the group's first snapshot | Constant time, but it touches placement, the log store and the replica, for a rare operation. Not built. |
| Append empty records and truncate them, 65,536 at a time | Chosen at first: it uses only operations that the fault tests already cover, and holds one batch of space. Its time is linear in the first offset, and a reader that attaches too early sees empty records. |
| A `skip` command: a truncation beyond the end of an empty group, which drops its own entry | Replaced the padding. A group that took 20,000 writes/s for a year needed 10 million rounds of two commits. The entry format is unchanged, and placement is not involved. |

## Recognising an unfinished restore

"The target is a prefix of the backup" is not enough: a live group can be a prefix too, and the restore would overwrite its settings.
An idempotency key on the first append says that a restore began, but not whether it ended, so a late rerun would reset
the cursors and retention of a group in use. A cursor named after the backup's digest says both, and deleting it is the
commit. It takes one of the 256 cursor slots, so a group's 256th cursor is set after the commit and is lost if the command
is killed between those two calls.

## Not overwriting the last copy

A scheduled backup that runs after a group was lost and re-created would replace the only copy with an empty log. `backup`
therefore refuses a directory that holds another group ID or a longer log.

The last two sections describe the first release; see [backup-generations.md](backup-generations.md).
