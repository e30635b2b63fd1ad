# Records that a rollback has lost can count as truncated

**Found by** a model developer who fixed [the reuse of group IDs](bug-backup-after-rollback.md).

**How it shows.** All nodes return to images from after a group's creation. It refills and truncates the saved offsets before the next `backup`, which accepts it. `prune` can then remove the lost records' last copy.

**Cause.** The group is the saved one, and keeps nothing of its truncated records that a backup could compare.

**Open.** Two designs were rejected, and none was built. Terms prove nothing, because a rolled-back group elects the same ones again. The catalog's history misses an image
that was taken after its last change. A fix needs a random value for each term, with its end offset, that outlives truncation. That grows each group's state with every election,
and any bound refuses right backups after that many elections.

**Test.** `sidelog.TestBackupAfterARollbackAndTheTruncationOfReusedOffsets`, which is expected to fail.
