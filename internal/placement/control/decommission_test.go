package control

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/testing/knownbug"
)

// growUntilAccepted enlarges receivers in steps of 1% until the decommissioning of leaving is accepted.
func (s *simulation) growUntilAccepted(leaving *simulatedNode, receivers []*simulatedNode) {
	for {
		err := s.setState(leaving, api.NodeState_NODE_STATE_DECOMMISSIONING)
		if err == nil {
			return
		}
		require.ErrorContains(s.t, err, "no other node has room")
		for _, node := range receivers {
			node.capacityBytes += node.capacityBytes / 100
			s.report(node)
		}
	}
}

// The new nodes grow until the decommissioning is accepted, so it barely fits.
func TestDecommissioningEndsWithTheLeastAcceptedSpace(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		s := newSimulation(t, seed, 3)
		for _, node := range s.nodes {
			node.capacityBytes = 62 << 30
		}
		groupIDs := s.createGroups(3 + s.random.IntN(6))
		for _, groupID := range groupIDs {
			s.growGroup(groupID, (500+s.random.Uint64N(2000))<<20)
		}
		s.run(2 * time.Second)
		for range 2 + s.random.IntN(2) {
			status := s.addNodeOfSize(100 + s.random.Uint64N(400)).status
			status.Zone, status.DiskReservedBytes = fmt.Sprint(1+s.random.IntN(3)), 64<<20
		}
		s.run(2 * time.Second)
		leaving := s.nodes[2]
		s.growUntilAccepted(leaving, s.nodes[3:])
		if s.step(); seed%2 == 0 {
			s.restartController()
		}
		s.run(2 * time.Minute)
		require.Empty(t, leaving.listUserGroups(), "seed=%d", seed)
		s.requireConverged()
	}
}

func TestDecommissioningThatBarelyFitsKeepsTheZoneSpread(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, 1, 3)
	groupIDs := s.createGroups(5)
	for index, sizeMiB := range []uint64{100, 1200, 1200, 1600, 1600} {
		s.growGroup(groupIDs[index], sizeMiB<<20)
	}
	s.addNodeOfSize(3600).status.Zone, s.addNodeOfSize(3600).status.Zone, s.addNodeOfSize(1000).status.Zone = "2", "2", "0"
	s.run(2 * time.Second)
	require.NoError(t, s.setState(s.nodes[2], api.NodeState_NODE_STATE_DECOMMISSIONING))
	s.runSpread(2 * time.Minute)
	require.Empty(t, s.nodes[2].listUserGroups())
}

// newDecommissioningSimulation returns three large nodes in three zones, which hold groups of sizesMiB.
func newDecommissioningSimulation(t *testing.T, sizesMiB ...uint64) *simulation {
	s := newSimulation(t, 1, 3)
	for index, groupID := range s.createGroups(len(sizesMiB)) {
		s.growGroup(groupID, sizesMiB[index]<<20)
	}
	s.run(2 * time.Second)
	return s
}

// addReceiver adds a node that can take replicas of roomMiB.
func (s *simulation) addReceiver(zone string, roomMiB uint64) *simulatedNode {
	const unitMiB = 16
	added := s.addNodeOfSize(roomMiB + 5*unitMiB)
	added.status.Zone, added.status.DiskReservedBytes = zone, 4*unitMiB<<20
	return added
}

func (s *simulation) requireDecommissioned(nodes ...*simulatedNode) {
	s.t.Helper()
	s.run(time.Minute)
	for _, node := range nodes {
		require.Equal(s.t, api.NodeState_NODE_STATE_DECOMMISSIONED, s.catalog.Stores[node.status.StoreId].State, node.status.Address)
	}
}

