package segmentlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// loadImageWithTornFrame returns a log, not yet open, that has invalid bytes after its only frame.
func loadImageWithTornFrame(t *testing.T) *testLog {
	l := startTestLog(t)
	l.addEntries(1, 1, 10)
	l.commit()
	image := l.loadCrashImage(1)
	image.writeAt(l.segments[l.tail.segment].path, []byte("the start of a frame"), int64(l.tail.offset))
	return image
}

// A start that fails closes the log before a commit has recorded HasDiscardedFrame.
func TestCloseWithoutACommitKeepsTheDiscardedFrame(t *testing.T) {
	l := loadImageWithTornFrame(t)
	l.config.DisableMaintenance = false
	for range 2 {
		require.NoError(t, l.open())
		require.True(t, l.HasDiscardedFrame())
		l.close()
	}
}

func TestInvalidBytesBeforeAValidFrameAreNoDiscardedFrame(t *testing.T) {
	l := loadImageWithTornFrame(t)
	require.NoError(t, l.open())
	require.True(t, l.HasDiscardedFrame())
	l.addEntries(1, 1, 10)
	l.commit()
	l.close()
	require.NoError(t, l.open())
	require.False(t, l.HasDiscardedFrame())
}

func TestFrameWithAZeroedFirstPageIsADiscardedFrame(t *testing.T) {
	l := startTestLog(t)
	l.addEntries(1, 1, 10)
	l.commit()
	image := l.loadCrashImage(1)
	image.writeAt(l.segments[l.tail.segment].path, append(make([]byte, 2*pageBytes), "the rest of a frame"...), int64(l.tail.offset))
	require.NoError(t, image.open())
	require.True(t, image.HasDiscardedFrame())
}

func TestKillBetweenWritesInFormat3LeavesNoDiscardedFrame(t *testing.T) {
	l := newTestLog(t, vfs.NewMem())
	l.config.CanWriteTailFile = func() bool { return false }
	require.NoError(t, l.open())
	for range 8 {
		l.addEntries(1, 1, testSegmentBytes/3)
		l.commit()
		l.dropPrefix(1, 1)
		l.commit()
		l.writeCheckpoint()
		image := l.loadCrashImage(1)
		require.NoError(t, image.open())
		require.False(t, image.HasDiscardedFrame())
	}
}
