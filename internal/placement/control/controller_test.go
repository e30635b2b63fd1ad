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
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/testing/slow"
)

func TestNewClusterUnderZipfLoadMovesNothing(t *testing.T) {
	for _, c := range []struct{ nodeCount, groupCount int }{{3, 200}, {3, 3000}, {12, 3000}, {30, 200}, {30, 3000}, {300, 20000}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			s := newSimulation(t, 1, c.nodeCount)
			for rank, groupID := range s.createGroups(c.groupCount) {
				s.setLoad(groupID, 64<<20/uint64(rank+1))
			}
			clear(s.actionCounts)
			s.run(30 * time.Second)
			s.requireConverged()
			leaderCounts := s.countLeaders()
			t.Logf("leaders per node: %d to %d", slices.Min(leaderCounts), slices.Max(leaderCounts))
			require.Empty(t, s.actionCounts)
		})
	}
}

func TestMetaGroupFollowsClusterSize(t *testing.T) {
	s := newSimulation(t, 1, 4)
	require.Len(t, s.groups[catalog.MetaGroupID].config.Members, 3)
	s.addNode()
	s.run(5 * time.Second)
	require.Len(t, s.groups[catalog.MetaGroupID].config.Members, 5)
	_, err := s.controller.SetNodeState(s.nodes[0].status.Address, api.NodeState_NODE_STATE_DECOMMISSIONING)
	require.NoError(t, err)
	s.run(5 * time.Second)
	require.Len(t, s.groups[catalog.MetaGroupID].config.Members, 3)
	require.Empty(t, s.nodes[0].replicas)
	s.requireConverged()
}

func TestWipedStoreIsReplacedByItsSuccessor(t *testing.T) {
	for _, nodeCount := range []int{3, 12} {
		s := newSimulation(t, 1, nodeCount)
		s.createGroups(3000)
		wiped := s.nodes[1]
		s.setUp(wiped, false)
		successor := s.startStore(1)
		s.run(10 * time.Second)
		s.requireConverged()
		require.Len(t, successor.replicas, len(wiped.replicas))
		require.Len(t, s.controller.GetStatus().Nodes, nodeCount)
	}
}

func TestStoreThatWasTakenForLostReturns(t *testing.T) {
	s := newSimulation(t, 1, 3)
	s.createGroups(50)
	original := s.nodes[1]
	s.setUp(original, false)
	substitute := s.startStore(1)
	s.run(3 * time.Second)
	s.setUp(substitute, false)
	s.nodes[1] = original
	s.setUp(original, true)
	s.run(15 * time.Second)
	s.requireConverged()
}

func TestFormerStoreFilesAreKeptUntilItsGroupsRecover(t *testing.T) {
	s := newSimulation(t, 1, 3)
	groupIDs := s.createGroups(10)
	s.run(5 * time.Second)
	former := s.nodes[1]
	s.setUp(former, false)
	s.setUp(s.nodes[2], false)
	successor := s.startStore(1)
	successor.status.Address, successor.formerIDs = "moved:1", []uint64{former.status.StoreId}
	s.run(10 * time.Second)
	require.Len(t, successor.discards, 1)
	require.Subset(t, successor.discards[0].KeepGroupIds, groupIDs)

	s.setUp(s.nodes[2], true)
	s.run(10 * time.Second)
	s.requireConverged()
	require.Empty(t, successor.discards[0].KeepGroupIds)
}

func TestCopyOfLiveStoreDoesNotDisplaceIt(t *testing.T) {
	s := newSimulation(t, 1, 3)
	s.createGroups(10)
	original := s.nodes[1].status.StoreId
	s.addNode().formerIDs = []uint64{original}
	s.run(8 * time.Second)
	require.Equal(t, api.NodeState_NODE_STATE_ACTIVE, s.catalog.Stores[original].State)
	require.Len(t, s.nodes[3].discards, 1)
}

