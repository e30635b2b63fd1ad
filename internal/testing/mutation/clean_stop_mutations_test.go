package mutation

const (
	cleanStopFile = "storage/identity/clean_stop.go"
	stopProofFile = "replica/stop_proof.go"
)

var (
	imageOfCleanStop = test{"node", "TestImageOfACleanStopDoesNotVoteAfterALaterStart"}
	revocationWait   = test{"node", "TestStartAfterACleanStopWaitsUntilTwoWitnessesKnowOfIt"}
)

// cleanStopMutations remove the rules by which a clean stop proves the next start (I7).
var cleanStopMutations = []mutation{
	{"stop-witness-count", cleanStopFile, []edit{{"len(c.confirmedIDs) < revocationCount", "len(c.confirmedIDs) <= revocationCount"}}, imageOfCleanStop},
	{"stop-witness-boot", cleanStopFile, []edit{{"bootID == c.bootIDs[storeID]", "bootID != 0"}}, imageOfCleanStop},
	{"stop-revocation", "node/outbox.go", []edit{{"!n.confirmation.cleanStop.AwaitsRevocation()", "true"}}, revocationWait},
	{"stop-next-start", cleanStopFile, []edit{{" && header.BootID == store.GetPreviousBootID()", ""}}, test{"node", "TestCleanStopProvesOnlyTheNextStart"}},
	{
		"stop-doubt", stopProofFile, []edit{{"[]uint64{0, c.confirmedStartID}", "[]uint64{s.StopProof.GetUnprovenStartID()}"}},
		test{"node", "TestCleanStopDoesNotCoverAReplicaThatWasInDoubt"},
	},
	{
		"stop-configuration", stopProofFile, []edit{{" || c.stoppedIndex != c.descriptor.Index", ""}},
		test{"node", "TestCleanStopDoesNotCoverAGroupThatHasMovedSince"},
	},
	{
		"stop-witness-voters", stopProofFile, []edit{{"otherCount < (c.descriptor.CountVoters()-1)/2", "otherCount >= 0"}},
		test{"node", "TestCleanStopCoversAGroupOnlyWithEnoughVotersInOtherZones"},
	},
	{
		"stop-second-proof", stopProofFile, []edit{{"reportCount >= descriptor.GetQuorum()", "reportCount > 0"}},
		test{"node", "TestRebootedVoterTakesNoBoundFromTheLeaderAlone"},
	},
	{
		"stop-membership-checkpoint", stopProofFile, []edit{{"r.log.SaveCheckpoint(r.takeCheckpoint())", ""}},
		test{"node", "TestCleanStopCoversTheLastMoveOfAnIdleGroup"},
	},
}
