package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
)

const (
	missedKeyCount = 20
	// stagedKeyCount is how many of them a receiver has when a scenario interrupts it.
	stagedKeyCount = 5
)

func (s *scenario) newKeyedAppend() *operation {
	o := s.g.newOperation()
	o.setKey(byte(len(s.g.keys)), 1)
	return o
}

// commitKeys appends one record for each of count new keys.
func (s *scenario) commitKeys(leader *node, count int) {
	s.t.Helper()
	for range count {
		s.commitOperation(leader, s.newKeyedAppend())
	}
}

// commitTruncatedKeys leaves count new keys that a replica can get only by a snapshot.
func (s *scenario) commitTruncatedKeys(count int) {
	s.t.Helper()
	s.commitKeys(s.node1, count)
	s.commitTruncation(s.node1, s.g.getLast().NextOffset)
}

// suspendSnapshot suspends the node's fetch once stagedKeyCount keys are durable.
func (s *scenario) suspendSnapshot(n *node) {
	s.t.Helper()
	for deadline := s.now + stepTimeout; n.countStoredKeys(s.g) < stagedKeyCount; s.runFor(100 * time.Microsecond) {
		require.Less(s.t, s.now, deadline, "the keys were not staged")
	}
	n.areFetchesSuspended = true
	s.runFor(replica.TickInterval)
	require.Less(s.t, n.countStoredKeys(s.g), uint64(missedKeyCount))
}

// suspendSnapshotOfFollower leaves node3 in the middle of a snapshot.
func (s *scenario) suspendSnapshotOfFollower() {
	s.t.Helper()
	s.node3.cutPower()
	s.commitTruncatedKeys(missedKeyCount)
	s.node3.start()
	s.suspendSnapshot(s.node3)
}

// suspendSnapshotOfLearner returns a node whose replica a snapshot has not created yet.
func (s *scenario) suspendSnapshotOfLearner() *node {
	s.t.Helper()
	learner := s.nodes[3]
	s.commitTruncatedKeys(missedKeyCount)
	learner.areFetchesSuspended = true
	s.commitMembershipChange(s.node1, addLearner, learner)
	learner.areFetchesSuspended = false
	s.suspendSnapshot(learner)
	require.Nil(s.t, learner.getSummary(s.g))
	return learner
}

// requireKeysAreDuplicates repeats every keyed append on a new leader.
func (s *scenario) requireKeysAreDuplicates(leader *node) {
	s.t.Helper()
	require.Equal(s.t, len(s.g.keys), s.countDuring("duplicate", func() {
		for key := range byte(len(s.g.keys)) {
			o := s.g.newOperation()
			o.setKey(key, 1)
			s.commitOperation(leader, o)
		}
	}))
}

func (s *scenario) requireKeysOnFollower(follower *node) {
	s.t.Helper()
	s.waitUntilCaughtUp(stepTimeout, follower)
	s.runFor(replica.TickInterval)
	s.startTransfer(s.node1, follower)
	s.requireKeysAreDuplicates(s.waitForLeader(stepTimeout, follower))
}

func TestSnapshotSendsOnlyTheMissingKeys(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.commitKeys(s.node1, missedKeyCount)
		s.runFor(sweepInterval) // Saves a checkpoint.
		s.node3.cutPower()
		s.commitTruncatedKeys(3)
		s.network.shouldDrop = func(_, _ *node, e *replica.Envelope) bool {
			snapshot := &pb.Snapshot{}
			require.NoError(t, snapshot.UnmarshalVT(e.Snapshot))
			return false
		}
		s.node3.start()
		s.requireKeysOnFollower(s.node3)
		require.Equal(t, 3, s.counts["snapshot key"])
	})
}

// Each piece waits for a slow disk, so the first fetch outlasts many truncations.
func TestSnapshotConvergesWhileTruncationMoves(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.node3.cutPower()
		s.commitTruncatedKeys(5 * missedKeyCount)
		s.node3.maxCommitDelay = 40 * time.Millisecond
		s.node3.start()
		roundCount := 0
		for ; s.node3.getSummary(s.g).AppliedIndex < s.g.getLast().Index; roundCount++ {
			require.Less(t, roundCount, 40, "the follower does not catch up")
			s.commitTruncatedKeys(1)
			s.runFor(3 * replica.TickInterval)
		}
		require.Greater(t, roundCount, 3)
		require.LessOrEqual(t, s.counts["snapshot key"], len(s.g.keys), "no key is sent twice")
		s.requireKeysOnFollower(s.node3)
	})
}

func TestPowerLossDuringSnapshotKeepsTheFormerStateAndTheProgress(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		former := s.node3.getSummary(s.g)
		s.suspendSnapshotOfFollower()
		s.node3.cutPower()
		s.node3.start()
		summary, storedCount := s.node3.getSummary(s.g), s.node3.countStoredKeys(s.g)
		require.Equal(t, []uint64{former.FirstIndex, former.LastIndex}, []uint64{summary.FirstIndex, summary.LastIndex})
		require.GreaterOrEqual(t, storedCount, uint64(stagedKeyCount))
		require.EqualValues(t, missedKeyCount-storedCount, s.countDuring("snapshot key", func() { s.requireKeysOnFollower(s.node3) }))
	})
}

