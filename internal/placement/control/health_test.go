package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// editSummary changes what the replica on storeID reports, until the group's next change.
func (s *simulation) editSummary(group *simulatedGroup, storeID uint64, edit func(*pb.ReplicaSummary)) {
	node, groupID := s.nodesByID[storeID], group.config.GroupId
	node.replicas[groupID] = node.replicas[groupID].CloneVT()
	edit(node.replicas[groupID])
	node.changed[groupID] = true
}

func (s *simulation) setProblem(group *simulatedGroup, problem pb.Problem, storeIDs ...uint64) {
	s.editSummary(group, group.leader, func(summary *pb.ReplicaSummary) {
		summary.Problems = nil
		for _, storeID := range storeIDs {
			summary.Problems = append(summary.Problems, &pb.MemberProblem{StoreId: storeID, Problem: problem})
		}
	})
}

func listFollowers(group *simulatedGroup) (storeIDs []uint64) {
	for _, storeID := range catalog.ListVoters(group.config) {
		if storeID != group.leader {
			storeIDs = append(storeIDs, storeID)
		}
	}
	return storeIDs
}

func TestStatusFollowsWhatLeadersObserve(t *testing.T) {
	for name, c := range map[string]struct {
		change        func(s *simulation, group *simulatedGroup, followers []uint64)
		label, reason string
	}{
		"lagging follower": {func(s *simulation, group *simulatedGroup, followers []uint64) {
			s.setProblem(group, pb.Problem_PROBLEM_LAGGING, followers[0])
		}, "under-replicated", "is behind its leader"},
		"two stalled followers": {func(s *simulation, group *simulatedGroup, followers []uint64) {
			s.setProblem(group, pb.Problem_PROBLEM_DISK_STALLED, followers...)
		}, "unavailable", "has a stalled disk"},
		"damaged files on two followers": {func(s *simulation, group *simulatedGroup, followers []uint64) {
			for _, storeID := range followers {
				s.editSummary(group, storeID, func(summary *pb.ReplicaSummary) { summary.DamagedFileCount = 1 })
			}
		}, "under-replicated", "has damaged side files, entries or tables"},
		"no leader on live nodes": {func(s *simulation, group *simulatedGroup, _ []uint64) {
			group.leader = 0
			s.replicate(group)
		}, "unavailable", "no leader"},
		"new leader that has yet to hear from a lagging follower": {func(s *simulation, group *simulatedGroup, followers []uint64) {
			s.setProblem(group, pb.Problem_PROBLEM_NEEDS_SNAPSHOT, followers[0])
			s.run(ReportInterval)
			s.elect(group, followers[1])
			s.setProblem(group, pb.Problem_PROBLEM_UNCONFIRMED, listFollowers(group)...)
		}, "under-replicated", `^\S+ is behind the truncation point$`},
		"new controller and unconfirmed follower": {func(s *simulation, group *simulatedGroup, followers []uint64) {
			s.setProblem(group, pb.Problem_PROBLEM_UNCONFIRMED, followers[0])
			s.restartController()
			s.run(ReportInterval)
			require.False(s.t, s.controller.IsHealthKnown())
		}, "under-replicated", "has not answered"},
		"member without a replica": {func(s *simulation, group *simulatedGroup, followers []uint64) {
			delete(s.nodesByID[followers[0]].replicas, group.config.GroupId)
			s.lossPercent = 100
			s.restartController()
		}, "under-replicated", "has no replica"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1, 3)
			group := s.groups[s.createGroups(5)[3]]
			require.Empty(t, s.controller.GetStatus().UnhealthyGroups, "a new group is healthy before its leader's first report")
			s.run(5 * time.Second)
			c.change(s, group, listFollowers(group))
			s.run(handoverTimeout + 2*ReportInterval)
			status := s.controller.GetStatus()
			require.EqualValues(t, 1, status.UnderReplicatedGroupCount)
			require.Len(t, status.UnhealthyGroups, 1)
			require.Equal(t, group.config.Name, status.UnhealthyGroups[0].Group)
			require.Equal(t, c.label, status.UnhealthyGroups[0].Label())
			require.Regexp(t, c.reason, status.UnhealthyGroups[0].Reason)

			s.elect(group, catalog.ListVoters(group.config)[0])
			s.run(ReportInterval)
			require.Empty(t, s.controller.GetStatus().UnhealthyGroups)
		})
	}
}

