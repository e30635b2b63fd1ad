package mutation

var (
	segmentCrashEnumeration = test{"storage/logstore", "TestPowerLossAtEveryOperationOnSegments"}
	segmentModel            = test{"storage/segmentlog", "TestRandomHistoriesMatchModel"}
)

var segmentMutations = []mutation{
	{
		"transaction-sync", "storage/segmentlog/segment.go",
		[]edit{{"w.file.SyncData()", "nil"}},
		segmentCrashEnumeration,
	},
	{
		"segment-directory-sync", "storage/segmentlog/segment.go",
		[]edit{{"localfile.SyncDirectoryFS(l.config.FS, l.config.Directory)", "func(any) error { return nil }(localfile.SyncDirectoryFS)"}},
		segmentCrashEnumeration,
	},
	{
		"segment-seed", "storage/segmentlog/transaction.go",
		[]edit{{"PutUint64(buffer[:], number)", "PutUint64(buffer[:], 0)"}},
		test{"storage/segmentlog", "TestStaleTransactionsOfReusedSegmentAreIgnored"},
	},
	{
		"entry-checksum", "storage/segmentlog/transaction.go",
		[]edit{{"index == expectedIndex &&", "index == expectedIndex ||"}},
		test{"storage/segmentlog", "TestAlteredEntryIsNeitherReadNorCopied"},
	},
	{
		"checkpoint-sync", "storage/segmentlog/checkpoint.go",
		[]edit{{"l.config.DB.ApplyNoSyncWait(batch, pebble.Sync)", "l.config.DB.Apply(batch, pebble.NoSync)"}},
		segmentCrashEnumeration,
	},
	{
		"checkpoint-failure", "storage/segmentlog/checkpoint.go",
		[]edit{{"cmp.Or(l.config.GetFailure(), err)", "cmp.Or(err)"}},
		test{"storage/segmentlog", "TestCheckpointFreesNothingAfterFailure"},
	},
	{
		"replayed-segment", "storage/segmentlog/checkpoint.go",
		[]edit{{"!s.mayHoldLiveEntries() && l.isIndexed(s)", "!s.mayHoldLiveEntries()"}},
		segmentModel,
	},
	{
		"view-pin", "storage/segmentlog/view.go",
		[]edit{{"return s.number < scope.nextNumber &&", "return false &&"}},
		test{"storage/segmentlog", "TestOpenViewKeepsItsSegments"},
	},
	{
		"survivor-sync", "storage/segmentlog/rewrite_copy.go",
		[]edit{{"r.writer.file.Sync()", "nil"}},
		segmentCrashEnumeration,
	},
	{
		"interrupted-checkpoint", "storage/segmentlog/replay.go",
		[]edit{{"changes.hide(l.validator[groupID])", ""}},
		test{"storage/segmentlog", "TestPowerLossInsideCheckpointAndRewrite"},
	},
	{
		"replayed-transaction-sync", "storage/segmentlog/replay.go",
		[]edit{{"err := r.writeLastTransactionAgain();", "err := error(nil);"}},
		test{"storage/segmentlog", "TestReplayedTransactionIsDurable"},
	},
	{
		"transaction-after-damage", "storage/segmentlog/replay.go",
		[]edit{{"isValid && headerOffset > offset {", "isValid && false {"}},
		test{"storage/segmentlog", "TestInvalidTransactionBeforeValidOneIsDamage"},
	},
	{
		"applied-sequence", "storage/segmentlog/replay.go",
		[]edit{{"max(r.appliedSequence, r.requiredSequence)", "r.requiredSequence"}},
		test{"storage/segmentlog", "TestLostLastTransactionIsDamageIfPebbleHasIt"},
	},
	{
		"transaction-summary", "storage/segmentlog/commit.go",
		[]edit{{"transaction.addSummary(l.lastSummary)", ""}},
		test{"storage/segmentlog", "TestReplayWithEveryByteAltered"},
	},
	{
		"commit-validation", "storage/segmentlog/commit.go",
		[]edit{{"l.validator.validateCommit(transaction.operations, batch)", "error(nil)"}},
		test{"storage/segmentlog", "TestInvalidCommitIsNotWritten"},
	},
	{
		"unreadable-tail", "storage/segmentlog/replay.go",
		[]edit{{"r.tailErr = err", ""}},
		test{"storage/segmentlog", "TestUnreadablePageCostsOnlyItsEntries"},
	},
	{
		"tail-sync", "storage/slotfile/slotfile.go",
		[]edit{{"return f.file.SyncData()", "return nil"}},
		test{"storage/segmentlog", "TestLossOfAnySuffixOfTheLogIsDetected"},
	},
	{
		"tail-checkpoint", "storage/segmentlog/replay.go",
		[]edit{{"r.needsCheckpoint = r.tailErr != nil", ""}},
		test{"storage/segmentlog", "TestUnreadableTransactionThatWasNotAcknowledgedNeverReturns"},
	},
	{
		"checkpoint-padding", "storage/segmentlog/checkpoint.go",
		[]edit{{"padding := make([]byte, pageBytes)", "padding := []byte{}"}},
		test{"storage/segmentlog", "TestCheckpointSurvivesGarbledLastPageOfWAL"},
	},
	{
		"repair-sync", "storage/segmentlog/repair.go",
		[]edit{{"r.writer.file.SyncData()", "nil"}},
		test{"storage/segmentlog", "TestRepairBesideCommitsAndPowerLoss"},
	},
	{
		"repair-term", "storage/logstore/damage.go",
		[]edit{{"term == entry.Term", "term > 0"}},
		test{"storage/logstore", "TestRepairIgnoresCopyOfAnotherTerm"},
	},
	{
		"drop-in-pebble", "storage/logstore/segments.go",
		[]edit{{"last = min(last, lastPebbleIndex)", "last = min(last, 0*lastPebbleIndex)"}},
		segmentCrashEnumeration,
	},
}
