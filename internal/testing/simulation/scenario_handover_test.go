package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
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
		s.network.shouldDrop = func(_, _ *node, e *replica.Envelope) bool {
			return e.Kind == raftgroup.KindTimeoutNow || e.Kind == raftgroup.KindPreVote
		}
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

func (s *scenario) markDegraded(n *node) {
	n.isDegraded = true
	n.post(func() { n.set.HandleStoreEvent(n.id, replica.StoreChanged) })
}

// O1: the leader's appends still arrive, but the acknowledgements that its transfer needs wait behind a backlog.
func TestFollowersReplaceADegradedLeaderWhoseTransferIsDelayed(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{3, 5} {
		t.Run(fmt.Sprint("voters=", voterCount), func(t *testing.T) {
			runScenario(t, voterCount, voterCount, func(t *testing.T, s *scenario) {
				term := s.node1.getSummary(s.g).Term
				s.network.shouldDrop = func(_, to *node, _ *replica.Envelope) bool { return to == s.node1 }
				s.startAttempt(s.node1, s.g.newOperation())
				s.runFor(replica.TickInterval)
				// The followers' logs differ, so only some of them can win.
				s.network.shouldDrop = func(_, to *node, e *replica.Envelope) bool {
					return to == s.node1 || (to == s.node2 && len(e.Entries) > 0 && e.Term == term)
				}
				s.startAttempt(s.node1, s.g.newOperation())
				s.runFor(replica.TickInterval)
				s.markDegraded(s.node1)

				leader := s.waitForLeader(1500*time.Millisecond, s.nodes[1:]...)
				s.commitAppend(leader)
				s.runFor(5 * time.Second)
				require.Equal(t, term+1, leader.getSummary(s.g).Term)
				s.network.shouldDrop, s.node1.isDegraded = nil, false
			})
		})
	}
}

func TestFollowerKeepsADegradedLeaderWithoutAHealthyMajority(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		preVoteCount := 0
		s.network.shouldDrop = func(_, _ *node, e *replica.Envelope) bool {
			if e.Kind == raftgroup.KindPreVote {
				preVoteCount++
			}
			return e.Kind == raftgroup.KindTimeoutNow
		}
		s.markDegraded(s.node3)
		s.runFor(2 * detectorInterval)
		s.markDegraded(s.node1)
		s.runFor(5 * time.Second)
		require.Zero(t, preVoteCount)
		s.commitAppend(s.node1)
		s.network.shouldDrop, s.node1.isDegraded, s.node3.isDegraded = nil, false, false
	})
}

// Each attempt keeps the leader from committing for 1.5 s.
func TestFailedTakeoversBackOff(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		hasPreVote := false
		s.network.shouldDrop = func(_, _ *node, e *replica.Envelope) bool {
			hasPreVote = hasPreVote || e.Kind == raftgroup.KindPreVote
			return e.Kind == raftgroup.KindTimeoutNow || e.Kind == raftgroup.KindPreVote
		}
		s.markDegraded(s.node1)
		attemptCount := 0
		for range 12 {
			hasPreVote = false
			if s.runFor(10 * time.Second); hasPreVote {
				attemptCount++
			}
		}
		require.Equal(t, 4, attemptCount, "expected attempts after 0, 10, 30 and 70 s")
		s.network.shouldDrop, s.node1.isDegraded = nil, false
	})
}

// Under load a commit index waits for the next tick, so the new voter has not heard of its promotion when the transfer begins.
func TestTransferRightAfterAPromotionTakesNoTimeout(t *testing.T) {
	runScenario(t, 4, 3, func(t *testing.T, s *scenario) {
		promoted := s.nodes[3]
		s.commitMembershipChange(s.node1, addLearner, promoted)
		s.waitUntilCaughtUp(stepTimeout, promoted)
		s.network.maxDelay = 0 // Envelopes keep their order, as on one connection.
		for startTime := s.now; s.now < startTime+5*replica.TickInterval; {
			s.commitAppend(s.node1)
		}
		s.g.changeMembership(s.node1, promote, promoted.id, func(_ *pb.Descriptor, err *api.Error) {
			require.Nil(t, err)
			s.startTransfer(s.node1, promoted)
		})
		s.waitForLeader(replica.TickInterval, promoted)
		s.commitAppend(promoted)
	})
}
