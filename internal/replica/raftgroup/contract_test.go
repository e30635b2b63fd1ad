package raftgroup

import (
	"errors"
	"io"
	"log"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Each test pins one assumption about the library, with the product's configuration and
// none of its other code. If one fails after an upgrade, the code that its comment names is wrong.

// libraryNode is replica 1. Its log starts after index 1, and its hard state has term 2.
type libraryNode struct {
	*raft.RawNode
	t       *testing.T
	storage *raft.MemoryStorage
	reads   []raft.ReadState
}

func makeEntries(firstIndex uint64, terms ...uint64) (entries []*raftpb.Entry) {
	for i, term := range terms {
		entries = append(entries, &raftpb.Entry{Index: new(firstIndex + uint64(i)), Term: new(term), Type: raftpb.EntryNormal.Enum()})
	}
	return entries
}

func makeSnapshot(index, term uint64, voters ...uint64) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &term, ConfState: &raftpb.ConfState{Voters: voters, AutoLeave: new(false)}}}
}

func makeLibraryConfig(storage raft.Storage) *raft.Config {
	return makeConfig(1, storage, &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)})
}

func makeLibraryStorage(t *testing.T, voters ...uint64) *raft.MemoryStorage {
	storage := raft.NewMemoryStorage()
	require.NoError(t, storage.ApplySnapshot(makeSnapshot(1, 1, voters...)))
	require.NoError(t, storage.SetHardState(&raftpb.HardState{Term: new(uint64(2)), Commit: new(uint64(1))}))
	return storage
}

func startLibraryNode(t *testing.T, storage *raft.MemoryStorage) *libraryNode {
	node, err := raft.NewRawNode(makeLibraryConfig(storage))
	require.NoError(t, err)
	return &libraryNode{RawNode: node, t: t, storage: storage}
}

// startLibraryFollower returns a follower of replica 2 in term 2, with uncommitted entries at indexes 2 and 3.
func startLibraryFollower(t *testing.T) *libraryNode {
	n := startLibraryNode(t, makeLibraryStorage(t, 1, 2, 3))
	n.exchange(Envelope{Kind: KindAppend, From: 2, Term: 2, Index: 1, LogTerm: 1, Entries: makeEntries(2, 2, 2)})
	return n
}

// startLibraryCandidate returns a candidate in term 3 whose Ready is pending.
func startLibraryCandidate(t *testing.T) *libraryNode {
	n := startLibraryNode(t, makeLibraryStorage(t, 1, 2, 3))
	require.NoError(t, n.Campaign())
	n.drainReady()
	n.receive(Envelope{Kind: KindPreVoteResponse, From: 2, Term: 3})
	return n
}

// startLibraryLeader returns the leader of term 3. Index 2 is committed with replica 2; replica 3 has not answered.
func startLibraryLeader(t *testing.T) *libraryNode {
	n := startLibraryCandidate(t)
	n.exchange(Envelope{Kind: KindVoteResponse, From: 2, Term: 3})
	n.exchange(Envelope{Kind: KindAppendResponse, From: 2, Term: 3, Index: 2})
	require.EqualValues(t, 2, n.getCommit())
	return n
}

func (n *libraryNode) receive(e Envelope) {
	e.To = 1
	require.NoError(n.t, n.Step(new(Shared).makeMessage(&e)))
}

func (n *libraryNode) exchange(e Envelope) []*raftpb.Message {
	n.receive(e)
	return n.drainReady()
}

// drainReady completes every write at once, applies no membership change, and returns the messages for peers.
func (n *libraryNode) drainReady() (sent []*raftpb.Message) {
	for n.HasReady() {
		ready := n.Ready()
		n.reads = append(n.reads, ready.ReadStates...)
		for _, m := range ready.Messages {
			if !raft.IsLocalMsgTarget(m.GetTo()) {
				sent = append(sent, m)
			} else if m.GetType() == raftpb.MsgStorageAppend {
				if m.Snapshot != nil {
					require.NoError(n.t, n.storage.ApplySnapshot(m.Snapshot))
				}
				require.NoError(n.t, n.storage.Append(m.Entries))
			}
			for _, response := range m.Responses {
				if response.GetTo() == 1 {
					require.NoError(n.t, n.Step(response))
				} else {
					sent = append(sent, response)
				}
			}
		}
	}
	return sent
}

