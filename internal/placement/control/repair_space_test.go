package control

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// newFilledSimulation returns nodes of 8 GiB that are 70% full. They refuse imports from 87.5%.
func newFilledSimulation(t *testing.T, nodeCount int) (*simulation, []uint64) {
	t.Parallel()
	s := newDiskSimulation(t, slices.Repeat([]uint64{8}, nodeCount)...)
	groupIDs := s.createGroups(20 * nodeCount)
	for _, groupID := range groupIDs {
		s.growGroup(groupID, 96<<20)
	}
	s.run(time.Minute)
	return s, groupIDs
}

func TestRepairLeavesTheSurvivorsRoomForImports(t *testing.T) {
	s, _ := newFilledSimulation(t, 4)
	s.setUp(s.nodes[3], false)
	for range 2 {
		s.run(10 * time.Minute)
		utilizations := s.listUtilizations()[:3]
		require.Less(t, slices.Max(utilizations), 0.875)
		require.Greater(t, slices.Min(utilizations), 0.82)
		s.restartController()
	}
	added := s.addNode()
	added.status.Zone, added.capacityBytes = "", 8<<30
	s.run(10 * time.Minute)
	s.requireConverged()
}

func TestDecommissioningIsRefusedIfItWouldFillTheOtherNodes(t *testing.T) {
	s, _ := newFilledSimulation(t, 4)
	require.ErrorContains(t, s.setState(s.nodes[3], api.NodeState_NODE_STATE_DECOMMISSIONING), "no other node has room")
	added := s.addNode()
	added.status.Zone, added.capacityBytes = "", 8<<30
	s.run(3 * time.Second)
	require.NoError(t, s.setState(s.nodes[3], api.NodeState_NODE_STATE_DECOMMISSIONING))
	s.run(10 * time.Minute)
	require.Empty(t, s.nodes[3].listUserGroups())
	require.Less(t, slices.Max(s.listUtilizations()), 0.875)
}

func TestResizeIsRefusedIfItWouldFillANode(t *testing.T) {
	s, groupIDs := newFilledSimulation(t, 5)
	var errs []error
	for _, groupID := range groupIDs {
		_, err := s.controller.SetReplicaCount(s.controller.groups[groupID].config.Name, 0, 5)
		errs = append(errs, err)
	}
	require.NoError(t, errs[0])
	require.ErrorContains(t, errors.Join(errs...), "too few nodes have room")
	s.run(10 * time.Minute)
	require.Less(t, slices.Max(s.listUtilizations()), 0.875)
}

func TestReplicasLeaveAZoneWhoseNodesAreFull(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 4)
	for _, node := range s.nodes {
		node.capacityBytes = 62 << 30
	}
	groupIDs, full := s.createGroups(10), s.nodes[1]
	for _, groupID := range groupIDs {
		s.growGroup(groupID, 10<<20)
	}
	full.capacityBytes = 1 << 30
	s.run(3 * time.Minute)
	require.Len(t, full.listUserGroups(), len(groupIDs), "a node that is only low on space keeps its zone's replicas")

	full.capacityBytes, full.status.Space = 100<<20, "exhausted"
	s.run(3 * time.Minute)
	require.Empty(t, full.listUserGroups())

	full.capacityBytes, full.status.Space = 62<<30, "ok"
	s.run(10 * time.Minute)
	require.Len(t, full.listUserGroups(), len(groupIDs))
}

func TestPlannedCopiesWaitIfTheirSpaceIsGone(t *testing.T) {
	s, groupIDs := newFilledSimulation(t, 5)
	_, err := s.controller.SetReplicaCount(s.controller.groups[groupIDs[0]].config.Name, 0, 5)
	require.NoError(t, err)
	for _, node := range s.nodes {
		node.capacityBytes = node.status.DiskUsedBytes * 100 / 86
		s.report(node)
	}
	clear(s.actionCounts)
	s.run(time.Minute)
	require.Zero(t, s.actionCounts[metapb.Action_KIND_CHANGE_MEMBERSHIP])
	for _, node := range s.nodes {
		node.capacityBytes = 8 << 30
	}
	s.run(time.Minute)
	require.Len(t, s.listLiveVoters(s.groups[groupIDs[0]]), 5)
}
