# A rerun of a finished restore could fail

**Found by** an independent model tester of backup fixes, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| `--drop-oldest` had passed the saved end, and the rerun reported missing records. | 77e0a583 lacked the sizes of the later dropped records, so the last saved ones seemed to fit. | The last page of `ListKeys` has `appended_bytes`, the log's running total. |
| A restore had finished at cluster version 1. After the upgrade, its first record "differed". | Such a restore keeps no times and leaves no ID, and the rerun compared times. | That page says whether the last record is from version 1. Times are then ignored, with a warning, if the backup has no keys. |

**Rejected.** Accepting any truncation beyond the saved end, or any group with equal bytes. That reports a manual truncation or another log as restored.

**Still refused.** A group that lacks the backup's keys or job IDs does not match it. Both proofs need a leader of this release, and the second one fails
if a restore was begun at version 1 and appended its last record after the upgrade.

**Cost.** Two response fields, which no backup stores. The last page reads the last record below cluster version 4 too.

**Tests.** `backup.TestRerunAfterTheTruncationOfAppendedRecords`, `backup.TestRerunAfterTheUpgradeFromVersion1` and `node.TestListKeysDescribesTheAppendedRecords`.
