package control

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// newZonedSimulation returns a settled cluster with zoneSizes nodes in the zones "0", "1" and so on.
func newZonedSimulation(t *testing.T, seed uint64, groupCount int, zoneSizes ...int) *simulation {
	s := newSimulation(t, seed, 3)
	for zone, size := range zoneSizes {
		for len(s.listZone(fmt.Sprint(zone))) < size {
			s.addNode().status.Zone = fmt.Sprint(zone)
		}
	}
	s.run(5 * time.Second)
	s.createGroups(groupCount)
	s.run(2 * settleTime)
	return s
}

func (s *simulation) listZone(zone string) []*simulatedNode {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(node *simulatedNode) bool { return node.status.Zone != zone })
}

func (s *simulation) setState(node *simulatedNode, state api.NodeState) error {
	_, err := s.controller.SetNodeState(node.status.Address, state)
	return err
}

// countVotersByZone counts the voters that a group has at this moment, live or not.
func (s *simulation) countVotersByZone(group *simulatedGroup) map[string]int {
	counts := map[string]int{}
	for _, storeID := range catalog.ListVoters(group.config) {
		counts[s.nodesByID[storeID].status.Zone]++
	}
	return counts
}

// runSpread is run with a check, after each step, that every group has voters in
// three zones, and unless it is moving no majority in one.
func (s *simulation) runSpread(duration time.Duration) {
	s.t.Helper()
	for range duration / RetryInterval {
		s.step()
		for _, group := range s.groups {
			counts, voterCount := s.countVotersByZone(group), len(catalog.ListVoters(group.config))
			if len(counts) < 3 || (voterCount%2 == 1 && slices.Max(slices.Collect(maps.Values(counts))) > voterCount/2) {
				s.t.Fatalf("group %q has these voters by zone: %v", group.config.Name, counts)
			}
		}
	}
}

func TestNoReplicaLeavesTheSmallZone(t *testing.T) {
	for name, inject := range map[string]func(*simulation, []*simulatedNode){
		"drain": func(s *simulation, zone []*simulatedNode) {
			require.NoError(s.t, s.setState(zone[0], api.NodeState_NODE_STATE_DRAINING))
		},
		"death": func(s *simulation, zone []*simulatedNode) { s.setUp(zone[0], false) },
		"death beside a drained node": func(s *simulation, zone []*simulatedNode) {
			require.NoError(s.t, s.setState(zone[1], api.NodeState_NODE_STATE_DRAINING))
			s.setUp(zone[0], false)
		},
		"death beside a restarting node": func(s *simulation, zone []*simulatedNode) {
			s.setUp(zone[0], false)
			s.runSpread(simulatedDeadAfter - 10*time.Second)
			s.setUp(zone[1], false)
			s.runSpread(40 * time.Second)
			s.setUp(zone[1], true)
		},
		"decommission under a new controller": func(s *simulation, zone []*simulatedNode) {
			require.NoError(s.t, s.setState(zone[0], api.NodeState_NODE_STATE_DECOMMISSIONING))
			s.setUp(zone[1], false)
			s.controller.SuspectStores([]uint64{zone[1].status.StoreId})
			s.runSpread(time.Second)
			s.restartController()
			s.runSpread(5 * time.Second)
			s.setUp(zone[1], true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newZonedSimulation(t, 1, 0, 3, 3, 2)
			for index := range 120 {
				_, err := s.controller.CreateGroup(fmt.Sprint("g", index), 3)
				require.NoError(t, err)
			}
			s.run(2 * settleTime)
			inject(s, s.listZone("2"))
			s.runSpread(2 * simulatedDeadAfter)
			s.requireConverged()
			require.Zero(t, s.controller.GetStatus().ZoneViolationGroupCount)
		})
	}
}

// Each zone always keeps a node that is, or soon becomes, able to hold a replica.
func TestZoneSpreadSurvivesRandomOperations(t *testing.T) {
	slow.SkipIfShort(t)
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			zoneSizes := [][]int{{3, 3, 2}, {5, 3, 2}, {4, 4, 3}, {6, 2, 2}, {4, 3, 2, 1}, {2, 2, 2}}[seed%6]
			s := newZonedSimulation(t, seed, 40, zoneSizes...)
			for range 12 {
				s.runZoneOperation()
			}
			for _, node := range s.nodes {
				if s.catalog.Stores[node.status.StoreId].GetState() == api.NodeState_NODE_STATE_DRAINING {
					require.NoError(t, s.setState(node, api.NodeState_NODE_STATE_ACTIVE))
				}
			}
			s.runSpread(time.Minute)
			s.requireConverged()
			require.Zero(t, s.controller.GetStatus().ZoneViolationGroupCount)
		})
	}
}