func (n *libraryNode) getCommit() uint64                { return n.BasicStatus().GetCommit() }
func (n *libraryNode) getMatch(replicaID uint64) uint64 { return n.Status().Progress[replicaID].Match }

func (n *libraryNode) getLastIndex() uint64 {
	index, err := n.storage.LastIndex()
	require.NoError(n.t, err)
	return index
}

func (n *libraryNode) findMessage(messages []*raftpb.Message, messageType raftpb.MessageType, to uint64) *raftpb.Message {
	n.t.Helper()
	position := slices.IndexFunc(messages, func(m *raftpb.Message) bool { return m.GetType() == messageType && m.GetTo() == to })
	require.GreaterOrEqual(n.t, position, 0, "no %s to %d in %v", messageType, to, messages)
	return messages[position]
}

func listTypes(messages []*raftpb.Message) (types []raftpb.MessageType) {
	for _, m := range messages {
		types = append(types, m.GetType())
	}
	return types
}

// Group.Propose reuses its buffer.
func TestContractProposalIsCopied(t *testing.T) {
	n, data := startLibraryLeader(t), []byte("first")
	require.NoError(t, n.Propose(data))
	copy(data, "other")
	require.Equal(t, "first", string(n.findMessage(n.drainReady(), raftpb.MsgApp, 2).Entries[0].Data))
	stored, err := n.storage.Entries(3, 4, maxMessageBytes)
	require.NoError(t, err)
	require.Equal(t, "first", string(stored[0].Data))
}

// Shared.makeMessage reuses the message, and its type and reject flag.
func TestContractStepRetainsNeitherMessageNorTypeNorRejectFlag(t *testing.T) {
	for kind := KindAppend; kind <= KindTimeoutNow; kind++ {
		for _, start := range []func(*testing.T) *libraryNode{startLibraryFollower, startLibraryCandidate, startLibraryLeader} {
			for term := uint64(1); term <= 4; term++ {
				getOutput := func(isReused bool) []*raftpb.Message {
					n, shared := start(t), &Shared{}
					require.NoError(t, n.Step(shared.makeMessage(&Envelope{Kind: kind, From: 3, To: 1, Term: term, Index: 1, LogTerm: 1})))
					if isReused {
						shared.makeMessage(&Envelope{Kind: KindResume, Reject: true})
					}
					return n.drainReady()
				}
				require.Equal(t, getOutput(false), getOutput(true), "%s in term %d", kind, term)
			}
		}
	}
}

// HandleReady holds vote requests, and lets a leader's appends go ahead of its write.
func TestContractVoteRequestsAndAppendsDoNotWaitForTheWrite(t *testing.T) {
	n := startLibraryCandidate(t)
	require.Equal(t, []raftpb.MessageType{raftpb.MsgVote, raftpb.MsgVote, raftpb.MsgStorageAppend}, listTypes(n.Ready().Messages))
	n = startLibraryLeader(t)
	require.NoError(t, n.Propose(nil))
	require.Equal(t, []raftpb.MessageType{raftpb.MsgApp, raftpb.MsgStorageAppend}, listTypes(n.Ready().Messages))
}

// HandleReady holds nothing else itself.
func TestContractVotesAndAcknowledgementsWaitForTheWrite(t *testing.T) {
	for expected, e := range map[raftpb.MessageType]Envelope{
		raftpb.MsgAppResp:  {Kind: KindAppend, From: 2, Term: 2, Index: 3, LogTerm: 2},
		raftpb.MsgVoteResp: {Kind: KindVote, From: 3, Term: 3, Index: 3, LogTerm: 2},
	} {
		n := startLibraryFollower(t)
		require.NoError(t, n.ForgetLeader())
		n.receive(e)
		messages := n.Ready().Messages
		require.Equal(t, []raftpb.MessageType{raftpb.MsgStorageAppend}, listTypes(messages))
		require.False(t, n.findMessage(messages[0].Responses, expected, e.From).GetReject())
	}
}

