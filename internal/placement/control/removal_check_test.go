package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

func TestVoterLeavesOnlyAfterAMajorityOfTheOthersIsIntact(t *testing.T) {
	s := newSimulation(t, 1, 5)
	groupID := s.createGroups(5)[4]
	s.run(5 * time.Second)
	group := s.groups[groupID]
	_, err := s.controller.SetReplicaCount(group.config.Name, groupID, 3)
	require.NoError(t, err)
	group.undetectedDamage = slices.Clone(s.controller.groups[groupID].target)
	s.run(10 * time.Minute)
	require.Equal(t, 5, group.config.CountVoters())
	require.Less(t, s.actionCounts[metapb.Action_KIND_CHECK], 100, "failed checks are repeated without a delay")

	group.undetectedDamage = group.undetectedDamage[:1]
	s.run(2 * maxRemovalCheckDelay)
	require.Equal(t, 3, group.config.CountVoters())
	s.requireConverged()
}

func TestRepairNeverRaisesTheQuorum(t *testing.T) {
	s := newSimulation(t, 1, 4)
	s.createGroups(20)
	s.stopsAfterDemotion = true
	s.setUp(s.nodes[3], false)
	for range 2 * simulatedDeadAfter / RetryInterval {
		s.step()
		for _, group := range s.groups {
			if slices.Contains(catalog.ListVoters(group.config), s.nodes[3].status.StoreId) {
				require.Equal(t, 2, group.config.GetQuorum())
			}
		}
	}
	s.requireConverged()
}

func TestHangingCheckOfAMinorityDoesNotBlockARemoval(t *testing.T) {
	s := newSimulation(t, 1, 5)
	groupID := s.createGroups(5)[4]
	s.run(5 * time.Second)
	_, err := s.controller.SetReplicaCount(s.groups[groupID].config.Name, groupID, 3)
	require.NoError(t, err)
	s.hangingStoreID = s.controller.groups[groupID].target[0]
	s.run(10 * time.Minute)
	s.requireConverged()
}

func TestLostCheckRequestsDoNotDelayARemoval(t *testing.T) {
	s := newSimulation(t, 1, 4)
	group := s.groups[s.createGroups(1)[0]]
	s.run(5 * time.Second)
	s.lostCheckCount = 9
	_, err := s.controller.SetNodeState(s.nodesByID[group.leader].status.Address, api.NodeState_NODE_STATE_DECOMMISSIONING)
	require.NoError(t, err)
	for s.lostCheckCount == 9 && s.stepCount < 1000 {
		s.step()
	}
	s.run(5 * time.Second)
	require.Zero(t, s.lostCheckCount)
	require.Equal(t, 3, group.config.CountVoters())
}

func TestVotersThatAreAllDamagedCanBeDecommissioned(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		s := newSimulation(t, 1, replicaCount)
		groupID := s.createGroups(1)[0]
		s.run(5 * time.Second)
		group, damagedNodes := s.groups[groupID], slices.Clone(s.nodes)
		_, err := s.controller.SetReplicaCount(group.config.Name, groupID, replicaCount)
		require.NoError(t, err)
		s.run(time.Minute)
		group.undetectedDamage = catalog.ListVoters(group.config)
		require.Len(t, group.undetectedDamage, replicaCount)
		for range replicaCount {
			s.addNode()
		}
		s.run(2 * ReportInterval)
		for _, node := range damagedNodes {
			require.NoError(t, s.setState(node, api.NodeState_NODE_STATE_DECOMMISSIONING))
		}
		s.run(2 * time.Minute)
		for _, storeID := range group.undetectedDamage {
			require.Nil(t, group.config.FindStore(storeID), "replica count %d", replicaCount)
		}
		require.Equal(t, replicaCount, group.config.CountVoters())
	}
}
