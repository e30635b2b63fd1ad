package simulation

import (
	"maps"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
)

const (
	addLearner = pb.MembershipChange_KIND_ADD_LEARNER
	promote    = pb.MembershipChange_KIND_PROMOTE
	remove     = pb.MembershipChange_KIND_REMOVE
)

// On top of the current configuration, the two learner additions would leave the follower as the only voter.
func TestSnapshotCarriesTheConfigurationOfItsIndex(t *testing.T) {
	runScenario(t, 5, 3, func(t *testing.T, s *scenario) {
		follower, first, second := s.node3, s.nodes[3], s.nodes[4]
		follower.cutPower()
		s.commitAppend(s.node1)
		s.commitTruncation(s.node1, 1)
		s.commitMembershipChange(s.node1, addLearner, first)
		s.commitMembershipChange(s.node1, addLearner, second)
		learnersIndex := s.g.getLast().Index
		s.commitOperation(s.node1, s.newImport()) // The follower's replay will stop here.
		s.commitMembershipChange(s.node1, promote, first)
		s.commitMembershipChange(s.node1, promote, second)
		s.commitMembershipChange(s.node1, remove, s.node2)
		s.startTransfer(s.node1, first)
		s.commitMembershipChange(s.waitForLeader(stepTimeout, first), remove, s.node1)

		follower.start()
		follower.areFetchesSuspended = true
		s.waitFor(stepTimeout, "the replay of both additions", func() bool { return follower.getSummary(s.g).AppliedIndex == learnersIndex })
		s.isolate(follower)
		s.runFor(2 * failoverTimeout)
		require.Equal(t, []*node{first}, s.g.listLeaders())
		s.commitAppend(first)
	})
}

// Placement destroys the removed replica, and the leader fails before it announces that the removal is committed.
func TestGroupSurvivesLeaderFailureRightAfterRemoval(t *testing.T) {
	runScenario(t, 4, 3, func(t *testing.T, s *scenario) {
		added := s.nodes[3]
		s.commitMembershipChange(s.node1, addLearner, added)
		s.commitMembershipChange(s.node1, promote, added)
		s.network.shouldDrop = func(from, _ *node, _ *replica.Envelope) bool {
			return from == s.node1 && s.node1.getSummary(s.g).Group.FindStore(s.node2.id) == nil
		}
		removedID := s.g.descriptor.FindStore(s.node2.id).ReplicaId
		s.commitMembershipChange(s.node1, remove, s.node2)
		s.node2.post(func() { s.node2.set.Remove(s.g.id, removedID, func() {}) })
		s.runFor(replica.TickInterval)
		for _, n := range s.nodes {
			n.cutPower()
		}
		s.node3.start()
		added.start()
		require.NotNil(t, s.node3.getSummary(s.g).Group.FindStore(s.node2.id), "the survivors must not know of the removal")
		s.commitAppend(s.waitForLeader(2*failoverTimeout, s.node3, added))
	})
}

func TestLostStoreIsReplacedWithItsPayloads(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		for range 6 {
			s.commitOperation(s.node1, s.newImport())
		}
		s.commitTruncation(s.node1, 1)
		replacement := s.node1.loseStore()
		s.repeat(controllerInterval, s.runController)
		s.runUntil(2*failoverTimeout, s.findDivergence)
		require.Len(t, replacement.listReferences(), 5)
		require.Nil(t, s.g.descriptor.FindStore(s.node1.id))
	})
}

func TestRemovalNeverLeavesFewerThanThreeVoters(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		var result answer[*pb.Descriptor]
		s.g.changeMembership(s.node1, remove, s.node2.id, result.set)
		s.runFor(replica.TickInterval)
		require.Equal(t, api.Code_CODE_CONFLICT, result.err.GetCode())
	})
}

func (s *scenario) copyDisk(n *node) *vfs.MemFS {
	image, err := n.fs.CrashImage(0)
	require.NoError(s.t, err)
	return image
}

// startFromCopy restarts n on image, which no peer has confirmed.
func (s *scenario) startFromCopy(n *node, image *vfs.MemFS) {
	n.replaceDisk(image)
	n.votesAtRollback, n.indexesAtRollback = maps.Clone(n.votes), maps.Clone(s.acknowledgedIndexes)
	n.confirmations = &peerConfirmations{unprovenStartID: s.allocateID()}
	n.start()
}

