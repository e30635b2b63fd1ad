package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// decommissionStoppedStore returns the state of store 3 after a sweep in which it is down and decommissioning.
func (f *recoveryFixture) decommissionStoppedStore() api.NodeState {
	f.SuspectStores([]uint64{3})
	s := f.stores[3]
	f.editStore(s, func(record *metapb.Store) { record.State = api.NodeState_NODE_STATE_DECOMMISSIONING })
	s.tally = tally{}
	f.finishDecommissioning()
	return s.record.State
}

// replaceThirdVoter moves the group's replica from store 3 to store 4.
func (f *recoveryFixture) replaceThirdVoter(groupID uint64) {
	config := catalog.NewDescriptor(groupID, "g", []uint64{1, 2, 4})
	config.Index, config.Members[2].ReplicaId, config.NextReplicaId = config.Index+1, 4, 5
	f.observeConfig(f.groups[groupID], config)
	f.setTarget(f.groups[groupID], []uint64{1, 2, 4})
}

// restartController records groupID, and starts a controller to which only store 1 has reported.
func (f *recoveryFixture) restartController(groupID uint64) {
	f.dirtyGroups[groupID] = f.groups[groupID]
	for _, mutation := range f.takeMutations() {
		f.committed.Apply(mutation)
	}
	f.Controller = New(f.committed, f.metaConfig, f.deadAfter, f.now)
	f.reportReplicas(1)
}

func TestStoppedStoreIsNotDecommissionedWhileItMayHoldALastCopy(t *testing.T) {
	// Each returns the ID of a group without a leader, whose records store 3 has outside the group's configuration.
	for copyName, dropReplica := range map[string]func(t *testing.T, f *recoveryFixture, former *pb.Descriptor) uint64{
		"replaced group": func(t *testing.T, f *recoveryFixture, former *pb.Descriptor) uint64 {
			successorID := f.replaceGroup(t, former.GroupId, 10)
			f.reportSuccessorLeader(successorID)
			f.groups[successorID].observed.leader = 0
			f.scheduleRemoval(3, former.GroupId, allReplicaIDs)
			return successorID
		},
		"removed replica": func(_ *testing.T, f *recoveryFixture, former *pb.Descriptor) uint64 {
			f.replaceThirdVoter(former.GroupId)
			return former.GroupId
		},
	} {
		for _, history := range []string{"reported", "marked as lost", "unknown to the meta leader"} {
			t.Run(copyName+"/"+history, func(t *testing.T) {
				f, former := newReplacementFixture(t)
				f.reportReplicas(4)
				if history == "marked as lost" {
					f.SuspectStores([]uint64{3})
					f.editStore(f.stores[3], func(record *metapb.Store) { record.State = api.NodeState_NODE_STATE_LOST })
				}
				groupID := dropReplica(t, f, former)
				if history == "unknown to the meta leader" {
					f.restartController(groupID)
				}
				require.Equal(t, api.NodeState_NODE_STATE_DECOMMISSIONING, f.decommissionStoppedStore())
				require.Contains(t, f.ListHolders(f.GetConfig(groupID)), uint64(3), "a recovery must wait for store 3")
				f.reportSuccessorLeader(groupID)
				require.Equal(t, api.NodeState_NODE_STATE_DECOMMISSIONED, f.decommissionStoppedStore())
			})
		}
	}
}

func TestStoppedStoreIsDecommissionedIfItHasNoRemovedReplicaOfTheUnavailableGroup(t *testing.T) {
	f, config := newReplacementFixture(t)
	require.Zero(t, f.groups[config.GroupId].observed.leader)
	require.Equal(t, api.NodeState_NODE_STATE_DECOMMISSIONED, f.decommissionStoppedStore())
}

func TestGroupCreationDoesNotDelayTheDecommissioningOfASilentStore(t *testing.T) {
	f, former := newReplacementFixture(t)
	f.DeleteGroup(former.GroupId)
	f.restartController(catalog.MetaGroupID)
	f.now = f.now.Add(2 * livenessTimeout)
	for _, storeID := range []uint64{1, 2, 4} {
		f.reportReplicas(storeID)
	}
	f.SuspectStores([]uint64{3})
	_, err := f.CreateGroup("new", 3)
	require.NoError(t, err)
	require.True(t, f.stores[3].mayHaveUnreportedReplicas())
	require.Equal(t, api.NodeState_NODE_STATE_DECOMMISSIONED, f.decommissionStoppedStore())
}

func TestRecoveryWaitsForAStoppedFormerVoter(t *testing.T) {
	f, former := newReplacementFixture(t)
	groupID := former.GroupId
	f.reportReplicas(4)
	f.SuspectStores([]uint64{3})
	f.replaceThirdVoter(groupID)
	require.Contains(t, f.ListHolders(f.GetConfig(groupID)), uint64(3))

	f.restartController(groupID)
	require.Contains(t, f.ListHolders(f.GetConfig(groupID)), uint64(3))
	f.editStore(f.stores[3], func(record *metapb.Store) { record.State = api.NodeState_NODE_STATE_LOST })
	require.NotContains(t, f.ListHolders(f.GetConfig(groupID)), uint64(3))
}

// No report may have shown the learner's promotion, and even a learner may have more records than the surviving voter.
func TestRecoveryWaitsForAStoppedLearner(t *testing.T) {
	f, former := newReplacementFixture(t)
	f.reportReplicas(4)
	require.NotContains(t, f.ListHolders(former), uint64(4))
	config := catalog.NewDescriptor(former.GroupId, "g", []uint64{1, 2, 3, 4})
	config.Index, config.Members[3].Learner = config.Index+1, true
	f.observeConfig(f.groups[former.GroupId], config)
	f.SuspectStores([]uint64{4})
	require.Contains(t, f.ListHolders(config), uint64(4))
}
