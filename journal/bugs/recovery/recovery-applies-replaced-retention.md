# A recovered group applied a replaced retention, and returning voters destroyed their copies

**Found by** an independent model tester of the placement fixes.

**How it showed.** The only survivor had missed `--keep-all`. The recovered group truncated a record by the former `--max-age`, and the returning voters destroyed their copies.

**Cause.** The successor applied the retention and the cursors of its source at once, although no recovery can know that they are the latest.

**First attempt.** The successor's leader reported each truncation, and a returning replica with later entries and truncated records was listed as displaced.
The report took up to 15 s, so 5 of 9 runs still lost the record. It is removed.

**Rejected.** Comparing a hash of the settings when a replica returns needs no timing, but the only copy is still truncated if none returns.
A cursor like `lost-snapshot` does not hold back `--max-age`, and would refuse the truncations that applications request.

**Fix.** A clone sets `GroupState.retention_suspension_index` to its last index, in its first checkpoint. The leader plans no truncation until a later entry sets the retention.
That covers the default retention and lost cursors. `recover group`, the group's status and a finding of `status` say so. The cost is one `group set` after each recovery, and a growing log until then.
The copied log can still end with an uncommitted truncation that a later leader has overwritten, so a returning replica of a later term is listed if it has records below
`ReplacedLog.first_offset`, which the recovery itself commits.

**Tests.** `node.TestCloneTruncatesNothingUntilItsRetentionIsSetAgain`, `node.TestSuspendedRetentionCanBeSetAgainOnAFullDisk`, `control.TestReturningReplicaOfALaterTermKeepsTruncatedRecords`
and `TestRecoveryThatLosesACursorTruncatesNothingUntilTheRetentionIsSetAgain`.
On real processes, with voters that never return, 2 of 2 runs lost the record before the fix, and 0 of 2 after it.