func (s *scenario) readFollower(n *node) *api.Error {
	var result answer[*replica.View]
	s.g.read(n, api.Consistency_CONSISTENCY_FOLLOWER, result.set)
	s.waitFor(stepTimeout, "a follower read", func() bool { return result.isSet })
	return result.err
}

// I7: the copy and the follower that missed the append would form a majority without it.
func TestOldCopyDoesNotVoteBeforeEveryQuorumConfirmsIt(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		oldCopy := s.copyDisk(s.node3)
		s.isolate(s.node2)
		s.commitAppend(s.node1)
		s.node1.cutPower()
		s.startFromCopy(s.node3, oldCopy)
		s.healPartitions()
		s.runFor(2 * failoverTimeout)
		require.Empty(t, s.g.listLeaders())
		require.Equal(t, api.Code_CODE_UNAVAILABLE, s.readFollower(s.node3).GetCode())
		require.NotZero(t, s.node3.set.DescribeUnconfirmed().Count)
		s.node3.loseStore() // The node does this when the former leader presents its last seen position.
	})
}

func TestCurrentCopyWorksOnceConfirmed(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.commitOperation(s.node1, s.newImport())
		s.startFromCopy(s.node3, s.copyDisk(s.node3))
		require.NotZero(t, s.node3.set.DescribeUnconfirmed().Count)
		s.runFor(time.Second)
		require.Nil(t, s.readFollower(s.node3))
		s.node1.cutPower()
		s.commitAppend(s.waitForLeader(failoverTimeout, s.node2, s.node3))
	})
}

// The learner has the longest log, and the other survivors do not know that it has lost its vote.
func TestGroupSurvivesLeaderFailureBetweenDemotionAndRemoval(t *testing.T) {
	runScenario(t, 4, 3, func(t *testing.T, s *scenario) {
		added := s.nodes[3]
		s.commitMembershipChange(s.node1, addLearner, added)
		s.commitMembershipChange(s.node1, promote, added)
		s.runFor(replica.TickInterval)
		demotionIndex := s.g.getLast().Index + 1
		s.network.shouldDrop = func(from, to *node, e *replica.Envelope) bool {
			return from == s.node1 && to != s.node2 && max(e.Commit, e.SenderCommit) >= demotionIndex
		}
		s.g.changeMembership(s.node1, remove, s.node2.id, ignoreAnswer)
		s.runFor(3 * replica.TickInterval)
		require.Equal(t, demotionIndex, s.node2.getSummary(s.g).AppliedIndex)
		s.node1.cutPower()
		s.commitAppend(s.waitForLeader(failoverTimeout, s.node3, added))
	})
}

// The new voter has the longest log, and only the other survivors know that it has a vote.
func TestGroupSurvivesLeaderFailureRightAfterPromotion(t *testing.T) {
	runScenario(t, 4, 3, func(t *testing.T, s *scenario) {
		added := s.nodes[3]
		s.commitMembershipChange(s.node1, addLearner, added)
		s.runFor(3 * replica.TickInterval)
		promotionIndex := s.g.getLast().Index + 1
		s.network.shouldDrop = func(from, to *node, e *replica.Envelope) bool {
			if to != added {
				return from == s.node1 && e.Index+uint64(len(e.Entries)) > promotionIndex
			}
			return from == s.node1 && max(e.Commit, e.SenderCommit) >= promotionIndex
		}
		// The append is proposed before the promotion commits, and reaches only the learner.
		s.node2.isDiskStalled, s.node3.isDiskStalled = true, true
		s.g.changeMembership(s.node1, promote, added.id, ignoreAnswer)
		s.runFor(10 * time.Millisecond)
		s.startAttempt(s.node1, s.g.newOperation())
		s.runFor(10 * time.Millisecond)
		s.node2.isDiskStalled, s.node3.isDiskStalled = false, false
		s.runFor(3 * replica.TickInterval)
		require.Equal(t, promotionIndex, s.node2.getSummary(s.g).AppliedIndex)
		require.Less(t, added.getSummary(s.g).AppliedIndex, promotionIndex)
		s.node1.cutPower()
		s.commitAppend(s.waitForLeader(failoverTimeout, added))
	})
}
