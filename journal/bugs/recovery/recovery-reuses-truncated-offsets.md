# A recovery reused the truncated offsets of a batch

**Found** as a lead by an independent model reviewer of the storage fixes. A log held one batch of 1,000 records, and was truncated before 900.
`recover group --before-offset 900` gave a group with the offsets `[0, 0)`, so new records got the offsets of truncated ones.

**Cause.** The merge dropped an entry that had no record to keep. The log then ended where that entry starts, which is below the first offset.
The same happened without `--before-offset` if no entry of the log was intact.

**Fix.** The merge keeps that entry's truncated records, and the new group's state truncates them. Without an intact entry, the log starts at its first offset.
A `--before-offset` at or below the first offset now always gives an empty group at the first offset, as it did at an entry's boundary.

**Cost.** None.

**Tests.** `node.TestCloneReusesNoTruncatedOffsetOfABatch` and `logmerge.TestMergeReusesNoTruncatedOffset`.
