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
				indexes = append(indexes, entry.Index)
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

// After a restart no entry is in memory. The owner reads only applied ones.
func TestUnappliedEntriesAreNeverWithheld(t *testing.T) {
	m := startFollower(t)
	m.exchange(Envelope{Kind: KindHeartbeat, From: 2, Term: 2, Commit: 2})
	m.log.Evict(3)
	require.EqualValues(t, 2, m.GetLastEvictedIndex())
}

func TestUnacknowledgedAppendsAreBounded(t *testing.T) {
	for name, test := range map[string]struct{ entryBytes, expectedCount int }{
		"by number": {1, 256},
		"by size":   {1 << 20, 8},
	} {
		t.Run(name, func(t *testing.T) {
			m := startLeader(t)
			m.exchange(Envelope{Kind: KindAppendResponse, From: 3, Term: 2, Index: 2})
			entry := &pb.Entry{Batches: []*pb.Batch{{Records: make([]byte, test.entryBytes)}}}
			sentCount := 0
			for range 2 * test.expectedCount {
				require.NoError(t, m.Propose(entry))
				sentCount += len(listSentIndexes(m.drainReady()))
			}
			require.Equal(t, test.expectedCount, sentCount)
			sentIndex := uint64(2 + sentCount)

			// The responses may have been lost, so an empty append asks again.
			sent := m.exchange(Envelope{Kind: KindHeartbeatResponse, From: 3, Term: 2})
			require.Equal(t, []Envelope{{GroupID: testGroupID, Kind: KindAppend, From: 1, To: 3, Term: 2, Index: sentIndex, LogTerm: 2, Commit: 2, SenderCommit: 2}}, sent)
			require.Empty(t, m.exchange(Envelope{Kind: KindAppendResponse, From: 3, Term: 2, Index: 3}))
			sent = m.exchange(Envelope{Kind: KindAppendResponse, From: 3, Term: 2, Index: 2 + uint64(sentCount)/windowPartCount})
			require.Equal(t, sentIndex+1, listSentIndexes(sent)[0])
		})
	}
}

func TestProposalsOfOneTurnShareAnAppend(t *testing.T) {
	m := startLeader(t)
	for range 3 {
		require.NoError(t, m.Propose(&pb.Entry{}))
	}
	sent := m.drainReady()
	require.Len(t, sent, 1, "replica 3 has not answered its probe")
	require.Len(t, sent[0].Entries, 3)
	require.Empty(t, m.exchange(Envelope{Kind: KindAppendResponse, From: 2, Term: 2, Index: 5}), "a commit index alone causes no append")
}

func TestResponseBeyondWhatWasSentIsIgnored(t *testing.T) {
	m := startLeader(t)
	for id := uint64(2); id <= 3; id++ {
		m.exchange(Envelope{Kind: KindAppendResponse, From: id, Term: 2, Index: 3})
		m.exchange(Envelope{Kind: KindHeartbeatResponse, From: id, Term: 2, Context: []byte{1, 0, 0, 0, 0, 0, 0, 0}})
	}
	require.NoError(t, m.Propose(&pb.Entry{}))
	m.RequestReadIndex(1)
	m.drainReady()
	require.EqualValues(t, 2, m.GetCommit())
	require.Empty(t, m.readIndexes)
}

func TestTransferWaitsForTheWholeLog(t *testing.T) {
	m := startLeader(t)
	m.TransferLeader(3)
	require.Empty(t, m.drainReady())
	require.ErrorIs(t, m.Propose(&pb.Entry{}), errNotAcceptingProposals)
	sent := m.exchange(Envelope{Kind: KindAppendResponse, From: 3, Term: 2, Index: 2})
	require.Equal(t, []Kind{KindCommit, KindTimeoutNow}, []Kind{sent[0].Kind, sent[1].Kind})
}