// A leader counts itself only for durable entries, and Owner.ApplyEntries gets only those.
func TestContractOnlyDurableEntriesAreCountedAndApplied(t *testing.T) {
	n := startLibraryLeader(t)
	require.NoError(t, n.Propose(nil))
	n.Ready()
	n.receive(Envelope{Kind: KindAppendResponse, From: 2, Term: 3, Index: 3})
	require.EqualValues(t, 2, n.getCommit())
	n.receive(Envelope{Kind: KindAppendResponse, From: 3, Term: 3, Index: 3})
	require.EqualValues(t, 3, n.getCommit())
	require.NotContains(t, listTypes(n.Ready().Messages), raftpb.MsgStorageApply)
}

// HandleReady stores a commit index before it applies anything that the index covers.
func TestContractReadyEndsWithOneAppendAndOneApply(t *testing.T) {
	n := startLibraryFollower(t)
	n.receive(Envelope{Kind: KindAppend, From: 2, Term: 2, Index: 3, LogTerm: 2, Commit: 2, Entries: makeEntries(4, 2)})
	n.receive(Envelope{Kind: KindAppend, From: 2, Term: 2, Index: 4, LogTerm: 2, Commit: 3, Entries: makeEntries(5, 2)})
	n.receive(Envelope{Kind: KindHeartbeat, From: 2, Term: 2})
	// The heartbeat's response does not wait, so only the owner can notice a stalled disk.
	require.Equal(t, []raftpb.MessageType{raftpb.MsgHeartbeatResp, raftpb.MsgStorageAppend, raftpb.MsgStorageApply}, listTypes(n.Ready().Messages))
}

// The log raises its stored commit index to the checkpoint's when it is loaded.
func TestContractAppliedIndexAboveCommitPanics(t *testing.T) {
	storage := makeLibraryStorage(t, 1, 2, 3)
	require.NoError(t, storage.Append(makeEntries(2, 2)))
	config := makeLibraryConfig(storage)
	config.Applied = 2
	require.Panics(t, func() { _, _ = raft.NewRawNode(config) })
}

type failingStorage struct{ *raft.MemoryStorage }

func (failingStorage) Entries(_, _, _ uint64) ([]*raftpb.Entry, error) { return nil, errors.New("EIO") }

// storage.Entries reports a failure through Owner.CheckStorage instead.
func TestContractStorageErrorPanics(t *testing.T) {
	storage := makeLibraryStorage(t, 1, 2, 3)
	require.NoError(t, storage.Append(makeEntries(2, 2)))
	node, err := raft.NewRawNode(makeLibraryConfig(failingStorage{storage}))
	require.NoError(t, err)
	n := &libraryNode{RawNode: node, t: t}
	n.receive(Envelope{Kind: KindHeartbeat, From: 2, Term: 2, Commit: 2})
	require.PanicsWithError(t, "EIO", func() { n.Ready() })
}

// getCommitFor and receiveCommit each limit the index.
func TestContractFollowerTrustsTheCommitIndexOfAHeartbeat(t *testing.T) {
	n := startLibraryFollower(t)
	n.receive(Envelope{Kind: KindHeartbeat, From: 3, Term: 5, Commit: 3})
	require.EqualValues(t, 3, n.getCommit(), "the entries of term 2 were never compared with the leader's")
	require.Panics(t, func() { n.receive(Envelope{Kind: KindHeartbeat, From: 3, Term: 5, Commit: 4}) })
}

// A keepalive imitates this heartbeat, and receiveCommit takes one beyond the log as proof of lost entries.
func TestContractHeartbeatCommitIsLimitedToTheMatchIndex(t *testing.T) {
	n := startLibraryLeader(t)
	n.Tick()
	sent := n.drainReady()
	require.EqualValues(t, 2, n.findMessage(sent, raftpb.MsgHeartbeat, 2).GetCommit())
	require.Zero(t, n.findMessage(sent, raftpb.MsgHeartbeat, 3).GetCommit())
}

