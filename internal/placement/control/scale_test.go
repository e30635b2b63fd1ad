package control

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// newZipfSimulation returns a balanced cluster, and its groups with the hottest first.
func newZipfSimulation(t *testing.T, seed uint64, nodeCount, groupCount int) (*simulation, []uint64) {
	s := newSimulation(t, seed, nodeCount)
	for _, node := range s.nodes {
		node.status.CpuCapacity = 1000
	}
	groupIDs := s.createGroups(groupCount)
	s.random.Shuffle(len(groupIDs), func(i, j int) { groupIDs[i], groupIDs[j] = groupIDs[j], groupIDs[i] })
	s.setZipfRates(groupIDs, 0)
	s.run(30 * time.Second)
	return s, groupIDs
}

// degradeNode hands each leadership to a random healthy voter, as the node itself does.
func (s *simulation) degradeNode(node *simulatedNode) {
	node.status.DegradedReason = "delay"
	for _, groupID := range slices.Sorted(maps.Keys(node.replicas)) {
		group := s.groups[groupID]
		voters := slices.DeleteFunc(s.listLiveVoters(group), func(storeID uint64) bool { return s.nodesByID[storeID].status.DegradedReason != "" })
		if group.leader == node.status.StoreId && len(voters) > 0 {
			s.elect(group, voters[s.random.IntN(len(voters))])
		}
	}
}

func (s *simulation) listTerms() map[uint64]uint64 {
	terms := map[uint64]uint64{}
	for groupID, group := range s.groups {
		terms[groupID] = group.term
	}
	return terms
}

// countMaxMoves returns the largest growth of a term since listTerms.
func (s *simulation) countMaxMoves(terms map[uint64]uint64) (maxCount int) {
	for groupID, term := range terms {
		maxCount = max(maxCount, int(s.groups[groupID].term-term))
	}
	return maxCount
}

func (s *simulation) sumLedRates(nodes ...*simulatedNode) (rate uint64) {
	for _, group := range s.groups {
		if slices.Contains(nodes, s.nodesByID[group.leader]) {
			rate += group.recordRate
		}
	}
	return rate
}

func (s *simulation) getLeaderNode(groupID uint64) *simulatedNode {
	return s.nodesByID[s.groups[groupID].leader]
}

func TestOneDegradedNodeMovesEachLeadershipAtMostTwice(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		s, groupIDs := newZipfSimulation(t, seed, 6, 600)
		s.run(2 * transferCooldown)
		terms, node := s.listTerms(), s.getLeaderNode(groupIDs[0])
		s.degradeNode(node)
		s.run(30 * time.Second)
		node.status.DegradedReason = ""
		s.run(25 * time.Second)
		require.LessOrEqual(t, s.countMaxMoves(terms), 2, "seed %d", seed)
	}
}

func TestLargeClusterSettlesWithDeadSlowAndFullNodesAtOnce(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	s, groupIDs := newZipfSimulation(t, 1, 300, 20000)
	var faultyNodes []*simulatedNode
	for _, groupID := range groupIDs[:100] {
		if node := s.getLeaderNode(groupID); len(faultyNodes) < 22 && !slices.Contains(faultyNodes, node) {
			faultyNodes = append(faultyNodes, node)
		}
	}
	deadNodes, slowNodes, fullNodes := faultyNodes[:10], faultyNodes[10:20], faultyNodes[20:]
	for _, node := range deadNodes {
		s.setUp(node, false)
	}
	for _, node := range slices.Concat(slowNodes, fullNodes) {
		s.degradeNode(node)
	}
	for _, node := range fullNodes {
		node.status.Space = api.SpaceLargeImportsRefused
	}
	s.run(15 * time.Second)
	for _, node := range deadNodes {
		s.setUp(node, true)
	}
	s.restartController()
	s.run(30 * time.Second)
	require.Less(t, s.computeMaxSharedRate(groupIDs[:5]), s.groups[groupIDs[4]].recordRate/10, "records/s beside one of the hottest groups")
	require.Zero(t, s.sumLedRates(faultyNodes[10:]...))

	for _, node := range deadNodes {
		s.setUp(node, false)
	}
	s.run(simulatedDeadAfter + 20*time.Second)
	status := s.controller.GetStatus()
	require.Equal(t, status.UnavailableGroupCount, status.UnderReplicatedGroupCount, "only groups without a majority may remain")
	require.LessOrEqual(t, s.countMaxPeers(), 38)
	s.requireNoActions(10 * time.Second)
}

