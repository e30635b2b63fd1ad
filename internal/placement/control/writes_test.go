package control

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/testing/slow"
)

func (s *simulation) setRecordRate(groupID, rate uint64) {
	s.groups[groupID].recordRate = rate
	s.replicate(s.groups[groupID])
}

// setZipfRates gives the first group 22,500 records/s, and varies each rate by up to noise.
func (s *simulation) setZipfRates(groupIDs []uint64, noise float64) {
	for rank, groupID := range groupIDs {
		s.setRecordRate(groupID, uint64(22500/math.Pow(float64(rank+1), 1.1)*(1+noise*(2*s.random.Float64()-1))))
	}
}

// computeMaxSharedRate returns the highest rate that a store leads beside one of hotIDs.
func (s *simulation) computeMaxSharedRate(hotIDs []uint64) (maxRate uint64) {
	rates := map[uint64]uint64{}
	for _, group := range s.groups {
		rates[group.leader] += group.recordRate
	}
	for _, groupID := range hotIDs {
		maxRate = max(maxRate, rates[s.groups[groupID].leader]-s.groups[groupID].recordRate)
	}
	return maxRate
}

func TestHotLeadersSpreadAfterNodesReturnAndTheControllerChanges(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 3)
	hotIDs := s.createGroups(90)[:6]
	for _, groupID := range hotIDs {
		s.setRecordRate(groupID, 5000)
	}
	s.setUp(s.nodes[2], false)
	for _, groupID := range hotIDs {
		s.elect(s.groups[groupID], s.nodes[0].status.StoreId)
	}
	s.setUp(s.nodes[2], true)
	s.restartController()
	s.run(20 * time.Second)
	hotCounts := map[uint64]int{}
	for _, groupID := range hotIDs {
		hotCounts[s.groups[groupID].leader]++
	}
	require.Equal(t, []int{2, 2, 2}, slices.Collect(maps.Values(hotCounts)))
	s.run(time.Minute)
	s.requireNoActions(10 * time.Minute)
}

func TestBriefWriteBurstMovesNoLeader(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 3)
	hotIDs := slices.DeleteFunc(s.createGroups(12), func(groupID uint64) bool { return s.groups[groupID].leader != s.nodes[0].status.StoreId })
	s.run(time.Minute)
	for _, rate := range []uint64{5000, 0, 5000, 0} {
		for _, groupID := range hotIDs {
			s.setRecordRate(groupID, rate)
		}
		s.requireNoActions(2 * time.Second)
	}
}

func TestZipfWritesSpreadWithoutOscillation(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for _, nodeCount := range []int{30, 300} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, 1, nodeCount)
			groupIDs := s.createGroups(6000)
			s.random.Shuffle(len(groupIDs), func(i, j int) { groupIDs[i], groupIDs[j] = groupIDs[j], groupIDs[i] })
			s.run(settleTime)
			s.setZipfRates(groupIDs, 0)
			initialRate := s.computeMaxSharedRate(groupIDs[:1])
			s.run(15 * time.Second)
			rate := s.computeMaxSharedRate(groupIDs[:1])
			t.Logf("records/s beside the hottest group: %d, then %d after %d transfers", initialRate, rate, s.actionCounts[metapb.Action_KIND_TRANSFER_LEADER])
			require.Less(t, rate, initialRate*2/3)
			for range 60 {
				s.setZipfRates(groupIDs[:500], 0.1)
				s.run(5 * time.Second)
			}
			t.Logf("%d transfers after 5 minutes", s.actionCounts[metapb.Action_KIND_TRANSFER_LEADER])
			require.EqualValues(t, 1, s.groups[groupIDs[0]].term, "the hottest group stays")
			for _, groupID := range groupIDs {
				require.LessOrEqual(t, s.groups[groupID].term-1, uint64(2), "transfers of group %d", groupID)
			}
		})
	}
}

func TestBalancingLeavesMovedGroupsAloneForAnHour(t *testing.T) {
	t.Parallel()
	s := newDiskSimulation(t, 100, 100, 100, 100)
	groupIDs := s.createGroups(24)
	s.run(5 * time.Second)
	receiver := s.nodes[0].status
	for _, groupID := range groupIDs {
		config := s.groups[groupID].config
		if !catalog.IsVoter(config, receiver.StoreId) {
			fromAddress := s.controller.GetAddress(config.Members[0].StoreId)
			_, err := s.controller.MoveReplica(&api.MoveReplicaRequest{Group: config.Name, FromAddress: fromAddress, ToAddress: receiver.Address})
			require.NoError(t, err)
			s.run(3 * time.Second)
		}
		_, err := s.controller.MoveLeader(&api.MoveLeaderRequest{Group: config.Name, ToAddress: receiver.Address})
		require.NoError(t, err)
		s.setRecordRate(groupID, 1000)
	}
	s.run(time.Second)
	s.restartController()
	s.requireNoActions(pinDuration - time.Minute)
	require.Equal(t, len(groupIDs), s.countLeaders()[0])
	s.run(3 * time.Minute)
	require.Less(t, s.countLeaders()[0], len(groupIDs)/2)
}

