package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
)

// suspendCatchUp leaves node1 with a piece for node3, whose step that isSuspended names does not run.
func (s *scenario) suspendCatchUp(isSuspended *bool) {
	s.t.Helper()
	s.node3.cutPower()
	s.runFor(2 * suspectTimeout)
	for range 5 {
		s.commitAppend(s.node1)
	}
	*isSuspended = true
	s.node3.start()
	s.waitFor(stepTimeout, "a piece", func() bool { return len(s.node1.pieces.started) == 1 })
	s.runFor(replica.TickInterval)
	require.Less(s.t, s.node3.getSummary(s.g).AppliedIndex, s.g.getLast().Index)
}

// runSuspendedCatchUps runs interrupt before the read of a piece, and between the read and its result.
func runSuspendedCatchUps(t *testing.T, interrupt func(*scenario)) {
	t.Parallel()
	for _, step := range []string{"read", "result"} {
		t.Run(step, func(t *testing.T) {
			runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
				isSuspended := &s.node1.pieces.areSuspended
				if step == "result" {
					isSuspended = &s.node1.pieces.areResultsSuspended
				}
				s.suspendCatchUp(isSuspended)
				interrupt(s)
				*isSuspended = false
				s.waitUntilCaughtUp(stepTimeout, s.node3)
				s.runFor(3 * replica.TickInterval)
				require.Empty(t, s.node1.pieces.started)
			})
		})
	}
}

func TestGroupCommitsWithoutHeartbeatsWhileAPieceIsDelayed(t *testing.T) {
	runSuspendedCatchUps(t, func(s *scenario) {
		require.Zero(s.t, s.countDuring("Heartbeat", func() {
			s.commitAppend(s.node1)
			s.runFor(time.Second)
		}))
		require.False(s.t, s.node1.pieces.started[0].IsUrgent)
	})
}

func TestTruncationOvertakesAPiece(t *testing.T) {
	runSuspendedCatchUps(t, func(s *scenario) { s.commitTruncation(s.node1, s.g.getLast().NextOffset-1) })
}

func TestPieceOutlivesItsLeadershipAndAnOverwrite(t *testing.T) {
	runSuspendedCatchUps(t, func(s *scenario) {
		s.isolate(s.node1)
		s.startAttempt(s.node1, s.g.newOperation())
		leader := s.waitForLeader(2*failoverTimeout, s.node2)
		s.commitAppend(leader)
		s.healPartitions()
		s.waitUntilCaughtUp(stepTimeout, s.node1)
		s.runFor(3 * replica.TickInterval)
		s.startTransfer(leader, s.node1)
		s.commitAppend(s.waitForLeader(stepTimeout, s.node1))
	})
}

func TestLeadershipTransferReleasesThePiece(t *testing.T) {
	runSuspendedCatchUps(t, func(s *scenario) {
		s.startTransfer(s.node1, s.node2)
		s.commitAppend(s.waitForLeader(stepTimeout, s.node2))
	})
}

func TestPieceBecomesUrgentWhenTheQuorumWaits(t *testing.T) {
	runSuspendedCatchUps(t, func(s *scenario) {
		s.node2.cutPower()
		s.startAttempt(s.node1, s.g.newOperation())
		s.waitFor(stepTimeout, "an urgent piece", func() bool { return s.node1.pieces.started[0].IsUrgent })
	})
}

func TestUnacknowledgedPieceIsReleased(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.suspendCatchUp(&s.node1.pieces.areSuspended)
		s.network.shouldDrop = func(from, _ *node, _ *replica.Envelope) bool { return from == s.node3 }
		s.node1.pieces.areSuspended = false
		s.waitFor(2*stepTimeout, "the release", func() bool { return len(s.node1.pieces.started) == 0 })
		s.network.shouldDrop = nil
	})
}

func TestFollowerOfABusyGroupReturnsToEntriesInMemory(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		// Every read takes longer than an append, so the leader applies further entries during each.
		pieces := &s.node1.pieces
		s.network.maxDelay = 1 // Envelopes keep their order, as on a connection.
		s.suspendCatchUp(&pieces.areSuspended)
		s.network.shouldDrop = func(_, to *node, e *replica.Envelope) bool {
			pieces.areSuspended = pieces.areSuspended || (to == s.node3 && e.Kind == raftgroup.KindAppend && len(e.Entries) > 0)
			return false
		}
		require.LessOrEqual(t, s.countDuring("piece", func() {
			for range 6 {
				s.commitAppend(s.node1)
				pieces.areSuspended = false
				s.runFor(2 * replica.TickInterval)
			}
		}), 2)
		s.network.shouldDrop, pieces.areSuspended = nil, false
	})
}

// requireDuplicateOfRunningAttempt repeats a keyed append whose first attempt waits for the followers.
// The second attempt's read finds no record, and its result arrives once interleave has run.
func (s *scenario) requireDuplicateOfRunningAttempt(interleave func(startSecond func())) {
	o := s.newKeyedAppend()
	s.dropEntries()
	first := s.startAttempt(s.node1, o)
	s.runFor(replica.TickInterval)
	s.node1.pieces.areResultsSuspended = true
	var second *attempt
	interleave(func() {
		second = s.startAttempt(s.node1, o)
		s.runFor(replica.TickInterval)
	})
	require.True(s.t, first.isAnswered)
	require.False(s.t, second.isAnswered)
	s.node1.pieces.areResultsSuspended = false
	require.Equal(s.t, 1, s.countDuring("duplicate", func() { require.Nil(s.t, s.waitForAnswer(second)) }))
}

func (s *scenario) commitDroppedEntries() {
	s.network.shouldDrop = nil
	s.runFor(4 * replica.TickInterval)
}

func TestKeyThatIsAppliedDuringItsReadIsADuplicate(t *testing.T) {
	runScenario(t, 3, 3, func(_ *testing.T, s *scenario) {
		s.requireDuplicateOfRunningAttempt(func(startSecond func()) {
			startSecond()
			s.commitDroppedEntries()
		})
	})
}

func TestKeyThatIsUnsavedDuringItsReadIsADuplicate(t *testing.T) {
	runScenario(t, 3, 3, func(_ *testing.T, s *scenario) {
		s.requireDuplicateOfRunningAttempt(func(startSecond func()) {
			s.node1.isDiskStalled = true
			s.commitDroppedEntries()
			startSecond()
			s.node1.isDiskStalled = false
			s.runFor(replica.TickInterval)
		})
	})
}
