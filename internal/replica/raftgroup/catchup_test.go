package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
)

// listSentIndexes returns the indexes of the entries that sent holds for replica 3.
func listSentIndexes(sent []Envelope) (indexes []uint64) {
	for _, e := range sent {
		for _, entry := range e.Entries {
			if e.To == 3 {
				indexes = append(indexes, entry.GetIndex())
			}
		}
	}
	return indexes
}

// startLeaderWithEvictedEntries returns a leader that has evicted index 5 and holds index 6. Replica 3
// holds index 2. The member's store is not open, so any read of it panics.
func startLeaderWithEvictedEntries(t *testing.T) *testMember {
	m := startLeader(t)
	for range 4 {
		require.NoError(t, m.Propose(&pb.Entry{}))
	}
	m.drainReady()
	m.exchange(Envelope{Kind: KindAppendResponse, From: 2, Term: 2, Index: 5})
	m.log.Evict(5)
	require.Empty(t, listSentIndexes(m.exchange(Envelope{Kind: KindAppendResponse, From: 3, Term: 2, Index: 2})))
	require.True(t, m.ConsumeEvictedRead())
	require.Equal(t, Progress{Match: 2, Next: 3, IsReplicating: true}, m.GetProgress(3))
	return m
}

func TestEvictedEntriesAreSentOnlyWhenOfferedAtTheNextIndex(t *testing.T) {
	m := startLeaderWithEvictedEntries(t)
	for _, step := range []struct {
		firstIndex      uint64
		terms, expected []uint64
	}{
		{4, []uint64{2, 2}, nil},
		{2, []uint64{2}, nil},
		{2, []uint64{2, 2}, []uint64{3}},
		{3, []uint64{2, 2, 2}, []uint64{4, 5, 6}},
	} {
		m.SendEntries(3, makeEntries(step.firstIndex, step.terms...))
		require.Equal(t, step.expected, listSentIndexes(m.drainReady()), "%d entries from index %d", len(step.terms), step.firstIndex)
	}
	require.EqualValues(t, 2, m.GetMatch(3))
}

func TestOfferedEntriesAreNotSentAfterTheLeadershipHasEnded(t *testing.T) {
	m := startLeaderWithEvictedEntries(t)
	m.receive(Envelope{Kind: KindHeartbeat, From: 2, Term: 3})
	m.SendEntries(3, makeEntries(3, 2, 2, 2))
	require.Empty(t, listSentIndexes(m.drainReady()))
}

// After a restart no entry is in memory. The library would ask for the unapplied ones for ever.
func TestUnappliedEntriesAreNeverWithheld(t *testing.T) {
	m := startFollower(t)
	m.exchange(Envelope{Kind: KindHeartbeat, From: 2, Term: 2, Commit: 2})
	m.log.Evict(3)
	require.EqualValues(t, 2, m.GetLastEvictedIndex())
}