func TestDecommissioningCountsAnotherOneBeforeItsSweep(t *testing.T) {
	t.Parallel()
	s := newDecommissioningSimulation(t, 200, 200, 200, 200)
	s.addReceiver("1", 500)
	s.addReceiver("2", 500)
	s.run(2 * time.Second)
	require.NoError(t, s.setState(s.nodes[1], api.NodeState_NODE_STATE_DECOMMISSIONING))
	require.ErrorContains(t, s.setState(s.nodes[2], api.NodeState_NODE_STATE_DECOMMISSIONING), "no other node has room")
	s.requireDecommissioned(s.nodes[1])
}

func TestDecommissioningCountsAnotherOneThatWaitsForItsZone(t *testing.T) {
	t.Parallel()
	s := newDecommissioningSimulation(t, 600)
	restarted := s.addReceiver("2", 500)
	s.addReceiver("1", 1000)
	s.addReceiver("1", 500)
	s.run(2 * time.Second)
	s.setUp(restarted, false)
	s.run(6 * time.Second)
	require.NoError(t, s.setState(s.nodes[2], api.NodeState_NODE_STATE_DECOMMISSIONING))
	s.run(2 * time.Second)
	require.ErrorContains(t, s.setState(s.nodes[1], api.NodeState_NODE_STATE_DECOMMISSIONING), "no other node has room")
	s.setUp(restarted, true)
	s.requireDecommissioned(s.nodes[2])
}

func TestStalledDecommissioningDoesNotBlockAnotherOne(t *testing.T) {
	t.Parallel()
	s := newDecommissioningSimulation(t, 400)
	receiver, empty := s.addReceiver("2", 500), s.addReceiver("0", 100)
	s.run(2 * time.Second)
	require.NoError(t, s.setState(s.nodes[2], api.NodeState_NODE_STATE_DECOMMISSIONING))
	receiver.capacityBytes /= 2
	s.report(receiver)
	require.NoError(t, s.setState(empty, api.NodeState_NODE_STATE_DECOMMISSIONING))
	s.requireDecommissioned(empty)
	require.NotEmpty(t, s.nodes[2].listUserGroups())
}

// The new nodes grow until the second decommissioning is accepted, so both barely fit.
func TestTwoDecommissioningsEndWithTheLeastAcceptedSpace(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		s := newSimulation(t, seed, 3+2*int(seed%2))
		leaving := s.nodes[1:3]
		for _, groupID := range s.createGroups(3 + s.random.IntN(8)) {
			s.growGroup(groupID, (500+s.random.Uint64N(2000))<<20)
		}
		var receivers []*simulatedNode
		for range 3 + s.random.IntN(2) {
			receivers = append(receivers, s.addReceiver(fmt.Sprint(1+s.random.IntN(3)), 100+s.random.Uint64N(400)))
		}
		s.run(2 * time.Second)
		for _, node := range leaving {
			s.growUntilAccepted(node, receivers)
		}
		s.run(2 * time.Minute)
		require.Empty(t, append(leaving[0].listUserGroups(), leaving[1].listUserGroups()...), "seed=%d", seed)
		s.requireConverged()
	}
}

func TestZonePreferenceLeavesAGroupItsOnlyReceiver(t *testing.T) {
	t.Parallel()
	s := newDecommissioningSimulation(t, 400)
	s.addReceiver("0", 6000)
	s.addReceiver("1", 6000)
	s.run(2 * time.Second)
	groupID, err := s.controller.CreateGroup("five", 5)
	require.NoError(t, err)
	s.run(time.Second)
	s.growGroup(groupID, 200<<20)
	s.addReceiver("2", 500)
	s.run(2 * time.Second)
	require.NoError(t, s.setState(s.nodes[2], api.NodeState_NODE_STATE_DECOMMISSIONING))
	s.requireDecommissioned(s.nodes[2])
	s.requireConverged()
}

