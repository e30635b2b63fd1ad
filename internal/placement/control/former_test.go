package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

func TestFullSuccessorDiscardsOnlyFilesOfGroupsWithAHealthyQuorum(t *testing.T) {
	s := newSimulation(t, 1, 3)
	groupIDs := s.createGroups(10)
	s.run(5 * time.Second)
	former := s.nodes[1]
	s.setUp(former, false)
	s.setUp(s.nodes[2], false)
	successor := s.startStore(1)
	successor.status.Space, successor.formerIDs = "imports-refused", []uint64{former.status.StoreId}
	s.run(20 * time.Second)
	require.Subset(t, successor.discards[0].KeepGroupIds, groupIDs, "one other copy is left")

	s.setUp(s.nodes[2], true)
	damagedID := groupIDs[0]
	s.nodes[0].replicas[damagedID].DamagedFileCount, s.nodes[0].changed[damagedID] = 1, true
	s.run(10 * time.Second)
	require.Equal(t, []uint64{damagedID}, successor.discards[0].KeepGroupIds)
}

func TestFormerStoreFilesAreKeptWhileARecoveredGroupHasOneCopy(t *testing.T) {
	s := newSimulation(t, 1, 3)
	groupID := s.createGroups(1)[0]
	s.run(10 * time.Second)
	c, storeID := s.controller, s.nodes[0].status.StoreId
	const formerID = 12345
	require.NotNil(t, c.retireFormerStore(formerID, c.stores[storeID]))
	config, err := c.BeginRecovery(groupID, storeID)
	require.NoError(t, err)
	require.NoError(t, c.FinishRecovery(groupID, config))
	require.Nil(t, c.retireFormerStore(formerID, c.stores[storeID]))
	c.stores[storeID].status.Space = "imports-refused"
	require.Nil(t, c.retireFormerStore(formerID, c.stores[storeID]))
}

func TestFullSuccessorKeepsFilesThatAnotherVoterHasDamagedUnnoticed(t *testing.T) {
	s := newSimulation(t, 1, 3)
	damagedID := s.createGroups(10)[0]
	s.run(5 * time.Second)
	s.groups[damagedID].undetectedDamage = []uint64{s.nodes[0].status.StoreId, s.nodes[2].status.StoreId}
	former := s.nodes[1]
	s.setUp(former, false)
	successor := s.startStore(1)
	successor.status.Space, successor.formerIDs = "imports-refused", []uint64{former.status.StoreId}
	s.run(20 * time.Second)
	require.Equal(t, []uint64{damagedID}, successor.discards[0].KeepGroupIds)
}

// The reachable replica may have missed the change that made the former store a voter.
func TestFormerStoreFilesAreKeptForAGroupWithoutALeader(t *testing.T) {
	f := newRecoveryFixture(catalog.NewMetaDescriptor(1, 1))
	const groupID, formerID = 5, 12345
	f.now = f.now.Add(livenessTimeout)
	f.reportReplicas(1, catalog.NewDescriptor(groupID, "g", []uint64{1, 7, 8}))
	f.getOrAddStore(formerID)
	require.Contains(t, f.retireFormerStore(formerID, f.stores[2]).KeepGroupIds, uint64(groupID))
}

func TestDecommissioningWaitsForCopiesOutsideAnyConfiguration(t *testing.T) {
	const formerID = 12345
	for name, addCopy := range map[string]func(f *recoveryFixture, g *group, s *store){
		"lost store on a live node":    func(_ *recoveryFixture, _ *group, s *store) { s.hasFormerStores = true },
		"lost store on a stopped node": func(_ *recoveryFixture, _ *group, s *store) { s.hasFormerStores, s.live = true, false },
		"successor that has not reported to this meta leader": func(f *recoveryFixture, _ *group, s *store) {
			f.markLost(f.getOrAddStore(formerID), s)
			s.status, s.live = nil, false
		},
		"replica that the configuration lacks": func(_ *recoveryFixture, g *group, s *store) { g.observeHolder(s.record.Id) },
		"retired replica": func(f *recoveryFixture, g *group, s *store) {
			f.predecessors[formerID] = &predecessor{successor: g, retiredStores: map[*store]bool{s: true}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, config := newReplacementFixture(t)
			f.reportReplicas(4)
			g, s := f.groups[config.GroupId], f.stores[4]
			s.record.State = api.NodeState_NODE_STATE_DECOMMISSIONING
			addCopy(f, g, s)
			f.finishDecommissioning()
			require.Equal(t, api.NodeState_NODE_STATE_DECOMMISSIONING, s.record.State)

			// The group gets a leader. Only a live node can then discard its lost store.
			g.observed.leader, s.hasFormerStores = 1, s.hasFormerStores && !s.live
			clear(f.predecessors)
			f.finishDecommissioning()
			require.Equal(t, api.NodeState_NODE_STATE_DECOMMISSIONED, s.record.State)
		})
	}
}

func TestDecommissioningOfADeadNodeDoesNotWaitForItsScan(t *testing.T) {
	f, config := newReplacementFixture(t)
	f.reportReplicas(4)
	s := f.stores[4]
	f.groups[config.GroupId].observed.leader = 1
	s.record.State, s.live, s.hasFormerStores, s.unscannedGroupIDs = api.NodeState_NODE_STATE_DECOMMISSIONING, false, true, []uint64{config.GroupId + 1}
	f.finishDecommissioning()
	require.Equal(t, api.NodeState_NODE_STATE_DECOMMISSIONED, s.record.State)
}
