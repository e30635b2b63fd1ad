package raftgroup

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

const testGroupID = 2

func makeEntries(firstIndex uint64, terms ...uint64) (entries []logstore.RaftEntry) {
	for i, term := range terms {
		entries = append(entries, logstore.RaftEntry{Index: firstIndex + uint64(i), Term: term})
	}
	return entries
}

// makeDescriptor returns a first configuration whose voters have the IDs from 1 on.
func makeDescriptor(voterCount int) *pb.Descriptor {
	descriptor := &pb.Descriptor{Index: 1, NextReplicaId: 1}
	for ; len(descriptor.Members) < voterCount; descriptor.NextReplicaId++ {
		descriptor.Members = append(descriptor.Members, &pb.Member{ReplicaId: descriptor.NextReplicaId})
	}
	return descriptor
}

// testMember is replica 1, by default of three voters, and its own Owner. Its log starts after index 1 of term 1.
type testMember struct {
	Group
	t                *testing.T
	sent             []Envelope
	submitted        []*logstore.Write
	appliedIndex     uint64
	damagedReadCount int
	readIndexes      []uint64
	logText          bytes.Buffer
}

func (m *testMember) Send(e *Envelope) {
	copied := *e
	copied.Entries, copied.Context = append([]logstore.RaftEntry(nil), e.Entries...), slices.Clone(e.Context)
	m.sent = append(m.sent, copied)
}

func (m *testMember) Submit(write *logstore.Write)     { m.submitted = append(m.submitted, write) }
func (m *testMember) MarkDirty()                       {}
func (m *testMember) UpdateRole(bool)                  {}
func (m *testMember) ApplyEntries(_, lastIndex uint64) { m.appliedIndex = lastIndex }
func (m *testMember) ConfirmRead(_, index uint64)      { m.readIndexes = append(m.readIndexes, index) }
func (m *testMember) MakeSnapshot() []byte             { return nil }
func (m *testMember) CanCampaign() bool                { return true }

func (m *testMember) RestoreSnapshot(data []byte) {
	m.log.Restore(logstore.NewPosition(decodeTestSnapshot(m.t, data).Base), &pb.Checkpoint{})
}

func (m *testMember) CheckStorage(err error) {
	if err != nil {
		panic(err)
	}
}

func (m *testMember) CheckRead(err error) bool {
	if errors.Is(err, logstore.ErrDamaged) {
		m.damagedReadCount++
		return false
	}
	m.CheckStorage(err)
	return true
}

func startMember(t *testing.T) *testMember {
	return startMemberOf(t, makeDescriptor(3), new(logstore.Store))
}

// startMemberOf reads store, which need not be open, only for evicted entries. It never writes to it.
func startMemberOf(t *testing.T, descriptor *pb.Descriptor, store *logstore.Store) *testMember {
	m := &testMember{t: t, appliedIndex: 1}
	log := store.NewLog(2, 1)
	log.Restore(logstore.Position{Index: 1, Term: 1}, &pb.Checkpoint{})
	log.SetHardState(1, 0, 1)
	m.Init(&Shared{Logger: slog.New(slog.NewTextHandler(&m.logText, nil))}, m, log, descriptor, 1)
	t.Cleanup(func() { require.Empty(t, m.logText.String()) })
	return m
}

// startFollower returns a follower of replica 2 in term 2, with uncommitted entries at indexes 2 and 3.
func startFollower(t *testing.T) *testMember {
	m := startMember(t)
	m.exchange(Envelope{Kind: KindAppend, From: 2, Term: 2, Index: 1, LogTerm: 1, Entries: makeEntries(2, 2, 2)})
	return m
}

// startLeader returns the leader of term 2. Index 2 is committed with replica 2; replica 3 has not answered.
func startLeader(t *testing.T) *testMember {
	m := startMember(t)
	m.Campaign()
	m.exchange(Envelope{Kind: KindPreVoteResponse, From: 2, Term: 2})
	m.exchange(Envelope{Kind: KindVoteResponse, From: 2, Term: 2})
	m.exchange(Envelope{Kind: KindAppendResponse, From: 2, Term: 2, Index: 2})
	require.EqualValues(t, 2, m.appliedIndex)
	return m
}

func (m *testMember) receive(e Envelope) {
	e.GroupID, e.To = 2, 1
	m.Receive(&e)
}

func (m *testMember) exchange(e Envelope) []Envelope {
	m.receive(e)
	return m.drainReady()
}

// drainReady completes every write, and returns what was sent since the last call.
func (m *testMember) drainReady() (sent []Envelope) {
	for m.HandleReady() || len(m.submitted) > 0 {
		if len(m.submitted) > 0 {
			write := m.submitted[0]
			m.submitted = m.submitted[1:]
			m.CompleteWrite(write)
		}
	}
	sent, m.sent = m.sent, nil
	return sent
}

func TestKeepaliveAndAnnouncementStopAtTheMatchIndex(t *testing.T) {
	m := startLeader(t)
	m.SendKeepalive(2)
	m.SendKeepalive(3)
	require.Equal(t, []bool{true, false, false}, []bool{m.AnnounceCommit(2), m.AnnounceCommit(2), m.AnnounceCommit(3)})
	require.Equal(t, []Envelope{
		{GroupID: 2, Kind: KindKeepalive, From: 1, To: 2, Term: 2, Commit: 2, SenderCommit: 2, TruncatedIndex: 1},
		{GroupID: 2, Kind: KindKeepalive, From: 1, To: 3, Term: 2, Commit: 0, SenderCommit: 2, TruncatedIndex: 1},
		{GroupID: 2, Kind: KindCommit, From: 1, To: 2, Term: 2, Commit: 2, SenderCommit: 2},
	}, m.drainReady())
}