func TestSnapshotContinuesFromTheNextLeader(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.suspendSnapshotOfFollower()
		s.node1.cutPower()
		s.node3.areFetchesSuspended = false
		s.waitForLeader(failoverTimeout, s.node2)
		s.waitUntilCaughtUp(stepTimeout, s.node3)
		require.Equal(t, missedKeyCount, s.counts["snapshot key"])
	})
}

// Only node1 applies the truncation, so the next leader sends the entries whose keys are staged.
func TestReplicaWithStagedKeysCatchesUpByEntriesAndLeads(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.node3.cutPower()
		s.commitKeys(s.node1, missedKeyCount)
		s.runFor(replica.TickInterval)
		truncationIndex := s.g.getLast().Index + 1
		s.network.shouldDrop = func(from, to *node, e *replica.Envelope) bool {
			return from == s.node1 && to == s.node2 && (e.Commit >= truncationIndex || e.TruncatedIndex > 1)
		}
		s.commitTruncation(s.node1, missedKeyCount)
		s.node3.start()
		s.suspendSnapshot(s.node3)
		s.node1.cutPower()
		s.waitForLeader(failoverTimeout, s.node2)
		s.commitAppend(s.node2) // The fetches of node3 are still suspended.
		s.waitUntilCaughtUp(stepTimeout, s.node3)
		s.startTransfer(s.node2, s.node3)
		s.requireKeysAreDuplicates(s.waitForLeader(stepTimeout, s.node3))
	})
}

func TestSnapshotCreatesAReplicaWithItsStagedKeys(t *testing.T) {
	runScenario(t, 4, 3, func(t *testing.T, s *scenario) {
		learner := s.suspendSnapshotOfLearner()
		s.isolate(learner)
		s.runFor(failoverTimeout)
		s.healPartitions()
		learner.areFetchesSuspended = false
		s.waitUntilCaughtUp(stepTimeout, learner)
		require.Equal(t, missedKeyCount, s.counts["snapshot key"])
		s.commitMembershipChange(s.node1, promote, learner)
		s.requireKeysOnFollower(learner)
	})
}

func TestStagedKeysOfAnAbandonedReplicaAreDeleted(t *testing.T) {
	for name, abandon := range map[string]func(*scenario, *node){
		"removal": func(s *scenario, n *node) {
			n.post(func() { n.set.Remove(s.g.id, s.g.descriptor.NextReplicaId-1, func() {}) })
			n.areFetchesSuspended = false
			s.runFor(time.Second)
		},
		"restart": func(_ *scenario, n *node) {
			n.cutPower()
			n.start()
		},
		"timeout": func(s *scenario, n *node) {
			s.isolate(n)
			s.runFor(stagedKeyTimeout)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 4, 3, func(t *testing.T, s *scenario) {
				learner := s.suspendSnapshotOfLearner()
				s.commitMembershipChange(s.node1, remove, learner)
				abandon(s, learner)
				require.Zero(t, learner.countStoredKeys(s.g))
			})
		})
	}
}

func TestDeletionDuringSnapshotLeavesNoKeys(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.suspendSnapshotOfFollower()
		waitForSuccess(s, func(done func(*replica.View, *api.Error)) {
			s.g.execute(s.node1, &replica.Command{Delete: true, Force: true}, done)
		})
		s.node3.post(func() { s.node3.set.Remove(s.g.id, math.MaxUint64, func() {}) })
		s.node3.areFetchesSuspended = false
		s.runFor(time.Second)
		require.Zero(t, s.node3.countStoredKeys(s.g))
	})
}

func TestLargeProducerTableIsStreamed(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		const producerCount = 500
		s.node3.cutPower()
		var attempts []*attempt
		for id := range uint64(producerCount) {
			o := s.g.newOperation()
			o.setProducer(&producer{id: 1 + id})
			attempts = append(attempts, s.startAttempt(s.node1, o))
		}
		for _, a := range attempts {
			require.Nil(t, s.waitForAnswer(a))
		}
		s.commitTruncation(s.node1, producerCount)
		s.network.shouldDrop = func(_, _ *node, e *replica.Envelope) bool {
			return e.Kind == raftgroup.KindSnapshot && len(e.Snapshot) > 1<<10
		}
		s.node3.start()
		s.requireKeysOnFollower(s.node3)
		require.Equal(t, 1, s.countDuring("duplicate", func() { s.commitOperation(s.node3, attempts[0].operation) }))
	})
}

func TestTruncationCancelsFetchesAndRemovesStagedFiles(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.node3.cutPower()
		s.commitOperation(s.node1, s.newImport(), s.node2)
		s.commitOperation(s.node1, s.newImport(), s.node2)
		s.node3.start()
		s.node3.areFetchesSuspended = true
		// The second payload arrives, and the first does not.
		second := s.node1.listReferences()[1]
		require.NoError(t, s.node3.copyPayload(s.g.id, second.PayloadInfo, []uint64{s.node1.id}))
		s.runFor(stepTimeout)
		require.Equal(t, 1, s.node3.files.GetStats().StagedCount)

		s.commitTruncation(s.node1, 2)
		s.runFor(time.Second)
		require.Equal(t, 1, s.counts["fetch cancelled"])
		s.node3.checkNoOrphans()
	})
}
