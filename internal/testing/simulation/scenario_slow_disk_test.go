package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// slowCommitTime exceeds stallThreshold, and the first timeouts of a campaign.
const slowCommitTime = 3400 * time.Millisecond

// stallBriefly gives n one slow commit.
func (s *scenario) stallBriefly(n *node) {
	n.minCommitDelay = slowCommitTime
	s.startAttempt(s.node1, s.g.newOperation())
	s.runFor(time.Second)
	n.minCommitDelay = 0
	s.runFor(slowCommitTime)
}

// electWithSlowVoter kills node1 and returns how many terms node2 needs to get the vote of node3.
func (s *scenario) electWithSlowVoter(candidateDelay time.Duration) (termCount uint64) {
	// Only node2 has the last entry, so only it can win.
	s.isolate(s.node3)
	s.commitAppend(s.node1)
	s.runFor(time.Second)
	term := s.node2.getSummary(s.g).Term
	s.node1.cutPower()
	s.healPartitions()
	s.node2.minCommitDelay, s.node3.minCommitDelay = candidateDelay, 2*slowCommitTime
	s.waitForLeader(time.Minute, s.node2)
	s.node2.minCommitDelay, s.node3.minCommitDelay = 0, 0
	return s.node2.getSummary(s.g).Term - term
}

func TestSlowDisksElectALeaderInOneRound(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) { require.EqualValues(t, 1, s.electWithSlowVoter(slowCommitTime)) })
}

func TestFastCandidateWaitsForASlowVoter(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) { require.LessOrEqual(t, s.electWithSlowVoter(0), uint64(6)) })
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

func TestLeaderThatKeepsStallingAloneHandsOver(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.stallBriefly(s.node2)
		s.stallBriefly(s.node3)
		require.Positive(t, s.countDuring("elected", func() {
			for range 3 {
				s.stallBriefly(s.node1)
			}
		}))
	})
}

func TestCompetingCandidatesWithSlowDisksElectALeader(t *testing.T) {
	runScenario(t, 3, 3, func(_ *testing.T, s *scenario) {
		s.node2.minCommitDelay, s.node3.minCommitDelay = slowCommitTime, slowCommitTime
		s.node1.cutPower()
		s.waitForLeader(4*slowCommitTime, s.node2, s.node3)
		s.node2.minCommitDelay, s.node3.minCommitDelay = 0, 0
	})
}