func (s *simulation) countMaxPeers() (maxCount int) {
	for _, node := range s.nodes {
		storeIDs := map[uint64]bool{}
		for _, replica := range node.replicas {
			for _, storeID := range catalog.ListVoters(replica.Group) {
				storeIDs[storeID] = true
			}
		}
		maxCount = max(maxCount, len(storeIDs)-1)
	}
	return maxCount
}

func TestSlowProcessorsLeadFewRecords(t *testing.T) {
	t.Parallel()
	s, groupIDs := newZipfSimulation(t, 1, 30, 6000)
	s.run(2 * transferCooldown)
	slowNodes := []*simulatedNode{s.getLeaderNode(groupIDs[0]), s.getLeaderNode(groupIDs[3]), s.getLeaderNode(groupIDs[500])}
	runWithNoise := func(duration time.Duration, slowCapacity float64) {
		for range duration / time.Second {
			for _, node := range s.nodes {
				capacity := 1000.0
				if slices.Contains(slowNodes, node) {
					capacity = slowCapacity
				}
				node.status.CpuCapacity = uint64(capacity * (0.85 + 0.3*s.random.Float64()))
			}
			s.run(time.Second)
		}
	}
	terms, initialRate := s.listTerms(), s.sumLedRates(slowNodes...)
	runWithNoise(time.Minute, 1000)
	runWithNoise(3*time.Second, 500)
	runWithNoise(10*time.Second, 1000)
	require.Zero(t, s.countMaxMoves(terms), "noise and a brief dip")

	runWithNoise(20*time.Second, 500)
	t.Logf("records/s led by slow nodes: %d, then %d, of %d", initialRate, s.sumLedRates(slowNodes...), s.sumLedRates(s.nodes...))
	require.Less(t, s.sumLedRates(slowNodes...), s.sumLedRates(s.nodes...)/80)
	runWithNoise(2*time.Minute, 500)
	terms = s.listTerms()
	runWithNoise(3*time.Minute, 500)
	runWithNoise(time.Minute, 1000)
	require.Zero(t, s.countMaxMoves(terms), "a constant slowdown and a brief recovery")

	runWithNoise(slowdownFallDuration+time.Minute, 1000)
	require.Greater(t, s.countLeaders()[slices.Index(s.nodes, slowNodes[2])], 6000/30*3/4)
}

func TestCPUCapacityMovesNothingInAQuietCluster(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 3)
	for _, groupID := range s.createGroups(30) {
		s.setRecordRate(groupID, 10)
	}
	for index, node := range s.nodes {
		node.status.CpuCapacity = 1000 << (2 * index)
	}
	s.requireNoActions(5 * time.Minute)
}

func TestModerateSlowdownMovesLeadershipsOnlyIfItLasts(t *testing.T) {
	t.Parallel()
	s, _ := newZipfSimulation(t, 1, 30, 3000)
	s.run(2 * transferCooldown)
	for _, node := range s.nodes[:4] {
		node.status.CpuCapacity = 650
		s.requireNoActions(time.Minute)
		node.status.CpuCapacity = 1000
	}
	s.nodes[4].status.CpuCapacity = 650
	s.run(slowdownRiseDuration + 30*time.Second)
	require.Less(t, s.countLeaders()[4], 3000/30*2/3)
}
