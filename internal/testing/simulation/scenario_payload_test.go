package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/replica"
)

// I4: the entry reaches the follower's log only after its payload.
func TestFollowerStoresEntryOnlyWithItsPayload(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.node3.areFetchesSuspended = true
		s.commitOperation(s.node1, s.newImport(), s.node2)
		s.commitAppend(s.node1)
		require.Zero(t, s.node3.getSummary(s.g).SideFileCount)
		require.Zero(t, s.node3.getSummary(s.g).InlineBytes)
		s.node3.areFetchesSuspended = false
		s.waitUntilCaughtUp(stepTimeout, s.node3)
		require.Len(t, s.node3.listReferences(), 1)
	})
}

// The follower's fetch never ends, so it must not wait for it.
func TestFollowerBlockedOnTruncatedPayloadGetsSnapshot(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.node3.areFetchesSuspended = true
		s.commitOperation(s.node1, s.newImport(), s.node2)
		s.commitAppend(s.node1)
		s.commitTruncation(s.node1, 1)
		s.waitUntilCaughtUp(stepTimeout, s.node3)
		require.Positive(t, s.counts["Snapshot"])
	})
}

func TestTwoImportsDoNotBlockDifferentFollowers(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.node2.areFetchesSuspended, s.node3.areFetchesSuspended = true, true
		s.commitOperation(s.node1, s.newImport(), s.node2)
		second := s.startAttempt(s.node1, s.newImport(), s.node3)
		s.runFor(time.Second)
		s.commitAppend(s.node1)
		require.False(t, second.isCommitted)
		s.node3.areFetchesSuspended = false
		require.Nil(t, s.waitForAnswer(second))
	})
}

func TestLeaderThatCannotSupplyUncommittedPayloadStepsDown(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.dropEntries()
		lost := s.startAttempt(s.node1, s.newImport(), s.node2)
		s.waitFor(stepTimeout, "the leader's reference", func() bool { return len(s.node1.listReferences()) == 1 })
		s.node1.damageFile(s.node1.listReferences()[0], false)
		s.node2.kill() // Recovery removes its staged copy.
		s.node2.start()
		s.network.shouldDrop = nil

		// The former leader has the longest log, and must vote without campaigning.
		s.commitAppend(s.waitForLeader(2*failoverTimeout, s.node2, s.node3))
		require.Equal(t, api.Outcome_OUTCOME_UNKNOWN, s.waitForAnswer(lost).GetOutcome())
		require.False(t, lost.isCommitted)
		s.waitUntilCaughtUp(stepTimeout, s.node1)
		require.Empty(t, s.node1.listReferences())
	})
}

func TestDamagedCommittedPayloadIsFetchedFromAnotherReplica(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.node3.areFetchesSuspended = true
		s.commitOperation(s.node1, s.newImport(), s.node2)
		s.node1.damageFile(s.node1.listReferences()[0], false)
		s.node3.areFetchesSuspended = false
		s.waitUntilCaughtUp(stepTimeout, s.node3)
		s.waitFor(stepTimeout, "the leader's repair", func() bool { return s.counts["repair"] == 1 })
		require.Equal(t, []*node{s.node1}, s.g.listLeaders())
	})
}

// A full follower cannot store the batch that precedes the truncation command.
func TestTruncationPointReachesFullFollower(t *testing.T) {
	const batchRecordCount = 3
	for truncatedCount := range uint64(batchRecordCount + 1) {
		t.Run(fmt.Sprint("truncated records of the batch=", truncatedCount), func(t *testing.T) {
			runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
				s.commitOperation(s.node1, s.newImport())
				s.fillDisk(s.node3, exhaustedFreeBytes)
				batch := s.g.newOperation()
				batch.recordCount = batchRecordCount
				s.commitOperation(s.node1, batch)
				s.commitAppend(s.node1)
				require.Len(t, s.node3.listReferences(), 1)
				s.commitTruncation(s.node1, 1+truncatedCount)
				s.waitFor(stepTimeout, "the removal of the side file", func() bool { return len(s.node3.listReferences()) == 0 })
				require.Less(t, s.node3.getSummary(s.g).AppliedIndex, s.g.getLast().Index, "the follower must not have reached the command")
			})
		})
	}
}

func TestFullDisksRefuseImportsAndThenWrites(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.fillDisk(s.node1, exhaustedFreeBytes)
		leader := s.waitForLeader(stepTimeout, s.node2, s.node3)
		s.commitOperation(leader, s.newImport())

		s.fillDisk(leader, importsRefusedFreeBytes)
		require.Equal(t, api.Code_CODE_DISK_FULL, s.waitForAnswer(s.startAttempt(leader, s.newImport())).GetCode())
		s.commitAppend(leader)

		s.fillDisk(leader, writesRefusedFreeBytes)
		leader = s.waitForLeader(stepTimeout, s.node2, s.node3)
		require.Equal(t, api.Code_CODE_DISK_FULL, s.waitForAnswer(s.startAttempt(leader, s.g.newOperation())).GetCode())
		s.commitTruncation(leader, 1)
	})
}

// The leader's disk has room, and each follower has stopped at the same batch.
func TestTruncationCommitsWhenBothFollowersFillUp(t *testing.T) {
	runScenario(t, 3, 3, func(_ *testing.T, s *scenario) {
		s.commitOperation(s.node1, s.newImport())
		s.node1.freezeDetector()
		s.fillDisk(s.node2, exhaustedFreeBytes)
		s.fillDisk(s.node3, exhaustedFreeBytes)
		s.startAttempt(s.node1, s.g.newOperation())
		s.runFor(time.Second)
		for _, view := range s.node1.peers {
			view.isFrozen = false
		}
		s.runFor(failoverTimeout)
		s.commitTruncation(s.waitForLeader(failoverTimeout, s.nodes...), 1)
	})
}

// I4: the gate's pin keeps a payload whose grace period ends between an append's arrival and its write.
func TestStagedPayloadThatExpiresDuringTheTurnIsStillStored(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.network.shouldDrop = func(from, to *node, e *replica.Envelope) bool {
			if to != s.node2 || len(e.Entries) == 0 {
				return false
			}
			s.network.shouldDrop = nil
			delayed := *e
			delayed.Entries = slices.Clone(e.Entries)
			to.post(func() {
				to.set.Receive(from.id, &delayed)
				racingHost{to}.expireStagedPayload()
			})
			return true
		}
		require.Zero(t, s.countDuring("fetch", func() {
			s.commitOperation(s.node1, s.newImport(), s.node2, s.node3)
			s.waitUntilCaughtUp(stepTimeout, s.node2)
		}))
	})
}
