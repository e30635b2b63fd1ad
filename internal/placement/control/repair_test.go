package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

func TestReplicaThatStaysHaltedIsReplaced(t *testing.T) {
	s := newSimulation(t, 1, 6)
	group := s.groups[s.createGroups(1)[0]]
	s.run(simulatedDeadAfter)
	haltedID := listFollowers(group)[0]
	s.editSummary(group, haltedID, func(summary *pb.ReplicaSummary) { summary.HaltCause = "panic" })
	s.run(simulatedDeadAfter / 2)
	require.True(t, catalog.IsVoter(group.config, haltedID))
	s.run(simulatedDeadAfter)
	require.False(t, catalog.IsVoter(group.config, haltedID))
	s.requireConverged()
}

func TestRepairLeavesAZoneWhoseLastNodeCannotHoldTheReplica(t *testing.T) {
	s := newSimulation(t, 1, 6)
	group := s.groups[s.createGroups(1)[0]]
	dead := s.nodesByID[listFollowers(group)[0]]
	for _, node := range s.nodes {
		if node.capacityBytes = 100 << 30; node != dead && node.status.Zone == dead.status.Zone {
			node.status.Space, node.capacityBytes = api.SpaceLargeImportsRefused, 100<<20
		}
	}
	s.setUp(dead, false)
	s.run(2 * simulatedDeadAfter)
	require.Len(t, s.listLiveVoters(group), 3)
}
