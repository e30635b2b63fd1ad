package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// evictingStorage returns no entry below firstReadable, and at most one at a time through lastEvicted.
type evictingStorage struct {
	*raft.MemoryStorage
	firstReadable, lastEvicted uint64
	observeRead                func(low uint64)
}

func (s *evictingStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	s.observeRead(low)
	switch {
	case low < s.firstReadable:
		return nil, nil
	case low <= s.lastEvicted:
		high = low + 1
	}
	return s.MemoryStorage.Entries(low, high, maxBytes)
}

func startEvictingNode(t *testing.T) (*libraryNode, *evictingStorage) {
	storage := &evictingStorage{MemoryStorage: makeLibraryStorage(t, 1, 2, 3), observeRead: func(uint64) {}}
	node, err := raft.NewRawNode(makeLibraryConfig(storage))
	require.NoError(t, err)
	return &libraryNode{RawNode: node, t: t, storage: storage.MemoryStorage}, storage
}

// startEvictingLeader returns the leader of term 3, which has applied and evicted index 4. Replica 3 holds index 1.
func startEvictingLeader(t *testing.T) (*libraryNode, *evictingStorage) {
	n, storage := startEvictingNode(t)
	require.NoError(t, n.Campaign())
	n.drainReady()
	n.exchange(Envelope{Kind: KindPreVoteResponse, From: 2, Term: 3})
	n.exchange(Envelope{Kind: KindVoteResponse, From: 2, Term: 3})
	require.NoError(t, n.Propose(nil))
	require.NoError(t, n.Propose(nil))
	n.drainReady()
	n.exchange(Envelope{Kind: KindAppendResponse, From: 2, Term: 3, Index: 4})
	require.EqualValues(t, 4, n.BasicStatus().Applied)
	storage.firstReadable, storage.lastEvicted = 5, 4
	return n, storage
}

// storage.Entries returns nothing for evicted entries, although the interface promises one entry.
func TestContractEmptyReadSendsOnlyAnEmptyAppendAndSkipsNothing(t *testing.T) {
	n, _ := startEvictingLeader(t)
	// The library must not continue an empty result with this unstable entry.
	require.NoError(t, n.Propose(nil))
	for _, response := range []Envelope{
		{Kind: KindHeartbeatResponse, From: 3, Term: 3},
		{Kind: KindAppendResponse, From: 3, Term: 3, Index: 1},
		{Kind: KindHeartbeatResponse, From: 3, Term: 3},
	} {
		n.receive(response)
	}
	appendCount := 0
	for _, m := range n.drainReady() {
		if m.GetTo() == 3 {
			require.Equal(t, []any{raftpb.MsgApp, uint64(1), 0}, []any{m.GetType(), m.GetIndex(), len(m.Entries)})
			appendCount++
		}
	}
	require.Positive(t, appendCount)
	progress := n.Status().Progress[3]
	require.Equal(t, []any{tracker.StateReplicate, uint64(1), uint64(2), false}, []any{progress.State, progress.Match, progress.Next, progress.MsgAppFlowPaused})
}

// SendEntries offers a part of the entries, and triggers each append with a heartbeat response.
func TestContractHeartbeatResponseSendsAShortReadFromTheNextIndex(t *testing.T) {
	n, storage := startEvictingLeader(t)
	n.exchange(Envelope{Kind: KindAppendResponse, From: 3, Term: 3, Index: 1})
	storage.firstReadable = 0
	require.NoError(t, n.Propose(nil))
	n.drainReady()
	for index := uint64(3); index <= 4; index++ {
		require.NoError(t, n.Propose(nil))
		first := n.findMessage(n.drainReady(), raftpb.MsgApp, 3)
		require.Len(t, first.Entries, 1)
		require.Equal(t, []uint64{index - 1, index}, []uint64{first.GetIndex(), first.Entries[0].GetIndex()})
	}
	rest := n.findMessage(n.exchange(Envelope{Kind: KindHeartbeatResponse, From: 3, Term: 3}), raftpb.MsgApp, 3)
	require.Equal(t, []uint64{4, 3, 1}, []uint64{rest.GetIndex(), uint64(len(rest.Entries)), n.getMatch(3)})
}

// GetLastEvictedIndex relies on this. An empty result would stop applying, or make a campaign panic.
func TestContractApplyingAndCampaigningReadOnlyAfterTheAppliedIndex(t *testing.T) {
	n, storage := startEvictingNode(t)
	var lows []uint64
	storage.observeRead = func(low uint64) { lows = append(lows, low) }
	n.exchange(Envelope{Kind: KindAppend, From: 2, Term: 2, Index: 1, LogTerm: 1, Commit: 3, Entries: makeEntries(2, 2, 2, 2)})
	require.Equal(t, []uint64{2}, lows)
	n.receive(Envelope{Kind: KindHeartbeat, From: 2, Term: 2, Commit: 4})
	require.NoError(t, n.Campaign())
	n.drainReady()
	require.Equal(t, []uint64{2, 4, 4}, lows)
}
