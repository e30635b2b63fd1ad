package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/logstore"
)

func TestRecentEntriesCoverTheLastGenerationWhileSomebodyReads(t *testing.T) {
	const generationEntryCount = 16
	var recent recentEntries
	r, data := &replica{watchers: []*Watcher{{}}}, make([]byte, maxGenerationBytes/generationEntryCount)
	applyEntry := func() {
		r.applied.Index++
		recent.add(r, &logstore.Entry{Position: r.applied, Raft: logstore.RaftEntry{Data: data}})
	}
	for count := 1; count <= 10*generationEntryCount; count++ {
		applyEntry()
		r.watchers = nil
		entries := recent.findEntries(r)
		require.GreaterOrEqual(t, len(entries), min(count, generationEntryCount))
		require.LessOrEqual(t, len(entries), 2*generationEntryCount)
		require.Equal(t, r.applied.Index+1-uint64(len(entries)), entries[0].Index)
	}

	r.applied.Index += 5
	require.Empty(t, recent.findEntries(r), "a snapshot skipped entries")
	applyEntry()
	require.Len(t, recent.findEntries(r), 1)

	for range 2 * generationEntryCount {
		applyEntry()
	}
	require.Empty(t, recent.byReplica, "the reader has gone")
}
