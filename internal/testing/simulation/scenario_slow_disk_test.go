package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// slowCommitTime exceeds stallThreshold, and the first timeouts of a campaign.
const slowCommitTime = 3400 * time.Millisecond

func (s *scenario) runWithSlowDisks(nodes []*node, run func()) {
	for _, n := range nodes {
		n.minCommitDelay = slowCommitTime
	}
	run()
	for _, n := range nodes {
		n.minCommitDelay = 0
	}
}

// stallBriefly gives n one slow commit.
func (s *scenario) stallBriefly(n *node) {
	s.runWithSlowDisks([]*node{n}, func() {
		s.startAttempt(s.node1, s.g.newOperation())
		s.runFor(time.Second)
	})
	s.runFor(slowCommitTime)
}

func TestSlowDisksElectALeaderInOneRound(t *testing.T) {
	runScenario(t, 3, 3, func(_ *testing.T, s *scenario) {
		s.runWithSlowDisks(s.nodes[1:], func() {
			s.node1.cutPower()
			s.waitForLeader(4*slowCommitTime, s.node2, s.node3)
		})
	})
}

func TestFastCandidateWaitsForASlowVoter(t *testing.T) {
	runScenario(t, 3, 3, func(_ *testing.T, s *scenario) {
		// Only node2 has the last entry, so only it can win.
		s.isolate(s.node3)
		s.commitAppend(s.node1)
		s.node1.cutPower()
		s.healPartitions()
		s.node3.minCommitDelay = 2 * slowCommitTime
		s.waitForLeader(time.Minute, s.node2)
		s.node3.minCommitDelay = 0
	})
}

func TestSlowLeaderStaysAmongSlowFollowersUnlessItHangs(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.stallBriefly(s.node2)
		s.stallBriefly(s.node3)
		require.Zero(t, s.countDuring("elected", func() { s.stallBriefly(s.node1) }), "transfers")
		require.Zero(t, s.countDuring("elected", func() {
			s.markDegraded(s.node1)
			s.runFor(slowCommitTime)
		}), "takeovers")
		s.node1.setDiskStalled(true)
		s.startAttempt(s.node1, s.g.newOperation())
		s.waitForLeader(stallThreshold+9*time.Second, s.node2, s.node3)
	})
}
