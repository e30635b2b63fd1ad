package segmentlog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (l *testLog) listSuspects(onlyNewDamage bool) (indexes []uint64) {
	require.NoError(l.t, l.Scrub(onlyNewDamage, func(int) error { return nil }, func(_, index uint64) { indexes = append(indexes, index) }))
	return indexes
}

func TestScrubFindsTheEntriesOfInvalidFrames(t *testing.T) {
	const lastIndex = 3*framesPerSegment + 2
	l := startTestLog(t)
	l.commitFrames(3 * framesPerSegment)
	l.dropPrefix(1, 1)
	l.commit()
	l.writeCheckpoint()
	l.commitFrames(2)
	l.flipBit(l.listSegmentPaths()[0], 500)
	require.Empty(t, l.listSuspects(false))

	expected := []uint64{3, 4, framesPerSegment, lastIndex}
	for _, index := range expected {
		l.damageEntry(1, index)
	}
	require.NoError(t, l.fs.Remove(l.listSegmentPaths()[2]))
	for i := range uint64(framesPerSegment) {
		expected = append(expected, 2*framesPerSegment+1+i)
	}
	require.ElementsMatch(t, expected, l.listSuspects(false))
}

func TestFailedReadLeadsToOneScrubOfItsSegment(t *testing.T) {
	l := startTestLog(t)
	l.commitFrames(2 * framesPerSegment)
	l.writeCheckpoint()
	l.failReads(l.listSegmentPaths()[0])
	require.Empty(t, l.listSuspects(true))
	require.Error(t, l.compareGroup(1, 1))
	require.Len(t, l.listSuspects(true), framesPerSegment)
	require.Empty(t, l.listSuspects(true))
}