func TestDeadStoreKeepsItsReplicasUntilDeadAfter(t *testing.T) {
	s := newSimulation(t, 1, 12)
	s.createGroups(600)
	dead := s.nodes[7]
	s.setUp(dead, false)
	clear(s.actionCounts)
	s.run(simulatedDeadAfter - 2*time.Second)
	require.Zero(t, s.actionCounts[metapb.Action_KIND_CHANGE_MEMBERSHIP])
	require.NotZero(t, s.controller.GetStatus().UnderReplicatedGroupCount)
	s.run(time.Minute)
	s.requireConverged()

	s.setUp(dead, true)
	s.run(3 * time.Second)
	require.Empty(t, dead.replicas, "all of its replicas were replaced")
	s.run(2 * time.Minute)
	s.requireConverged()
	require.Greater(t, len(dead.replicas), 140)
}

func TestFullStoresReceiveNoReplicas(t *testing.T) {
	s := newSimulation(t, 1, 3)
	full := s.addNode()
	full.status.Space = "imports-refused"
	s.run(2 * time.Second)
	s.createGroups(100)
	nearlyFull := s.addNode()
	nearlyFull.status.DiskUsedBytes, nearlyFull.status.DiskAvailableBytes = 90, 10
	s.run(time.Minute)
	s.requireConverged()
	for _, node := range []*simulatedNode{full, nearlyFull} {
		require.Subset(t, []uint64{catalog.MetaGroupID}, slices.Collect(maps.Keys(node.replicas)))
	}
}

func TestCopiesAreLimitedByBytes(t *testing.T) {
	s := newSimulation(t, 1, 3)
	for _, groupID := range s.createGroups(40) {
		s.groups[groupID].sizeBytes = maxCopyBytes / 4
		s.replicate(s.groups[groupID])
	}
	s.run(time.Second)
	s.setUp(s.nodes[2], false)
	successor := s.startStore(2)
	for range 300 {
		s.step()
		var learnerBytes uint64
		for _, group := range s.groups {
			if group.config.FindStore(successor.status.StoreId).GetLearner() {
				learnerBytes += group.sizeBytes
			}
		}
		require.LessOrEqual(t, learnerBytes, uint64(maxCopyBytes))
	}
	s.requireConverged()
}

func TestLargeGroupsAreCopiedTogetherAndNotReadAgain(t *testing.T) {
	s := newSimulation(t, 1, 3)
	for _, groupID := range s.createGroups(10) {
		s.groups[groupID].sizeBytes, s.groups[groupID].isCopyStuck = 2*maxCopyBytes, true
		s.replicate(s.groups[groupID])
	}
	s.run(time.Second)
	s.setUp(s.nodes[2], false)
	successor := s.startStore(2)
	s.run(10 * time.Second)
	learnerCount := 0
	for _, group := range s.groups {
		if group.isCopyStuck = false; group.config.FindStore(successor.status.StoreId).GetLearner() {
			learnerCount++
		}
	}
	require.Equal(t, maxCopyBytes/maxBytesInFlightPerCopy, learnerCount)
	s.run(time.Minute)
	s.requireConverged()
	require.Zero(t, s.actionCounts[metapb.Action_KIND_CHECK])
}

func TestRestartedStoreRegainsLeadersGradually(t *testing.T) {
	s := newSimulation(t, 1, 3)
	s.createGroups(900)
	s.setUp(s.nodes[2], false)
	s.run(5 * time.Second)
	s.setUp(s.nodes[2], true)
	s.run(settleTime - time.Second)
	require.Zero(t, s.countLeaders()[2])
	s.run(10 * time.Second)
	require.InDelta(t, 80, s.countLeaders()[2], 30)
	s.run(time.Minute)
	require.InDelta(t, 300, s.countLeaders()[2], 30)
}

