package control

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// newReplacementFixture returns the configuration of a group on the stores 1 to 3, at cluster version 4.
func newReplacementFixture(t *testing.T) (*recoveryFixture, *pb.Descriptor) {
	f := newRecoveryFixture(catalog.NewDescriptor(catalog.MetaGroupID, catalog.MetaGroupName, []uint64{1, 2, 3}))
	groupID, err := f.CreateGroup("g", 3)
	require.NoError(t, err)
	return f, f.GetConfig(groupID)
}

// replaceGroup recovers the offsets below nextOffset from store 1, and returns the successor's ID.
func (f *recoveryFixture) replaceGroup(t *testing.T, formerID, nextOffset uint64) uint64 {
	kept := &metapb.ReplacedLog{
		GroupId: formerID, Config: f.GetConfig(formerID), LastTerm: 5, IntactOffset: nextOffset, CommittedOffset: nextOffset - 2, MergedStoreIds: []uint64{1},
	}
	logs := f.DescribeReplacedLogs(kept, formerID, math.MaxUint64)
	config, err := f.BeginRecovery(formerID, 1)
	require.NoError(t, err)
	require.NoError(t, f.FinishRecovery(formerID, config))
	f.KeepReplacedLogs(config.GroupId, logs)
	f.EndRecovery(config)
	for _, s := range f.stores {
		clear(s.removals)
	}
	f.completeRemovals(formerID)
	return config.GroupId
}

// returnReplica reports a running replica that has the offsets below nextOffset once it is retired. It reports whether the replica stays.
func (f *recoveryFixture) returnReplica(t *testing.T, storeID uint64, config *pb.Descriptor, lastTerm, nextOffset uint64) (isKept bool) {
	replicaID := config.FindStore(storeID).ReplicaId
	f.observeReplica(f.stores[storeID], &pb.ReplicaSummary{Group: config, ReplicaId: replicaID})
	retired := &pb.ReplicaSummary{Group: config, ReplicaId: replicaID, LastTerm: lastTerm, LastNextOffset: nextOffset, Deleted: true, IsRetired: true}
	replicas := map[uint64]*pb.ReplicaSummary{storeID: retired}
	removals := f.completeRemovalsWith(config.GroupId, replicas)
	isKept = removals[storeID]
	require.Equal(t, map[uint64]bool{storeID: isKept}, removals)
	// A retirement is followed by the replica's destruction, or by nothing.
	if isKept {
		if removals = f.completeRemovalsWith(config.GroupId, replicas); len(removals) > 0 {
			require.Equal(t, map[uint64]bool{storeID: false}, removals)
			isKept = false
		}
	}
	require.Empty(t, f.completeRemovals(config.GroupId))
	require.Equal(t, isKept, f.committed.Groups[config.GroupId].GetIsRetired(), "exactly a replica that stays must be listed")
	return isKept
}

func TestReturningReplicaIsKeptOnlyForRecordsThatItsSuccessorLacks(t *testing.T) {
	for name, test := range map[string]struct {
		storeID, lastTerm, nextOffset uint64
		isKept                        bool
	}{
		"the same log":               {3, 5, 10, false},
		"a later record":             {3, 5, 11, true},
		"a later term":               {3, 6, 8, false},
		"an overwritten record":      {3, 6, 9, true},
		"a replica that was scanned": {1, 5, 11, false},
	} {
		f, former := newReplacementFixture(t)
		successorID := f.replaceGroup(t, former.GroupId, 10)
		for range 2 {
			f.changeLeader()
			f.reportSuccessorLeader(successorID)
			require.Equal(t, test.isKept, f.returnReplica(t, test.storeID, former, test.lastTerm, test.nextOffset), name)
			require.Equal(t, test.isKept, f.committed.FindGroup(former.GetDisplacedName()) != nil, name)
		}
		if test.isKept {
			require.True(t, f.IsBeyondRepair(former.GroupId), name)
			f.DeleteGroup(former.GroupId)
			require.Equal(t, map[uint64]bool{1: false, 2: false, 3: false}, f.completeRemovals(former.GroupId), name)
		}
	}
}

func TestReturningReplicaIsComparedWithTheLatestRecovery(t *testing.T) {
	for _, storeID := range []uint64{1, 3} {
		f, former := newReplacementFixture(t)
		f.replaceGroup(t, f.replaceGroup(t, former.GroupId, 60), 17)
		require.True(t, f.returnReplica(t, storeID, former, 5, 60))
	}
}

