package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Only a later term shortens a log, so a delayed commit index beyond it is no proof of lost entries (I7).
func TestDelayedCommitIndexBeyondAnOverwrittenLogReportsNothing(t *testing.T) {
	for _, kind := range []Kind{KindHeartbeat, KindCommit} {
		m := startFollower(t)
		delayed := Envelope{Kind: kind, From: 2, Term: 2, Commit: 3}
		m.receive(Envelope{Kind: KindAppend, From: 3, Term: 3, Index: 1, LogTerm: 1, Entries: makeEntries(2, 3)})
		require.NotPanics(t, func() { m.receive(delayed) }, "%s in the turn of the overwrite", kind)
		m.drainReady()
		require.EqualValues(t, 2, m.log.GetLast().Index)
		require.NotPanics(t, func() { m.exchange(delayed) }, "%s after the overwrite", kind)
		require.EqualValues(t, 1, m.GetCommit())
	}
}
