package mutation

const raftGroupPackage = "replica/raftgroup"

var (
	ruleTable     = test{raftGroupPackage, "TestEachRuleRejectsItsViolation"}
	catchUpBounds = test{"node", "TestCatchUpReadsNothingOnAWorkerAndBoundsTheBytesInFlight"}
	noWorkerReads = test{"node", "TestKeyLookupsAndTruncationsReadNothingOnAWorker"}
)

// raftMutations remove the safeguards of I10.
var raftMutations = []mutation{
	{
		"one-read-per-turn", "replica/turn.go",
		[]edit{{"if !isRead {", "if !isRead || true {"}},
		test{"testing/simulation", "TestTurnReadsEachStoreOnce"},
	},
	{
		"keepalive-commit-limit", "replica/raftgroup/commit.go",
		[]edit{{"e.Commit = g.getCommitFor(replicaID)\n", "e.Commit = g.commit\n"}},
		test{raftGroupPackage, "TestKeepaliveAndAnnouncementStopAtTheMatchIndex"},
	},
	{
		"announcement-commit-limit", "replica/raftgroup/commit.go",
		[]edit{{"e.Commit = g.getCommitFor(replicaID);", "e.Commit = g.commit;"}},
		randomFaults,
	},
	{
		"received-commit-limit", "replica/raftgroup/commit.go",
		[]edit{{"if last.Term == e.Term {", "if true {"}},
		test{raftGroupPackage, "TestUnlimitedKeepaliveCommitsOnlyEntriesThatTheLeaderHas"},
	},
	{
		"lost-entries-report", "replica/raftgroup/commit.go",
		[]edit{{"e.Commit > last.Index &&", "false &&"}},
		test{raftGroupPackage, "TestHeartbeatBeyondTheLogReportsLostEntries"},
	},
	{
		"learned-commit-term", "replica/raftgroup/commit.go",
		[]edit{{"max(g.term, e.getSenderTerm())", "g.term"}},
		test{raftGroupPackage, "TestCommitIndexIsLearnedOnlyForAMatchingEntryAndWithTheSendersTerm"},
	},
	{
		"learned-commit-pending-ready", "replica/raftgroup/commit.go",
		[]edit{{" || g.node.HasReady()", ""}},
		test{raftGroupPackage, "TestCommitIndexIsNotLearnedForAnEntryThatIsAboutToBeOverwritten"},
	},
	{
		"log-update-before-send", "replica/raftgroup/ready.go",
		[]edit{{"\t\t\tg.updateLog(m)\n", ""}, {"g.submitWrite(append(m.Responses", "g.updateLog(m); g.submitWrite(append(m.Responses"}},
		test{raftGroupPackage, "TestPreVoteNamesTheCommittedEntryThatArrivedInTheSameTurn"},
	},
	{
		"acknowledgement-hold", "replica/raftgroup/ready.go",
		[]edit{{"g.submitWrite(append(m.Responses, votes...))", "g.deliverMessages(m.Responses); g.submitWrite(votes)"}},
		randomFaults,
	},
	{
		"leader-counts-only-durable-entries", "replica/raftgroup/ready.go",
		[]edit{{"\t\t\tg.submitWrite(append(", "for _, r := range m.Responses { if findKind(0, r.GetType()) == KindAppendResponse && r.GetTo() == g.id { g.step(r) } }\ng.submitWrite(append("}},
		randomFaults,
	},
	{
		"term-of-append", "replica/raftgroup/receive.go",
		[]edit{{"\tswitch e.Kind {", "if e.Kind == KindAppend { e.Term = max(e.Term, g.term) }\nswitch e.Kind {"}},
		randomFaults,
	},
	{
		"term-of-acknowledgement", "replica/raftgroup/receive.go",
		[]edit{{"\tswitch e.Kind {", "if e.Kind == KindAppendResponse { e.Term = max(e.Term, g.term) }\nswitch e.Kind {"}},
		test{"testing/simulation", "TestAcknowledgementOfAnEarlierTermCommitsNothing"},
	},
	{
		"outgoing-check", "replica/raftgroup/check.go",
		[]edit{{"err := checkEnvelope(e, s)", "var err error"}},
		test{raftGroupPackage, "TestEnvelopeThatViolatesARuleIsDroppedAndLogged"},
	},
	{
		"payload-hold", "storage/logstore/log.go",
		[]edit{{"l.held = append(l.held, payload)", "payload.Unpin()"}},
		test{"testing/simulation", "TestStagedPayloadThatExpiresDuringTheTurnIsStillStored"},
	},
	{
		"offered-entries-start", "replica/raftgroup/catchup.go",
		[]edit{{"offered[first-offered[0].GetIndex():]", "offered"}},
		test{raftGroupPackage, "TestEvictedEntriesAreSentOnlyWhenOfferedAtTheNextIndex"},
	},
	{
		"only-applied-entries-withheld", "replica/raftgroup/catchup.go",
		[]edit{{"min(g.log.GetFirstCachedIndex()-1, g.appliedIndex)", "g.log.GetFirstCachedIndex() - 1"}},
		test{raftGroupPackage, "TestUnappliedEntriesAreNeverWithheld"},
	},
	{
		"no-read-on-worker", "replica/raftgroup/storage.go",
		[]edit{{"low <= s.GetLastEvictedIndex()", "false"}},
		catchUpBounds,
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
		[]edit{{"r.log.CloneUnsavedKeys()", "nil"}},
		test{"testing/simulation", "TestKeyThatIsUnsavedDuringItsReadIsADuplicate"},
	},
	{
		"deep-pipeline-only-of-keys", "../client/pipeline.go",
		[]edit{{" && p.head.sequence > p.unkeyedSequence", ""}},
		test{"../client", "TestDeepPipelineSurvivesALostMessage"},
	},
	{
		"deep-pipeline-predecessor", "../client/pipeline.go",
		[]edit{{"return b.previousSequence", "return b.sequence"}},
		test{"../client", "TestDeepPipelineSurvivesALostMessage"},
	},
	{"no-key-read-on-worker", "replica/proposal.go", []edit{{"r.leader.keys.countReadyProposals(&leader.queue);", "len(slices.Collect(leader.queue.all()));"}}, noWorkerReads},
	{"truncation-totals", "storage/logstore/truncation.go", []edit{{"truncation.Through != nil", "false"}}, noWorkerReads},
	{"match-index-rule", "replica/raftgroup/check.go", []edit{{"e.Commit > match", "false"}}, ruleTable},
	{"leader-term-rule", "replica/raftgroup/check.go", []edit{{"case e.Term != s.ledTerm:", "case false:"}}, ruleTable},
	{"durable-index-rule", "replica/raftgroup/check.go", []edit{{"e.Index > s.durable.lastIndex", "false"}}, ruleTable},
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