func TestMetaGroupHealthIsReported(t *testing.T) {
	s := newSimulation(t, 1, 3)
	meta := s.groups[catalog.MetaGroupID]
	require.Equal(t, "healthy", s.controller.GetStatus().MetaGroup.Label())
	s.setProblem(meta, pb.Problem_PROBLEM_DISK_FULL, listFollowers(meta)[0])
	s.run(ReportInterval)
	require.Equal(t, "under-replicated", s.controller.GetStatus().MetaGroup.Label())
}

func TestLeadershipTransfersDoNotShowAsOutages(t *testing.T) {
	s := newSimulation(t, 1, 3)
	group := s.groups[s.createGroups(1)[0]]
	for range 10 {
		s.elect(group, listFollowers(group)[s.random.IntN(2)])
		s.setProblem(group, pb.Problem_PROBLEM_UNCONFIRMED, listFollowers(group)...)
		for range 15 {
			s.step()
			require.Empty(t, s.controller.GetStatus().UnhealthyGroups)
		}
	}
}

func TestHealthyVoterStaysWhileAnotherLags(t *testing.T) {
	s := newSimulation(t, 1, 4)
	group := s.groups[s.createGroups(1)[0]]
	lagging, leaving := listFollowers(group)[0], s.nodesByID[listFollowers(group)[1]]
	require.NoError(t, s.setState(leaving, api.NodeState_NODE_STATE_DECOMMISSIONING))
	group.problems = []*pb.MemberProblem{{StoreId: lagging, Problem: pb.Problem_PROBLEM_LAGGING}}
	s.replicate(group)
	s.report(s.nodesByID[group.leader])
	s.run(20 * time.Second)
	require.Len(t, catalog.ListVoters(group.config), 4)

	group.problems = nil
	s.replicate(group)
	s.run(3 * time.Second)
	s.requireConverged()
	require.Empty(t, leaving.replicas)
}

func TestVerificationFailuresOutliveUnrelatedRuns(t *testing.T) {
	s := newSimulation(t, 1, 3)
	record := func(prefix string, priorRunCount uint64, checkedID uint64, failedIDs ...uint64) uint64 {
		run := VerificationRun{Prefix: prefix, PriorRunCount: priorRunCount, Result: &api.VerifyResponse{}, CheckedIDs: map[uint64]bool{checkedID: true}}
		for _, groupID := range failedIDs {
			run.Failures = append(run.Failures, &metapb.VerificationFailure{GroupId: groupID, ErrorCount: 1, FirstError: "damaged"})
		}
		s.controller.RecordVerification(run)
		s.step()
		return s.controller.GetStatus().Verification.ErrorCount
	}
	require.EqualValues(t, 4, record("", 0, 2, 0, 2, 3, 4))
	require.EqualValues(t, 4, record("", 0, 2), "a run that began before the failure clears nothing")
	require.EqualValues(t, 2, record("a", 2, 2), "a run clears the nodes and the groups that it checked")

	snapshot := s.catalog.BuildSnapshot()
	s.catalog = catalog.New()
	s.catalog.Apply(snapshot)
	s.restartController()
	require.EqualValues(t, 2, s.controller.GetStatus().Verification.GetFailedGroupCount())
	require.EqualValues(t, 1, record("b", 3, 3))
	require.Zero(t, record("", 4, 2), "only a full run clears a deleted group")
}
