# A recovered group applied a replaced retention, and returning voters destroyed their copies (partly open)

**Found by** an independent model tester of the placement fixes.

**How it showed.** The only survivor had missed `--keep-all`. The recovered group truncated a record by the former `--max-age`, and the returning voters destroyed their copies.

**Cause.** The comparison of a returning replica ignored its later commands, and the truncations of the successor.

**Fix.** `ReplacedLog.last_index` records the end of the replicas that were read, and the leader of a recovered group reports each change of its first offset.
A returning replica with later entries, and records below that offset, is listed as displaced. Any later entry counts, so an intended truncation can cause a listing too. No second tester has reviewed it.

**Tests.** `control.TestReturningReplicaWithLaterEntriesKeepsTruncatedRecords`, `placement.TestReplacedLogEndsWithTheNewestEntry` and `placement.TestOnlyARecoveredGroupReportsEveryTruncation`.
On real processes, one run failed before the fix and one passed after it.

**Open.** The successor still applies the outdated retention, and a replica that returns before the meta leader knows of the truncation is destroyed:
`control.TestReplicaWithALaterRetentionReturnsBeforeTheTruncation` is expected to fail. Listing every replica with later entries was considered and not built,
because two returning voters add one by an election. A full fix needs the retention in the replica's summary.
