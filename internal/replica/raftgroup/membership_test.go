package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

func TestMembershipChangeWaitsForAnAppliedEntryOfTheTermAndForThePreviousChange(t *testing.T) {
	m := startMember(t)
	m.Campaign()
	m.exchange(Envelope{Kind: KindPreVoteResponse, From: 2, Term: 2})
	m.exchange(Envelope{Kind: KindVoteResponse, From: 2, Term: 2})
	require.ErrorIs(t, m.ProposeMembership(makeDescriptor(4), 4), errMembershipChangePending)
	m.exchange(Envelope{Kind: KindAppendResponse, From: 2, Term: 2, Index: 2})
	require.Panics(t, func() { _ = m.ProposeMembership(makeDescriptor(5), 5) }, "two members would change")
	require.NoError(t, m.ProposeMembership(makeDescriptor(4), 4))
	require.ErrorIs(t, m.ProposeMembership(makeDescriptor(2), 3), errMembershipChangePending)
}

// A restart that forgot that index could campaign in a configuration that is two changes old.
func TestEntryIsStoredWithTheCommitIndexOfItsAppend(t *testing.T) {
	m := startFollower(t)
	m.exchange(Envelope{Kind: KindAppend, From: 2, Term: 2, Index: 3, LogTerm: 2, Commit: 3, Entries: makeEntries(4, 2)})
	entry, err := m.log.GetEntry(4)
	require.NoError(t, err)
	require.EqualValues(t, 3, entry.GetCommit())
}

func TestOnlyVoterElectsCommitsAndReadsAlone(t *testing.T) {
	descriptor := makeDescriptor(2)
	descriptor.Members[1].Learner = true
	m := startMemberOf(t, descriptor, new(logstore.Store))
	m.Campaign()
	for m.HandleReady() {
	}
	require.Zero(t, m.GetLeaderID(), "its vote is not durable")
	m.drainReady()
	require.NoError(t, m.Propose(&pb.Entry{}))
	m.RequestReadIndex(1)
	m.HandleReady()
	require.Equal(t, []uint64{2}, m.readIndexes, "its entry is not durable")
	for range 2 * checkQuorumTicks {
		m.Tick()
	}
	m.drainReady()
	require.Equal(t, []uint64{1, 3}, []uint64{m.GetLeaderID(), m.appliedIndex})
}

func TestMalformedMembershipChangeIsRejected(t *testing.T) {
	data, err := encodeMembershipChange(makeDescriptor(3), 3)
	require.NoError(t, err)
	for length := range len(data) {
		_, err := DecodeMembershipChange(data[:length])
		require.Error(t, err, "%d of %d bytes", length, len(data))
	}
}

func TestVoteOfALearnerIsNotCounted(t *testing.T) {
	descriptor := makeDescriptor(4)
	descriptor.Members[3].Learner = true
	m := startMemberOf(t, descriptor, new(logstore.Store))
	m.Campaign()
	m.exchange(Envelope{Kind: KindPreVoteResponse, From: 2, Term: 2})
	m.exchange(Envelope{Kind: KindVoteResponse, From: 4, Term: 2})
	require.Zero(t, m.GetLeaderID())
	m.exchange(Envelope{Kind: KindVoteResponse, From: 3, Term: 2})
	require.EqualValues(t, 1, m.GetLeaderID())
}
