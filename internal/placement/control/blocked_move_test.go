package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

// fillFollower leaves a follower of group without space, so that it lags.
func (s *simulation) fillFollower(group *simulatedGroup, storeID uint64) {
	node := s.nodesByID[storeID]
	node.capacityBytes, node.status.Space = 1<<20, "exhausted"
	group.problems = append(group.problems, &pb.MemberProblem{StoreId: storeID, Problem: pb.Problem_PROBLEM_DISK_FULL})
	s.replicate(group)
}

func findLearner(group *simulatedGroup) uint64 {
	if index := slices.IndexFunc(group.config.Members, (*pb.Member).GetLearner); index >= 0 {
		return group.config.Members[index].StoreId
	}
	return 0
}

func TestMetaReplicasLeaveFullNodes(t *testing.T) {
	t.Parallel()
	s := newDiskSimulation(t, slices.Repeat([]uint64{62}, 8)...)
	s.run(time.Minute)
	meta := s.groups[catalog.MetaGroupID]
	fullIDs := listFollowers(meta)[:2]
	for _, storeID := range fullIDs {
		s.fillFollower(meta, storeID)
	}
	s.run(time.Minute)
	require.Len(t, meta.config.Members, 5)
	for _, storeID := range fullIDs {
		require.NotContains(t, catalog.ListVoters(meta.config), storeID)
	}
	s.requireNoActions(time.Minute)
}

func TestMoveEndsAlthoughAVoterThatStaysBecomesFull(t *testing.T) {
	t.Parallel()
	s := newDiskSimulation(t, slices.Repeat([]uint64{62}, 8)...)
	group := s.groups[s.createGroups(1)[0]]
	followerIDs := listFollowers(group)
	group.isCopyStuck = true
	require.NoError(t, s.setState(s.nodesByID[followerIDs[0]], api.NodeState_NODE_STATE_DECOMMISSIONING))
	s.run(3 * time.Second)
	s.fillFollower(group, followerIDs[1])
	s.run(3 * time.Second)
	group.isCopyStuck = false
	s.run(time.Minute)
	require.Len(t, group.config.Members, 3)
	for _, storeID := range followerIDs {
		require.Empty(t, s.nodesByID[storeID].replicas)
	}
}

func TestRepairReplacesALearnerThatItsLeaderCannotFill(t *testing.T) {
	t.Parallel()
	s := newDiskSimulation(t, slices.Repeat([]uint64{62}, 7)...)
	group := s.groups[s.createGroups(1)[0]]
	group.isCopyStuck = true
	require.NoError(t, s.setState(s.nodesByID[listFollowers(group)[0]], api.NodeState_NODE_STATE_DECOMMISSIONING))
	var blockedIDs []uint64
	for _, problem := range []pb.Problem{pb.Problem_PROBLEM_UNREACHABLE, pb.Problem_PROBLEM_DISK_STALLED, pb.Problem_PROBLEM_DISK_FULL} {
		s.run(5 * time.Second)
		learnerID := findLearner(group)
		blockedIDs = append(blockedIDs, learnerID)
		group.problems = []*pb.MemberProblem{{StoreId: learnerID, Problem: pb.Problem_PROBLEM_LAGGING}}
		s.replicate(group)
		s.run(5 * time.Minute)
		require.Equal(t, learnerID, findLearner(group), "a slow copy continues")
		group.problems = []*pb.MemberProblem{{StoreId: learnerID, Problem: problem}}
		s.replicate(group)
		s.run(time.Minute)
		require.NotContains(t, append(blockedIDs, 0), findLearner(group))
	}
}

func TestBlockedCopyOfALargeGroupDelaysNoOtherGroup(t *testing.T) {
	t.Parallel()
	for _, isDamaged := range []bool{false, true} {
		s := newDiskSimulation(t, 62, 62, 62)
		const largeCount = maxCopyBytes / maxBytesInFlightPerCopy
		groupIDs := s.createGroups(largeCount + 1)
		small := s.groups[groupIDs[largeCount]]
		for _, groupID := range groupIDs[:largeCount] {
			s.growGroup(groupID, 2*maxCopyBytes)
			s.groups[groupID].isCopyStuck = true
		}
		s.growGroup(groupIDs[largeCount], 1<<20)
		added := s.addNode()
		added.status.Zone, added.capacityBytes = "", 62<<30
		for _, groupID := range groupIDs {
			s.controller.pinGroup(s.controller.groups[groupID])
		}
		s.run(15 * time.Second)
		for _, groupID := range groupIDs {
			group := s.groups[groupID]
			_, err := s.controller.MoveReplica(&api.MoveReplicaRequest{
				Group: group.config.Name, FromAddress: s.nodesByID[listFollowers(group)[0]].status.Address, ToAddress: added.status.Address,
			})
			require.NoError(t, err)
			s.run(2 * time.Second)
		}
		require.NotContains(t, added.replicas, groupIDs[largeCount])
		for _, groupID := range groupIDs[:largeCount] {
			if large := s.groups[groupID]; isDamaged {
				for _, storeID := range catalog.ListVoters(large.config) {
					s.editSummary(large, storeID, func(summary *pb.ReplicaSummary) { summary.DamagedFileCount = 1 })
				}
			} else {
				s.setProblem(large, pb.Problem_PROBLEM_UNREACHABLE, added.status.StoreId)
			}
		}
		s.run(time.Minute)
		require.True(t, catalog.IsVoter(small.config, added.status.StoreId), "isDamaged=%t", isDamaged)
	}
}