// GetMatch may be called while Group.term is behind the library's.
func TestContractMatchIndexRisesOnlyByAcknowledgementAndEndsWithTheLeadership(t *testing.T) {
	n := startLibraryLeader(t)
	n.exchange(Envelope{Kind: KindHeartbeatResponse, From: 3, Term: 3, Index: 2})
	n.exchange(Envelope{Kind: KindAppendResponse, From: 3, Term: 2, Index: 2})
	for _, from := range []uint64{2, 3} {
		n.exchange(Envelope{Kind: KindAppendResponse, From: from, Term: 3, Index: 2, Reject: true})
	}
	g := &Group{node: n.RawNode}
	require.Equal(t, []uint64{2, 0}, []uint64{g.GetMatch(2), g.GetMatch(3)})
	n.receive(Envelope{Kind: KindHeartbeat, From: 3, Term: 4})
	require.Zero(t, g.GetMatch(2))
}

// sendMessage recognises the responses to discard by their context.
func TestContractHeartbeatResponseRepeatsTheContext(t *testing.T) {
	n := startLibraryFollower(t)
	sent := n.exchange(Envelope{Kind: KindHeartbeat, From: 2, Term: 2, Context: discardedResponseContext})
	require.Equal(t, discardedResponseContext, n.findMessage(sent, raftpb.MsgHeartbeatResp, 2).Context)
}

// So a keepalive deposes a former leader although its response is discarded.
func TestContractHeartbeatOfEarlierTermGetsAnAppendResponse(t *testing.T) {
	n := startLibraryFollower(t)
	sent := n.exchange(Envelope{Kind: KindHeartbeat, From: 3, Term: 1, Commit: 3, Context: discardedResponseContext})
	response := n.findMessage(sent, raftpb.MsgAppResp, 3)
	require.Equal(t, []uint64{2, 0, 1}, []uint64{response.GetTerm(), response.GetIndex(), n.getCommit()})
}

// observeFollower and AnswerAsEmptyLog build responses without a context, and the wire form fixes its size.
func TestContractReadIsConfirmedOnlyByItsOwnContext(t *testing.T) {
	n := startLibraryLeader(t)
	requestRead := func(request string) []byte {
		n.ReadIndex([]byte(request))
		return n.findMessage(n.drainReady(), raftpb.MsgHeartbeat, 2).Context
	}
	first, second := requestRead("first"), requestRead("second")
	require.Len(t, first, readContextBytes)
	n.exchange(Envelope{Kind: KindHeartbeatResponse, From: 2, Term: 3})
	require.Empty(t, n.reads)
	for range 2 {
		n.exchange(Envelope{Kind: KindHeartbeatResponse, From: 2, Term: 3, Context: first})
	}
	require.Equal(t, []raft.ReadState{{Index: 2, RequestCtx: []byte("first")}}, n.reads)
	n.exchange(Envelope{Kind: KindHeartbeatResponse, From: 2, Term: 3, Context: second})
	require.Len(t, n.reads, 2)
}

// RequestReadIndex requires an applied entry of the leader's term.
func TestContractOnlyVoterAnswersReadBeforeItHasCommitted(t *testing.T) {
	storage := makeLibraryStorage(t, 1)
	require.NoError(t, storage.Append(makeEntries(2, 2)))
	n := startLibraryNode(t, storage)
	require.NoError(t, n.Campaign())
	for n.BasicStatus().RaftState != raft.StateLeader {
		require.NoError(t, n.Step(n.Ready().Messages[0].Responses[0]))
	}
	n.ReadIndex([]byte("read"))
	require.Equal(t, []raft.ReadState{{Index: 1, RequestCtx: []byte("read")}}, n.Ready().ReadStates)
}

// The owner fails its reads when it steps down, and sendMessage drops what has no kind.
func TestContractFormerLeaderForgetsReadsAndForwardsNewRequests(t *testing.T) {
	n := startLibraryLeader(t)
	n.ReadIndex([]byte("before"))
	n.exchange(Envelope{Kind: KindHeartbeat, From: 3, Term: 4})
	n.ReadIndex([]byte("after"))
	n.TransferLeader(2)
	require.ErrorIs(t, n.Propose(nil), raft.ErrProposalDropped)
	require.Equal(t, []raftpb.MessageType{raftpb.MsgReadIndex, raftpb.MsgTransferLeader}, listTypes(n.drainReady()))
	require.Empty(t, n.reads)
}

