package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// fixedSender has entries of term 4 at indexes 5 to 8 and of term 5 at 9 to 12.
type fixedSender struct{}

func (fixedSender) GetTerm(index uint64) (uint64, bool) {
	if index < 5 || index > 12 {
		return 0, false
	}
	return 4 + index/9, true
}

func TestEachRuleRejectsItsViolation(t *testing.T) {
	leader := senderState{id: 1, term: 5, commit: 10, isLeader: true, durable: durableState{5, 1, 11}, log: fixedSender{}, receiverMatch: 9}
	formerLeader, follower, unsyncedLeader, missingReplica := leader, leader, leader, senderState{id: 1}
	formerLeader.isLeader = false
	follower.isLeader, follower.durable.vote = false, 2
	unsyncedLeader.durable.term = 4
	const allowed, notLeader = "", "does not lead that term"
	readContext := make([]byte, readContextBytes)
	for _, test := range []struct {
		sender   senderState
		envelope Envelope
		expected string
	}{
		{leader, Envelope{Kind: KindKeepalive, Term: 5, Commit: 9, TruncatedIndex: 10}, allowed},
		{leader, Envelope{Kind: KindKeepalive, Term: 5, Commit: 10}, "match index 9"},
		{leader, Envelope{Kind: KindHeartbeat, Term: 5, Commit: 10}, "match index 9"},
		{leader, Envelope{Kind: KindCommit, Term: 5, Commit: 10}, "match index 9"},
		{leader, Envelope{Kind: KindHeartbeat, Term: 5, TruncatedIndex: 11}, "commit index 10"},
		{leader, Envelope{Kind: KindHeartbeat, Term: 4}, notLeader},
		{leader, Envelope{Kind: KindHeartbeat, Term: 6}, notLeader},
		{leader, Envelope{Kind: KindHeartbeat, Term: 5, From: 3}, "not from replica 1"},
		{leader, Envelope{Kind: KindHeartbeat, Term: 5, Context: readContext[1:]}, "malformed"},
		{leader, Envelope{Kind: KindAppend, Term: 5, Index: 7, LogTerm: 4, Commit: 10, Entries: makeEntries(8, 4, 5)}, allowed},
		{leader, Envelope{Kind: KindAppend, Term: 5, Index: 2, LogTerm: 1}, allowed},
		{leader, Envelope{Kind: KindAppend, Term: 5, Index: 12, LogTerm: 5, Commit: 11}, "commit index 10"},
		{leader, Envelope{Kind: KindAppend, Term: 5, Index: 8, LogTerm: 5}, "no entry of term 5 at index 8"},
		{leader, Envelope{Kind: KindAppend, Term: 5, Index: 12, LogTerm: 5, Entries: makeEntries(13, 5)}, "no entry of term 5 at index 13"},
		{unsyncedLeader, Envelope{Kind: KindAppend, Term: 5, Index: 12, LogTerm: 5}, "durable term is 4"},
		{formerLeader, Envelope{Kind: KindAppend, Term: 5, Index: 12, LogTerm: 5}, notLeader},
		{follower, Envelope{Kind: KindAppend, Term: 5, Index: 12, LogTerm: 5}, notLeader},
		{follower, Envelope{Kind: KindSnapshot, Term: 5, Snapshot: []byte("state")}, notLeader},
		{follower, Envelope{Kind: KindTimeoutNow, Term: 5}, notLeader},
		{follower, Envelope{Kind: KindAppendResponse, Term: 5, Index: 11}, allowed},
		{follower, Envelope{Kind: KindAppendResponse, Term: 5, Index: 12}, "durable last index 11"},
		{follower, Envelope{Kind: KindAppendResponse, Term: 6, Index: 11}, "durable term is 5"},
		{follower, Envelope{Kind: KindAppendResponse, Term: 4, Index: 11}, "durable term is 5"},
		{follower, Envelope{Kind: KindAppendResponse, Term: 5, SenderCommit: 11}, "commit index 10"},
		{follower, Envelope{Kind: KindVoteResponse, Term: 5}, allowed},
		{follower, Envelope{Kind: KindVoteResponse, Term: 5, To: 3, Reject: true}, allowed},
		{follower, Envelope{Kind: KindVoteResponse, Term: 5, To: 3}, "durable vote is for replica 2"},
		{follower, Envelope{Kind: KindVote, Term: 5}, "durable vote is for replica 2"},
		{follower, Envelope{Kind: KindVote, Term: 6}, "durable term is 5"},
		{formerLeader, Envelope{Kind: KindVote, Term: 5}, allowed},
		{follower, Envelope{Kind: KindPreVote, Term: 6, SenderCommit: 10, SenderCommitTerm: 5}, allowed},
		{follower, Envelope{Kind: KindPreVote, Term: 6, SenderCommit: 10, SenderCommitTerm: 4}, "has term 5, not 4"},
		{follower, Envelope{Kind: KindPreVoteResponse, Term: 4, Reject: true, SenderCommit: 10, SenderCommitTerm: 5}, "in term 5"},
		{follower, Envelope{Kind: KindHeartbeatResponse, Term: 5, Context: readContext}, allowed},
		{missingReplica, Envelope{Kind: KindHeartbeatResponse, Term: 5}, allowed},
		{missingReplica, Envelope{Kind: KindHeartbeatResponse, Term: 5, Context: readContext}, "confirms a read"},
		{missingReplica, Envelope{Kind: KindAppendResponse, Term: 5, Index: 7, Reject: true}, allowed},
		{missingReplica, Envelope{Kind: KindAppendResponse, Term: 5}, "durable term is 0"},
		{missingReplica, Envelope{Kind: KindVoteResponse, Term: 5}, "durable term is 0"},
	} {
		e := test.envelope
		e.GroupID, e.From, e.To = 2, max(e.From, 1), max(e.To, 2)
		if err := checkEnvelope(&e, &test.sender); test.expected == allowed {
			require.NoError(t, err, "%+v", e)
		} else {
			require.ErrorContains(t, err, test.expected, "%+v", e)
		}
	}
}
