package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/logstore"
)

func TestWritesOfOneSyncShareAnAcknowledgement(t *testing.T) {
	type response struct {
		to, term, index uint64
		isRejection     bool
	}
	makeAppend := func(from, term, index uint64) Envelope {
		return Envelope{Kind: KindAppend, From: from, Term: term, Index: index - 1, LogTerm: 2, Entries: makeEntries(index, term)}
	}
	for name, test := range map[string]struct {
		appends      []Envelope
		durableCount int
		expected     []response
	}{
		"consecutive entries": {[]Envelope{makeAppend(2, 2, 4), makeAppend(2, 2, 5)}, 2, []response{{2, 2, 5, false}}},
		"an unsynced entry":   {[]Envelope{makeAppend(2, 2, 4), makeAppend(2, 2, 5)}, 1, []response{{2, 2, 4, false}}},
		"a rejected entry":    {[]Envelope{makeAppend(2, 2, 4), makeAppend(2, 2, 7)}, 1, []response{{2, 2, 4, false}, {2, 2, 6, true}}},
		"an overwrite":        {[]Envelope{makeAppend(2, 2, 4), makeAppend(3, 3, 3)}, 2, []response{{3, 3, 3, false}}},
	} {
		t.Run(name, func(t *testing.T) {
			m := startFollower(t)
			for _, e := range test.appends {
				m.receive(e)
				m.HandleReady()
			}
			for _, write := range m.submitted[:test.durableCount] {
				m.CompleteWrite(write)
			}
			m.HandleReady()
			var responses []response
			for _, e := range m.sent {
				responses = append(responses, response{e.To, e.Term, e.Index, e.Reject})
			}
			require.Equal(t, test.expected, responses)
		})
	}
}

func TestHeldAcknowledgementDoesNotCoverALaterOverwrite(t *testing.T) {
	m := startFollower(t)
	m.receive(Envelope{Kind: KindAppend, From: 2, Term: 2, Index: 3, LogTerm: 2, Entries: makeEntries(4, 2)})
	m.HandleReady()
	m.CompleteWrite(m.submitted[0])
	// The same leader, in a later term, replaces index 4 while its acknowledgement is held.
	m.receive(Envelope{Kind: KindAppend, From: 2, Term: 4, Index: 3, LogTerm: 2, Entries: makeEntries(4, 4)})
	m.HandleReady()
	require.Empty(t, m.sent, "the entry of term 2 is gone, and that of term 4 is not durable")
	m.CompleteWrite(m.submitted[1])
	m.HandleReady()
	require.Len(t, m.sent, 1)
	require.Equal(t, []uint64{4, 4}, []uint64{m.sent[0].Term, m.sent[0].Index})
}

// The store still holds the replaced entries at those indexes.
func TestEntryThatReplacesADurableOneIsAppliedOnlyAfterItsOwnWrite(t *testing.T) {
	m := startFollower(t)
	m.receive(Envelope{Kind: KindAppend, From: 2, Term: 2, Index: 3, LogTerm: 2, Entries: makeEntries(4, 2)})
	m.HandleReady()
	m.receive(Envelope{Kind: KindAppend, From: 3, Term: 3, Index: 2, LogTerm: 2, Commit: 4, Entries: makeEntries(3, 3, 3)})
	for _, expected := range []uint64{2, 2, 4} {
		m.HandleReady()
		require.Equal(t, expected, m.appliedIndex)
		if len(m.submitted) > 0 {
			m.CompleteWrite(m.submitted[0])
			m.submitted = m.submitted[1:]
		}
	}
}

func TestEntryAfterASnapshotIsAppliedOnlyAfterItsOwnWrite(t *testing.T) {
	m := startFollower(t)
	m.exchange(Envelope{Kind: KindAppend, From: 2, Term: 2, Index: 3, LogTerm: 2, Entries: makeEntries(4, 2)})
	base := logstore.Position{Index: 3, Term: 3}
	m.ReceiveSnapshot(&Envelope{Kind: KindSnapshot, From: 3, Term: 3, Snapshot: encodeTestSnapshot(t, base, m.descriptor)}, base.ToProto(), m.descriptor)
	m.receive(Envelope{Kind: KindAppend, From: 3, Term: 3, Index: 3, LogTerm: 3, Commit: 4, Entries: makeEntries(4, 3)})
	m.HandleReady()
	require.Less(t, m.appliedIndex, uint64(4))
	m.drainReady()
	require.EqualValues(t, 4, m.appliedIndex)
}
