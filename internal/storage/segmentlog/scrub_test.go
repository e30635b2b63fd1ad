package segmentlog

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func (l *testLog) listSuspects(onlyNewDamage bool) (indexes []uint64) {
	pace, visit := func(int) error { return nil }, func(_, index uint64) { indexes = append(indexes, index) }
	if onlyNewDamage {
		require.NoError(l.t, l.ScrubNewDamage(pace, visit))
	} else {
		_, err := l.ScrubBatch(0, math.MaxInt64, pace, visit)
		require.NoError(l.t, err)
	}
	return indexes
}

func (l *testLog) measureInterleavedScrub() (scannedBytes int64) {
	pace := func(sizeBytes int) error { scannedBytes += int64(sizeBytes); return nil }
	require.NoError(l.t, l.ScrubInterleaved(pace, func(uint64, uint64) { l.t.Error("an intact entry is a suspect") }))
	return scannedBytes
}

func TestScrubInterleavedSkipsSortedSegments(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l, writtenBytes := startMaintainedLog(t)
		l.commitSmallEntries()
		committedBytes := writtenBytes.Load()
		require.Greater(t, l.measureInterleavedScrub(), committedBytes*3/4)
		time.Sleep(5 * sortAge)
		require.Less(t, l.measureInterleavedScrub(), committedBytes/4)
	})
}

// An open handle still reads a file that was deleted.
func TestReadAfterScrubInterleavedFindsADeletedSegment(t *testing.T) {
	l := startTestLog(t)
	l.commitTransactions(2 * transactionsPerSegment)
	l.writeCheckpoint()
	require.NoError(t, l.compareGroup(1, 1))
	require.NoError(t, l.fs.Remove(l.listSegmentPaths()[0]))
	l.measureInterleavedScrub()
	require.ErrorContains(t, l.compareGroup(1, 1), "is damaged")
}

func TestScrubFindsTheEntriesOfInvalidTransactions(t *testing.T) {
	const lastIndex = 3*transactionsPerSegment + 2
	l := startTestLog(t)
	l.commitTransactions(3 * transactionsPerSegment)
	l.dropPrefix(1, 1)
	l.commit()
	l.writeCheckpoint()
	l.commitTransactions(2)
	l.flipBit(l.listSegmentPaths()[0], 500)
	require.Empty(t, l.listSuspects(false))

	expected := []uint64{3, 4, transactionsPerSegment, lastIndex}
	for _, index := range expected {
		l.damageEntry(1, index)
	}
	require.NoError(t, l.fs.Remove(l.listSegmentPaths()[2]))
	for i := range uint64(transactionsPerSegment) {
		expected = append(expected, 2*transactionsPerSegment+1+i)
	}
	require.ElementsMatch(t, expected, l.listSuspects(false))
}

func TestFailedReadLeadsToOneScrubOfItsSegment(t *testing.T) {
	l := startTestLog(t)
	l.commitTransactions(2 * transactionsPerSegment)
	l.writeCheckpoint()
	l.failReads(l.listSegmentPaths()[0])
	require.Empty(t, l.listSuspects(true))
	require.Error(t, l.compareGroup(1, 1))
	require.Len(t, l.listSuspects(true), transactionsPerSegment)
	require.Empty(t, l.listSuspects(true))
}

func TestScrubBatchesCoverEachSegmentOnceWhileTheLogGrows(t *testing.T) {
	l := startTestLog(t)
	l.commitTransactions(3*transactionsPerSegment + 2)
	l.writeCheckpoint()
	expected := [][]uint64{{3*transactionsPerSegment + 1}, {3 * transactionsPerSegment}, {transactionsPerSegment + 1}, {3}}
	for _, indexes := range expected {
		l.damageEntry(1, indexes[0])
	}
	var endNumber uint64
	for batchIndex, expectedIndexes := range expected {
		var indexes []uint64
		var err error
		endNumber, err = l.ScrubBatch(endNumber, 1, func(int) error { return nil }, func(_, index uint64) { indexes = append(indexes, index) })
		require.NoError(t, err)
		require.Equal(t, expectedIndexes, indexes)
		require.Equal(t, batchIndex == len(expected)-1, endNumber == 0)
		l.commitTransactions(2 * transactionsPerSegment)
	}
}
