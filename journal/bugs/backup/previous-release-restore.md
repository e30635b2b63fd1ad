# `restore` of 9e0eb49 failed on upgraded nodes

**Found by** an independent model tester of the operator's tools.

**How it showed.** Every run failed with "is being restored", and the group refused appends.

**Cause.** An unfinished group [refused every command without `restore_id`](restore-without-state.md), which that release does not send.

**Fix.** A restore is exclusive only if its first step has `restore_id`. The group stores that until the last step.

**Cost.** The stored flag needs cluster version 4. Below it, and in a restore of 9e0eb49, other callers' commands are accepted, as in that release.

**Tests.** `sidelog.TestBackupCommandsOfThePreviousRelease`, `backup.TestRestoreIsExclusiveUntilItHasFinished` and `backup.TestRestoredState`.