// newWaitingDecommissioning decommissions nodes[2] while another node of its zone is down. The last node is the only
// receiver of the group of 5 replicas, and the only one that keeps the zone spread of the other group. It has room for one.
func newWaitingDecommissioning(t *testing.T) *simulation {
	s := newDecommissioningSimulation(t, 400)
	s.addReceiver("0", 6000)
	s.addReceiver("3", 300)
	s.run(2 * time.Second)
	groupID, err := s.controller.CreateGroup("five", 5)
	require.NoError(t, err)
	s.run(time.Second)
	s.growGroup(groupID, 200<<20)
	stopped := s.addReceiver("2", 100)
	s.run(2 * time.Second)
	s.setUp(stopped, false)
	s.run(6 * time.Second)
	s.addReceiver("3", 500)
	s.run(2 * time.Second)
	require.NoError(t, s.setState(s.nodes[2], api.NodeState_NODE_STATE_DECOMMISSIONING))
	return s
}

func TestGroupKeepsItsOnlyReceiverWhileItWaitsForItsZone(t *testing.T) {
	t.Parallel()
	s := newWaitingDecommissioning(t)
	s.run(s.controller.deadAfter)
	s.requireDecommissioned(s.nodes[2])
}

func TestGroupThatWaitsForItsZoneReplacesAnotherMember(t *testing.T) {
	t.Parallel()
	s := newWaitingDecommissioning(t)
	s.run(2 * time.Second)
	g, lost := s.controller.groupsByName["five"], s.nodes[4]
	s.setUp(lost, false)
	s.controller.editStore(s.controller.stores[lost.status.StoreId], func(record *metapb.Store) { record.State = api.NodeState_NODE_STATE_DECOMMISSIONED })
	s.run(2 * time.Second)
	require.Contains(t, g.target, s.nodes[2].status.StoreId)
	require.NotContains(t, g.target, lost.status.StoreId)
}

func TestSweepCountsACopyThatHasJustFinished(t *testing.T) {
	t.Parallel()
	s := newDecommissioningSimulation(t, 400)
	receiver := s.addReceiver("2", 500)
	s.run(2 * time.Second)
	receiver.capacityBytes = 0 // Its reports keep the disk use from before the copy.
	require.NoError(t, s.setState(s.nodes[2], api.NodeState_NODE_STATE_DECOMMISSIONING))
	g, receiving := s.controller.groups[s.nodes[2].listUserGroups()[0]], s.controller.stores[receiver.status.StoreId]
	for !catalog.IsVoter(g.config, receiver.status.StoreId) {
		require.Less(t, s.stepCount, 1000, "the copy does not end")
		s.step()
	}
	s.controller.sweep()
	require.False(t, s.controller.canCopy(g, receiving, receiving.plannedBytes), "the receiver has room for only one copy")
}

// The replicas fit only as 300+300 and 200+200+200.
func TestDecommissioningWithOneFittingAssignmentIsAccepted(t *testing.T) {
	t.Parallel()
	s := newDecommissioningSimulation(t, 300, 300, 200, 200, 200)
	s.addReceiver("2", 610)
	s.addReceiver("2", 610)
	s.run(2 * time.Second)
	knownbug.ExpectFailure(t, "A decommissioning can be refused if few assignments of its replicas fit", s.setState(s.nodes[2], api.NodeState_NODE_STATE_DECOMMISSIONING))
}

// The simulated records are in the main store, whose size raises a node's reserve.
func TestAcceptedDecommissioningEndsAlthoughItRaisesTheReserve(t *testing.T) {
	t.Parallel()
	s := newDiskSimulation(t, 62, 62, 62)
	for _, groupID := range s.createGroups(20) {
		s.growGroup(groupID, 1<<30)
	}
	s.addNodeOfSize(22000)
	s.run(2 * time.Second)
	isAccepted := s.setState(s.nodes[2], api.NodeState_NODE_STATE_DECOMMISSIONING) == nil
	s.run(10 * time.Minute)
	var violation error
	if isAccepted && len(s.nodes[2].listUserGroups()) > 0 {
		violation = errors.New("the node still has a replica after 10 minutes")
	}
	knownbug.ExpectFailure(t, "A decommissioning can stop if its replicas need more space than their size", violation)
}
