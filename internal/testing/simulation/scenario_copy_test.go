package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// replaceFounders replaces node2 and node3 with the fourth and the fifth node, and stops them.
// The log is not truncated, so its snapshot still has the founders' configuration.
func (s *scenario) replaceFounders() {
	for index, founder := range []*node{s.node2, s.node3} {
		s.commitMembershipChange(s.node1, addLearner, s.nodes[3+index])
		s.commitMembershipChange(s.node1, promote, s.nodes[3+index])
		s.commitMembershipChange(s.node1, remove, founder)
		founder.isHeldDown = true
		founder.cutPower()
	}
}

// I7: stores that left the group before the copy was made can never confirm it.
func TestCopyJoinsAGroupWhoseFoundersAreGone(t *testing.T) {
	runScenario(t, 6, 3, func(t *testing.T, s *scenario) {
		moved, keyed := s.nodes[5], s.g.newOperation()
		keyed.key = &logstore.KeyHash{1} // The snapshot is then held until the key is fetched.
		s.commitOperation(s.node1, keyed)
		s.replaceFounders()
		s.startFromCopy(moved, s.copyDisk(moved))
		s.commitMembershipChange(s.node1, addLearner, moved)
		s.waitUntilCaughtUp(stepTimeout, moved)
	})
}

func TestCopyThatRestartsBeforeItHasAppliedTheMembershipChangesCatchesUp(t *testing.T) {
	runScenario(t, 6, 3, func(t *testing.T, s *scenario) {
		moved := s.nodes[5]
		s.replaceFounders()
		s.startFromCopy(moved, s.copyDisk(moved))
		s.network.shouldDrop = func(_, to *node, e *replica.Envelope) bool {
			return to == moved && len(e.Entries) > 0 && moved.getSummary(s.g) != nil
		}
		s.commitMembershipChange(s.node1, addLearner, moved)
		s.runFor(sweepInterval)
		require.EqualValues(t, 1, moved.getSummary(s.g).GetAppliedIndex())
		moved.cutPower()
		moved.start()
		s.network.shouldDrop = nil
		s.waitUntilCaughtUp(stepTimeout, moved)
	})
}

// I7: the copy may have had this very replica, and forgotten what it told the present voters.
func TestCopyJoinsNoGroupWhosePresentVotersHaveNotConfirmedIt(t *testing.T) {
	runScenario(t, 6, 3, func(t *testing.T, s *scenario) {
		moved := s.nodes[5]
		s.replaceFounders()
		for _, founder := range []*node{s.node2, s.node3} {
			founder.isHeldDown = false
			founder.start()
		}
		s.startFromCopy(moved, s.copyDisk(moved))
		for _, voter := range s.nodes[3:5] {
			moved.getPeer(voter.id).isFrozen = true
		}
		s.commitMembershipChange(s.node1, addLearner, moved)
		s.runFor(5 * time.Second)
		require.Nil(t, moved.getSummary(s.g))
		for _, voter := range s.nodes[3:5] {
			moved.getPeer(voter.id).isFrozen = false
		}
		s.waitUntilCaughtUp(stepTimeout, moved)
	})
}
