package segmentlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

const scatteredEntryCount = 300

// startScatteredLog gives each entry of group 1 a page and a span of its own.
func startScatteredLog(t *testing.T) (l *testLog, locations []location) {
	l = startTestLog(t)
	for range scatteredEntryCount {
		l.addEntries(1, 1, 100)
		l.addEntries(2, 1, maxReadGapBytes)
		l.commit()
	}
	return l, l.active.getChanges(1).added.locations
}

func TestReadAheadGrowsWithTheSpansThatWereUsed(t *testing.T) {
	l, locations := startScatteredLog(t)
	var ahead readAhead
	for i, expected := range locations {
		data := ahead.takeSpan(l.Log, false, locations[i:])
		require.LessOrEqual(t, len(ahead.spans), max(readAheadFactor*i, 1))
		if i <= readAheadFactor {
			require.Nil(t, data, "a short read starts no goroutine")
			continue
		}
		_, isValid := checkEntry(data, computeSeed(l.salt, expected.segment), 1, uint64(i+1))
		require.True(t, isValid, "entry %d", i+1)
	}
	require.Zero(t, l.handles.helperCount)

	require.Equal(t, maxReadHelperCount, l.handles.reserveHelpers(maxReadHelperCount+1))
	l.requireConsistent()
}

func TestReadAheadReportsOnlyTheDamagedEntries(t *testing.T) {
	const alteredIndex, unreadableIndex = 50, 200
	l, locations := startScatteredLog(t)
	altered, unreadable := locations[alteredIndex-1], locations[unreadableIndex-1]
	l.writeCheckpoint()
	l.flipBit(l.segments[altered.segment].path, int64(altered.offset+altered.sizeBytes-1))
	require.NoError(t, l.fs.AddBadBlocks([]faultfs.BadBlock{{Path: l.segments[unreadable.segment].path, Offset: int64(unreadable.offset) / pageBytes * pageBytes}}))
	require.Equal(t, []uint64{alteredIndex, unreadableIndex}, l.listDamaged(1))
	require.True(t, l.segments[unreadable.segment].hasDamage.Load())
}
