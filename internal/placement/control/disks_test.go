package control

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/testing/slow"
)

func (n *simulatedNode) updateDiskUse() {
	n.status.DiskUsedBytes = 0
	for _, replica := range n.replicas {
		n.status.DiskUsedBytes = min(n.status.DiskUsedBytes+replica.SideBytes, n.capacityBytes)
	}
	n.status.DiskAvailableBytes = n.capacityBytes - n.status.DiskUsedBytes
}

func (n *simulatedNode) listUserGroups() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(n.replicas)), func(groupID uint64) bool { return groupID == catalog.MetaGroupID })
}

// newDiskSimulation returns nodes of the given capacities in one zone.
func newDiskSimulation(t *testing.T, capacitiesGiB ...uint64) *simulation {
	s := newSimulation(t, 1, len(capacitiesGiB))
	for i, node := range s.nodes {
		node.status.Zone, node.capacityBytes = "", capacitiesGiB[i]<<30
	}
	s.run(2 * time.Second)
	return s
}

func (s *simulation) growGroup(groupID, addedBytes uint64) {
	s.groups[groupID].sizeBytes += addedBytes
	s.replicate(s.groups[groupID])
}

func (s *simulation) listUtilizations() (utilizations []float64) {
	for _, node := range s.nodes {
		utilizations = append(utilizations, divideBytes(node.status.DiskUsedBytes, node.capacityBytes))
	}
	return utilizations
}

func (s *simulation) requireNoActions(duration time.Duration) {
	s.t.Helper()
	clear(s.actionCounts)
	s.run(duration)
	require.Empty(s.t, s.actionCounts)
}

func TestUnequalDisksFillEvenly(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	s := newDiskSimulation(t, slices.Repeat([]uint64{100, 200, 400}, 4)...)
	groupIDs := s.createGroups(600)
	for range 900 { // to 68% of the total capacity
		for range 10 {
			s.growGroup(groupIDs[s.random.IntN(len(groupIDs))], 64<<20)
		}
		s.run(time.Second)
		require.Less(t, slices.Max(s.listUtilizations()), 0.85)
	}
	s.run(time.Minute)
	s.requireConverged()
	utilizations := s.listUtilizations()
	t.Logf("utilizations %.2f after %d moves", utilizations, s.actionCounts[metapb.Action_KIND_REMOVE])
	require.Less(t, slices.Max(utilizations)-slices.Min(utilizations), 0.2)
	s.restartController()
	s.requireNoActions(3 * time.Minute)
}

func TestClusterThatIsFullEverywhereMovesNothing(t *testing.T) {
	t.Parallel()
	s := newDiskSimulation(t, 100, 100, 110, 110, 120, 120)
	for _, groupID := range s.createGroups(300) {
		s.growGroup(groupID, 600<<20)
	}
	for _, node := range s.nodes {
		node.status.Space = "imports-refused"
	}
	s.requireNoActions(3 * time.Minute)

	// With a little space left, only the leaderships leave the fullest nodes.
	for _, node := range s.nodes {
		node.status.Space = "ok"
	}
	s.run(3 * time.Minute)
	require.Greater(t, slices.Min(s.listUtilizations()), 0.8)
	require.Zero(t, s.actionCounts[metapb.Action_KIND_CHANGE_MEMBERSHIP])
	s.requireNoActions(3 * time.Minute)
}

func TestStoreThatIsLowOnSpaceLosesLeadersAndBytesAndGainsNothing(t *testing.T) {
	t.Parallel()
	s := newDiskSimulation(t, slices.Repeat([]uint64{62}, 6)...)
	s.createGroups(40)
	small := s.nodes[5]
	small.capacityBytes = 200 << 20
	s.run(3 * time.Second)
	require.Zero(t, s.countLeaders()[5])
	groupIDs := small.listUserGroups()
	s.createGroups(100)
	s.run(time.Minute)
	require.Equal(t, groupIDs, small.listUserGroups())

	for _, groupID := range groupIDs {
		s.groups[groupID].problems = []*pb.MemberProblem{{StoreId: small.status.StoreId, Problem: pb.Problem_PROBLEM_DISK_FULL}}
		s.growGroup(groupID, 64<<20)
	}
	s.run(10 * time.Second)
	require.Empty(t, small.listUserGroups())
	s.run(time.Minute)
	s.requireConverged()
	s.requireNoActions(3 * time.Minute)
	require.Empty(t, small.listUserGroups())
}

func TestLeadersLeaveAStoreThatRefusedAPayload(t *testing.T) {
	t.Parallel()
	s := newDiskSimulation(t, 1, 2, 2)
	s.createGroups(30)
	s.requireNoActions(time.Minute)
	s.nodes[0].status.Space = api.SpaceLargeImportsRefused
	s.run(3 * time.Second)
	require.Zero(t, s.countLeaders()[0])
}

func TestDegradedStoreGainsNothingAndReturnsGradually(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 6} {
		s := newDiskSimulation(t, slices.Repeat([]uint64{100}, nodeCount)...)
		s.nodes[0].status.DegradedReason = "slow link"
		s.run(2 * time.Second)
		s.createGroups(100 * nodeCount)
		s.run(time.Minute)
		s.requireConverged()
		require.Equal(t, nodeCount == 3, len(s.nodes[0].listUserGroups()) > 0)
		s.nodes[0].status.DegradedReason = ""
		s.run(settleTime - time.Second)
		require.Zero(t, s.countLeaders()[0])
		s.run(5 * time.Second)
		require.Less(t, s.countLeaders()[0], 50)
		s.run(2 * time.Minute)
		require.InDelta(t, 100, s.countLeaders()[0], 15)
	}
}

