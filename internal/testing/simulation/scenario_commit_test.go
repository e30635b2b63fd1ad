package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
)

// reconnectDuringSweep makes the leader's detector report the isolated follower as live right after its next read.
// The leader of a settled group reads it only in the sweep.
func (s *scenario) reconnectDuringSweep(leader, follower *node) {
	s.runFor(suspectTimeout + time.Second)
	leader.freezeDetector()
	view := leader.getPeer(follower.id)
	require.False(s.t, view.status.Live)
	view.afterRead = func() {
		view.status.Live, view.afterRead = true, nil
		s.healPartitions()
	}
	s.waitFor(sweepInterval+time.Second, "the sweep", func() bool { return view.status.Live })
	s.waitUntilCaughtUp(sweepInterval+stepTimeout, follower)
}

// I10: a heartbeat's commit index must not exceed the end of the follower's log.
func TestLaggingFollowerThatReconnectsDuringSweepCatchesUp(t *testing.T) {
	runScenario(t, 3, 3, func(_ *testing.T, s *scenario) {
		s.isolate(s.node3)
		s.commitAppend(s.node1)
		s.reconnectDuringSweep(s.node1, s.node3)
	})
}

// I10: a heartbeat's commit index must not cover entries that the leader has yet to overwrite.
func TestFormerLeaderThatReconnectsDuringSweepAppliesNoUncommittedEntry(t *testing.T) {
	runScenario(t, 3, 3, func(_ *testing.T, s *scenario) {
		s.isolate(s.node1)
		for range 3 {
			s.startAttempt(s.node1, s.g.newOperation())
			s.runFor(10 * time.Millisecond)
		}
		leader := s.waitForLeader(failoverTimeout, s.node2, s.node3)
		s.commitAppend(leader)
		s.reconnectDuringSweep(leader, s.node1)
	})
}

// I9: the decisions of one turn rest on one view of each peer, and the next turn gets a new one.
func TestTurnReadsEachStoreOnce(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		readCount, view := 0, s.node1.getPeer(s.node2.id)
		view.afterRead = func() { readCount++ }
		for range 2 {
			s.node1.set.Process()
			readCount = 0
			for range 3 {
				s.node1.set.HandleStoreEvent(s.node2.id, replica.StoreChanged)
				s.node1.set.Tick()
			}
			require.Equal(t, 1, readCount)
		}
	})
}

// An acknowledgement of an earlier term names an entry that may have been replaced since.
func TestAcknowledgementOfAnEarlierTermCommitsNothing(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		oldTerm := s.node1.getSummary(s.g).Term
		for _, nodes := range [][2]*node{{s.node1, s.node2}, {s.node2, s.node1}} {
			s.startTransfer(nodes[0], nodes[1])
			s.commitAppend(s.waitForLeader(stepTimeout, nodes[1]))
			s.runUntil(stepTimeout, s.findDivergence)
		}
		s.dropEntries()
		a := s.startAttempt(s.node1, s.g.newOperation())
		s.runFor(replica.TickInterval)
		delayed := replica.Envelope{GroupID: s.g.id, Kind: raftgroup.KindAppendResponse, From: 2, To: 1, Term: oldTerm, Index: s.g.getLast().Index + 1}
		s.deliverFrame(s.node2, s.node1, delayed.AppendTo(nil))
		s.runFor(replica.TickInterval)
		require.False(t, a.isAnswered)
		s.network.shouldDrop = nil
	})
}
