# `backup` accepted a recovered group once it had truncated the reused offsets

**Found by** an independent model tester of the operator's tools.

**How it showed.** A backup held [0, 11), and `recover group` kept [0, 1). New records took those offsets and were truncated. `backup` then
succeeded without `--accept-replaced`, and `prune` removed the last copy of the ten lost records.

**Cause.** Any descendant of the saved group was trusted to have truncated the saved records that it lacked.

**Fix.** From cluster version 4 on, a recovery stores the group that it replaced and the end of the records that it kept without a gap. `backup` trusts only a truncation within them.
An independent model reviewer showed that a deposed leader's overwritten records counted too. If the kept log ends before the backup's term, only its committed records count.
The same reviewer found a right backup refused, because the node had not yet learned of version 4; its required version now decides (`node.TestCloneDescribesItsRecoveryBeforeTheNodeLearnsOfVersion4`).

**Cost.** If a group has truncated saved offsets after two recoveries, or after one by an earlier release or from a deposed leader, its next backup can need
`--accept-replaced` (`TestBackupAcceptsATruncatedGroupAfterTwoCompleteRecoveries`, which is expected to fail).

**Tests.** `sidelog.TestBackupTellsReusedOffsetsFromTruncatedRecords` and `TestBackupRefusesARecoveredGroupThatTruncatedOverwrittenRecords`.