func TestGroupIsListedAgainAfterTheRecoveryOfItsDisplacedGroup(t *testing.T) {
	f, former := newReplacementFixture(t)
	f.replaceGroup(t, former.GroupId, 10)
	require.True(t, f.returnReplica(t, 2, former, 5, 11))
	displacedID := f.replaceGroup(t, former.GroupId, 11)
	require.True(t, f.returnReplica(t, 3, former, 5, 12))
	require.Equal(t, displacedID, f.committed.FindGroup("g.displaced-2").GetConfig().GetGroupId())
	require.Equal(t, former.GroupId, f.committed.FindGroup("g.displaced-2.displaced-2").GetConfig().GetGroupId())
	require.True(t, f.hasLostName(&pb.ReplicaSummary{Group: former}))
}

func TestRecoveryWaitsForTheHolderOfARetiredReplica(t *testing.T) {
	f, former := newReplacementFixture(t)
	successorID := f.replaceGroup(t, former.GroupId, 10)
	f.KeepPredecessors(successorID, []uint64{former.GroupId})
	f.stores[2].live = false
	f.stores[2].lastReport = f.now.Add(-time.Minute)
	require.ErrorContains(t, f.CheckMissingVoters(f.GetConfig(successorID), nil, map[uint64]string{1: "b", 3: "d"}, true), "mark-lost")
}

func TestStoreThatWasMarkedAsLostStartsANewSession(t *testing.T) {
	for _, isActivated := range []bool{false, true} {
		f, config := newReplacementFixture(t)
		s := f.stores[3]
		s.live = false
		f.editStore(s, func(record *metapb.Store) { record.State = api.NodeState_NODE_STATE_LOST })
		if isActivated {
			f.DeleteGroup(config.GroupId)
			f.editStore(s, func(record *metapb.Store) { record.State = api.NodeState_NODE_STATE_ACTIVE })
		}
		require.True(t, f.Report(&metapb.ReportRequest{Status: s.status, Sequence: 1}, f.now).SessionExpired)
		require.False(t, s.live)
	}
}

func TestLearnerThatTheCatalogLacksIsAskedAndRemoved(t *testing.T) {
	f, config := newReplacementFixture(t)
	f.reportReplicas(4)
	f.observeReplica(f.stores[4], &pb.ReplicaSummary{Group: config, ReplicaId: config.NextReplicaId})
	require.ElementsMatch(t, []uint64{1, 2, 3, 4}, f.ListHolders(config))
	f.DeleteGroup(config.GroupId)
	require.Contains(t, f.completeRemovals(config.GroupId), uint64(4))
}

func TestReplicaThatTheRecoveryHasReadIsDestroyedAfterALateRetirement(t *testing.T) {
	f, former := newReplacementFixture(t)
	f.replaceGroup(t, former.GroupId, 10)
	f.scheduleRemoval(1, former.GroupId, allReplicaIDs)
	f.completeRetirement(f.stores[1], former.GroupId, &pb.ReplicaSummary{Group: former, ReplicaId: 1, LastNextOffset: 11, IsRetired: true})
	require.Equal(t, map[uint64]bool{1: false}, f.completeRemovals(former.GroupId))
	require.Nil(t, f.committed.FindGroup(former.GetDisplacedName()))
}

func TestRecoveredCatalogListsAReplacedGroupUnderAFreeDisplacedName(t *testing.T) {
	stores := []uint64{1, 2, 3}
	former, successor := catalog.NewDescriptor(2, "g", stores), catalog.NewDescriptor(3, "g", stores)
	for _, isNameTaken := range []bool{false, true} {
		f, expectedName := newRecoveryFixture(catalog.NewMetaDescriptor(1, 1)), "g.displaced-2"
		if isNameTaken {
			f.reportReplicas(1, successor, catalog.NewDescriptor(4, expectedName, stores))
			f.AdoptFormerGroups([]*pb.Descriptor{former})
			expectedName = "g.displaced-2.displaced-2"
		} else {
			f.reportReplicas(1, former)
			f.observeReplacement(former.GroupId)
		}
		f.reportReplicas(2, successor)
		require.True(t, f.committed.FindGroup(expectedName).GetIsRetired())
		require.Equal(t, successor.GroupId, f.committed.FindGroup("g").GetConfig().GetGroupId())
	}
}

// recoverInOtherGeneration returns the configuration, on the stores 1 to 3, that recoveryCount recoveries in generation 1 make of former.
func recoverInOtherGeneration(t *testing.T, former *pb.Descriptor, recoveryCount int) *pb.Descriptor {
	f, groupID := newRecoveryFixture(catalog.NewMetaDescriptor(1, 1)), former.GroupId
	f.reportReplicas(1, former)
	for range recoveryCount {
		groupID = f.replaceGroup(t, groupID, 10)
	}
	successor := f.GetConfig(groupID).CloneVT()
	successor.Members, successor.NextReplicaId = former.Members, former.NextReplicaId
	return successor
}

