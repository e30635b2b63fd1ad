package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// completeRemovals runs a sweep, and returns keeps_log of each store's removal of groupID.
func (f *recoveryFixture) completeRemovals(groupID uint64) map[uint64]bool {
	return f.completeRemovalsWith(groupID, nil)
}

// completeRemovalsWith answers a retirement with the store's summary in replicas.
func (f *recoveryFixture) completeRemovalsWith(groupID uint64, replicas map[uint64]*pb.ReplicaSummary) map[uint64]bool {
	f.now, f.nextSweep = f.now.Add(RetryInterval), time.Time{}
	plan, keepsLog := f.Plan(f.now), map[uint64]bool{}
	for _, mutation := range plan.Mutations {
		f.committed.Apply(mutation)
	}
	for _, batch := range plan.Batches {
		if action := batch.Actions[0]; action.Kind == metapb.Action_KIND_REMOVE && action.GroupId == groupID {
			keepsLog[batch.StoreID] = action.KeepsLog
			f.Complete(batch, []*metapb.ActionResult{{Replica: replicas[batch.StoreID]}}, f.now)
		}
	}
	return keepsLog
}

func TestFormerReplicasAreKeptUntilTheirSuccessorHasThreeVoters(t *testing.T) {
	f := newRecoveryFixture(catalog.NewDescriptor(catalog.MetaGroupID, catalog.MetaGroupName, []uint64{1, 2, 3}))
	formerID, err := f.CreateGroup("g", 3)
	require.NoError(t, err)
	retired := &pb.ReplicaSummary{Group: f.GetConfig(formerID), Deleted: true}
	config, err := f.BeginRecovery(formerID, 1)
	require.NoError(t, err)
	require.NoError(t, f.FinishRecovery(formerID, config))
	f.KeepPredecessors(config.GroupId, []uint64{formerID})
	require.Equal(t, map[uint64]bool{1: false, 2: true, 3: true}, f.completeRemovals(formerID))

	f.changeLeader()
	f.observeReplica(f.stores[2], retired)
	f.observeReplica(f.stores[3], retired)
	require.Equal(t, map[uint64]bool{2: true, 3: true}, f.completeRemovals(formerID))
	require.Empty(t, f.completeRemovals(formerID))
	formerIDs, storeIDs := f.ListPredecessors(config.GroupId)
	require.Equal(t, []uint64{formerID}, formerIDs)
	require.ElementsMatch(t, []uint64{2, 3}, storeIDs)

	f.stores[2].status = &api.NodeStatus{StoreId: 2, Space: "imports-refused"}
	require.Empty(t, f.completeRemovals(formerID), "the successor has one copy")
	grown := catalog.NewDescriptor(config.GroupId, "g", []uint64{1, 4})
	grown.Index = config.Index + 2
	f.observeConfig(f.groups[config.GroupId], grown)
	require.Equal(t, map[uint64]bool{2: false}, f.completeRemovals(formerID))

	complete := catalog.NewDescriptor(config.GroupId, "g", []uint64{1, 4, 2})
	complete.Index = config.Index + 4
	f.observeConfig(f.groups[config.GroupId], complete)
	require.Equal(t, map[uint64]bool{3: false}, f.completeRemovals(formerID))
	require.Empty(t, f.predecessors)
}

func TestRecoveredMetaGroupKeepsRetiredReplicas(t *testing.T) {
	const formerID, successorID = 5, 6
	for _, successorStoreIDs := range [][]uint64{nil, {1}, {1, 2, 3}} {
		f := newRecoveryFixture(catalog.NewMetaDescriptor(1, 1))
		if successorStoreIDs != nil {
			f.reportReplicas(1, catalog.NewDescriptor(successorID, "g", successorStoreIDs))
		}
		former := catalog.NewDescriptor(formerID, "g", []uint64{1, 2, 3})
		f.observeReplica(f.stores[2], &pb.ReplicaSummary{Group: former, ReplicaId: 2, Deleted: true, IsRetired: true})
		expected := map[uint64]bool{1: true, 2: true, 3: true}
		if len(successorStoreIDs) == 1 {
			expected = map[uint64]bool{2: true} // The successor's recovery is incomplete, so the group is not listed.
		}
		require.Equal(t, expected, f.completeRemovals(formerID))
		if successorStoreIDs == nil {
			require.EqualValues(t, formerID, f.committed.FindGroup("g").GetConfig().GetGroupId())
		}
	}
}

func TestControllerSurvivesTheLossOfTheOnlyVoterOfAnAdoptedGroup(t *testing.T) {
	f := newRecoveryFixture(catalog.NewMetaDescriptor(1, 1))
	const groupID, lostID = 5, 7
	for _, s := range []*store{f.stores[2], f.stores[3], f.getOrAddStore(lostID)} {
		f.markLost(s, f.stores[1])
	}
	f.AdoptFormerGroups([]*pb.Descriptor{catalog.NewDescriptor(groupID, "g", []uint64{lostID})})
	f.stores[lostID].record.SuccessorId = 0
	require.NotPanics(t, func() { f.completeRemovals(groupID) })
}
