package mutation

// damageMutations remove the safeguards of I13 in replicas and nodes.
var damageMutations = []mutation{
	{
		"read-from-peer", "node/peer_read.go",
		[]edit{{"if len(entries) > 0 {\n\t\treturn entries, nil", "if false {\n\t\treturn entries, nil"}},
		test{"node", "TestReadDoesNotDependOnTheRepairWrite"},
	},
	{
		"repair-source-term", "replica/repair.go",
		[]edit{{"r.enterTerm(copies.Term)", "r.enterTerm(0)"}},
		test{"node", "TestReplicaEntersTheTermOfItsSourceBeforeItStoresACopy"},
	},
	{
		"repair-by-snapshot", "replica/repair.go",
		[]edit{{"copies.Snapshot != nil", "false"}},
		test{"node", "TestSnapshotReplacesADamagedEntryThatPeersTruncated"},
	},
	{
		"repair-from-unknown-member", "node/entry_repair.go",
		[]edit{{"repair.isOverdue &&", "false &&"}},
		test{"node", "TestHaltedReplicasFindAMemberThatTheyDoNotKnowYet"},
	},
	{
		"damaged-candidate", "replica/election.go",
		[]edit{{"!r.hasDamagedUnappliedEntry()", "true"}},
		test{"node", "TestDamagedLastEntryStillDeniesItsVoteToAShorterLog"},
	},
	{
		"checkpointed-position", "replica/apply.go",
		[]edit{{"checkpoint.Applied = r.applied.ToProto()", ""}},
		test{"node", "TestAppliedEntryWithoutAnIntactCopyFailsOnlyItsOwnReads"},
	},
	{
		"append-after-damage", "replica/gate.go",
		[]edit{{"m.Entries[:r.prepareAppend(m)]", "m.Entries"}},
		test{"node", "TestReplicaWithoutItsAppliedTotalsAppendsOnlyAfterTheRepair"},
	},
	{
		"damaged-leader-transfer", "replica/catchup.go",
		[]edit{{"r.leader.transferLeader(f)", ""}},
		test{"node", "TestLeaderWithAnUnrepairedEntryLetsAnotherFillANewMember"},
	},
	{
		"stored-commit", "replica/damage.go",
		[]edit{{"r.raft.RaiseCommit(entry.GetCommit())", "_ = entry"}},
		test{"node", "TestRepairedLastEntryRestoresTheCommitIndex"},
	},
}
