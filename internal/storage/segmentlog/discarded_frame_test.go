package segmentlog

import (
	"testing"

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
