package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/replica"
)

func TestFetchOfACommittedPayloadBecomesUrgentWhenAnotherVoterFails(t *testing.T) {
	for name, failedStore := range map[string]uint64{"leader": 1, "follower": 2} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
				s.node3.areFetchesSuspended = true
				s.commitOperation(s.node1, s.newImport(), s.node2)
				s.runFor(2 * time.Second)
				require.Zero(t, s.counts["urgent fetch"], "no quorum waits for the follower")
				s.getNode(failedStore).kill()
				s.waitFor(failoverTimeout, "an urgent fetch", func() bool { return s.counts["urgent fetch"] > 0 })
				s.runFor(time.Second)
				require.Zero(t, s.counts["fetch cancelled"], "the running request has progress to keep")
			})
		})
	}
}

// Every store is live, so only the leader's commit index tells the follower that it is needed.
func TestFetchBecomesUrgentWhenItsEntryDoesNotCommit(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.node3.areFetchesSuspended = true
		s.network.shouldDrop = func(_, to *node, e *replica.Envelope) bool { return to == s.node2 && len(e.Entries) > 0 }
		attempt := s.startAttempt(s.node1, s.newImport(), s.node2)
		s.waitFor(time.Second, "an urgent fetch", func() bool { return s.counts["urgent fetch"] > 0 })
		s.node3.areFetchesSuspended = false
		require.Nil(t, s.waitForAnswer(attempt))
	})
}