func TestOverloadedLeaderShedsHotGroups(t *testing.T) {
	s := newSimulation(t, 1, 3)
	hotIDs := slices.DeleteFunc(s.createGroups(90), func(groupID uint64) bool { return s.groups[groupID].leader != s.nodes[0].status.StoreId })[:6]
	for _, groupID := range hotIDs {
		s.setLoad(groupID, 50<<20)
	}
	s.run(overloadDuration - time.Second)
	require.Zero(t, s.actionCounts[metapb.Action_KIND_TRANSFER_LEADER])
	s.run(5 * time.Minute)
	hotCounts := map[uint64]int{}
	for _, groupID := range hotIDs {
		hotCounts[s.groups[groupID].leader]++
	}
	require.LessOrEqual(t, hotCounts[s.nodes[0].status.StoreId], 3)
	clear(s.actionCounts)
	s.run(10 * time.Minute)
	require.Empty(t, s.actionCounts, "balancing by count and by load must not oscillate")
}

func TestOverloadedStoreShedsHotReplicas(t *testing.T) {
	s := newSimulation(t, 1, 30)
	storeID := s.nodes[20].status.StoreId
	isElsewhere := func(groupID uint64) bool { return !catalog.IsVoter(s.groups[groupID].config, storeID) }
	hotIDs := slices.DeleteFunc(s.createGroups(300), isElsewhere)[:8]
	for _, groupID := range hotIDs {
		s.setLoad(groupID, 20<<20)
	}
	s.run(20 * time.Minute)
	s.requireConverged()
	require.LessOrEqual(t, len(slices.DeleteFunc(hotIDs, isElsewhere)), 3)
	clear(s.actionCounts)
	s.run(10 * time.Minute)
	require.Empty(t, s.actionCounts)
}

func TestReplicaOfUnknownGroupIsKept(t *testing.T) {
	s := newSimulation(t, 1, 3)
	node := s.nodes[0]
	s.createReplica(node, catalog.NewDescriptor(1000, "unknown", []uint64{node.status.StoreId}))
	s.run(5 * time.Second)
	require.Contains(t, node.replicas, uint64(1000))
}

func TestNextControllerFinishesDeletion(t *testing.T) {
	s := newSimulation(t, 1, 3)
	groupID := s.createGroups(1)[0]
	group := s.groups[groupID]
	s.setUp(s.nodes[2], false)
	group.deleted = true
	s.replicate(group)
	s.restartController()
	s.run(3 * time.Second)
	require.Nil(t, s.catalog.FindGroup(group.config.Name))

	newID, err := s.controller.CreateGroup(group.config.Name, 3)
	require.NoError(t, err)
	require.Greater(t, newID, groupID)
	s.run(time.Second)
	s.restartController()
	s.setUp(s.nodes[2], true)
	s.run(3 * time.Second)
	s.requireConverged()
}

func TestSetNodeStateRefusesUnsafeRequests(t *testing.T) {
	s := newSimulation(t, 1, 3)
	setState := func(address string, state api.NodeState) api.Code {
		_, err := s.controller.SetNodeState(address, state)
		return api.GetCode(err)
	}
	require.Equal(t, api.Code_CODE_NOT_FOUND, setState("other:1", api.NodeState_NODE_STATE_DRAINING))
	require.Equal(t, api.Code_CODE_CONFLICT, setState("host0:1", api.NodeState_NODE_STATE_DECOMMISSIONING))
	require.Equal(t, api.Code_CODE_CONFLICT, setState("host0:1", api.NodeState_NODE_STATE_LOST))
	require.Equal(t, api.Code_CODE_INVALID_ARGUMENT, setState("host0:1", api.NodeState_NODE_STATE_DECOMMISSIONED))
	require.Zero(t, setState("host0:1", api.NodeState_NODE_STATE_DRAINING))
	require.Zero(t, setState("host1:1", api.NodeState_NODE_STATE_DRAINING))
	require.Equal(t, api.Code_CODE_CONFLICT, setState("host2:1", api.NodeState_NODE_STATE_DRAINING))
}

