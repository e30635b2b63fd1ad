package control

import (
	"cmp"
	"fmt"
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

// summary is what a controller derives from its groups.
type summary struct {
	status      string
	tallies     map[uint64]tally
	repairedIDs []uint64
}

func buildSummary(c *Controller, representatives map[*group]usage, computeGroupHealth func(*group) *group) summary {
	result, saved := summary{tallies: map[uint64]tally{}}, map[*store]tally{}
	for _, s := range c.stores {
		saved[s], s.tally = s.tally, tally{}
	}
	for g, total := range representatives {
		c.countGroups(g, total)
	}
	for storeID, s := range c.stores {
		// The sweep detaches the groups of a store with a successor before it counts.
		s.lacksReplicas = s.lacksReplicas && !slices.ContainsFunc(slices.Collect(maps.Values(c.stores)), func(other *store) bool { return other.record.SuccessorId == storeID })
		result.tallies[storeID], s.tally = s.tally, saved[s]
	}
	for _, groupID := range slices.Sorted(maps.Keys(c.groups)) {
		g := computeGroupHealth(c.groups[groupID])
		f := c.health.inspectGroup(g)
		result.status += fmt.Sprintln(groupID, f.getSeverity(), f.IsUnderReplicated(), f.isUnknown, f.crowding.Count, balancer{Controller: c}.isStable(g), g.leader, g.isWritten())
		if c.needsRepair(g) {
			result.repairedIDs = append(result.repairedIDs, groupID)
		}
	}
	return result
}

// requireCohortsMatchGroups compares the cohorts with a recomputation from every group.
func requireCohortsMatchGroups(t *testing.T, c *Controller) {
	individuals := map[*group]usage{}
	var unavailableCount, underReplicatedCount, unknownCount uint64
	var unhealthy []finding
	for _, g := range c.groups {
		individuals[g] = g.getUsage()
		if key, isCovered := g.buildCohortKey(c.now); g.cohort != nil && (!isCovered || key != g.cohort.key || g.cohort.groups[g.cohortIndex] != g) {
			t.Fatalf("group %d has changed inside its cohort", g.id)
		}
		if f := c.health.inspectGroup(g); g.id != catalog.MetaGroupID && f.getSeverity() > 0 {
			unhealthy = append(unhealthy, f)
			for count, isCounted := range map[*uint64]bool{&unavailableCount: f.IsUnavailable(), &underReplicatedCount: f.IsUnderReplicated(), &unknownCount: f.isUnknown} {
				if isCounted {
					*count++
				}
			}
		}
	}
	selected := slices.Collect(c.selectGroups(func(*group) bool { return true }))
	require.Len(t, selected, len(c.groups))
	expected := buildSummary(c, individuals, func(g *group) *group { return g })
	require.Equal(t, expected, buildSummary(c, maps.Collect(c.listRepresentatives()), func(g *group) *group {
		if g.cohort != nil {
			return g.cohort.groups[0]
		}
		return g
	}))

	status := c.GetStatus()
	require.Equal(t, []uint64{unavailableCount, underReplicatedCount, unknownCount}, []uint64{status.UnavailableGroupCount, status.UnderReplicatedGroupCount, status.UnknownGroupCount})
	slices.SortFunc(unhealthy, func(a, b finding) int {
		return cmp.Or(cmp.Compare(b.getSeverity(), a.getSeverity()), cmp.Compare(a.Config.Name, b.Config.Name))
	})
	require.Len(t, status.UnhealthyGroups, min(len(unhealthy), maxListedGroups))
	for index, listed := range status.UnhealthyGroups {
		require.Equal(t, unhealthy[index].Config.Name, listed.Group)
	}
}

func TestCohortsAndRoutesEqualARecomputationUnderRandomChanges(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(4) {
		s := newSimulation(t, seed, 7)
		groupIDs := s.createGroups(150)
		s.routes = &routeChecker{knownNames: map[string]bool{}}
		s.lossPercent, s.afterPlan = 5, func() {
			requireCohortsMatchGroups(t, s.controller)
			s.requireRoutesMatchGroups()
		}
		maxCohortSize := 0
		for range 1200 {
			groupID, node := groupIDs[s.random.IntN(len(groupIDs))], s.nodes[3+s.random.IntN(4)]
			group := s.groups[groupID]
			switch draw := s.random.IntN(200); {
			case draw < 1:
				s.restartController()
			case draw < 4:
				s.setUp(node, !node.isUp)
			case draw < 5 && seed%2 == 1:
				s.setUp(node, false)
				s.startStore(slices.Index(s.nodes, node))
			case draw < 7:
				node.status.DegradedReason = []string{"", "delay"}[s.random.IntN(2)]
			case draw < 9:
				_, _ = s.controller.CreateGroup(fmt.Sprint("late-", s.stepCount), 3) // It may be refused.
			case draw < 11:
				_, _ = s.controller.SetReplicaCount(group.config.Name, 0, 3+2*s.random.IntN(2)) // It may be refused.
			case draw < 16:
				_, _ = s.controller.MoveLeader(&api.MoveLeaderRequest{Group: group.config.Name, ToAddress: node.status.Address}) // It may be refused.
			case draw < 19:
				group.deleted = true
			case draw < 40:
				group.load, group.sizeBytes, group.recordRate = s.random.Uint64N(2)<<20, s.random.Uint64N(1<<20), s.random.Uint64N(2)*500
			case draw < 60:
				group.problems = []*pb.MemberProblem{{StoreId: node.status.StoreId, Problem: pb.Problem(s.random.IntN(4))}}
			case draw < 80 && group.leader != 0 && len(s.listLiveVoters(group)) > 0:
				voters := s.listLiveVoters(group)
				s.elect(group, voters[s.random.IntN(len(voters))])
			}
			s.replicate(group)
			s.step()
			for _, c := range s.controller.cohorts {
				maxCohortSize = max(maxCohortSize, len(c.groups))
			}
		}
		require.Greater(t, maxCohortSize, 3)
	}
}

// countVisitedGroups returns the most groups that a sweep judges, or a Plan reconciles, during duration.
func (s *simulation) countVisitedGroups(duration time.Duration) (maxCount int) {
	for range duration / RetryInterval {
		c := s.controller
		maxCount = max(maxCount, len(c.queue.ready)+len(c.queue.delayed))
		sweepTime := c.lastSweep
		if s.step(); c.lastSweep != sweepTime {
			maxCount = max(maxCount, len(c.individuals)+len(c.cohorts))
		}
	}
	return maxCount
}

func TestPeriodicWorkDoesNotGrowWithTheGroups(t *testing.T) {
	t.Parallel()
	const maxVisitedCount = 200
	s := newSimulation(t, 1, 6)
	s.createGroups(5000)
	s.run(settleTime)
	require.Less(t, s.countVisitedGroups(3*time.Second), maxVisitedCount, "idle")
	s.restartController()
	require.Less(t, s.countVisitedGroups(3*time.Second), maxVisitedCount, "new controller")
	s.setUp(s.nodes[5], false)
	s.restartController()
	require.Less(t, s.countVisitedGroups(2*livenessTimeout), maxVisitedCount, "new controller, and a node is down")
	require.Greater(t, s.controller.GetStatus().UnderReplicatedGroupCount, uint64(2000))
}

func TestSessionResumesAfterALostRequest(t *testing.T) {
	s := newSimulation(t, 1, 3)
	s.restartController()
	status := s.nodes[0].status
	isAccepted := func(sequence uint64, hasMore bool) bool {
		return !s.controller.Report(&metapb.ReportRequest{Status: status, SessionId: 7, Sequence: sequence, HasMore: hasMore}, s.now).SessionExpired
	}
	require.False(t, isAccepted(1, true), "the first page was lost")
	require.True(t, isAccepted(0, true))
	require.True(t, isAccepted(2, true))
	require.False(t, isAccepted(1, true), "a delayed page")
	require.True(t, isAccepted(3, false))
	require.True(t, s.controller.isLive(status.StoreId))
	s.controller.stores[status.StoreId].expireSession()
	require.False(t, isAccepted(4, false))
}

func TestGroupIsCreatedWhileTheFirstReportsAreIncomplete(t *testing.T) {
	s := newSimulation(t, 1, 6)
	s.createGroups(20)
	s.restartController()
	for _, node := range s.nodes[:5] {
		s.controller.Report(&metapb.ReportRequest{Status: node.status, SessionId: 7, HasMore: true}, s.now)
	}
	groupID, err := s.controller.CreateGroup("new", 3)
	require.NoError(t, err)
	require.NotContains(t, s.controller.groups[groupID].target, s.nodes[5].status.StoreId)
	clear(s.actionCounts)
	s.stepCount = 0 // No node reports in the next four steps.
	s.run(4 * RetryInterval)
	require.True(t, s.controller.IsCreated(groupID))
	require.Equal(t, 3, s.actionCounts[metapb.Action_KIND_CREATE], "an unreported replica is not missing")
}

func TestRebuildAndLivenessProceedWhileSweepsArePostponed(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 4)
	s.createGroups(9000)
	s.run(settleTime)
	s.setUp(s.nodes[3], false)
	replicaCount, successor := len(s.nodes[3].replicas), s.startStore(3)
	require.Greater(t, replicaCount, 2*maxCopyCount)
	for len(successor.replicas) == 0 {
		s.step()
	}
	require.LessOrEqual(t, len(s.controller.queue.delayed), maxCopyCount, "the groups beyond maxCopyCount are not retried")
	s.controller.RecordPlanDuration(time.Hour)
	s.run(livenessTimeout)
	require.Len(t, successor.replicas, replicaCount)
	s.setUp(s.nodes[2], false)
	s.run(livenessTimeout + sweepInterval + RetryInterval)
	require.False(t, s.controller.isLive(s.nodes[2].status.StoreId))
	require.True(t, s.now.Before(s.controller.minSweepTime))
}
