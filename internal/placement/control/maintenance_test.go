package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// activateLatestVersion makes every node report that the latest cluster version is active.
func (s *simulation) activateLatestVersion() {
	for _, node := range s.nodes {
		node.status.SupportedVersion, node.status.RequiredVersion, node.status.ClusterVersion = pb.MaxClusterVersion, pb.MaxClusterVersion, pb.MaxClusterVersion
	}
	s.run(3 * time.Second)
}

func (s *simulation) reserveZone(zone string, ttl time.Duration) error {
	storeIDs, err := s.controller.SelectStores(&api.SetMaintenanceRequest{Zone: zone})
	require.NoError(s.t, err)
	if err = s.controller.CheckReservable(storeIDs); err == nil {
		s.controller.SetMaintenance(storeIDs, ttl)
	}
	return err
}

func TestMaintenanceSuspendsRepairUntilItsDeadline(t *testing.T) {
	s := newZonedSimulation(t, 1, 50, 3, 3, 3)
	require.Equal(t, api.Code_CODE_UPGRADE_REQUIRED, api.GetCode(s.reserveZone("0", time.Hour)))
	s.activateLatestVersion()
	require.NoError(t, s.reserveZone("0", 4*simulatedDeadAfter))
	s.run(time.Second)
	for _, node := range s.listZone("0") {
		s.setUp(node, false)
	}
	clear(s.actionCounts)
	s.run(simulatedDeadAfter * 3 / 2)
	s.restartController()
	s.run(simulatedDeadAfter * 2)
	require.Zero(t, s.actionCounts[metapb.Action_KIND_CHANGE_MEMBERSHIP])
	require.ErrorContains(t, s.reserveZone("1", time.Hour), "would lose its majority")

	s.run(simulatedDeadAfter * 2)
	require.Empty(t, s.controller.ListReservedStores())
	s.requireConverged()
}

func TestReservedStoreGetsNoLeadership(t *testing.T) {
	s := newZonedSimulation(t, 1, 50, 1, 1, 1)
	s.activateLatestVersion()
	require.NoError(t, s.reserveZone("0", time.Hour))
	reserved := s.nodes[0]
	s.setUp(reserved, false)
	s.setUp(reserved, true)
	s.createGroups(10)
	s.run(time.Minute)
	require.Zero(t, s.countLeaders()[0])

	s.controller.SetMaintenance([]uint64{reserved.status.StoreId}, 0)
	s.run(time.Minute)
	require.Greater(t, s.countLeaders()[0], 15)
}

func TestMoveWithinAReservedZoneAddsNoVoterThere(t *testing.T) {
	s := newZonedSimulation(t, 1, 1, 2, 1, 1)
	s.activateLatestVersion()
	group, zone := s.groups[catalog.MetaGroupID+1], s.listZone("0")
	if group.config.FindStore(zone[0].status.StoreId) == nil {
		slices.Reverse(zone)
	}
	group.isCopyStuck = true
	_, err := s.controller.MoveReplica(&api.MoveReplicaRequest{Group: group.config.Name, FromAddress: zone[0].status.Address, ToAddress: zone[1].status.Address})
	require.NoError(t, err)
	s.run(5 * time.Second)
	refusalCount := 0
	s.afterPlan = func() {
		if s.controller.groups[group.config.GroupId].busy {
			refusalCount++
			require.ErrorContains(t, s.reserveZone("0", time.Minute), "of its 4 voters", "the promotion may succeed")
		}
	}
	s.run(5 * time.Second)
	require.Positive(t, refusalCount)

	s.afterPlan, group.isCopyStuck = nil, false
	require.NoError(t, s.reserveZone("0", time.Minute))
	s.runSpread(50 * time.Second)
	require.Equal(t, map[string]int{"0": 1, "1": 1, "2": 1}, s.countVotersByZone(group))
	s.run(time.Minute)
	s.requireConverged()
}

func TestStatusReportsACrowdedHostUntilItsReplicasHaveMoved(t *testing.T) {
	s := newZonedSimulation(t, 1, 100, 4, 4, 4)
	for _, zone := range []string{"0", "1", "2"} {
		for index, node := range s.listZone(zone) {
			node.status.Host = fmt.Sprint("machine", index/2)
		}
	}
	s.run(3 * time.Second)
	require.Zero(t, s.controller.GetStatus().ZoneViolationGroupCount, "cluster version 4 cannot store hosts")
	s.lossPercent = 100
	s.activateLatestVersion()
	status := s.controller.GetStatus()
	require.Positive(t, status.ZoneViolationGroupCount)
	require.Contains(t, status.UnhealthyGroups[0].Reason, `2 of 5 voters are on host "machine`)

	s.lossPercent = 0
	s.run(2 * time.Minute)
	s.requireConverged()
	for _, group := range s.groups {
		hosts := map[string]bool{}
		for _, storeID := range catalog.ListVoters(group.config) {
			hosts[s.nodesByID[storeID].status.Zone+s.nodesByID[storeID].status.Host] = true
		}
		require.Len(t, hosts, len(group.config.Members))
	}
}

func TestHostDefaultsToThatOfTheAddress(t *testing.T) {
	s := newZonedSimulation(t, 1, 0, 2, 2, 2)
	storeIDs, err := s.controller.SelectStores(&api.SetMaintenanceRequest{Host: "host4"})
	require.NoError(t, err)
	require.Equal(t, []uint64{s.nodes[4].status.StoreId}, storeIDs)
}