func (s *simulation) runZoneOperation() {
	index := s.random.IntN(len(s.nodes))
	node := s.nodes[index]
	isInService := func(other *simulatedNode) bool { return s.controller.getOrAddStore(other.status.StoreId).isInService() }
	// A group of 5 needs two nodes of a zone.
	hasSurplusNode := len(slices.DeleteFunc(s.listZone(node.status.Zone), func(other *simulatedNode) bool { return !isInService(other) })) > 2
	switch operation := s.random.IntN(8); {
	case !isInService(node):
	case operation == 0:
		_ = s.setState(node, api.NodeState_NODE_STATE_DRAINING) // refused for a group's last active voter
	case operation == 1:
		require.NoError(s.t, s.setState(node, api.NodeState_NODE_STATE_ACTIVE))
	case operation == 2 && hasSurplusNode:
		require.NoError(s.t, s.setState(node, api.NodeState_NODE_STATE_DECOMMISSIONING))
	case operation <= 3:
		downtime := simulatedDeadAfter / 2
		if hasSurplusNode {
			downtime = 3 * simulatedDeadAfter / 2
		}
		s.setUp(node, false)
		s.runSpread(downtime)
		s.setUp(node, true)
	case operation == 4:
		s.addNode().status.Zone = node.status.Zone
	case operation == 5:
		s.setUp(node, false)
		s.startStore(index).status.Zone = node.status.Zone
	case operation == 6:
		for _, name := range slices.Sorted(maps.Keys(s.controller.groupsByName))[:20] {
			_, err := s.controller.SetReplicaCount(name, 0, 3+2*s.random.IntN(2))
			require.NoError(s.t, err)
		}
	default:
		s.restartController()
	}
	s.runSpread(15 * time.Second)
}

func TestDeadZoneIsReportedAndRefilled(t *testing.T) {
	for _, zoneSizes := range [][]int{{3, 3, 2}, {3, 3, 1}} {
		s := newZonedSimulation(t, 1, 100, zoneSizes...)
		for _, node := range s.listZone("2") {
			s.setUp(node, false)
		}
		s.runSpread(simulatedDeadAfter - 2*time.Second)
		s.run(time.Minute)
		s.requireConverged()
		status := s.controller.GetStatus()
		require.EqualValues(t, 100, status.ZoneViolationGroupCount)
		require.Len(t, status.UnhealthyGroups, maxListedGroups)
		require.True(t, status.MetaGroup.ZoneViolation)

		for _, node := range s.listZone("2") {
			s.setUp(node, true)
		}
		s.run(time.Minute)
		s.runSpread(time.Second)
		require.Empty(t, s.controller.GetStatus().UnhealthyGroups)
	}
}

func TestZoneTooSmallForEveryGroupIsReported(t *testing.T) {
	s := newZonedSimulation(t, 1, 200, 10, 10, 1)
	require.Less(t, len(s.listZone("2")[0].replicas), 100)
	require.Greater(t, s.controller.GetStatus().ZoneViolationGroupCount, uint64(100))
}

func TestLastNodeOfZoneNeedsConfirmation(t *testing.T) {
	s := newZonedSimulation(t, 1, 10, 3, 3, 2)
	first, second := s.listZone("2")[0], s.listZone("2")[1]
	require.NoError(t, s.controller.CheckZoneRemains(first.status.Address))
	s.setUp(second, false)
	s.run(simulatedDeadAfter + time.Second)
	require.ErrorContains(t, s.controller.CheckZoneRemains(first.status.Address), `zone "2"`, "the other node is dead")
	require.NoError(t, s.controller.CheckZoneRemains(second.status.Address))
	s.setUp(second, true)
	require.NoError(t, s.setState(first, api.NodeState_NODE_STATE_DECOMMISSIONING))
	s.run(2 * time.Second)
	require.Equal(t, api.Code_CODE_CONFLICT, api.GetCode(s.controller.CheckZoneRemains(second.status.Address)))
}

// createGroupsOutsideZone creates groups of 3 replicas while every disk of zone is full, and then frees those disks.
func (s *simulation) createGroupsOutsideZone(zone string, groupCount int) {
	setSpace := func(space string) {
		for _, node := range s.listZone(zone) {
			node.status.Space = space
		}
	}
	setSpace("exhausted")
	s.run(2 * time.Second)
	for index := range groupCount {
		_, err := s.controller.CreateGroup(fmt.Sprint("g", index), 3)
		require.NoError(s.t, err)
	}
	s.run(3 * time.Second)
	require.EqualValues(s.t, groupCount, s.controller.GetStatus().ZoneViolationGroupCount)
	setSpace("ok")
}

func TestZoneSpreadIsRestoredOnceANodeCanStoreData(t *testing.T) {
	const reason = "full-disk: no disk space for payloads (exhausted)"
	for name, inject := range map[string]func(*simulation, *simulatedNode){
		"degraded": func(_ *simulation, node *simulatedNode) { node.status.DegradedReason = reason },
		"recently degraded": func(s *simulation, node *simulatedNode) {
			node.status.DegradedReason = reason
			s.run(2 * time.Second)
			node.status.DegradedReason = ""
		},
		"low on space": func(s *simulation, node *simulatedNode) {
			for _, other := range s.nodes {
				other.capacityBytes = 100 << 30
			}
			node.capacityBytes = 1 << 30
		},
		"degraded beside an emptier node with full memory": func(s *simulation, node *simulatedNode) {
			node.status.DegradedReason = reason
			other := s.addNode()
			other.status.Zone, other.status.MemoryFull = node.status.Zone, true
		},
		"pinned groups": func(s *simulation, _ *simulatedNode) {
			for _, g := range s.controller.groupsByName {
				s.controller.pinGroup(g)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newZonedSimulation(t, 1, 0, 2, 2, 1)
			s.createGroupsOutsideZone("2", 100)
			inject(s, s.listZone("2")[0])
			s.run(settleTime / 2)
			require.Zero(t, s.controller.GetStatus().ZoneViolationGroupCount)
			s.runSpread(2 * returnDuration)
			s.requireConverged()
			s.requireNoActions(time.Minute)
		})
	}
}

