package mutation

var (
	catchUpBounds = test{"node", "TestCatchUpReadsNothingOnAWorkerAndBoundsTheBytesInFlight"}
	noWorkerReads = test{"node", "TestKeyLookupsAndTruncationsReadNothingOnAWorker"}
)

// raftMutations remove the safeguards around package raftgroup.
var raftMutations = []mutation{
	{
		"one-read-per-turn", "replica/turn.go",
		[]edit{{"if !isRead {", "if !isRead || true {"}},
		test{"testing/simulation", "TestTurnReadsEachStoreOnce"},
	},
	{
		"payload-hold", "storage/logstore/log.go",
		[]edit{{"l.held = append(l.held, payload)", "payload.Unpin()"}},
		test{"storage/logstore", "TestHeldPayloadSurvivesItsCleanup"},
	},
	{"peer-window", "node/catchup_budget.go", []edit{{"w.usedBytes >= b.windowBytes", "false"}}, catchUpBounds},
	{
		"piece-release", "replica/leader.go",
		[]edit{{"\tr.leader.catchUps.stopCatchUps(r)\n", ""}},
		test{"testing/simulation", "TestLeadershipTransferReleasesThePiece"},
	},
	{
		"piece-timeout", "replica/catchup.go",
		[]edit{{" || r.set.tickCount > piece.sentTick+pieceTimeoutTicks", ""}},
		test{"testing/simulation", "TestUnacknowledgedPieceIsReleased"},
	},
	{
		"retained-entries", "replica/catchup.go",
		[]edit{{"if isNeeded &&", "if isNeeded && false &&"}},
		test{"testing/simulation", "TestFollowerOfABusyGroupReturnsToEntriesInMemory"},
	},
	{
		"keys-applied-during-read", "replica/keys.go",
		[]edit{{"read.applied.Add(key)", "_ = read"}},
		test{"testing/simulation", "TestKeyThatIsAppliedDuringItsReadIsADuplicate"},
	},
	{
		"keys-unsaved-before-read", "replica/key_read.go",
		[]edit{{"r.raft.ListPendingKeys()", "nil"}},
		test{"testing/simulation", "TestKeyThatIsUnsavedDuringItsReadIsADuplicate"},
	},
	{
		"key-filter-during-build", "storage/logstore/key_filter.go",
		[]edit{{"f.next.Load(), ", ""}},
		test{"storage/logstore", "TestKeyFilterHasTheKeysFromBeforeDuringAndAfterItsBuild"},
	},
	{
		"key-filter-after-build", "storage/logstore/write.go",
		[]edit{{"s.keyFilters.addKeys(write)", ""}},
		test{"node", "TestKeysAreFoundThroughTheFilterOfEachLeader"},
	},
	{
		"key-filter-incomplete", "storage/logstore/key_filter.go",
		[]edit{{"if err == nil {", "{"}},
		test{"storage/logstore", "TestKeyFilterHasTheKeysFromBeforeDuringAndAfterItsBuild"},
	},
	{
		"key-reused-during-pruning", "storage/logstore/write.go",
		[]edit{{" || !bytes.Equal(iterator.Value(), conditional.expectedValue)", ""}},
		test{"storage/logstore", "TestDeleteKeysKeepsTheKeysThatAreReusedDuringItsScan"},
	},
	{
		"deep-pipeline-only-of-keys", "../client/pipeline.go",
		[]edit{{"return p.head.sequence > p.unkeyedSequence", "return true"}},
		test{"../client", "TestDeepPipelineSurvivesALostMessage"},
	},
	{
		"deep-pipeline-predecessor", "../client/pipeline.go",
		[]edit{{"return b.previousSequence", "return b.sequence"}},
		test{"../client", "TestDeepPipelineSurvivesALostMessage"},
	},
	{"no-key-read-on-worker", "replica/proposal.go", []edit{{"l.keys.countReadyProposals(&l.queue);", "len(slices.Collect(l.queue.all()));"}}, noWorkerReads},
	{"truncation-totals", "storage/logstore/truncation.go", []edit{{"truncation.Through != nil", "false"}}, noWorkerReads},
}

var sweepRace = test{"testing/simulation", "TestFormerLeaderThatReconnectsDuringSweepAppliesNoUncommittedEntry"}

// combinations remove safeguards that each cover for the others.
var combinations = []struct {
	name  string
	parts []string
	test  test
}{
	{"sweep-race", []string{"one-read-per-turn", "keepalive-commit-limit"}, sweepRace},
	{"unchecked-sweep-race", []string{"one-read-per-turn", "keepalive-commit-limit", "outgoing-check"}, sweepRace},
	{"unchecked-acknowledgement-hold", []string{"acknowledgement-hold", "outgoing-check"}, randomFaults},
	{"unchecked-vote-request-hold", []string{"vote-request-hold", "outgoing-check"}, test{"testing/simulation", "TestVoteRequestWaitsForTheDisk"}},
}
