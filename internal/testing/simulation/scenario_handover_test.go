package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
)

// runHandoverScenario runs script while node1 is degraded, and again while it drains.
func runHandoverScenario(t *testing.T, script func(*testing.T, *scenario)) {
	t.Parallel()
	for name, isDegraded := range map[string]bool{"degraded": true, "draining": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
				s.node1.isDegraded, s.node1.isDraining = isDegraded, !isDegraded
				s.node1.post(func() { s.node1.set.HandleStoreEvent(s.node1.id, replica.StoreChanged) })
				script(t, s)
				s.node1.isDegraded = false
			})
		})
	}
}

// A follower ignores KindTimeoutNow if it cannot campaign, for example because of a damaged entry.
func TestHandoverSkipsAFollowerThatDoesNotCampaign(t *testing.T) {
	runHandoverScenario(t, func(_ *testing.T, s *scenario) {
		var firstSuccessor *node
		s.network.shouldDrop = func(_, to *node, e *replica.Envelope) bool {
			if firstSuccessor == nil && e.Kind == raftgroup.KindTimeoutNow {
				firstSuccessor = to
			}
			return to == firstSuccessor && e.Kind == raftgroup.KindTimeoutNow
		}
		s.waitForLeader(failoverTimeout, s.node2, s.node3)
	})
}

func TestLeaderTakesWritesBetweenFailedHandovers(t *testing.T) {
	runHandoverScenario(t, func(t *testing.T, s *scenario) {
		s.network.shouldDrop = func(_, _ *node, e *replica.Envelope) bool { return e.Kind == raftgroup.KindTimeoutNow }
		for range 30 {
			s.runFor(500 * time.Millisecond)
			a := s.startAttempt(s.node1, s.g.newOperation())
			s.waitFor(failoverTimeout, "the answer to an append", func() bool { return a.isAnswered })
			require.Nil(t, a.err)
		}
		s.network.shouldDrop = nil
		s.waitForLeader(15*time.Second, s.node2, s.node3)
	})
}