// Group.Tick skips followers.
func TestContractFollowerIgnoresVoteRequestsUntilItForgetsItsLeader(t *testing.T) {
	n, request := startLibraryFollower(t), Envelope{Kind: KindPreVote, From: 3, Term: 3, Index: 3, LogTerm: 2}
	require.Empty(t, n.exchange(request))
	require.NoError(t, n.ForgetLeader())
	require.False(t, n.findMessage(n.exchange(request), raftpb.MsgPreVoteResp, 3).GetReject())
}

// The owner ticks a leader that gets a pre-vote.
func TestContractLeaderDoesNotAnswerAPreVote(t *testing.T) {
	require.Empty(t, startLibraryLeader(t).exchange(Envelope{Kind: KindPreVote, From: 3, Term: 4, Index: 2, LogTerm: 3}))
}

// LearnCommit must not let a member vote twice.
func TestContractHeartbeatAndForgetLeaderKeepTheVoteOfTheTerm(t *testing.T) {
	n := startLibraryCandidate(t)
	n.exchange(Envelope{Kind: KindHeartbeat, From: 2, Term: 3})
	require.NoError(t, n.ForgetLeader())
	require.Equal(t, raft.SoftState{RaftState: raft.StateFollower}, n.BasicStatus().SoftState)
	require.True(t, n.findMessage(n.exchange(Envelope{Kind: KindVote, From: 3, Term: 3, Index: 9, LogTerm: 2}), raftpb.MsgVoteResp, 3).GetReject())
}

// Envelope.CutEntries keeps the commit index.
func TestContractAppendCommitsOnlyThroughItsLastEntry(t *testing.T) {
	n := startLibraryFollower(t)
	sent := n.exchange(Envelope{Kind: KindAppend, From: 3, Term: 5, Index: 1, LogTerm: 1, Commit: 9, Entries: makeEntries(2, 2)})
	require.EqualValues(t, 2, n.findMessage(sent, raftpb.MsgAppResp, 3).GetIndex())
	require.EqualValues(t, 2, n.getCommit())
}

// The owner does not look for the payloads of these appends (I4).
func TestContractAppendOfEarlierTermOrBelowCommitStoresNothing(t *testing.T) {
	n := startLibraryFollower(t)
	n.exchange(Envelope{Kind: KindHeartbeat, From: 2, Term: 3, Commit: 3})
	n.exchange(Envelope{Kind: KindAppend, From: 3, Term: 2, Index: 3, LogTerm: 2, Entries: makeEntries(4, 2)})
	n.exchange(Envelope{Kind: KindAppend, From: 2, Term: 3, Index: 2, LogTerm: 2, Entries: makeEntries(3, 2, 3)})
	require.EqualValues(t, 3, n.getLastIndex())
}

// sendMessage drops these appends.
func TestContractLostEmptyAppendsPauseNothing(t *testing.T) {
	n := startLibraryLeader(t)
	for index := uint64(3); index < 3+2*maxInflightMessages; index++ {
		require.NoError(t, n.Propose(nil))
		require.Len(t, n.findMessage(n.drainReady(), raftpb.MsgApp, 2).Entries, 1)
		announcement := n.findMessage(n.exchange(Envelope{Kind: KindAppendResponse, From: 2, Term: 3, Index: index}), raftpb.MsgApp, 2)
		require.Equal(t, index, announcement.GetCommit())
		require.Empty(t, announcement.Entries)
	}
}

// queueResponse drops all acknowledgements of one sync but the last.
func TestContractLastAcknowledgementCommitsAndFreesAllEarlierAppends(t *testing.T) {
	n := startLibraryLeader(t)
	for range maxInflightMessages {
		require.NoError(t, n.Propose(nil))
		n.drainReady()
	}
	require.True(t, n.Status().Progress[2].Inflights.Full())
	n.exchange(Envelope{Kind: KindAppendResponse, From: 2, Term: 3, Index: n.getLastIndex()})
	require.Equal(t, n.getLastIndex(), n.getCommit())
	require.Zero(t, n.Status().Progress[2].Inflights.Count())
}

