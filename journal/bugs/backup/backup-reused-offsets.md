# `backup` accepted a recovered group once it had truncated the reused offsets

**Found by** an independent model tester of the operator's tools.

**How it showed.** A backup held [0, 11), and `recover group` kept [0, 1). New records took those offsets and were truncated. `backup` then
succeeded without `--accept-replaced`, and `prune` removed the last copy of the ten lost records.

**Cause.** Any descendant of the saved group was trusted to have truncated the saved records that it lacked.

**Fix.** From cluster version 4 on, a recovery stores the group that it replaced and the end of the records that it kept without a gap. `backup` trusts only a truncation within them.
An independent model reviewer showed that a deposed leader's overwritten records counted too. If the kept log ends before the backup's term, only its committed records count.
The same reviewer found a right backup refused, because the node had not yet learned of version 4; its required version now decides (`node.TestCloneDescribesItsRecoveryBeforeTheNodeLearnsOfVersion4`).

**False refusals.** Independent model reviewers then found groups refused that had lost nothing. After two recoveries, only the second was stored; a group now keeps the last 16.
After one from a deposed leader, the stored commit index lagged by a record. A backup now saves the term of its last record, and a recovery the end offset of each of its last 8 terms:
two logs agree through their common entries of one term. Accepting any term from the last record's on would be wrong, because a leader of a later term can lack a record that commits after it.
Unverified offsets no longer count as kept.

**Cost.** A truncation of saved offsets still needs `--accept-replaced` after a recovery by an earlier release, or after one from a deposed leader if the copy has no term.

**Tests.** `sidelog.TestBackupTellsReusedOffsetsFromTruncatedRecords`, `TestBackupRefusesARecoveredGroupThatTruncatedOverwrittenRecords`, `TestBackupAcceptsATruncatedGroupAfterTwoCompleteRecoveries`,
`TestBackupAcceptsATruncatedGroupThatWasRecoveredFromADeposedLeader` and `backup.TestFindRecoveredEnd`.
