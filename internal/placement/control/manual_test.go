package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

func (s *simulation) setPlacement(groupIDs []uint64, placement api.Placement) {
	for _, groupID := range groupIDs {
		s.groups[groupID].placement = placement
		s.replicate(s.groups[groupID])
	}
}

func (s *simulation) countMovedGroups(groupIDs []uint64) int {
	return len(slices.DeleteFunc(slices.Clone(groupIDs), func(groupID uint64) bool { return s.groups[groupID].config.Index == catalog.InitialIndex }))
}

func TestBalancingMovesNoManualGroup(t *testing.T) {
	s := newSimulation(t, 1, 3)
	s.run(5 * time.Second)
	groupIDs := s.createGroups(60)
	s.setPlacement(groupIDs, api.Placement_PLACEMENT_MANUAL)
	for index, groupID := range groupIDs {
		s.groups[groupID].sizeBytes = 1 << 30
		s.setLoad(groupID, uint64(index)<<20)
	}
	for range 3 {
		s.addNode().status.Zone = "new"
	}
	for _, node := range s.nodes {
		node.capacityBytes = 100 << 30
	}
	s.run(time.Minute)
	s.restartController()
	s.run(3 * overloadDuration)
	require.Zero(t, s.countMovedGroups(groupIDs), "neither counts, bytes, load nor zones move a replica")

	s.setPlacement(groupIDs[:20], api.Placement_PLACEMENT_AUTO)
	s.run(time.Minute)
	require.Positive(t, s.countMovedGroups(groupIDs[:20]))
	require.Zero(t, s.countMovedGroups(groupIDs[20:]))
}

func TestManualGroupsAreRepairedDrainedAndDecommissioned(t *testing.T) {
	s := newSimulation(t, 1, 3)
	s.run(5 * time.Second)
	groupIDs := s.createGroups(12)
	s.setPlacement(groupIDs, api.Placement_PLACEMENT_MANUAL)
	s.addNode()
	s.addNode()
	s.addNode()
	require.NoError(t, s.setState(s.nodes[0], api.NodeState_NODE_STATE_DRAINING))
	s.run(time.Minute)
	require.Zero(t, s.countMovedGroups(groupIDs))

	require.NoError(t, s.setState(s.nodes[0], api.NodeState_NODE_STATE_DECOMMISSIONING))
	s.run(time.Minute)
	require.Empty(t, s.nodes[0].replicas)
	s.setUp(s.nodes[1], false)
	s.run(2 * simulatedDeadAfter)
	s.requireConverged()
}

func TestGroupLikeAnotherGetsItsStoresAndKeepsThem(t *testing.T) {
	s := newSimulation(t, 1, 9)
	s.run(5 * time.Second)
	for _, modelID := range s.createGroups(10) {
		model := s.catalog.Groups[modelID]
		for _, suffix := range []string{"a", "b", "c", "d", "e", "f"} {
			_, err := s.controller.CreateGroupAs(model.Config.Name+suffix, &api.CreateGroupsRequest{Like: model.Config.Name})
			require.NoError(t, err)
		}
		s.run(time.Second)
		defer func() {
			require.Equal(t, model.TargetStoreIds, s.catalog.FindGroup(model.Config.Name+"a").TargetStoreIds)
		}()
	}
	s.addNode()
	s.run(time.Minute)

	_, err := s.controller.CreateGroupAs("child", &api.CreateGroupsRequest{Like: "missing"})
	require.Equal(t, api.Code_CODE_GROUP_NOT_FOUND, api.GetCode(err))
	_, err = s.controller.CreateGroupAs("child", &api.CreateGroupsRequest{Like: "group-2", ReplicaCount: 5})
	require.Equal(t, api.Code_CODE_CONFLICT, api.GetCode(err))
}