// A group whose majority refuses a payload never grows, so its size cannot be what moves it.
func TestEmptyReplicasLeaveStoresThatRefusePayloads(t *testing.T) {
	t.Parallel()
	s := newDiskSimulation(t, slices.Repeat([]uint64{62}, 7)...)
	s.createGroups(40)
	for _, node := range s.nodes[5:] {
		node.capacityBytes, node.status.Space = 200<<20, api.SpaceLargeImportsRefused
	}
	s.run(30 * time.Second)
	s.requireConverged()
	require.Empty(t, append(s.nodes[5].listUserGroups(), s.nodes[6].listUserGroups()...))
}

// A payload commits on three of five voters, so the other two can both lag for lack of space.
func TestGroupLeavesTwoStoresThatLagForLackOfSpace(t *testing.T) {
	t.Parallel()
	s := newDiskSimulation(t, slices.Repeat([]uint64{62}, 7)...)
	groupID := s.createGroups(5)[4]
	group := s.groups[groupID]
	smallIDs := catalog.ListVoters(group.config)
	smallIDs = slices.DeleteFunc(smallIDs, func(storeID uint64) bool { return storeID == group.leader })[:2]
	for _, storeID := range smallIDs {
		s.nodesByID[storeID].capacityBytes, s.nodesByID[storeID].status.Space = 200<<20, api.SpaceLargeImportsRefused
		group.problems = append(group.problems, &pb.MemberProblem{StoreId: storeID, Problem: pb.Problem_PROBLEM_LAGGING})
	}
	s.growGroup(groupID, 1<<30)
	s.run(time.Minute)
	for _, storeID := range smallIDs {
		require.NotContains(t, catalog.ListVoters(group.config), storeID)
	}
	s.requireConverged()
}

func TestRepairAbandonsALearnerWhoseStoreRefusesPayloads(t *testing.T) {
	t.Parallel()
	s := newDiskSimulation(t, slices.Repeat([]uint64{62}, 6)...)
	group := s.groups[s.createGroups(1)[0]]
	s.setUp(s.nodesByID[group.leader], false)
	for len(group.config.Members) == 3 {
		s.step()
	}
	learner := s.nodesByID[group.config.Members[3].StoreId]
	learner.capacityBytes, learner.status.Space = 200<<20, api.SpaceLargeImportsRefused
	s.run(time.Minute)
	require.Len(t, s.listLiveVoters(group), 3)
}

func TestUnfinishedMoveDoesNotKeepOtherReplicasOnAStoreThatRefusesPayloads(t *testing.T) {
	t.Parallel()
	s := newDiskSimulation(t, slices.Repeat([]uint64{62}, 6)...)
	s.createGroups(200)
	small := s.nodes[5]
	stuckID := small.listUserGroups()[0]
	s.groups[stuckID].isCopyStuck = true
	small.capacityBytes, small.status.Space = 200<<20, api.SpaceLargeImportsRefused
	s.run(2 * time.Minute)
	require.Equal(t, []uint64{stuckID}, small.listUserGroups())
}

func TestStoreWithFullMemoryGainsNoReplicaAndBlocksNoCreation(t *testing.T) {
	t.Parallel()
	s := newDiskSimulation(t, slices.Repeat([]uint64{62}, 6)...)
	s.nodes[5].status.MemoryFull = true
	s.run(2 * time.Second)
	s.createGroups(60)
	s.run(time.Minute)
	require.Empty(t, s.nodes[5].listUserGroups())
}

func TestGroupDoesNotSpreadToAZoneWithoutRoomForIt(t *testing.T) {
	t.Parallel()
	s := newDiskSimulation(t, 200, 200, 200)
	s.growGroup(s.createGroups(1)[0], 90<<30)
	small := s.addNode()
	small.status.Zone, small.capacityBytes = "b", 80<<30
	for range 60 {
		s.run(time.Second)
		require.Empty(t, small.listUserGroups())
	}
}

func TestDownVoterIsReplacedEarlyOnlyWhereAFullOneLeavesNoMajorityForPayloads(t *testing.T) {
	t.Parallel()
	s := newDiskSimulation(t, slices.Repeat([]uint64{62}, 7)...)
	groupIDs := s.createGroups(60)
	down, full := s.nodes[5], s.nodes[6]
	s.setUp(down, false)
	full.capacityBytes, full.status.Space = 200<<20, api.SpaceLargeImportsRefused
	s.run(simulatedDeadAfter / 2)
	downCount := 0
	for _, groupID := range groupIDs {
		group := s.groups[groupID]
		storingIDs := slices.DeleteFunc(s.listLiveVoters(group), func(storeID uint64) bool { return storeID == full.status.StoreId })
		require.Greater(t, len(storingIDs), len(catalog.ListVoters(group.config))/2, "voters of group %d that can store a payload", groupID)
		if catalog.IsVoter(group.config, down.status.StoreId) {
			downCount++
		}
	}
	require.Positive(t, downCount, "the other replicas wait for deadAfter")
}

func TestStoreWithADamagedTableGetsNoReplica(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 4)
	s.nodes[3].status.DamagedTableCount = 1
	s.run(2 * ReportInterval)
	s.createGroups(8)
	require.Empty(t, s.nodes[3].listUserGroups())
}
