package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

// startDependentAttempts proposes an append that cannot commit yet. It then
// sends a duplicate of it, and an append whose expected_offset it has taken.
func (s *scenario) startDependentAttempts() (original, duplicate, conflicting *attempt) {
	s.dropEntries()
	keyed, conditional := s.g.newOperation(), s.g.newOperation()
	keyed.setKey(1, 1)
	conditional.expectedOffset = new(uint64(0))
	original, duplicate, conflicting = s.startAttempt(s.node1, keyed), s.startAttempt(s.node1, keyed), s.startAttempt(s.node1, conditional)
	s.runFor(time.Second)
	require.False(s.t, original.isAnswered || duplicate.isAnswered || conflicting.isAnswered)
	return original, duplicate, conflicting
}

func TestDuplicateIsAnsweredOnceCommitted(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		original, duplicate, conflicting := s.startDependentAttempts()
		s.network.shouldDrop = nil
		require.Nil(t, s.waitForAnswer(original))
		require.Nil(t, s.waitForAnswer(duplicate))
		require.True(t, duplicate.answer.Duplicate)
		require.Equal(t, api.Code_CODE_OFFSET_MISMATCH, s.waitForAnswer(conflicting).GetCode())
	})
}

func TestDuplicateOfOverwrittenEntryIsRefused(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		original, duplicate, conflicting := s.startDependentAttempts()
		s.isolate(s.node1)
		s.network.shouldDrop = nil
		s.commitAppend(s.waitForLeader(failoverTimeout, s.node2, s.node3))
		s.healPartitions()
		require.Equal(t, api.Outcome_OUTCOME_UNKNOWN, s.waitForAnswer(original).GetOutcome())
		require.False(t, original.isCommitted)
		require.Equal(t, api.Code_CODE_NOT_LEADER, s.waitForAnswer(duplicate).GetCode())
		require.Equal(t, api.Code_CODE_NOT_LEADER, s.waitForAnswer(conflicting).GetCode())
	})
}

func TestIdempotencyOutlivesTruncationAndTravelsInSnapshots(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.node3.cutPower()
		keyed, sequenced := s.newImport(), s.g.newOperation()
		keyed.setKey(1, 1)
		sequenced.setProducer(&producer{id: 1})
		s.commitOperation(s.node1, keyed)
		s.commitOperation(s.node1, sequenced)
		s.commitTruncation(s.node1, 2)
		s.node3.start()
		s.waitUntilCaughtUp(stepTimeout, s.node3)
		s.startTransfer(s.node1, s.node3)
		s.waitForLeader(stepTimeout, s.node3)
		s.commitOperation(s.node3, keyed)
		s.commitOperation(s.node3, sequenced)
		require.Equal(t, 2, s.counts["duplicate"])
		require.Positive(t, s.counts["Snapshot"])
	})
}

func TestRetryOfExpiredProducerIsRefused(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		first, other := s.g.newOperation(), s.g.newOperation()
		first.setProducer(&producer{id: 1})
		other.setProducer(&producer{id: 2})
		s.commitOperation(s.node1, first)
		s.jumpClocks(2*time.Hour, s.node1, s.node2)
		s.runFor(clockSettleTime)
		s.commitOperation(s.node1, other)
		require.Equal(t, api.Code_CODE_PRODUCER_EXPIRED, s.waitForAnswer(s.startAttempt(s.node1, first)).GetCode())

		// The producer's return to the table must not make the old retry look new.
		next := s.g.newOperation()
		next.setProducer(first.producer)
		next.previous = nil
		s.commitOperation(s.node1, next)
		require.Equal(t, api.Code_CODE_PRODUCER_EXPIRED, s.waitForAnswer(s.startAttempt(s.node1, first)).GetCode())
	})
}

func TestProducerWindowIsBounded(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		p := &producer{id: 1}
		var attempts []*attempt
		for range api.MaxProducerWindow + 1 {
			o := s.g.newOperation()
			o.setProducer(p)
			attempts = append(attempts, s.startAttempt(s.node1, o))
		}
		for _, a := range attempts[:api.MaxProducerWindow] {
			require.Nil(t, s.waitForAnswer(a))
		}
		excess := attempts[api.MaxProducerWindow]
		require.Equal(t, api.Code_CODE_OVERLOADED, s.waitForAnswer(excess).GetCode())
		attempts[0].resolve()
		s.commitOperation(s.node1, excess.operation)
	})
}