func TestUnsafeMovesAreRefused(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 3)
	groupID := s.createGroups(1)[0]
	s.growGroup(groupID, 90<<30)
	s.addNode().capacityBytes = 100 << 30
	s.addNode().status.DegradedReason = "slow link"
	s.addNode()
	s.run(3 * time.Second)
	name := s.groups[groupID].config.Name
	for _, c := range []struct{ fromAddress, toAddress, expected string }{
		{"host0:1", "host1:1", "already has a replica"},
		{"host0:1", "host3:1", "less than a fifth"},
		{"host1:1", "host4:1", "degraded: slow link"},
		{"host0:1", "host5:1", "zone spread"},
		{"host3:1", "host5:1", "host3:1 has no replica"},
		{"host0:1", "", "no node has the address"},
	} {
		_, err := s.controller.MoveReplica(&api.MoveReplicaRequest{Group: name, FromAddress: c.fromAddress, ToAddress: c.toAddress})
		require.ErrorContains(t, err, c.expected)
	}
	_, err := s.controller.MoveLeader(&api.MoveLeaderRequest{Group: name, ToAddress: "host5:1"})
	require.ErrorContains(t, err, "host5:1 has no replica")
	_, err = s.controller.MoveLeader(&api.MoveLeaderRequest{Group: name, GroupId: groupID + 1, ToAddress: "host0:1"})
	require.Equal(t, api.Code_CODE_GROUP_NOT_FOUND, api.GetCode(err))
}

// createBusyGroups gives each of 30 groups the same record rate, which is too low to overload a store.
func (s *simulation) createBusyGroups() []uint64 {
	groupIDs := s.createGroups(30)
	for _, groupID := range groupIDs {
		s.setRecordRate(groupID, 30)
	}
	s.run(2 * time.Second)
	return groupIDs
}

func TestNewStoreGainsReplicasAndLeadersOfBusyGroups(t *testing.T) {
	t.Parallel()
	s := newDiskSimulation(t, 100, 100, 100)
	s.createBusyGroups()
	s.addNode().status.Zone = ""
	s.run(2 * time.Minute)
	require.GreaterOrEqual(t, len(s.nodes[3].listUserGroups()), 20)
	require.GreaterOrEqual(t, s.countLeaders()[3], 5)
	s.requireNoActions(10 * time.Minute)
}

func TestRestartedStoreRegainsLeadersOfBusyGroups(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 3)
	s.createBusyGroups()
	s.setUp(s.nodes[2], false)
	s.setUp(s.nodes[2], true)
	s.run(2 * time.Minute)
	require.GreaterOrEqual(t, s.countLeaders()[2], 7)
	s.requireNoActions(10 * time.Minute)
}

func TestHotGroupsSpreadOverNewZones(t *testing.T) {
	t.Parallel()
	s := newDiskSimulation(t, 100, 100, 100)
	s.setLoad(s.createBusyGroups()[0], 2*hotLoad)
	s.addNode().status.Zone, s.addNode().status.Zone = "b", "c"
	s.run(2 * time.Minute)
	for groupID, group := range s.groups {
		count := s.controller.allocator.FindCrowding(catalog.ListVoters(group.config)).Count
		require.Zero(t, count, "voters of group %d in one zone", groupID)
	}
}

func TestLeadersOfManyLargeRecordsSpreadByBytes(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 3)
	isLedElsewhere := func(groupID uint64) bool { return s.groups[groupID].leader != s.nodes[0].status.StoreId }
	hotIDs := slices.DeleteFunc(s.createGroups(18), isLedElsewhere)
	for _, groupID := range hotIDs {
		s.setRecordRate(groupID, 30)
		s.setLoad(groupID, 30<<20)
	}
	s.run(overloadDuration + time.Minute)
	require.Len(t, slices.DeleteFunc(hotIDs, isLedElsewhere), 3)
	s.requireNoActions(10 * time.Minute)
}

func TestBalancingPausesAfterTwoElectionsInAMinute(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 3)
	groupIDs := s.createGroups(30)
	s.run(time.Second)
	for _, node := range s.nodes[:2] {
		for _, groupID := range groupIDs {
			s.elect(s.groups[groupID], node.status.StoreId)
		}
		s.run(2 * time.Second)
	}
	s.requireNoActions(transferCooldown - 5*time.Second)
	s.run(15 * time.Second)
	require.LessOrEqual(t, s.countLeaders()[1], 12)
}
