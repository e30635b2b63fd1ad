package mutation

// mutation removes one safeguard.
type mutation struct {
	name string
	// path is relative to the directory internal.
	path  string
	edits []edit
	// Every one of these tests must fail.
	tests []test
}

// edit replaces original, which must occur exactly once.
type edit struct{ original, replacement string }

type test struct{ packageName, name string }

var (
	crashEnumeration      = test{"logstore", "TestPowerLossAtEveryOperation"}
	randomFaults          = test{"simulation", "TestRandomFaults"}
	spareCrashEnumeration = test{"logstore", "TestPowerLossAtEveryOperationOnSpares"}
)

var mutations = []mutation{
	{
		"file-sync", "sidestore/stagedfile.go",
		[]edit{{"s.writeHealth.observe(f.file.Sync)", "error(nil)"}},
		[]test{crashEnumeration, randomFaults},
	},
	{
		"directory-sync", "sidestore/directory.go",
		[]edit{{"s.directory.Sync()", "error(nil)"}},
		[]test{crashEnumeration, randomFaults},
	},
	{
		"sync-before-unlink", "logstore/write.go",
		[]edit{
			{"s.config.Files.Release(write.released)", ""},
			{"changesLog = changesLog ||", "s.config.Files.Release(write.released); changesLog = changesLog ||"},
		},
		[]test{{"logstore", "TestFilesOutliveTheSyncThatDropsTheirReferences"}},
	},
	{
		"orphan-scan", "sidestore/recovery.go",
		[]edit{{"s.recoverOrphanLocked(name, &report)", "error(nil)"}},
		[]test{crashEnumeration, randomFaults},
	},
	{
		"spare-link-count", "storage/disk/file.go",
		[]edit{{"status.Nlink != 1", "status.Nlink == 0"}},
		[]test{spareCrashEnumeration},
	},
	{
		"spare-truncation", "sidestore/spare.go",
		[]edit{{"spareBytes > sizeBytes", "spareBytes < 0"}},
		[]test{spareCrashEnumeration},
	},
	{
		"size-on-overwrite", "logstore/log.go",
		[]edit{{"l.dropEntries(previous, l.last)", "l.dropEntries(previous, l.last); previous.InlineBytes, previous.SideBytes = l.last.InlineBytes, l.last.SideBytes"}},
		[]test{crashEnumeration, randomFaults},
	},
	{
		"vote-request-hold", "replica/raftgroup/ready.go",
		[]edit{{"votes = append(votes, m)", "g.sendMessage(m)"}},
		[]test{{"simulation", "TestVoteRequestWaitsForTheDisk"}},
	},
	{
		"payload-gate", "replica/gate.go",
		[]edit{{"body.Payload != nil && !r.log.HoldPayload(body.Payload)", "false"}},
		[]test{{"simulation", "TestFollowerStoresEntryOnlyWithItsPayload"}, randomFaults},
	},
	{
		"read-index", "replica/view.go",
		[]edit{{"r.addBarrier(0, finish)", "finish(nil)"}},
		[]test{{"simulation", "TestReadOnPausedFormerLeaderIsNotStale"}, randomFaults},
	},
	{
		"snapshot-configuration", "replica/snapshot.go",
		[]edit{{"Group: r.descriptors[0]", "Group: r.getDescriptor()"}},
		[]test{{"simulation", "TestSnapshotCarriesTheConfigurationOfItsIndex"}},
	},
	{
		"duplicate-waits-for-commit", "replica/proposal.go",
		[]edit{{"r.addBarrier(minIndex,", "r.addBarrier(0*minIndex,"}},
		[]test{{"simulation", "TestDuplicateIsAnsweredOnceCommitted"}},
	},
	{
		"agreed-time", "clock/agreement.go",
		[]edit{{"lower[len(lower)-count]", "lower[len(lower)-1]"}},
		[]test{{"simulation", "TestLeaderWithWrongClockExpiresNoProducer"}, randomFaults},
	},
	{
		"agreed-stamp", "clock/agreement.go",
		[]edit{{"upper[count-1]", "upper[0]"}},
		[]test{randomFaults},
	},
	{
		"streamed-snapshot", "replica/snapshot.go",
		[]edit{{">= pb.ClusterVersion2", "> pb.MaxClusterVersion"}},
		[]test{
			{"node", "TestSnapshotTrafficFollowsTheMissingKeys"},
			{"node", "TestSnapshotWithMoreKeyBytesThanAFrame"},
			{"simulation", "TestLargeProducerTableIsStreamed"},
		},
	},
	{
		"snapshot-keys", "replica/snapshot_fetch.go",
		[]edit{{" && snapshot.State.KeyCount <= storedSequence", ""}},
		[]test{{"simulation", "TestSnapshotSendsOnlyTheMissingKeys"}, randomFaults},
	},
	{
		"staged-key-deletion", "logstore/staged_keys.go",
		[]edit{{"write.deleteKeys()", ""}},
		[]test{{"simulation", "TestStagedKeysOfAnAbandonedReplicaAreDeleted"}},
	},
	{
		"fetch-cancellation", "replica/payload_fetch.go",
		[]edit{{"if fetch.index <= index {", "if false {"}},
		[]test{{"simulation", "TestTruncationCancelsFetchesAndRemovesStagedFiles"}, {"node", "TestTruncationEndsARunningFetch"}},
	},
	{
		"producer-expiration", "replica/append.go",
		[]edit{{"expiredOffset = producer.ExpiredOffset", "expiredOffset = 0"}},
		[]test{{"simulation", "TestRetryOfExpiredProducerIsRefused"}},
	},
	{
		"copy-confirmation", "replica/set.go",
		[]edit{{"s.Host.GetStore(member.StoreId).Unconfirmed", "false"}},
		[]test{{"simulation", "TestOldCopyDoesNotVoteBeforeEveryQuorumConfirmsIt"}},
	},
	{
		"demotion-before-removal", "replica/membership.go",
		[]edit{{"if member.Learner {", "if member.Learner || descriptor.CountVoters() > minVoterCount {"}},
		[]test{{"simulation", "TestGroupSurvivesLeaderFailureRightAfterRemoval"}},
	},
	{
		"commit-from-pre-vote", "replica/raftgroup/commit.go",
		[]edit{{"e.SenderCommitTerm == 0", "true"}},
		[]test{{"simulation", "TestGroupSurvivesLeaderFailureBetweenDemotionAndRemoval"}, {"simulation", "TestGroupSurvivesLeaderFailureRightAfterPromotion"}},
	},
}
