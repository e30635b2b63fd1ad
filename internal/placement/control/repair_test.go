package control

import (
	"testing"
	"time"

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

func TestRemovedReplicaStaysUntilItsGroupHasALeader(t *testing.T) {
	checkRemovedReplicaStays(t, false)
}

func TestRemovedReplicaOfAResumedNodeStaysAsARecoverySource(t *testing.T) {
	checkRemovedReplicaStays(t, true)
}

// I13: the first delay is too short for the controller to notice the loss of the voters.
func checkRemovedReplicaStays(t *testing.T, continuesSession bool) {
	for _, delay := range []time.Duration{0, 2 * livenessTimeout} {
		s := newSimulation(t, 1, 7)
		groupID := s.createGroups(1)[0]
		s.run(10 * time.Second)
		removed := s.nodesByID[s.groups[groupID].config.Members[0].StoreId]
		sequence := removed.sequence
		s.setUp(removed, false)
		s.run(2 * simulatedDeadAfter)
		config := s.groups[groupID].config
		require.Nil(t, config.FindStore(removed.status.StoreId))
		for _, member := range config.Members {
			s.setUp(s.nodesByID[member.StoreId], false)
		}
		s.run(delay)
		s.setUp(removed, true)
		if continuesSession {
			removed.sequence = sequence
		}
		s.run(10 * time.Second)
		require.Contains(t, removed.replicas, groupID)
		require.Contains(t, s.controller.ListHolders(config), removed.status.StoreId)
		for _, member := range config.Members {
			s.setUp(s.nodesByID[member.StoreId], true)
		}
		s.run(10 * time.Second)
		require.NotContains(t, removed.replicas, groupID)
	}
}
