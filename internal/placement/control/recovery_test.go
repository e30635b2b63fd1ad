package control

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// recoveryFixture is a catalog and its controller, with the live stores 1 to 3.
type recoveryFixture struct {
	*Controller
	committed  *catalog.Catalog
	metaConfig *pb.Descriptor
}

func newRecoveryFixture(metaConfig *pb.Descriptor) *recoveryFixture {
	f := &recoveryFixture{committed: catalog.New(), metaConfig: metaConfig}
	f.changeLeader()
	return f
}

// changeLeader starts a new controller from a snapshot of the catalog.
func (f *recoveryFixture) changeLeader() {
	snapshot := f.committed.BuildSnapshot()
	f.committed = catalog.New()
	f.committed.Apply(snapshot)
	f.Controller = New(f.committed, f.metaConfig, time.Hour, time.Unix(1, 0))
	for storeID := range uint64(3) {
		f.reportReplicas(storeID + 1)
	}
}

// reportReplicas commits the resulting plan, and returns the groups whose replicas it removes.
func (f *recoveryFixture) reportReplicas(storeID uint64, configs ...*pb.Descriptor) (removedIDs []uint64) {
	request := &metapb.ReportRequest{Status: &api.NodeStatus{StoreId: storeID, Address: string(rune('a' + storeID))}}
	for _, config := range configs {
		request.Replicas = append(request.Replicas, &metapb.ReplicaReport{Replica: &pb.ReplicaSummary{Group: config, ReplicaId: config.FindStore(storeID).ReplicaId}})
	}
	f.Report(request, f.now)
	plan := f.Plan(f.now)
	for _, mutation := range plan.Mutations {
		f.committed.Apply(mutation)
	}
	for _, batch := range plan.Batches {
		for _, action := range batch.Actions {
			if action.Kind == metapb.Action_KIND_REMOVE && batch.StoreID == storeID {
				removedIDs = append(removedIDs, action.GroupId)
			}
		}
	}
	return removedIDs
}

func TestInterruptedRecoveryRemovesOnlyTheCopy(t *testing.T) {
	f := newRecoveryFixture(catalog.NewDescriptor(catalog.MetaGroupID, catalog.MetaGroupName, []uint64{1, 2, 3}))
	formerID, err := f.CreateGroup("g", 3)
	require.NoError(t, err)
	former := f.GetConfig(formerID)
	interrupted, err := f.BeginRecovery(formerID, 1)
	require.NoError(t, err)
	require.Empty(t, f.reportReplicas(1, former, interrupted))

	f.changeLeader()
	require.Equal(t, []uint64{interrupted.GroupId}, f.reportReplicas(1, former, interrupted))
	require.Equal(t, formerID, f.committed.FindGroup("g").Config.GroupId)

	repeated, err := f.BeginRecovery(formerID, 2)
	require.NoError(t, err)
	concurrent, err := f.BeginRecovery(formerID, 2)
	require.NoError(t, err)
	require.Greater(t, repeated.GroupId, interrupted.GroupId)
	require.NoError(t, f.FinishRecovery(formerID, repeated))
	require.Error(t, f.FinishRecovery(formerID, concurrent))
	f.EndRecovery(repeated)
	f.EndRecovery(concurrent)
	require.ElementsMatch(t, []uint64{formerID, concurrent.GroupId}, f.reportReplicas(2, repeated))
	require.Equal(t, repeated.GroupId, f.committed.FindGroup("g").Config.GroupId)
}

func TestRecoveredMetaGroupDestroysOnlyWhatItDeleted(t *testing.T) {
	f := newRecoveryFixture(catalog.NewMetaDescriptor(1, 1))
	stores := []uint64{1, 2, 3}
	late, shadowed := catalog.NewDescriptor(5, "late", stores), catalog.NewDescriptor(6, "taken", stores)
	newID, err := f.CreateGroup("taken", 3)
	require.NoError(t, err)
	require.Equal(t, uint64(catalog.GenerationStride), newID)
	require.Empty(t, f.reportReplicas(1, late, shadowed))
	require.Equal(t, late.GroupId, f.committed.FindGroup("late").Config.GroupId)
	require.Equal(t, newID, f.committed.FindGroup("taken").Config.GroupId)

	f.DeleteGroup(late.GroupId)
	f.DeleteGroup(newID)
	f.reportReplicas(1)
	f.changeLeader()
	require.Equal(t, []uint64{late.GroupId}, f.reportReplicas(2, late, shadowed))
	require.Nil(t, f.committed.FindGroup("late"))
	require.Equal(t, shadowed.GroupId, f.committed.FindGroup(shadowed.GetDisplacedName()).Config.GroupId)
}

