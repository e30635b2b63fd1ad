package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

// newSmallZoneSimulation returns zones of 2, 1 and 1 nodes with groupCount groups of 10 MiB, and the second zone's node.
func newSmallZoneSimulation(t *testing.T, groupCount int) (*simulation, []uint64, *simulatedNode) {
	t.Parallel()
	s := newSimulation(t, 1, 4)
	for _, node := range s.nodes {
		node.capacityBytes = 62 << 30
	}
	groupIDs := s.createGroups(groupCount)
	for _, groupID := range groupIDs {
		s.growGroup(groupID, 10<<20)
	}
	return s, groupIDs, s.nodes[1]
}

func TestReturnToAZoneIsNotDelayedByItsOldOutages(t *testing.T) {
	s, groupIDs, full := newSmallZoneSimulation(t, 1)
	for index := range 2 {
		full.capacityBytes, full.status.Space = 10<<20, "exhausted"
		s.run(30 * time.Second)
		require.Empty(t, full.listUserGroups())
		full.capacityBytes, full.status.Space = 62<<30, "ok"
		s.run(time.Minute)
		require.Equal(t, groupIDs, full.listUserGroups(), "outage %d", index)
		s.run(zoneReturnResetDuration)
	}
}

func TestBlockedMoveOutOfAFullZoneDelaysNoOtherGroup(t *testing.T) {
	for name, blockMove := range map[string]func(*simulation, *simulatedGroup){
		"unreachable learner": func(s *simulation, group *simulatedGroup) {
			s.setProblem(group, pb.Problem_PROBLEM_UNREACHABLE, findLearner(group))
		},
		"no intact voter": func(s *simulation, group *simulatedGroup) {
			for _, storeID := range catalog.ListVoters(group.config) {
				s.editSummary(group, storeID, func(summary *pb.ReplicaSummary) { summary.DamagedFileCount = 1 })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, groupIDs, full := newSmallZoneSimulation(t, 5)
			blocked := s.groups[groupIDs[0]]
			blocked.isCopyStuck = true
			full.capacityBytes, full.status.Space = 50<<20, "exhausted"
			s.run(3 * time.Minute)
			require.True(t, slices.ContainsFunc(blocked.config.Members, (*pb.Member).GetLearner))
			require.Equal(t, groupIDs, full.listUserGroups(), "a slow move may yet free enough space")
			blockMove(s, blocked)
			s.run(3 * time.Minute)
			require.Equal(t, groupIDs[:1], full.listUserGroups())
		})
	}
}
