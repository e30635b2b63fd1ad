package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
)

// The replacement fails either after its promotion, or between the lost voter's demotion and that promotion.
func TestGroupSurvivesTheFailureOfALostVotersReplacement(t *testing.T) {
	for name, expectedVoterCount := range map[string]int{"after the promotion": 3, "before the promotion": 2} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
				replacement := s.node3.loseStore()
				s.commitMembershipChange(s.node1, addLearner, replacement)
				s.runFor(failoverTimeout)
				if expectedVoterCount == 3 {
					s.commitMembershipChange(s.node1, promote, replacement)
				} else {
					s.demoteWithoutPromotion(replacement)
				}
				replacement.cutPower()
				s.runFor(failoverTimeout)
				s.commitAppend(s.waitForLeader(2*failoverTimeout, s.node1, s.node2))
				require.Equal(t, expectedVoterCount, s.g.descriptor.CountVoters())
			})
		})
	}
}

// demoteWithoutPromotion holds the demotion's entry back until the leader has noticed the failure of replacement.
func (s *scenario) demoteWithoutPromotion(replacement *node) {
	s.dropEntries()
	var result answer[*pb.Descriptor]
	s.g.changeMembership(s.node1, promote, replacement.id, result.set)
	s.runFor(replica.TickInterval)
	replacement.cutPower()
	s.runFor(failoverTimeout)
	s.network.shouldDrop = nil
}