// adoptInOrder returns the catalog of generation 3 after the reports of former and then of successor.
func adoptInOrder(former, successor *pb.Descriptor) *recoveryFixture {
	f := newRecoveryFixture(catalog.NewMetaDescriptor(3, 1))
	f.reportReplicas(2, former)
	f.observeReplica(f.stores[1], &pb.ReplicaSummary{Group: successor, ReplicaId: 1})
	f.reportReplicas(1, successor)
	return f
}

func TestSuccessorKeepsItsNameIfItIsReportedBeforeTheTombstoneOfItsPredecessor(t *testing.T) {
	for name, displacedName := range map[string]string{"g": "g.displaced-2", "g.displaced-2": "g.displaced-2.displaced-2"} {
		for _, recoveryCount := range []int{1, 3} {
			former := catalog.NewDescriptor(2, name, []uint64{1, 2, 3})
			successor := recoverInOtherGeneration(t, former, recoveryCount)
			f := adoptInOrder(former, successor)
			for _, step := range []func(){func() {}, f.changeLeader, func() { f.observeReplacement(former.GroupId) }} {
				step()
				f.reportReplicas(3, successor)
				require.Equal(t, successor.GroupId, f.committed.FindGroup(name).GetConfig().GetGroupId())
				require.True(t, f.committed.FindGroup(displacedName).GetIsRetired())
			}
		}
	}
}

func TestCopyOfAnInterruptedRecoveryDoesNotTakeTheNameOfAListedGroup(t *testing.T) {
	former := catalog.NewDescriptor(2, "g", []uint64{1, 2, 3})
	interrupted := recoverInOtherGeneration(t, former, 1)
	interrupted.Members = interrupted.Members[:1]
	listed := adoptInOrder(former, interrupted).committed.FindGroup("g")
	require.Equal(t, former.GroupId, listed.Config.GroupId)
	require.False(t, listed.IsRetired)
}

func TestLostStoreOutsideTheRecordedConfigurationIsKeptUntilItsScan(t *testing.T) {
	checkLostStoreScan(t, 12345)
}

// The member may have destroyed its replica before its store was lost.
func TestLostStoreOfARecordedMemberListsOnlyTheGroupsThatItHolds(t *testing.T) {
	checkLostStoreScan(t, 3)
}

func checkLostStoreScan(t *testing.T, formerID uint64) {
	for _, isPresent := range []bool{false, true} {
		f, former := newReplacementFixture(t)
		groupID, successorID := former.GroupId, f.replaceGroup(t, former.GroupId, 10)
		complete := catalog.NewDescriptor(successorID, "g", []uint64{1, 2, 3})
		complete.Index += 10
		f.observeConfig(f.groups[successorID], complete)
		f.now = f.now.Add(livenessTimeout)
		if f.stores[formerID] != nil {
			f.markLost(f.stores[formerID], f.stores[2])
			complete = catalog.NewDescriptor(successorID, "g", []uint64{1, 2, 4})
			complete.Index += 20
			f.observeConfig(f.groups[successorID], complete)
		}
		reportPresence := func(presence map[uint64]bool) *metapb.ReportResponse {
			return f.Report(&metapb.ReportRequest{Status: f.stores[2].status, FormerStoreIds: []uint64{formerID}, FormerGroupPresence: presence}, f.now)
		}
		for range 2 {
			response := reportPresence(nil)
			require.Contains(t, response.Discards[0].KeepGroupIds, groupID)
			require.Equal(t, []uint64{groupID}, response.UnreadGroupIds)
			// The current store's lack of a replica says nothing about the lost one.
			f.completeRetirement(f.stores[2], groupID, nil)
		}
		response := reportPresence(map[uint64]bool{groupID: isPresent})
		require.Equal(t, isPresent, slices.Contains(response.Discards[0].KeepGroupIds, groupID))
		require.Equal(t, isPresent, f.isRetired(groupID))
	}
}

func TestReplacedGroupIsListedBeforeTheFirstSweepOfARecoveredCatalog(t *testing.T) {
	stores := []uint64{1, 2, 3}
	former, successor := catalog.NewDescriptor(2, "g", stores), catalog.NewDescriptor(catalog.GenerationStride, "g", stores)
	for name, request := range map[string]*metapb.ReportRequest{
		"tombstone":       {ReplacedGroupIds: []uint64{former.GroupId}},
		"retired replica": {Replicas: []*metapb.ReplicaReport{{Replica: &pb.ReplicaSummary{Group: former, ReplicaId: 2, Deleted: true, IsRetired: true}}}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRecoveryFixture(catalog.NewMetaDescriptor(2, 1))
			f.reportReplicas(1, successor)
			request.Status = f.stores[2].status
			f.Report(request, f.now)
			require.False(t, f.IsDeleted(former.GroupId))
			f.observeReplica(f.stores[3], &pb.ReplicaSummary{Group: former, ReplicaId: 3})
			require.True(t, f.isRetired(former.GroupId))
		})
	}
}
