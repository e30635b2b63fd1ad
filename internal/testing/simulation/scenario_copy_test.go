package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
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
		// The voters neither report to the copy, nor store an entry that the leader proposes for it.
		isReportDropped, additionIndex := true, s.g.getLast().Index+1
		s.network.shouldDrop = func(from, to *node, e *replica.Envelope) bool {
			if to == moved {
				return isReportDropped && (from == s.nodes[3] || from == s.nodes[4])
			}
			return len(e.Entries) > 0 && e.Index+uint64(len(e.Entries)) > additionIndex
		}
		s.commitMembershipChange(s.node1, addLearner, moved)
		s.runFor(5 * time.Second)
		require.Nil(t, moved.getSummary(s.g))
		isReportDropped = false
		s.waitUntilCaughtUp(stepTimeout, moved)
	})
}

// I7: the leader is the only other voter that has been in contact with the store since the copy was made.
func TestOldCopyOfOneOfFiveVotersDoesNotVoteForALogWithoutItsAcknowledgement(t *testing.T) {
	runScenario(t, 5, 5, func(t *testing.T, s *scenario) {
		holder, restored, lagging := s.node2, s.node3, s.nodes[3:]
		oldCopy := s.copyDisk(restored)
		s.isolate(lagging...)
		s.commitAppend(s.node1)
		s.node1.cutPower()
		s.startFromCopy(restored, oldCopy)
		s.healPartitions()
		// The three reports cover every quorum, but the holder cannot be elected.
		s.network.shouldDrop = func(from, to *node, e *replica.Envelope) bool {
			return (from == holder || to == holder) && e.Kind != raftgroup.KindLogQuery && e.Kind != raftgroup.KindLogReport
		}
		s.runFor(2 * failoverTimeout)
		require.Empty(t, s.g.listLeaders())

		// The other three voters elect the holder, whose next entry confirms the copy while node1 stays down.
		s.network.shouldDrop = nil
		s.waitUntilCaughtUp(2*failoverTimeout, restored)
		require.Zero(t, restored.set.DescribeUnconfirmed().Count)
		lagging[0].cutPower()
		s.commitAppend(holder)
	})
}

// I7: the former leader would commit with the copy's acknowledgement, in a term that the copy has left.
func TestOldCopyAcknowledgesNoDeposedLeader(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		oldCopy := s.copyDisk(s.node3)
		s.node1.setPaused(true)
		s.isolate(s.node1)
		s.commitAppend(s.waitForLeader(failoverTimeout, s.node2, s.node3))
		s.node2.cutPower()
		s.node2.start()
		s.startFromCopy(s.node3, oldCopy)
		s.healPartitions()
		s.network.cutLinks = []link{{s.node1.id, s.node2.id}, {s.node2.id, s.node1.id}}
		s.network.shouldDrop = func(from, _ *node, e *replica.Envelope) bool {
			return from == s.node2 && e.Kind != raftgroup.KindLogReport
		}
		s.node1.setPaused(false)
		appliedIndex := s.node1.getSummary(s.g).AppliedIndex
		s.startAttempt(s.node1, s.g.newOperation())
		s.runFor(2 * failoverTimeout)
		require.Equal(t, appliedIndex, s.node1.getSummary(s.g).AppliedIndex)
		s.network.shouldDrop = nil
		s.waitUntilCaughtUp(2*failoverTimeout, s.node3)
	})
}

// I7: both voters that the copy knows have left the group, and still hold their replicas.
func TestOldCopyAsksTheVotersOfALaterConfiguration(t *testing.T) {
	runScenario(t, 5, 3, func(t *testing.T, s *scenario) {
		restored, holder, lagging := s.node1, s.nodes[3], s.nodes[4]
		oldCopy := s.copyDisk(restored)
		s.replaceFounders()
		s.waitUntilCaughtUp(stepTimeout, lagging)
		s.isolate(lagging)
		s.commitAppend(restored)
		holder.cutPower()
		for _, founder := range []*node{s.node2, s.node3} {
			founder.isHeldDown = false
			founder.start()
		}
		s.startFromCopy(restored, oldCopy)
		s.healPartitions()
		s.runFor(3 * failoverTimeout)
		require.Empty(t, s.g.listLeaders())
		holder.start()
		s.commitAppend(s.waitForLeader(2*failoverTimeout, holder))
	})
}

