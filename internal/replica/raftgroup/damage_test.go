package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/milvale/sidelog/internal/pb"
)

// placeholderStorage answers every read as storage.Entries answers that of a damaged entry of term 2.
type placeholderStorage struct{ *raft.MemoryStorage }

func (placeholderStorage) Entries(low, _, _ uint64) ([]*raftpb.Entry, error) {
	return makePlaceholders(low, 2), nil
}

func makePlaceholders(index, term uint64) []*raftpb.Entry {
	return []*raftpb.Entry{{Index: &index, Term: &term, Type: placeholderType.Enum()}}
}

// startDamagedLibraryNode returns a follower whose uncommitted entries at indexes 2 and 3 are damaged.
func startDamagedLibraryNode(t *testing.T) *libraryNode {
	storage := makeLibraryStorage(t, 1, 2, 3)
	require.NoError(t, storage.Append(makeEntries(2, 2, 2)))
	node, err := raft.NewRawNode(makeLibraryConfig(placeholderStorage{storage}))
	require.NoError(t, err)
	return &libraryNode{RawNode: node, t: t, storage: storage}
}

func TestContractCommittedPlaceholderPreventsACampaign(t *testing.T) {
	n := startDamagedLibraryNode(t)
	n.receive(Envelope{Kind: KindHeartbeat, From: 2, Term: 2, Commit: 2})
	require.NoError(t, n.Campaign())
	require.Equal(t, raft.StateFollower, n.BasicStatus().RaftState)
}

// hasPlaceholder checks only an append's first entry, and updateLog would store a placeholder.
func TestContractPlaceholderStartsItsAppendAndIsNeverStored(t *testing.T) {
	n := startDamagedLibraryNode(t)
	require.NoError(t, n.Campaign())
	n.drainReady()
	n.exchange(Envelope{Kind: KindPreVoteResponse, From: 2, Term: 3})
	n.exchange(Envelope{Kind: KindVoteResponse, From: 2, Term: 3})
	sent := n.exchange(Envelope{Kind: KindAppendResponse, From: 3, Term: 3, Index: 3, Reject: true, RejectHint: 1, LogTerm: 1})
	require.Len(t, sent, 1)
	require.True(t, hasPlaceholder(sent[0].Entries))
	n.exchange(Envelope{Kind: KindAppendResponse, From: 2, Term: 3, Index: 4})
	require.EqualValues(t, 4, n.BasicStatus().Applied)
	stored, err := n.storage.Entries(2, 5, maxMessageBytes)
	require.NoError(t, err)
	for _, entry := range stored {
		require.Equal(t, raftpb.EntryNormal, entry.GetType())
	}
}

func TestRaiseCommitKeepsTheLeaderAndSendsNothing(t *testing.T) {
	m := startFollower(t)
	m.RaiseCommit(2)
	require.Empty(t, m.drainReady())
	require.Equal(t, []uint64{2, 2}, []uint64{m.appliedIndex, m.GetLeaderID()})
	m.ForgetLeader()
	m.drainReady()
	m.RaiseCommit(3)
	require.Empty(t, m.drainReady())
	require.Equal(t, []uint64{3, 0, 2}, []uint64{m.appliedIndex, m.GetLeaderID(), m.GetTerm()})
}

func TestRestartKeepsTheVoteAndTheLog(t *testing.T) {
	m := startFollower(t)
	m.ForgetLeader()
	isGranted := func(from, term, lastIndex uint64) bool {
		return !m.exchange(Envelope{Kind: KindVote, From: from, Term: term, Index: lastIndex, LogTerm: 2})[0].Reject
	}
	require.True(t, isGranted(3, 3, 3))
	m.EnterTerm(3)
	m.Restart(&pb.Descriptor{Members: []*pb.Member{{ReplicaId: 1}, {ReplicaId: 2}, {ReplicaId: 3}}, NextReplicaId: 4}, 1)
	require.Equal(t, []bool{false, false, true}, []bool{isGranted(2, 3, 3), isGranted(2, 4, 2), isGranted(2, 5, 3)})
}
