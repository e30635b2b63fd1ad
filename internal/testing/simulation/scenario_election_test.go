package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
)

// A candidate that sent a vote request before its term was durable could win that term again after a restart.
func TestVoteRequestWaitsForTheDisk(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		term := s.g.getLast().Term
		s.node2.setDiskStalled(true)
		requestCount := s.countDuring("Vote", func() {
			s.startTransfer(s.node1, s.node2)
			s.runFor(time.Second)
		})
		require.Greater(t, s.node2.getSummary(s.g).Term, term, "the candidate must have started its campaign")
		s.node2.cutPower()
		s.node2.start()
		require.Zero(t, requestCount)
	})
}

// The leader of a settled group does not tick, so only the pre-vote can wake it.
func TestPreVoteOfRestartedFollowerWakesTheLeader(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.node1.freezeDetector()
		s.node2.cutPower()
		s.node2.start()
		electionCount := s.countDuring("elected", func() {
			s.waitFor(stepTimeout, "the follower to find its leader", func() bool { return s.node2.getSummary(s.g).LeaderStoreId == s.node1.id })
		})
		require.Zero(t, electionCount)
	})
}

// A heartbeat response from before a pause must not confirm a read that is retried after it.
func TestReadOnPausedFormerLeaderIsNotStale(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		var deliveries []func()
		s.network.shouldDrop = func(from, to *node, e *replica.Envelope) bool {
			if frame := e.AppendTo(nil); e.Kind == raftgroup.KindHeartbeatResponse {
				deliveries = append(deliveries, func() { s.deliverFrame(from, to, frame) })
			}
			return to == s.node1
		}
		s.g.read(s.node1, api.Consistency_CONSISTENCY_LEADER, ignoreAnswer)
		s.runFor(10 * time.Millisecond)
		s.node1.freezeDetector()
		s.node1.setPaused(true)
		s.isolate(s.node1)
		s.network.shouldDrop = nil
		s.commitAppend(s.waitForLeader(failoverTimeout, s.node2, s.node3))

		var retry answer[*replica.View]
		s.g.read(s.node1, api.Consistency_CONSISTENCY_LEADER, retry.set)
		s.node1.setPaused(false)
		s.runFor(10 * time.Millisecond)
		require.NotEmpty(t, deliveries)
		for _, deliver := range deliveries {
			deliver()
		}
		s.waitFor(3*stepTimeout, "the answer to the retry", func() bool { return retry.isSet })
		require.Equal(t, api.Code_CODE_NOT_LEADER, retry.err.GetCode())
	})
}

func TestMajorityTakesWritesSoonAfterLeaderFailure(t *testing.T) {
	failures := map[string]func(*scenario){
		"power loss": func(s *scenario) { s.node1.cutPower() },
		"pause":      func(s *scenario) { s.node1.setPaused(true) },
		"partition":  func(s *scenario) { s.isolate(s.node1) },
		"restart":    func(s *scenario) { s.node1.kill(); s.node1.start() },
		"one-way partition": func(s *scenario) {
			for _, n := range s.nodes[1:] {
				s.network.cutLinks = append(s.network.cutLinks, link{n.id, s.node1.id})
			}
		},
	}
	for name, fail := range failures {
		for _, voterCount := range []int{3, 5} {
			t.Run(fmt.Sprint(name, "/voters=", voterCount), func(t *testing.T) {
				runScenario(t, voterCount, voterCount, func(t *testing.T, s *scenario) {
					deadline := s.now + failoverTimeout
					fail(s)
					s.commitAppend(s.waitForLeader(failoverTimeout, s.nodes[1:]...))
					require.Less(t, s.now, deadline)
				})
			})
		}
	}
}

func TestLeaderWithStalledWALHandsOver(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.node1.setDiskStalled(true)
		stalled := s.startAttempt(s.node1, s.g.newOperation())
		s.commitAppend(s.waitForLeader(stallThreshold+time.Second, s.node2, s.node3))
		require.Equal(t, api.Outcome_OUTCOME_UNKNOWN, s.waitForAnswer(stalled).Outcome)
		require.True(t, stalled.isCommitted, "the followers had stored the entry")
	})
}

func TestSettledGroupSendsNothing(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		require.Zero(t, s.countDuring("heartbeat or keepalive", func() {
			for range 40 {
				s.commitAppend(s.node1)
			}
		}), "a busy group sends no heartbeats")
		require.Zero(t, s.countDuring("envelope", func() { s.runFor(sweepInterval / 2) }))
	})
}

func TestDeadFollowerDoesNotKeepTheGroupTicking(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.node3.cutPower()
		s.commitAppend(s.node1)
		s.runFor(suspectTimeout + 2*detectorInterval)
		s.commitAppend(s.node1)
		require.Zero(t, s.countDuring("envelope", func() { s.runFor(sweepInterval / 2) }))
		s.checkQuiet()
		s.node3.start()
		s.waitUntilCaughtUp(time.Second, s.node3)
	})
}

// With every detector event lost, only the missing heartbeats of the sweep reveal a dead leader.
func TestSweepReplacesLeaderThatNoDetectorSuspects(t *testing.T) {
	runScenario(t, 3, 3, func(_ *testing.T, s *scenario) {
		s.node2.freezeDetector()
		s.node3.freezeDetector()
		s.node1.cutPower()
		s.commitAppend(s.waitForLeader(4*sweepInterval, s.node2, s.node3))
	})
}