func TestCopyReplacesADeadVoterOfAnIdleGroup(t *testing.T) {
	runScenario(t, 4, 3, func(t *testing.T, s *scenario) {
		moved := s.nodes[3]
		s.node3.cutPower()
		s.startFromCopy(moved, s.copyDisk(moved))
		s.commitMembershipChange(s.node1, addLearner, moved)
		s.waitUntilCaughtUp(stepTimeout, moved)
		s.commitMembershipChange(s.node1, promote, moved)
		s.commitMembershipChange(s.node1, remove, s.node3)
		s.node2.cutPower()
		s.commitAppend(s.node1)
	})
}

// restartBehindBound lets node3, an old copy, take its bound from both other voters, and restarts it before it has caught up.
// Only node1 has the last record. Both other voters are down afterwards.
func (s *scenario) restartBehindBound() {
	oldCopy := s.copyDisk(s.node3)
	s.isolate(s.node2)
	s.commitAppend(s.node1)
	s.node1.cutPower()
	s.node1.start()
	s.startFromCopy(s.node3, oldCopy)
	s.healPartitions()
	s.network.shouldDrop = func(_, _ *node, e *replica.Envelope) bool {
		return e.Kind != raftgroup.KindLogQuery && e.Kind != raftgroup.KindLogReport
	}
	s.runFor(failoverTimeout)
	for _, n := range s.nodes {
		n.cutPower()
	}
	s.network.shouldDrop = nil
	s.node3.start()
}

func TestCopyThatRestartsBehindItsBoundElectsTheHolderWithoutTheThirdVoter(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.restartBehindBound()
		s.node1.start()
		s.commitAppend(s.waitForLeader(2*failoverTimeout, s.node1))
	})
}

// I7: the stored bound is as strict as the reports.
func TestCopyThatRestartsBehindItsBoundElectsNoShorterLog(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.restartBehindBound()
		s.node2.start()
		s.runFor(3 * failoverTimeout)
		require.Empty(t, s.g.listLeaders())
		require.Equal(t, []uint64{s.node1.id}, s.node3.set.DescribeUnconfirmed().AwaitedStoreIDs)
	})
}

func TestCopyWithTheLongestLogIsElected(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.isolate(s.node1)
		s.startAttempt(s.node1, s.g.newOperation())
		s.runFor(replica.TickInterval / 2)
		for _, n := range s.nodes {
			s.startFromCopy(n, s.copyDisk(n))
		}
		s.healPartitions()
		s.commitAppend(s.waitForLeader(2*failoverTimeout, s.node1))
	})
}

// Only the sender of a discarded message can tell the copy of the present configuration.
func TestCopyRejoinsAnIdleGroupWhoseOtherVotersWereAllReplaced(t *testing.T) {
	runScenario(t, 5, 3, func(t *testing.T, s *scenario) {
		restored := s.node1
		oldCopy := s.copyDisk(restored)
		s.replaceFounders()
		s.waitUntilCaughtUp(stepTimeout, s.nodes[4])
		restored.cutPower()
		s.waitForLeader(2*failoverTimeout, s.nodes[3:]...)
		s.startFromCopy(restored, oldCopy)
		s.network.shouldDrop = func(_, to *node, _ *replica.Envelope) bool { return to == restored }
		s.runFor(failoverTimeout)
		s.network.shouldDrop = nil
		s.waitUntilCaughtUp(4*failoverTimeout, restored)
	})
}
