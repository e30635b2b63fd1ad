package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/replica"
)

// These scenarios reach the sizes and features that the random workload does not.

// largeRecordCount makes a batch of about 190 KiB.
const largeRecordCount = 600

func (s *scenario) startLargeAppends(count int) (attempts []*attempt) {
	for range count {
		o := s.g.newOperation()
		o.recordCount = largeRecordCount
		attempts = append(attempts, s.startAttempt(s.node1, o))
	}
	return attempts
}

func TestLongLogSurvivesCatchUpPowerLossAndTruncation(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.node3.cutPower()
		for _, a := range s.startLargeAppends(6) {
			require.Nil(t, s.waitForAnswer(a))
		}
		const smallAppendCount = 600
		for range smallAppendCount {
			s.startAttempt(s.node1, s.g.newOperation())
			s.runFor(time.Millisecond)
		}
		s.node3.start()
		s.runUntil(stepTimeout, s.findDivergence)
		for _, n := range s.nodes {
			n.cutPower()
			n.start()
		}
		leader := s.waitForLeader(failoverTimeout, s.nodes...)
		s.commitTruncation(leader, largeRecordCount+1)
		s.commitTruncation(leader, s.g.getLast().NextOffset-1)
		require.EqualValues(t, 6*largeRecordCount+smallAppendCount, s.g.getLast().NextOffset)
	})
}

// I8: a leader that cannot commit refuses writes instead of queueing them.
func TestUncommittedBytesAreBounded(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.node1.setDiskStalled(true)
		s.dropEntries()
		attempts := s.startLargeAppends(100)
		require.Equal(t, api.Code_CODE_OVERLOADED, s.waitForAnswer(attempts[len(attempts)-1]).GetCode())
		require.False(t, attempts[0].isAnswered)
		s.node1.cutPower()
	})
}

func TestRetentionLimitCountsUncommittedAppends(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		request := &api.CommandRequest{Command: &api.CommandRequest_SetRetention{SetRetention: &api.Retention{MaxBytes: 500 << 10}}}
		waitForSuccess(s, func(done func(*replica.View, *api.Error)) {
			s.g.execute(s.node1, &replica.Command{Request: request}, done)
		})
		attempts := s.startLargeAppends(3)
		require.Nil(t, s.waitForAnswer(attempts[1]))
		require.Equal(t, api.Code_CODE_RETENTION_LIMIT, s.waitForAnswer(attempts[2]).GetCode())
		s.commitTruncation(s.node1, largeRecordCount)
		s.commitOperation(s.node1, attempts[2].operation)
	})
}

func (s *scenario) watchOffset(n *node, offset uint64) *answer[struct{}] {
	result := &answer[struct{}]{}
	n.post(func() {
		n.set.Watch(&replica.Watcher{Target: replica.Target{GroupID: s.g.id}, Offset: offset, Notify: func(err error) { result.set(struct{}{}, api.AsError(err)) }})
	})
	return result
}

func TestWatcherIsNotifiedOfItsRecordOrOfALostLeader(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		first, second := s.watchOffset(s.node3, 0), s.watchOffset(s.node3, 1)
		s.commitAppend(s.node1)
		require.Equal(t, &answer[struct{}]{isSet: true}, first)
		require.False(t, second.isSet)
		s.isolate(s.node3)
		s.waitFor(2*failoverTimeout, "the watcher's error", func() bool { return second.isSet })
		require.Equal(t, api.Code_CODE_UNAVAILABLE, second.err.GetCode())
	})
}

func TestFollowerThatAdvancesTooSlowlyFailsItsWatchers(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.node3.areFetchesSuspended = true
		s.dropAllButHeartbeats(s.node3)
		s.commitAppend(s.node1)
		s.commitOperation(s.node1, s.newImport(), s.node1, s.node2)
		first, second := s.watchOffset(s.node3, 0), s.watchOffset(s.node3, 1)
		s.runFor(3 * time.Second)
		s.network.shouldDrop = nil
		s.runFor(4 * time.Second)
		require.Equal(t, &answer[struct{}]{isSet: true}, first)
		require.Equal(t, api.Code_CODE_UNAVAILABLE, second.err.GetCode())
	})
}

// Under load a leader delays the announcement of commits to followers without readers.
func TestFollowersLearnTheLastCommitOfABurst(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		const appendCount = 200
		s.skipsViewChecks = true
		s.runFor(sweepInterval * 2 / 3) // The followers forget the reads so far.
		var last *attempt
		announcementCount := s.countDuring("Commit", func() {
			for range appendCount {
				last = s.startAttempt(s.node1, s.g.newOperation())
				s.runFor(2 * time.Millisecond)
			}
		})
		require.Less(t, announcementCount, appendCount, "each follower would otherwise get one for most appends")
		require.Nil(t, s.waitForAnswer(last))
		s.runUntil(2*replica.TickInterval, s.findDivergence)
	})
}

func TestSweepSendsOneHeartbeatToEachFollowerWhileOneIsBlocked(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.fillDisk(s.node3, exhaustedFreeBytes)
		s.commitAppend(s.node1)
		s.runFor(stepTimeout)
		require.Equal(t, 2, s.countDuring("heartbeat or keepalive", func() { s.runFor(sweepInterval) }))
	})
}
