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
	s, groupIDs, full := newSmallZoneSimulation(t, 10)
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

// newThreeNodeSimulation returns nodes of 8 GiB, whose unit is about 256 MiB, with a group of each size.
func newThreeNodeSimulation(t *testing.T, sizesMiB ...uint64) (*simulation, []uint64) {
	t.Parallel()
	s := newDiskSimulation(t, 8, 8, 8)
	groupIDs := s.createGroups(len(sizesMiB))
	for index, groupID := range groupIDs {
		s.growGroup(groupID, sizesMiB[index]<<20)
	}
	s.run(3 * time.Second)
	return s, groupIDs
}

func (s *simulation) addNodeOfSize(capacityMiB uint64) *simulatedNode {
	added := s.addNode()
	added.status.Zone, added.capacityBytes = "", capacityMiB<<20
	return added
}

func TestEqualReplacementTakesAllOfANearlyFullNode(t *testing.T) {
	s, groupIDs := newThreeNodeSimulation(t, 7000)
	s.setUp(s.nodes[2], false)
	s.run(time.Minute)
	added := s.addNodeOfSize(8192)
	s.run(3 * time.Second)
	require.NoError(t, s.setState(s.nodes[2], api.NodeState_NODE_STATE_DECOMMISSIONING))
	s.run(time.Minute)
	require.Equal(t, groupIDs, added.listUserGroups())
}

func TestRepairLeavesTheReportedReserve(t *testing.T) {
	s, _ := newThreeNodeSimulation(t, 6000)
	added := s.addNodeOfSize(8192)
	added.status.DiskReservedBytes = 3 << 30 // Its file system is larger than its part.
	s.setUp(s.nodes[2], false)
	s.run(10 * time.Minute)
	require.Empty(t, added.listUserGroups())
}

func TestRepairReplacesATargetThatHasBecomeTooSmall(t *testing.T) {
	s, groupIDs := newThreeNodeSimulation(t, 2000, 2000)
	s.setUp(s.nodes[2], false)
	s.run(10 * time.Minute)
	s.addNodeOfSize(6000)
	for _, groupID := range groupIDs {
		s.groups[groupID].isCopyStuck = true
	}
	s.run(10 * time.Second)
	for _, groupID := range groupIDs {
		s.growGroup(groupID, 800<<20)
	}
	s.run(3 * time.Second)
	for _, groupID := range groupIDs {
		s.groups[groupID].isCopyStuck = false
	}
	s.addNodeOfSize(3500)
	s.run(8 * time.Second) // Balancing starts later.
	for _, groupID := range groupIDs {
		require.Len(t, s.listLiveVoters(s.groups[groupID]), 3)
	}
}

func TestFinishedCopyCountsUntilItsStoreReports(t *testing.T) {
	s, groupIDs := newThreeNodeSimulation(t, 1000)
	g := s.controller.groups[groupIDs[0]]
	receiver := g.getTargetStores()[0]
	require.True(t, g.reserveCopy(receiver))
	g.releaseCopy()
	require.False(t, s.controller.canCopy(g, receiver, 4500<<20))
	s.run(2 * time.Second)
	require.True(t, s.controller.canCopy(g, receiver, 4500<<20))
}

func TestAcceptedDecommissioningOfLargeGroupsEnds(t *testing.T) {
	s, groupIDs := newThreeNodeSimulation(t, 1200, 1200, 1600, 1600)
	for _, groupID := range groupIDs {
		s.groups[groupID].isCopyStuck = true
	}
	s.addNodeOfSize(3450)
	s.addNodeOfSize(3450)
	s.run(2 * time.Second)
	require.NoError(t, s.setState(s.nodes[2], api.NodeState_NODE_STATE_DECOMMISSIONING))
	s.run(3 * time.Second)
	for _, groupID := range groupIDs {
		s.groups[groupID].isCopyStuck = false
	}
	s.run(10 * time.Minute)
	require.Empty(t, s.nodes[2].listUserGroups())
}

// No report says how many side files a node's inodes allow, so only attempts show that the zone is still full.
func TestFewReplicasLeaveAndReenterAZoneWithoutInodes(t *testing.T) {
	s, groupIDs, full := newSmallZoneSimulation(t, 20)
	full.capacityBytes = 10 << 30
	clear(s.actionCounts)
	for range 3600 {
		replicaCount := len(full.listUserGroups())
		require.GreaterOrEqual(t, replicaCount, 17)
		if full.status.Space = "ok"; replicaCount == len(groupIDs) {
			full.status.Space = "imports-refused"
		}
		s.run(time.Second)
	}
	require.Positive(t, s.actionCounts[metapb.Action_KIND_REMOVE])
	require.Less(t, s.actionCounts[metapb.Action_KIND_REMOVE], 40)
}

func TestReturnsToAZoneThatFillItAsALearnerBecomeRare(t *testing.T) {
	s, groupIDs, full := newSmallZoneSimulation(t, 1)
	groupID := groupIDs[0]
	full.capacityBytes = 10 << 30
	clear(s.actionCounts)
	for endTime := s.now.Add(time.Hour); s.now.Before(endTime); s.step() {
		if full.status.Space = "ok"; len(full.listUserGroups()) > 0 {
			full.status.Space = "imports-refused"
		}
		s.groups[groupID].isCopyStuck = slices.Contains(s.controller.groups[groupID].target, full.status.StoreId)
	}
	require.Greater(t, s.actionCounts[metapb.Action_KIND_REMOVE], 1)
	require.Less(t, s.actionCounts[metapb.Action_KIND_REMOVE], 40)
}
