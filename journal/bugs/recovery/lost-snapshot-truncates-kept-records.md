# A recovery that dropped the snapshot let the retention delete the kept records

**Found by** an independent model tester of the recovery fixes.

**How it showed.** Under `--truncate-consumed`, a snapshot retained records that every cursor had passed. Seconds after `recover group` had dropped that snapshot, they were gone.

**Cause.** Without a snapshot, the policy follows the cursors alone.

**Fix.** Such a recovery adds the cursor `lost-snapshot` at the first offset, and says so. The cost is that the operator must delete it.
An independent model tester of this fix found that, as a 257th cursor, it made backups unrestorable. It no longer counts towards the limit.
That tester also found no cursor if the recovery fell back to an earlier snapshot that a kept, unapplied truncation then dropped (`TestCursorReplacesASnapshotThatAKeptTruncationDrops`).

**Tests.** `logmerge.TestCursorReplacesASnapshotThatTheRecoveryDrops`, `backup.TestCursorOfALostSnapshotIsRestoredBesideTheMaximumOfOthers`.
