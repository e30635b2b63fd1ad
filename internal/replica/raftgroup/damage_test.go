package raftgroup

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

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
	m.Restart(makeDescriptor(3), 1)
	require.Equal(t, []bool{false, false, true}, []bool{isGranted(2, 3, 3), isGranted(2, 4, 2), isGranted(2, 5, 3)})
}

func TestLeaderReadsADamagedEntryOncePerHeartbeatAndSendsItAfterItsRepair(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	files, err := sidestore.Open(sidestore.Config{FS: vfs.NewMem(), Directory: "/", Logger: logger})
	require.NoError(t, err)
	defer files.Close()
	store, err := logstore.Open(logstore.Config{FS: files.MainStoreFS(), Directory: "/", Files: files, BootID: 1, Logger: logger})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()

	// The store lacks the uncommitted entries at indexes 2 and 3 until their write is committed below.
	m := startMemberOf(t, makeDescriptor(3), store)
	m.receive(Envelope{Kind: KindAppend, From: 2, Term: 2, Index: 1, LogTerm: 1, Entries: makeEntries(2, 2, 2)})
	m.HandleReady()
	write := m.submitted[0]
	m.drainReady()
	m.log.Evict(3)
	m.Campaign()
	m.exchange(Envelope{Kind: KindPreVoteResponse, From: 2, Term: 3})
	m.exchange(Envelope{Kind: KindVoteResponse, From: 2, Term: 3})

	require.Empty(t, m.exchange(Envelope{Kind: KindAppendResponse, From: 3, Term: 3, Index: 3, Reject: true, RejectHint: 1, LogTerm: 1}))
	m.exchange(Envelope{Kind: KindHeartbeatResponse, From: 2, Term: 3})
	require.Equal(t, 1, m.damagedReadCount)
	heartbeatResponse := Envelope{Kind: KindHeartbeatResponse, From: 3, Term: 3}
	require.Empty(t, m.exchange(heartbeatResponse))
	require.Equal(t, 2, m.damagedReadCount)
	require.NoError(t, store.Commit(write))
	require.Equal(t, []uint64{2, 3, 4}, listSentIndexes(m.exchange(heartbeatResponse)))
}

func TestLeaderIgnoresAnotherLeaderOfItsTerm(t *testing.T) {
	m := startLeader(t)
	require.Empty(t, m.exchange(Envelope{Kind: KindAppend, From: 3, Term: 2, Index: 2, LogTerm: 2, Commit: 3, Entries: makeEntries(3, 2)}))
	require.Equal(t, []uint64{1, 2}, []uint64{m.GetLeaderID(), m.log.GetLast().Index})
}
