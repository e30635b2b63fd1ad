package control

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/knownbug"
)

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
		for {
			err := s.setState(leaving, api.NodeState_NODE_STATE_DECOMMISSIONING)
			if err == nil {
				break
			}
			require.ErrorContains(t, err, "no other node has room")
			for _, node := range s.nodes[3:] {
				node.capacityBytes += node.capacityBytes / 100
				s.report(node)
			}
		}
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