func TestDrainIsPendingUntilTheNodeReportsIt(t *testing.T) {
	const active, draining = api.NodeState_NODE_STATE_ACTIVE, api.NodeState_NODE_STATE_DRAINING
	s := newSimulation(t, 1, 3)
	node := s.nodes[0]
	for index, step := range []struct {
		reported, requested api.NodeState
		isPending           bool
	}{
		{active, draining, true},
		{active, draining, true},
		{draining, draining, false},
		{draining, active, false},
		{draining, draining, true}, // The response to this report ends the former drain.
	} {
		node.status.State = step.reported
		s.report(node)
		status, err := s.controller.SetNodeState(node.status.Address, step.requested)
		require.NoError(t, err)
		require.Equal(t, step.isPending, status.DrainPending, "step %d", index)
	}
}

func TestConvergesAfterRandomFaults(t *testing.T) {
	slow.SkipIfShort(t)
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			s := newSimulation(t, seed, 6+int(seed%7))
			groupIDs := s.createGroups(100)
			s.lossPercent = 15
			for range 25 {
				index := s.random.IntN(len(s.nodes))
				group := s.groups[groupIDs[s.random.IntN(len(groupIDs))]]
				switch s.random.IntN(7) {
				case 0:
					s.restartController()
				case 1:
					s.addNode()
				case 2:
					_, _ = s.controller.SetReplicaCount(group.config.Name, 0, 3+2*s.random.IntN(2)) // the group may be deleted
				case 3:
					group.deleted = true
					s.replicate(group)
				case 4:
					s.setUp(s.nodes[index], false)
					s.run(time.Duration(s.random.IntN(90)) * time.Second)
					s.setUp(s.nodes[index], true)
				case 5:
					s.setUp(s.nodes[index], false)
					s.startStore(index)
					s.run(30 * time.Second) // a second loss before the repair could take a majority
				case 6:
					_, _ = s.controller.SetNodeState(s.nodes[index].status.Address, api.NodeState_NODE_STATE_DECOMMISSIONING) // may be refused
				}
				s.run(time.Duration(s.random.IntN(30)) * RetryInterval)
			}
			s.run(2 * time.Minute)
			s.requireConverged()
		})
	}
}

func TestThousandNodesWith200000Groups(t *testing.T) {
	groupCount := 200000
	if testing.Short() {
		groupCount /= 10
	}
	s := newSimulation(t, 1, 1000)
	s.createGroups(groupCount)
	for index := range 10 {
		s.setUp(s.nodes[3*index], false)
		s.startStore(3 * index)
	}
	s.restartController()
	s.run(8 * time.Second)
	s.requireConverged()
	for _, node := range s.nodes {
		peers := map[uint64]bool{}
		for _, replica := range node.replicas {
			for _, member := range replica.Group.Members {
				peers[member.StoreId] = true
			}
		}
		require.LessOrEqual(t, len(peers), 40)
		require.InEpsilon(t, groupCount*34/10000, len(node.replicas), 0.1)
	}
}

// BenchmarkController includes the little work of the simulated nodes.
func BenchmarkController(b *testing.B) {
	for _, c := range []struct{ nodeCount, groupCount int }{{300, 20000}, {1000, 200000}} {
		s := newSimulation(b, 1, c.nodeCount)
		s.createGroups(c.groupCount)
		s.run(settleTime)
		b.Run(fmt.Sprintf("nodes=%d/groups=%d/idle-second", c.nodeCount, c.groupCount), func(b *testing.B) {
			for b.Loop() {
				s.run(time.Second)
			}
		})
		b.Run(fmt.Sprintf("nodes=%d/groups=%d/takeover", c.nodeCount, c.groupCount), func(b *testing.B) {
			for b.Loop() {
				s.restartController()
				s.run(time.Second)
			}
		})
		b.Run(fmt.Sprintf("nodes=%d/groups=%d/snapshot", c.nodeCount, c.groupCount), func(b *testing.B) {
			for b.Loop() {
				data, err := s.catalog.BuildSnapshot().MarshalVT()
				require.NoError(b, err)
				b.ReportMetric(float64(len(data))/(1<<20), "MiB")
			}
		})
	}
}