func TestZoneSpreadWaitsForANodeThatCannotTakeReplicas(t *testing.T) {
	for name, inject := range map[string]func(*api.NodeStatus){
		"imports refused": func(status *api.NodeStatus) { status.Space = api.SpaceLargeImportsRefused },
		"full memory":     func(status *api.NodeStatus) { status.MemoryFull = true },
		"draining":        func(status *api.NodeStatus) { status.State = api.NodeState_NODE_STATE_DRAINING },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newZonedSimulation(t, 1, 0, 2, 2, 1)
			s.createGroupsOutsideZone("2", 8)
			inject(s.listZone("2")[0].status)
			s.requireNoActions(time.Minute)
		})
	}
}

func TestMetaGroupGrowsOnlyIfItStillSurvivesAZone(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 3)
	meta := s.groups[catalog.MetaGroupID]
	for range 2 {
		s.addNode().status.Zone = "0"
	}
	s.run(2 * time.Minute)
	require.Equal(t, map[string]int{"0": 1, "1": 1, "2": 1}, s.countVotersByZone(meta))

	added := s.addNode()
	added.status.Zone = "1"
	s.run(2 * time.Minute)
	require.Equal(t, map[string]int{"0": 2, "1": 2, "2": 1}, s.countVotersByZone(meta))

	require.NoError(t, s.setState(added, api.NodeState_NODE_STATE_DECOMMISSIONING))
	s.run(2 * time.Minute)
	require.Equal(t, map[string]int{"0": 1, "1": 1, "2": 1}, s.countVotersByZone(meta))
}

func TestMetaGroupKeepsFiveVotersIfThreeWouldShareAZoneToo(t *testing.T) {
	t.Parallel()
	s := newDiskSimulation(t, make([]uint64, 11)...)
	s.addNode().status.Zone, s.addNode().status.Zone = "b", "c"
	s.run(2 * time.Minute)
	require.Equal(t, 5, s.groups[catalog.MetaGroupID].config.CountVoters())
}

func TestMetaGroupShrinksRatherThanPutItsMajorityInOneZone(t *testing.T) {
	t.Parallel()
	for _, isFull := range []bool{true, false} {
		s := newSimulation(t, 1, 5)
		s.addNode().status.Zone = "0"
		for _, node := range s.nodes {
			node.capacityBytes = 62 << 30
		}
		s.run(time.Minute)
		meta := s.groups[catalog.MetaGroupID]
		require.Equal(t, map[string]int{"0": 2, "1": 2, "2": 1}, s.countVotersByZone(meta))
		if isFull {
			s.fillFollower(meta, s.nodes[1].status.StoreId)
		} else {
			s.setUp(s.nodes[1], false)
		}
		s.run(10 * time.Minute)
		require.Equal(t, map[string]int{"0": 1, "1": 1, "2": 1}, s.countVotersByZone(meta), "isFull=%t", isFull)
		require.NotContains(t, catalog.ListVoters(meta.config), s.nodes[1].status.StoreId)
		s.restartController()
		s.run(time.Minute)
		require.Len(t, meta.config.Members, 3, "isFull=%t", isFull)
	}
}

func TestMetaGroupKeepsFiveVotersThatSurviveAZoneBesideAFullNode(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 5)
	s.run(time.Minute)
	s.nodes[1].status.Space = "imports-refused"
	s.run(time.Minute)
	require.Len(t, s.groups[catalog.MetaGroupID].config.Members, 5)
}

func TestMetaGroupSurvivesAZoneAfterAVoterHasDied(t *testing.T) {
	t.Parallel()
	s := newZonedSimulation(t, 1, 0, 2, 2, 1)
	meta, dead := s.groups[catalog.MetaGroupID], s.listZone("1")[1]
	require.Equal(t, map[string]int{"0": 2, "1": 2, "2": 1}, s.countVotersByZone(meta))
	s.setUp(dead, false)
	s.requireNoActions(simulatedDeadAfter / 2)
	s.run(2 * simulatedDeadAfter)
	require.Equal(t, map[string]int{"0": 1, "1": 1, "2": 1}, s.countVotersByZone(meta))
	s.requireConverged()
	s.restartController()
	s.requireNoActions(2 * simulatedDeadAfter)

	s.setUp(dead, true)
	s.run(time.Minute)
	require.Len(t, s.listLiveVoters(meta), 5)

	// Without the third zone, three voters survive no more than five.
	s.setUp(s.listZone("2")[0], false)
	s.requireNoActions(2 * simulatedDeadAfter)
}
