package mutation

var (
	oracleComparison = newRaftGroupTest("TestRandomSchedulesMatchTheOracle")
	ruleTable        = newRaftGroupTest("TestEachRuleRejectsItsViolation")
)

func newRaftGroupTest(name string) test { return test{"replica/raftgroup", name} }

func newRaftGroupMutation(name, fileName, original, replacement string, target test) mutation {
	return mutation{name, "replica/raftgroup/" + fileName, []edit{{original, replacement}}, target}
}

// raftGroupMutations remove each rule of Raft, and the safeguards of I10.
var raftGroupMutations = []mutation{
	// Terms
	newRaftGroupMutation("term-of-append", "receive.go", "case e.Term < g.term:", "case e.Term < g.term && e.Kind == KindAppend:\n g.leaderID = e.From\n return g.leader == nil\ncase e.Term < g.term:",
		randomFaults),
	newRaftGroupMutation("term-of-heartbeat", "receive.go", "case e.Term < g.term:", "case e.Term < g.term && e.Kind != KindAppend && g.leader == nil:\n return true\ncase e.Term < g.term:",
		oracleComparison),
	newRaftGroupMutation("term-of-acknowledgement", "receive.go", "return e.Term == g.term\n", "return e.Term <= g.term\n",
		test{"testing/simulation", "TestAcknowledgementOfAnEarlierTermCommitsNothing"}),
	newRaftGroupMutation("later-term-of-response", "receive.go", "e.Term > g.term && e.Kind != KindResume", "false", oracleComparison),
	newRaftGroupMutation("term-of-timeout-now", "receive.go", "e.Term == g.term && g.campaign == nil", "g.campaign == nil", oracleComparison),
	newRaftGroupMutation("term-is-stored", "receive.go", "\t\tg.saveHardState()\n", "", oracleComparison),
	newRaftGroupMutation("vote-outlasts-a-role", "receive.go", "g.leaderID = nil, nil, 0", "g.leaderID, g.vote = nil, nil, 0, 0", oracleComparison),
	newRaftGroupMutation("held-messages-end-with-the-term", "receive.go", "\t\tg.discardMessages()\n", "", oracleComparison),

	// Elections
	newRaftGroupMutation("one-vote-per-term", "election.go", "(g.vote == 0 && g.leaderID == 0)", "g.leaderID == 0", oracleComparison),
	newRaftGroupMutation("vote-is-stored", "election.go", "g.vote = e.From\n\t\tg.saveHardState()", "g.vote = e.From", oracleComparison),
	newRaftGroupMutation("own-vote-is-stored", "election.go", "term: g.term}\n\tg.saveHardState()", "term: g.term}", oracleComparison),
	newRaftGroupMutation("election-restriction-by-term", "election.go", "lastTerm > own.Term || (lastTerm == own.Term && lastIndex >= own.Index)", "lastTerm > own.Term || lastIndex >= own.Index",
		oracleComparison),
	newRaftGroupMutation("election-restriction-by-index", "election.go", " && lastIndex >= own.Index", "", oracleComparison),
	newRaftGroupMutation("working-leader-stays", "election.go", "g.leaderID != 0 && string", "false && string", oracleComparison),
	newRaftGroupMutation("vote-counts-once", "election.go", " || slices.Contains(c.respondedIDs, e.From)", " || slices.Contains(c.respondedIDs, 0)", oracleComparison),
	newRaftGroupMutation("vote-counts-in-its-term", "election.go", "(!e.Reject && e.Term != c.term)", "false", oracleComparison),
	newRaftGroupMutation("pre-vote-is-no-vote", "election.go", "e.Kind != c.responseKind", "false", oracleComparison),
	newRaftGroupMutation("vote-quorum", "election.go", "g.descriptor.GetQuorum(),", "g.descriptor.CountVoters()/2,", oracleComparison),
	newRaftGroupMutation("learner-does-not-campaign", "election.go", " && g.isVoter(g.id)", "", oracleComparison),
	newRaftGroupMutation("vote-of-a-learner", "election.go", " || !g.isVoter(e.From)", "", newRaftGroupTest("TestVoteOfALearnerIsNotCounted")),
	newRaftGroupMutation("vote-request-hold", "election.go", "g.sendWhenDurable(heldMessage{kind: KindVote,", "g.sendHeld(&heldMessage{kind: KindVote,",
		test{"testing/simulation", "TestVoteRequestWaitsForTheDisk"}),
	newRaftGroupMutation("vote-hold", "election.go", "g.sendWhenDurable(response)", "g.sendHeld(&response)", oracleComparison),
	newRaftGroupMutation("transfer-announces-commit", "leader.go", "g.AnnounceCommit(f.id)", "", test{"testing/simulation", "TestTransferRightAfterAPromotionTakesNoTimeout"}),
	newRaftGroupMutation("transfer-needs-the-whole-log", "leader.go", " && f.match == g.log.GetLast().Index", "", newRaftGroupTest("TestTransferWaitsForTheWholeLog")),
	newRaftGroupMutation("quorum-check", "leader.go", "encodeFlag(f.hasResponded, 1)", "1", oracleComparison),

	// Replication
	newRaftGroupMutation("log-matching", "follower.go", "!g.hasEntry(e.Index, e.LogTerm)", "e.Index > g.log.GetLast().Index", oracleComparison),
	newRaftGroupMutation("delayed-append-drops-nothing", "follower.go", "len(entries) > 0 && g.hasEntry(entries[0].Index, entries[0].Term)", "false", oracleComparison),
	newRaftGroupMutation("conflict-replaces-entries", "follower.go", "g.hasEntry(entries[0].Index, entries[0].Term)", "entries[0].Index <= g.log.GetLast().Index",
		oracleComparison),
	newRaftGroupMutation("append-commits-through-its-entries", "follower.go", "min(e.Commit, lastIndex)", "min(e.Commit, max(lastIndex, g.log.GetLast().Index))",
		oracleComparison),
	newRaftGroupMutation("acknowledgement-covers-the-append", "follower.go", "g.acknowledge(e.From, lastIndex)", "g.acknowledge(e.From, g.log.GetLast().Index)",
		oracleComparison),
	newRaftGroupMutation("acknowledgement-hold", "follower.go", "g.sendWhenDurable(heldMessage{kind: KindAppendResponse, to", "g.sendHeld(&heldMessage{kind: KindAppendResponse, to",
		randomFaults),
	newRaftGroupMutation("snapshot-keeps-a-matching-log", "follower.go", "case g.hasEntry(base.Index, base.Term):", "case false:", oracleComparison),
	newRaftGroupMutation("snapshot-below-commit", "follower.go", "case base.Index <= g.commit:", "case false:", oracleComparison),
	newRaftGroupMutation("snapshot-configuration", "follower.go", "\t\tg.setDescriptor(descriptor)\n", "", oracleComparison),
	newRaftGroupMutation("conflict-lowers-the-durable-index", "follower.go", "g.limitDurableIndex(entries[0].Index - 1)", "", oracleComparison),
	newRaftGroupMutation("conflict-lowers-pending-writes", "durability.go", "min(writes[i].state.lastIndex, index)", "writes[i].state.lastIndex",
		newRaftGroupTest("TestEntryThatReplacesADurableOneIsAppliedOnlyAfterItsOwnWrite")),
	newRaftGroupMutation("only-durable-entries-are-applied", "ready.go", "min(g.commit, g.durable.lastIndex)", "g.commit", oracleComparison),
	newRaftGroupMutation("rejection-is-no-acknowledgement", "replication.go", "case e.Reject:", "case false:", oracleComparison),
	newRaftGroupMutation("acknowledgement-within-the-log", "replication.go", " || e.Index > lastIndex", "", newRaftGroupTest("TestResponseBeyondWhatWasSentIsIgnored")),
	newRaftGroupMutation("offered-entries-start", "replication.go", "offered[f.next-offered[0].Index:]", "offered",
		newRaftGroupTest("TestEvictedEntriesAreSentOnlyWhenOfferedAtTheNextIndex")),
	newRaftGroupMutation("only-applied-entries-withheld", "replication.go", "min(g.log.GetFirstCachedIndex()-1, g.appliedIndex)", "g.log.GetFirstCachedIndex() - 1",
		newRaftGroupTest("TestUnappliedEntriesAreNeverWithheld")),
	newRaftGroupMutation("no-read-on-worker", "replication.go", "f.next > g.GetLastEvictedIndex()", "true", catchUpBounds),
	newRaftGroupMutation("damaged-entry-pauses", "replication.go", "if !isIntact {", "if !isIntact && false {",
		newRaftGroupTest("TestLeaderReadsADamagedEntryOncePerHeartbeatAndSendsItAfterItsRepair")),
	newRaftGroupMutation("window", "progress.go", "f.window.add(f.next-1, max(sizeBytes, minAppendBytes))", "", newRaftGroupTest("TestUnacknowledgedAppendsAreBounded")),

	// Commit indexes
	newRaftGroupMutation("leader-counts-only-durable-entries", "leader.go", "computeQuorumValue(g.durable.lastIndex,", "computeQuorumValue(g.log.GetLast().Index,",
		randomFaults),
	newRaftGroupMutation("commit-in-own-term", "leader.go", "if index >= g.leader.firstIndex {", "if true {", oracleComparison),
	newRaftGroupMutation("commit-quorum", "leader.go", "(len(values)-1)/2", "len(values)/2", oracleComparison),
	newRaftGroupMutation("learner-is-in-no-quorum", "leader.go", "!f.isLearner {\n\t\t\tvalues", "true {\n\t\t\tvalues", oracleComparison),
	newRaftGroupMutation("keepalive-commit-limit", "commit.go", "e.Commit = min(g.commit, f.match)", "e.Commit = g.commit",
		newRaftGroupTest("TestKeepaliveAndAnnouncementStopAtTheMatchIndex")),
	newRaftGroupMutation("received-commit-limit", "commit.go", "if last.Term == e.Term {", "if true {",
		newRaftGroupTest("TestUnlimitedKeepaliveCommitsOnlyEntriesThatTheLeaderHas")),
	newRaftGroupMutation("lost-entries-report", "commit.go", "e.Commit > last.Index &&", "false &&", newRaftGroupTest("TestHeartbeatBeyondTheLogReportsLostEntries")),
	newRaftGroupMutation("commit-from-pre-vote", "commit.go", "e.SenderCommit <= g.commit ||", "true ||",
		test{"testing/simulation", "TestGroupSurvivesLeaderFailureBetweenDemotionAndRemoval"}),
	newRaftGroupMutation("learned-commit-entry", "commit.go", "!g.hasEntry(e.SenderCommit, e.SenderCommitTerm)", "e.SenderCommit > g.log.GetLast().Index",
		newRaftGroupTest("TestCommitIndexIsLearnedOnlyForAMatchingEntryAndWithTheSendersTerm")),
	newRaftGroupMutation("learned-commit-term", "commit.go", "g.EnterTerm(e.getSenderTerm())", "",
		newRaftGroupTest("TestCommitIndexIsLearnedOnlyForAMatchingEntryAndWithTheSendersTerm")),
	newRaftGroupMutation("learned-commit-reports-the-term", "commit.go", "g.reportRole()", "", test{"replica", "TestDelayedAppendInTheTurnOfALearnedCommitDoesNotHalt"}),
	newRaftGroupMutation("learned-commit-ends-a-campaign", "commit.go", "g.campaign = nil", "", oracleComparison),

	// Reads
	newRaftGroupMutation("read-quorum", "read.go", "return f.readSequence", "return l.readCount", oracleComparison),
	newRaftGroupMutation("read-needs-a-later-heartbeat", "read.go", "f.readSequence = max(f.readSequence, binary.LittleEndian.Uint64(context))", "f.readSequence = l.readCount",
		oracleComparison),
	newRaftGroupMutation("read-index", "read.go", "pendingRead{readID, g.commit}", "pendingRead{readID, l.firstIndex}", oracleComparison),

	// Membership
	newRaftGroupMutation("campaign-after-applying", "election.go", " && g.appliedIndex == g.commit", "", oracleComparison),
	newRaftGroupMutation("one-change-at-a-time", "membership.go", "max(g.leader.membershipIndex, g.leader.firstIndex)", "g.leader.firstIndex", oracleComparison),
	newRaftGroupMutation("change-after-own-entry", "membership.go", "max(g.leader.membershipIndex, g.leader.firstIndex)", "g.leader.membershipIndex",
		newRaftGroupTest("TestMembershipChangeWaitsForAnAppliedEntryOfTheTermAndForThePreviousChange")),
	newRaftGroupMutation("entry-stores-the-commit-index", "follower.go", "g.log.SetHardState(g.term, g.vote, commit)", "",
		newRaftGroupTest("TestEntryIsStoredWithTheCommitIndexOfItsAppend")),
	newRaftGroupMutation("demoted-leader-steps-down", "membership.go", "case !g.isVoter(g.id):", "case false:", oracleComparison),

	// The check of outgoing envelopes
	newRaftGroupMutation("outgoing-check", "check.go", "err := checkEnvelope(e, s)", "var err error", newRaftGroupTest("TestEnvelopeThatViolatesARuleIsDroppedAndLogged")),
	newRaftGroupMutation("match-index-rule", "check.go", "e.Commit > s.receiverMatch", "false", ruleTable),
	newRaftGroupMutation("leader-term-rule", "check.go", "!s.isLeader || e.Term != s.term", "false", ruleTable),
	newRaftGroupMutation("durable-index-rule", "check.go", "e.Index > s.durable.lastIndex", "false", ruleTable),
}