func TestEnvelopeThatViolatesARuleIsDroppedAndLogged(t *testing.T) {
	m := startFollower(t)
	m.send(m.prepareEnvelope(KindKeepalive, 3))
	require.Empty(t, m.drainReady())
	require.Contains(t, m.logText.String(), "(I10)\" group_id=2 kind=Keepalive from=1 to=3 term=2")
	m.logText.Reset()
}

func TestUnlimitedKeepaliveCommitsOnlyEntriesThatTheLeaderHas(t *testing.T) {
	m := startFollower(t)
	require.Empty(t, m.exchange(Envelope{Kind: KindKeepalive, From: 2, Term: 2, Commit: 9}))
	require.EqualValues(t, 3, m.appliedIndex, "the log is shorter, but all of it came from that leader")
	for _, commit := range []uint64{3, 9} {
		m = startFollower(t)
		require.Empty(t, m.exchange(Envelope{Kind: KindKeepalive, From: 3, Term: 3, Commit: commit}))
		require.EqualValues(t, 3, m.GetLeaderID())
		require.EqualValues(t, 1, m.GetCommit(), "the new leader may have other entries")
	}
}

func TestHeartbeatBeyondTheLogReportsLostEntries(t *testing.T) {
	m := startFollower(t)
	require.NotPanics(t, func() { m.receive(Envelope{Kind: KindHeartbeat, From: 3, Term: 1, Commit: 4}) }, "a former leader is ignored")
	defer func() {
		err, _ := recover().(error)
		require.ErrorIs(t, err, logstore.ErrDamaged)
		require.ErrorContains(t, err, "acknowledged index 4, but its log ends at index 3")
	}()
	m.receive(Envelope{Kind: KindHeartbeat, From: 2, Term: 2, Commit: 4})
}

// With the term of an overwritten entry, LearnCommit would commit that entry on the pre-vote's receiver.
func TestPreVoteWaitsForAndNamesTheCommittedEntryThatHasJustArrived(t *testing.T) {
	m := startFollower(t)
	m.receive(Envelope{Kind: KindAppend, From: 3, Term: 3, Index: 1, LogTerm: 1, Commit: 3, Entries: makeEntries(2, 3, 3)})
	m.Campaign()
	require.Len(t, m.drainReady(), 1, "only the acknowledgement, because the committed entries were not applied")
	m.Campaign()
	preVote := m.drainReady()[0]
	require.Equal(t, KindPreVote, preVote.Kind)
	require.Equal(t, []uint64{3, 3}, []uint64{preVote.SenderCommit, preVote.SenderCommitTerm})
}

func TestCommitIndexIsLearnedOnlyForAMatchingEntryAndWithTheSendersTerm(t *testing.T) {
	m := startFollower(t)
	preVote := &Envelope{Kind: KindPreVote, From: 3, To: 1, Term: 6, SenderCommit: 3, SenderCommitTerm: 2}
	require.False(t, m.LearnCommit(preVote), "it has a leader")
	m.ForgetLeader()
	m.drainReady()
	require.False(t, m.LearnCommit(&Envelope{Kind: KindPreVote, From: 3, To: 1, Term: 6, SenderCommit: 3, SenderCommitTerm: 4}))
	require.True(t, m.LearnCommit(preVote))
	require.Empty(t, m.drainReady())
	require.Equal(t, []uint64{3, 0}, []uint64{m.appliedIndex, m.GetLeaderID()})
	// In term 2, it would acknowledge index 3 to this leader, whose entry there is another.
	sent := m.exchange(Envelope{Kind: KindAppend, From: 2, Term: 4, Index: 2, LogTerm: 2, Entries: makeEntries(3, 4)})
	require.Equal(t, []Envelope{{GroupID: 2, Kind: KindAppendResponse, From: 1, To: 2, Term: 5, SenderCommit: 3}}, sent)
}

func TestCommitIndexIsNotLearnedForAnEntryThatWasOverwrittenInTheSameTurn(t *testing.T) {
	m := startFollower(t)
	m.receive(Envelope{Kind: KindAppend, From: 2, Term: 3, Index: 2, LogTerm: 2, Entries: makeEntries(3, 3)})
	m.ForgetLeader() // A member with a leader learns nothing.
	require.False(t, m.LearnCommit(&Envelope{Kind: KindPreVote, From: 3, To: 1, Term: 6, SenderCommit: 3, SenderCommitTerm: 2}))
}

func TestIdleGroupAllocatesNothing(t *testing.T) {
	leader, follower := startLeader(t), startFollower(t)
	var frame []byte
	var decoder Decoder
	require.Zero(t, testing.AllocsPerRun(100, func() {
		leader.SendKeepalive(3)
		e := &leader.sent[0]
		e.From, e.To = 2, 1
		frame, leader.sent = e.AppendTo(frame[:0]), leader.sent[:0]
		received, _, _ := decoder.Decode(frame)
		follower.Receive(received)
	}))
}
