# Records that a rollback has lost can count as truncated

**Found by** a model developer who fixed [the reuse of group IDs](backup-after-rollback.md).

**How it showed.** All nodes return to images from after a group's creation. It refills and truncates the saved offsets before the next `backup`, which accepts it. `prune` can then remove the lost records' last copy.

**Cause.** The group is the saved one, and keeps nothing of its truncated records that a backup could compare.

**Fix.** From cluster version 4, the first entry of a term that issues offsets, by an append or a skip, has a random token. The group's state keeps the last 64 tokens
with their first offsets, through truncations and recoveries. A copy stores the token of its last offset. If `backup` cannot compare that record, it compares the token,
and refuses another one. A leader that finds a history issues a token even before its node learns of version 4, since it would otherwise extend the previous range.

Terms prove nothing, because a rolled-back group elects the same ones again. The catalog's history misses an image that was taken after its last change.
The tokens were rejected at first, because any bound would refuse right backups. A copy whose token was evicted is now [kept](backup-unconfirmed-copies.md) instead.

**Cost.** 5 bytes in one entry of each term, and up to 64 offsets and 4-byte tokens in each checkpoint of a group.

**Limit.** A leader that resumes from an image of its memory continues its term, and with it its token.

**Tests.** `sidelog.TestBackupAfterARollbackAndTheTruncationOfReusedOffsets`, `TestBackupModel`, `backup.TestCompareLeaderTokens`, `TestLeaderTokenIsComparedIfTheLastSegmentIsDamaged`,
`node.TestLeaderHistoryHasOneRangeForEachTermThatIssuesOffsets` and `replica.TestLeaderHistoryIsBoundedAndOrdered`.
