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

// listSlowGroups returns those of groupIDs that have a live majority, but none without a degraded voter.
func (s *simulation) listSlowGroups(groupIDs []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(groupIDs), func(groupID uint64) bool {
		group := s.groups[groupID]
		fastIDs := slices.DeleteFunc(s.listLiveVoters(group), func(storeID uint64) bool { return s.nodesByID[storeID].status.DegradedReason != "" })
		return group.leader == 0 || len(fastIDs) >= group.config.GetQuorum()
	})
}

func (s *simulation) getVoterNode(groupID uint64, index int) *simulatedNode {
	return s.nodesByID[catalog.ListVoters(s.groups[groupID].config)[index]]
}

func TestWrittenGroupsRegainAFastMajorityInALargeCluster(t *testing.T) {
	t.Parallel()
	s, groupIDs := newZipfSimulation(t, 1, 300, 6000)
	hotIDs := slices.DeleteFunc(slices.Clone(groupIDs[:20]), func(groupID uint64) bool { return len(s.groups[groupID].config.Members) != 3 })[:3]
	for _, groupID := range hotIDs {
		s.degradeNode(s.getVoterNode(groupID, 0))
	}
	s.setUp(s.getVoterNode(hotIDs[0], 1), false)
	s.degradeNode(s.getVoterNode(hotIDs[1], 1))
	fullNode := s.getVoterNode(hotIDs[2], 1)
	s.degradeNode(fullNode)
	fullNode.status.Space = api.SpaceLargeImportsRefused
	initialCount := len(s.listSlowGroups(groupIDs))
	require.Subset(t, s.listSlowGroups(groupIDs), hotIDs)

	s.run(blockingVoterTimeout - time.Second)
	require.Len(t, s.listSlowGroups(groupIDs), initialCount, "a brief fault copies nothing")
	s.run(livenessTimeout + 5*time.Second)
	require.Empty(t, s.listSlowGroups(hotIDs))
	s.run(10 * time.Second)
	require.Empty(t, s.listSlowGroups(groupIDs))
	t.Logf("%d slow groups at first, at most %d peers afterwards", initialCount, s.countMaxPeers())
	require.Zero(t, s.controller.GetStatus().ZoneViolationGroupCount)
}

func TestBusiestGroupsRegainAFastMajorityFirstAndIdleOnesStay(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 9)
	groupIDs := s.createGroups(900)
	s.run(30 * time.Second)
	s.degradeNode(s.getVoterNode(groupIDs[0], 0))
	s.degradeNode(s.getVoterNode(groupIDs[0], 1))
	slowIDs := s.listSlowGroups(groupIDs)
	require.Greater(t, len(slowIDs), 2*maxQuorumMoveCount)
	writtenIDs, idleIDs := slowIDs[:2*maxQuorumMoveCount], slowIDs[2*maxQuorumMoveCount:]
	for index, groupID := range writtenIDs {
		s.setRecordRate(groupID, uint64(index+1))
	}
	var movedIDs []uint64
	for stepCount := 0; len(movedIDs) == 0; stepCount++ {
		require.Less(t, stepCount, 200)
		s.step()
		movedIDs = slices.DeleteFunc(slices.Clone(slowIDs), func(groupID uint64) bool { return s.controller.groups[groupID].isOnTarget })
	}
	require.Equal(t, writtenIDs[maxQuorumMoveCount:], movedIDs)
	s.run(time.Minute)
	require.Equal(t, idleIDs, s.listSlowGroups(groupIDs))
	s.requireNoActions(time.Minute)
	s.requireConverged()
}

func TestManyDegradedNodesMoveNoReplica(t *testing.T) {
	t.Parallel()
	s, groupIDs := newZipfSimulation(t, 1, 12, 300)
	for _, node := range s.nodes[:4] {
		s.degradeNode(node)
	}
	clear(s.actionCounts)
	s.run(time.Minute)
	require.NotEmpty(t, s.listSlowGroups(groupIDs))
	require.Zero(t, s.actionCounts[metapb.Action_KIND_CHANGE_MEMBERSHIP])
}
