package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

func countDownNodes(status *api.ClusterStatus) (count int) {
	for _, node := range status.Nodes {
		if !node.Live && !node.LivenessUnknown {
			count++
		}
	}
	return count
}

// runWithAnsweredProbes runs for one second in which every node answers the meta leader's probe.
func (s *simulation) runWithAnsweredProbes() *api.ClusterStatus {
	for storeID := range s.controller.ListUnknownStores() {
		s.controller.ExtendReportWait(storeID)
	}
	s.run(time.Second)
	return s.controller.GetStatus()
}

func TestLateFirstReportsShowNoOutage(t *testing.T) {
	s := newSimulation(t, 1, 300)
	s.createGroups(1000)
	s.run(3 * time.Second)
	s.restartController()
	for _, node := range s.nodes {
		node.isUp = false
	}
	for second := range 10 {
		for _, node := range s.nodes[:30*(second+1)] {
			node.isUp = true
		}
		status := s.runWithAnsweredProbes()
		require.Zero(t, countDownNodes(status))
		require.Zero(t, status.UnavailableGroupCount+status.UnderReplicatedGroupCount+s.controller.health.refreshCountsIfDue().GetUnavailableGroupCount())
		require.Equal(t, second < 9, status.UnknownGroupCount > 0)
	}
}

func TestUnknownLivenessEndsInAnOutage(t *testing.T) {
	for name, wait := range map[string]func(*simulation){
		"silent nodes": func(s *simulation) { s.run(livenessTimeout) },
		"refused connections": func(s *simulation) {
			for storeID := range s.controller.ListUnknownStores() {
				s.controller.EndReportWait(storeID)
			}
		},
		"nodes that answer and never report": func(s *simulation) {
			for range maxUnknownDuration / time.Second {
				s.runWithAnsweredProbes()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1, 3)
			s.createGroups(5)
			s.setUp(s.nodes[1], false)
			s.setUp(s.nodes[2], false)
			s.restartController()
			require.Equal(t, "unknown", s.runWithAnsweredProbes().UnhealthyGroups[0].Label())
			require.ErrorContains(t, s.setState(s.nodes[1], api.NodeState_NODE_STATE_LOST), "not known yet")
			wait(s)
			status := s.controller.GetStatus()
			require.Equal(t, []any{2, uint64(5), uint64(0)}, []any{countDownNodes(status), status.UnavailableGroupCount, status.UnknownGroupCount})
		})
	}
}

func TestPausedControllerCallsNoNodeDown(t *testing.T) {
	s := newSimulation(t, 1, 3)
	s.createGroups(5)
	s.run(5 * time.Second)
	s.controller.Plan(s.now.Add(2 * livenessTimeout))
	require.Zero(t, countDownNodes(s.controller.GetStatus()))
	require.Zero(t, s.controller.GetStatus().UnavailableGroupCount)
}

func TestPauseOfTheControllerIsNoSilenceOfTheNodes(t *testing.T) {
	for name, pauseController := range map[string]func(*simulation) time.Time{
		"before the first reports": func(s *simulation) time.Time {
			s.restartController()
			return s.now.Add(2 * livenessTimeout)
		},
		"twice": func(s *simulation) time.Time {
			s.controller.Plan(s.now.Add(2 * livenessTimeout))
			return s.now.Add(4 * livenessTimeout)
		},
		"for most of livenessTimeout": func(s *simulation) time.Time {
			s.controller.Plan(s.now.Add(livenessTimeout - ReportInterval))
			return s.now.Add(livenessTimeout + RetryInterval)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1, 3)
			s.run(5 * time.Second)
			now := pauseController(s)
			c := s.controller
			c.Plan(now)
			_, err := c.CreateGroup("new", 3)
			require.True(t, NeedsLiveness(err), err)
			require.Zero(t, countDownNodes(c.GetStatus()))
			for range livenessTimeout / ReportInterval {
				now = now.Add(ReportInterval)
				c.Plan(now)
			}
			require.Equal(t, 3, countDownNodes(c.GetStatus()), "the nodes were silent after the pause too")
		})
	}
}

func TestRepeatedPausesDoNotExceedMaxUnknownDuration(t *testing.T) {
	s := newSimulation(t, 1, 3)
	s.restartController()
	for elapsed := time.Duration(0); elapsed <= maxUnknownDuration; elapsed += 3 * time.Second {
		s.controller.Plan(s.now.Add(elapsed))
	}
	require.Equal(t, 3, countDownNodes(s.controller.GetStatus()))
}

func TestGroupInCreationIsNotUnavailable(t *testing.T) {
	s := newSimulation(t, 1, 3)
	s.lossPercent = 100
	_, err := s.controller.CreateGroup("slow", 3)
	require.NoError(t, err)
	for range 2 * handoverTimeout / RetryInterval {
		s.step()
		require.Zero(t, s.controller.GetStatus().UnavailableGroupCount)
	}
}

func TestRefusalsDoNotCallUnknownNodesDown(t *testing.T) {
	s := newSimulation(t, 1, 3)
	s.createGroups(1)
	s.setUp(s.nodes[1], false)
	s.setUp(s.nodes[2], false)
	s.restartController()
	s.runWithAnsweredProbes()
	c := s.controller
	g := c.groups[catalog.MetaGroupID+1]
	var liveID, unknownID uint64
	for _, storeID := range g.target {
		if c.isLive(storeID) {
			liveID = storeID
		} else {
			unknownID = storeID
		}
	}
	requests := map[string]func() error{
		"only 1 nodes are live": func() error { _, err := c.CreateGroup("new", 3); return err },
		"is not live": func() error {
			_, err := c.MoveLeader(&api.MoveLeaderRequest{Group: g.config.Name, ToAddress: c.GetAddress(unknownID)})
			return err
		},
		"needs 3 live nodes": func() error { _, err := c.BeginRecovery(g.id, liveID); return err },
	}
	for finalCause, sendRequest := range requests {
		err := sendRequest()
		require.True(t, NeedsLiveness(err), finalCause)
		require.Equal(t, api.Code_CODE_UNAVAILABLE, api.GetCode(err), finalCause)
	}
	s.run(2 * livenessTimeout)
	for finalCause, sendRequest := range requests {
		err := sendRequest()
		require.ErrorContains(t, err, finalCause)
		require.False(t, NeedsLiveness(err), finalCause)
	}
}

func TestRefusalWaitsForTheReportOfAReturningNode(t *testing.T) {
	s := newSimulation(t, 1, 3)
	s.createGroups(1)
	s.setUp(s.nodes[1], false)
	s.setUp(s.nodes[2], false)
	s.run(2 * livenessTimeout)
	for _, returning := range s.controller.stores {
		if !returning.live {
			s.controller.Report(&metapb.ReportRequest{Status: returning.status, SessionId: 1, HasMore: true}, s.now)
		}
	}
	_, err := s.controller.SetNodeState(s.nodes[1].status.Address, api.NodeState_NODE_STATE_LOST)
	require.True(t, NeedsLiveness(err), err)
	_, err = s.controller.CreateGroup("early", 3)
	require.NoError(t, err, "a creation needs no complete report")
	s.run(2 * livenessTimeout)
	_, err = s.controller.CreateGroup("new", 3)
	require.ErrorContains(t, err, "only 1 nodes are live")
}