// observeFollower handles a KindResume this way.
func TestContractUnreachableReportAndHeartbeatResponseResendFromTheMatchIndex(t *testing.T) {
	n := startLibraryLeader(t)
	for range 2 {
		require.NoError(t, n.Propose(nil))
	}
	n.drainReady()
	n.ReportUnreachable(2)
	resent := n.findMessage(n.exchange(Envelope{Kind: KindHeartbeatResponse, From: 2, Term: 3}), raftpb.MsgApp, 2)
	require.Equal(t, []uint64{2, 2, 2}, []uint64{resent.GetIndex(), uint64(len(resent.Entries)), n.getMatch(2)})
}

// AnswerAsEmptyLog rejects without a hint, and sendMessage reports each snapshot as finished at once.
func TestContractRejectionRepeatsASnapshotThatWasReportedAsFinished(t *testing.T) {
	n := startLibraryLeader(t)
	rejection := Envelope{Kind: KindAppendResponse, From: 3, Term: 3, Index: 1, Reject: true}
	for range 2 {
		n.findMessage(n.exchange(rejection), raftpb.MsgSnap, 3)
		n.ReportSnapshot(3, raft.SnapshotFinish)
		require.Zero(t, n.getMatch(3))
		probe := n.findMessage(n.exchange(Envelope{Kind: KindHeartbeatResponse, From: 3, Term: 3}), raftpb.MsgApp, 3)
		require.Equal(t, rejection.Index, probe.GetIndex())
	}
}

// Group.StepDown.
func TestContractOwnResponseOfLaterTermEndsTheLeadership(t *testing.T) {
	n := startLibraryLeader(t)
	require.Empty(t, n.exchange(Envelope{Kind: KindAppendResponse, From: 1, Term: 4, Reject: true}))
	status := n.BasicStatus()
	require.Equal(t, raft.SoftState{RaftState: raft.StateFollower}, status.SoftState)
	require.Equal(t, []uint64{4, 0}, []uint64{status.GetTerm(), status.GetVote()})
}

// Group.Propose and Group.IsTransferring.
func TestContractTransferRefusesProposalsUntilItsTimeout(t *testing.T) {
	n := startLibraryLeader(t)
	n.TransferLeader(3)
	for range checkQuorumTicks {
		require.ErrorIs(t, n.Propose(nil), raft.ErrProposalDropped)
		n.Tick()
	}
	require.Zero(t, n.BasicStatus().LeadTransferee)
	require.NoError(t, n.Propose(nil))
}

// Group.ProposeMembership allows one change at a time.
func TestContractMembershipChangesAtApplyAndASecondChangeBecomesEmpty(t *testing.T) {
	n, change := startLibraryLeader(t), &raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(uint64(3))}
	for range 2 {
		require.NoError(t, n.ProposeConfChange(change))
	}
	n.drainReady()
	entries, err := n.storage.Entries(3, 5, maxMessageBytes)
	require.NoError(t, err)
	require.Equal(t, []raftpb.EntryType{raftpb.EntryConfChange, raftpb.EntryNormal}, []raftpb.EntryType{entries[0].GetType(), entries[1].GetType()})
	require.Empty(t, n.Status().Config.Learners)
	// The change demotes a voter, and makeConfState relies on its repetition changing nothing.
	for range 2 {
		confState := n.ApplyConfChange(change)
		require.Equal(t, [][]uint64{{1, 2}, {3}}, [][]uint64{confState.Voters, confState.Learners})
	}
}

// makeConfState lists the receiver, and ReceiveSnapshot needs the configuration of the snapshot's index.
func TestContractSnapshotReplacesTheConfigurationOnlyIfItListsTheReceiver(t *testing.T) {
	n := startLibraryFollower(t)
	for _, step := range []struct {
		voters                    []uint64
		lastIndex, expectedVoters uint64
	}{{[]uint64{2, 3, 4, 5}, 3, 3}, {[]uint64{1, 2, 3, 4, 5}, 9, 5}} {
		m := new(Shared).makeMessage(&Envelope{Kind: KindSnapshot, From: 2, To: 1, Term: 2})
		m.Snapshot = makeSnapshot(9, 2, step.voters...)
		require.NoError(t, n.Step(m))
		n.drainReady()
		require.Equal(t, step.lastIndex, n.getLastIndex())
		require.Len(t, n.Status().Config.Voters[0], int(step.expectedVoters))
	}
}