// A batch returns when its slowest action ends, so a result from before an election can follow the winner's only report.
func TestRecoveredGroupGrowsAfterDelayedActionResult(t *testing.T) {
	f := newRecoveryFixture(catalog.NewDescriptor(catalog.MetaGroupID, catalog.MetaGroupName, []uint64{1, 2, 3}))
	formerID, err := f.CreateGroup("g", 3)
	require.NoError(t, err)
	config, err := f.BeginRecovery(formerID, 1)
	require.NoError(t, err)
	require.NoError(t, f.FinishRecovery(formerID, config))
	f.EndRecovery(config)
	planMembershipChange := func() *Batch {
		for _, batch := range f.Plan(f.now.Add(sweepInterval)).Batches {
			if batch.Actions[0].Kind == metapb.Action_KIND_CHANGE_MEMBERSHIP {
				return batch
			}
		}
		return nil
	}
	buildSummary := func(term, leaderID uint64) *pb.ReplicaSummary {
		return &pb.ReplicaSummary{Group: config, ReplicaId: config.Members[0].ReplicaId, Term: term, LeaderStoreId: leaderID}
	}
	reportSummary := func(replica *pb.ReplicaSummary) {
		f.Report(&metapb.ReportRequest{Status: f.stores[1].status, Replicas: []*metapb.ReplicaReport{{Replica: replica}}}, f.now)
	}
	refuseBatch := func(batch *Batch, term uint64) {
		require.NotNil(t, batch, "expected a membership change for the group with one voter")
		f.Complete(batch, []*metapb.ActionResult{{Replica: buildSummary(term, 0), Error: api.Refusedf(api.Code_CODE_NOT_LEADER, "no leader")}}, f.now)
	}

	delayed := planMembershipChange()
	reportSummary(buildSummary(5, 1))
	refuseBatch(delayed, 5)

	refuseBatch(planMembershipChange(), 6)
	require.Zero(t, f.GetLeader(config.GroupId), "a result of a later term ends the leadership")
	reportSummary(buildSummary(6, 1))
	require.EqualValues(t, 1, f.GetLeader(config.GroupId))
	reportSummary(buildSummary(6, 0))
	require.Zero(t, f.GetLeader(config.GroupId), "a report of the same term ends the leadership")
}

func TestRecoveryAndDeletionDoNotWaitForARemovedFounder(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		f := newRecoveryFixture(catalog.NewMetaDescriptor(1, 1))
		config := catalog.NewDescriptor(5, "g", []uint64{1, 2, 4})
		replicas := map[uint64]*pb.ReplicaSummary{1: {Group: config, ReplicaId: 1}}
		f.Rebuild(map[uint64]map[uint64]*pb.ReplicaSummary{config.GroupId: replicas}, nil, map[uint64]error{4: io.EOF})
		f.SuspectStores([]uint64{4})
		creation := &Batch{StoreID: 2, Actions: []*metapb.Action{{Kind: metapb.Action_KIND_CREATE, GroupId: config.GroupId, Config: config}}}
		f.Complete(creation, []*metapb.ActionResult{{IsRemoved: isRemoved}}, f.now)

		if err := f.CheckMissingVoters(config, replicas, map[uint64]string{1: "b", 2: "c"}, true); isRemoved {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "has yet to create")
		}
		require.Equal(t, isRemoved, f.IsBeyondRepair(config.GroupId))
		f.SuspectStores([]uint64{3})
		require.False(t, f.IsBeyondRepair(config.GroupId), "store 3 may hold a voter of a later configuration")
	}
}
