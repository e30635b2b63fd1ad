package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"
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
