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

// A store that has just started counts a dead voter as live until the first timeout of its failure detector.
func TestFetchBecomesUrgentWithoutASessionToAnotherVoter(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.node3.areFetchesSuspended = true
		s.commitOperation(s.node1, s.newImport(), s.node2)
		s.runFor(2 * time.Second)
		require.Zero(t, s.counts["urgent fetch"], "no quorum waits for the follower")
		view := s.node3.getPeer(s.node2.id)
		view.isFrozen, view.status.IsDialing = true, true
		s.waitFor(2*replica.TickInterval, "an urgent fetch", func() bool { return s.counts["urgent fetch"] > 0 })
		view.isFrozen = false
	})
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

func TestFlappingVoterRestartsASnapshotFetchOnlyOnce(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.suspendSnapshotOfFollower()
		s.node2.isDegraded = true
		s.waitFor(time.Minute, "an urgent fetch", func() bool { return s.node3.snapshotFetch.IsUrgent })
		s.node2.isDegraded = false
		s.runFor(time.Second)
		failed := s.node3.snapshotFetch
		s.node3.post(func() { s.node3.set.FailSnapshotFetch(failed) })
		s.waitFor(stepTimeout, "the next source", func() bool { return s.node3.snapshotFetch != failed })
		require.True(t, s.node3.snapshotFetch.IsUrgent, "a fetch that becomes urgent again restarts")
	})
}
