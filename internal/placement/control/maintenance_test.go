package control

import (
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

func TestNoGroupIsCreatedWithItsMajorityUnderMaintenance(t *testing.T) {
	s := newZonedSimulation(t, 1, 0, 3, 1, 1)
	s.activateLatestVersion()
	require.NoError(t, s.reserveZone("0", time.Hour))
	_, err := s.controller.CreateGroup("wide", 5)
	require.ErrorContains(t, err, "3 of its 5 replicas would be on nodes under maintenance")
	s.createGroups(1)
}

func TestReservationDoesNotCountAVoterThatIsBeingRemoved(t *testing.T) {
	for _, zone := range []string{"0", "1", "2"} {
		s := newZonedSimulation(t, 1, 5, 2, 2, 2)
		s.activateLatestVersion()
		for name := range s.controller.groupsByName {
			_, _ = s.controller.SetReplicaCount(name, 0, 3) // It refuses the meta group.
		}
		s.afterPlan = func() { _ = s.reserveZone(zone, time.Hour) }
		for range 100 {
			s.controller.SetMaintenance(s.controller.ListReservedStores(), 0)
			s.step()
			s.requireMajoritiesOutsideMaintenance()
		}
		s.requireConverged()
	}
}

// requireMajoritiesOutsideMaintenance checks the present voters of every group.
func (s *simulation) requireMajoritiesOutsideMaintenance() {
	for _, group := range s.groups {
		voters := catalog.ListVoters(group.config)
		if reservedCount := s.controller.countReserved(voters); reservedCount > (len(voters)-1)/2 {
			s.t.Fatalf("%d of the %d voters of group %q are reserved", reservedCount, len(voters), group.config.Name)
		}
	}
}

func TestEveryGroupKeepsAMajorityOutsideMaintenanceDuringRandomOperations(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			zoneSizes := [][]int{{3, 3, 2}, {3, 1, 1}, {4, 3, 2, 1}, {2, 2, 2}, {1, 1, 1, 1, 1, 1, 1}}[seed%5]
			s := newZonedSimulation(t, seed, 4*int(seed%3), zoneSizes...)
			s.activateLatestVersion()
			for range 20 {
				s.runMaintenanceOperation()
				for range 1 + s.random.IntN(30) {
					s.step()
					s.requireMajoritiesOutsideMaintenance()
				}
			}
			s.controller.SetMaintenance(s.controller.ListReservedStores(), 0)
			s.run(time.Minute)
			s.requireConverged()
		})
	}
}

// runMaintenanceOperation ignores refusals.
func (s *simulation) runMaintenanceOperation() {
	zone, replicaCount := s.nodes[s.random.IntN(len(s.nodes))].status.Zone, 3+2*s.random.IntN(2)
	switch s.random.IntN(7) {
	case 0:
		_ = s.reserveZone(zone, time.Hour)
	case 1, 2:
		for _, name := range slices.Sorted(maps.Keys(s.controller.groupsByName)) {
			_, _ = s.controller.SetReplicaCount(name, 0, replicaCount)
		}
	case 3:
		_, _ = s.controller.CreateGroup(fmt.Sprint("group-", s.controller.nextGroupID), replicaCount)
		s.run(2 * campaignDelay) // A simulated group does not campaign by itself after a restart of the controller.
	case 4:
		s.addNode().status.Zone = zone
		s.activateLatestVersion()
	case 5:
		s.restartController()
	default:
		s.controller.SetMaintenance(s.controller.ListReservedStores(), 0)
	}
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
