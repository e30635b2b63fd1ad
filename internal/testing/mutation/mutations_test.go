package mutation

// mutation removes one safeguard.
type mutation struct {
	name string
	// path is relative to the directory internal.
	path  string
	edits []edit
	// test is the fastest one that fails without the safeguard.
	test test
}

// edit replaces original, which must occur exactly once.
type edit struct{ original, replacement string }

type test struct{ packageName, name string }

var (
	crashEnumeration          = test{"storage/logstore", "TestPowerLossAtEveryOperation"}
	randomFaults              = test{"testing/simulation", "TestRandomFaults"}
	recyclingCrashEnumeration = test{"storage/logstore", "TestPowerLossAtEveryOperationOnRecycledFiles"}
)

var mutations = []mutation{
	{
		"file-sync", "storage/sidestore/stagedfile.go",
		[]edit{{"s.writeHealth.observe(f.file.Sync)", "error(nil)"}},
		crashEnumeration,
	},
	{
		"directory-sync", "storage/sidestore/directory.go",
		[]edit{{"s.directory.Sync()", "error(nil)"}},
		crashEnumeration,
	},
	{
		"sync-before-unlink", "storage/logstore/write.go",
		[]edit{
			{"s.config.Files.Release(write.released)", ""},
			{"if err := s.encodeWrite(", "s.config.Files.Release(write.released); if err := s.encodeWrite("},
		},
		test{"storage/logstore", "TestFilesOutliveTheSyncThatDropsTheirReferences"},
	},
	{
		"missing-file-block", "storage/logstore/missing_file.go",
		[]edit{{"file.Name().Index > write.sharedCommit.Load()", "false"}},
		test{"node", "TestFileMissingAtItsLinkCountsForNoMajority"},
	},
	{
		"orphan-scan", "storage/sidestore/recovery.go",
		[]edit{{"s.recoverOrphanLocked(name, &report)", "error(nil)"}},
		crashEnumeration,
	},
	{
		"recycled-link-count", "storage/disk/file.go",
		[]edit{{"status.Nlink != 1", "status.Nlink == 0"}},
		recyclingCrashEnumeration,
	},
	{
		"recycled-truncation", "storage/sidestore/recycle.go",
		[]edit{{"recycledBytes <= sizeBytes", "recycledBytes >= 0"}},
		recyclingCrashEnumeration,
	},
	{
		"size-on-overwrite", "storage/logstore/log.go",
		[]edit{{"l.dropEntries(previous, l.last)", "l.dropEntries(previous, l.last); previous.InlineBytes, previous.SideBytes = l.last.InlineBytes, l.last.SideBytes"}},
		crashEnumeration,
	},
	{
		"payload-gate", "replica/gate.go",
		[]edit{{"body.Payload != nil && !r.log.HoldPayload(body.Payload)", "false"}},
		test{"testing/simulation", "TestFollowerStoresEntryOnlyWithItsPayload"},
	},
	{
		"read-index", "replica/view.go",
		[]edit{{"r.leader.addBarrier(0, finish)", "finish(nil)"}},
		test{"testing/simulation", "TestReadOnPausedFormerLeaderIsNotStale"},
	},
	{
		"snapshot-configuration", "replica/snapshot.go",
		[]edit{{"Group: r.descriptors[0]", "Group: r.getDescriptor()"}},
		test{"testing/simulation", "TestSnapshotCarriesTheConfigurationOfItsIndex"},
	},
	{
		"duplicate-waits-for-commit", "replica/proposal.go",
		[]edit{{"r.leader.addBarrier(minIndex,", "r.leader.addBarrier(0*minIndex,"}},
		test{"testing/simulation", "TestDuplicateIsAnsweredOnceCommitted"},
	},
	{
		"agreed-time", "clock/agreement.go",
		[]edit{{"lower[len(lower)-count]", "lower[len(lower)-1]"}},
		test{"testing/simulation", "TestLeaderWithWrongClockExpiresNoProducer"},
	},
	{
		"agreed-stamp", "clock/agreement.go",
		[]edit{{"upper[count-1]", "upper[0]"}},
		randomFaults,
	},
	{
		"streamed-snapshot", "replica/snapshot.go",
		[]edit{{"snapshot.State.SizeVT() > maxInlineStateBytes", "false"}},
		test{"testing/simulation", "TestLargeProducerTableIsStreamed"},
	},
	{
		"snapshot-keys", "replica/snapshot_fetch.go",
		[]edit{{" && snapshot.State.KeyCount <= storedSequence", ""}},
		test{"testing/simulation", "TestSnapshotSendsOnlyTheMissingKeys"},
	},
	{
		"staged-key-deletion", "storage/logstore/staged_keys.go",
		[]edit{{"write.deleteKeys()", ""}},
		test{"testing/simulation", "TestStagedKeysOfAnAbandonedReplicaAreDeleted"},
	},
	{
		"fetch-cancellation", "replica/payload_fetch.go",
		[]edit{{"if fetch.index <= index {", "if false {"}},
		test{"testing/simulation", "TestTruncationCancelsFetchesAndRemovesStagedFiles"},
	},
	{
		"producer-expiration", "replica/append.go",
		[]edit{{">= s.producer.expiredOffset {", ">= s.producer.expiredOffset || s.producer.endOffset != 0 {"}},
		test{"testing/simulation", "TestRetryOfExpiredProducerIsRefused"},
	},
	{
		"copy-vote-bound", "replica/confirmation.go",
		[]edit{{"candidateEnd.isBehind(c.minEnd) ||", "false ||"}},
		test{"node", "TestCopyTakesItsBoundFromTheLogOfACrashedLeader"},
	},
	{
		"copy-term-bound", "replica/confirmation.go",
		[]edit{{"max(bound.term, report.term)", "0"}},
		test{"testing/simulation", "TestOldCopyAcknowledgesNoDeposedLeader"},
	},
	{
		"copy-latest-configuration", "replica/confirmation.go",
		[]edit{{"if descriptor.GetIndex() > c.descriptor.GetIndex() {", "if c.descriptor == nil {"}},
		test{"testing/simulation", "TestOldCopyAsksTheVotersOfALaterConfiguration"},
	},
	{
		"migration-after-a-crash", "storage/identity/migrate.go",
		[]edit{{"!store.WasClosedCleanly()", "false"}},
		test{"node", "TestLostLastTransactionOfFormat3LosesNoAcknowledgedRecord"},
	},
	{
		"possible-image", "storage/identity/start.go",
		[]edit{{"mountID == record.MountID", "true"}},
		test{"node", "TestOldImageDoesNotVoteWithoutAStampDirectory"},
	},
	{
		"copy-confirmation", "replica/confirmation.go",
		[]edit{{"if !s.hasReported(c, member, omitsLost) {", "if false {"}},
		test{"testing/simulation", "TestOldCopyDoesNotVoteBeforeEveryQuorumConfirmsIt"},
	},
	{
		"lost-voter-witnesses", "replica/confirmation.go",
		[]edit{{"return slices.DeleteFunc(members, isLost), true", "return nil, true"}},
		test{"testing/simulation", "TestOldImageWaitsForEveryVoterThatIsNotLost"},
	},
	{
		"lost-voter-later-reports", "replica/confirmation.go",
		[]edit{{"!omitsLost || report.lossCount == s.lossCount", "true"}},
		test{"testing/simulation", "TestReportsFromBeforeTheDeclarationGiveNoBound"},
	},
	{
		"lost-voter-term", "replica/confirmation.go",
		[]edit{{"bound.term += lostTermCount", "bound.term += 0"}},
		test{"testing/simulation", "TestLeaderAfterADeclarationSharesNoTermWithTheLostVoter"},
	},
	{
		"lost-voter-evidence", "replica/confirmation.go",
		[]edit{{"!c.isOnlyRebooted ||", "false ||"}},
		test{"testing/simulation", "TestDeclarationDoesNotEndTheWaitOfAStoreWithEvidenceOfLostWrites"},
	},
	{
		"lost-voter-quorum", "replica/confirmation.go",
		[]edit{{"remaining.CountVoters() < c.descriptor.GetQuorum()", "remaining == nil"}},
		test{"testing/simulation", "TestDeclarationsThatLeaveNoQuorumGiveNoBound"},
	},
	{
		"lost-voter-return", "replica/set.go",
		[]edit{{"delete(s.lostStores, storeID)", "_ = storeID"}},
		test{"testing/simulation", "TestDeclarationEndsWhenTheStoreConnects"},
	},
	{
		"transfer-applies-commit", "replica/replica.go",
		[]edit{{"if r.drainReady(); r.isClosed ||", "if r.isClosed ||"}},
		test{"testing/simulation", "TestTransferRightAfterAPromotionTakesNoTimeout"},
	},
	{
		"demotion-before-removal", "replica/membership.go",
		[]edit{{"if member.Learner {", "if member.Learner || descriptor.CountVoters() > minVoterCount {"}},
		test{"testing/simulation", "TestGroupSurvivesLeaderFailureRightAfterRemoval"},
	},
}
