package segmentlog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/knownbug"
)

func TestTwoAdjacentDamagedFramesLoseNoStore(t *testing.T) {
	l := startTestLog(t)
	l.commitFrames(6)
	image := l.loadCrashImage(1)
	image.writeAt(l.listSegmentPaths()[0], make([]byte, 2*pageBytes), pageBytes)
	err := image.open()
	if err != nil {
		require.ErrorIs(t, err, ErrDamaged)
	}
	knownbug.ExpectFailure(t, "Some local damage loses a node's whole store", err)
}

func TestLossOfTheLogsEndIsDetectedInFormat3(t *testing.T) {
	l := startFormat3Log(t, new(false))
	l.commitFrames(2)
	image := l.loadCrashImage(1)
	image.truncateFile(l.listSegmentPaths()[0], 2*pageBytes)
	var violation error
	if err := image.open(); err != nil {
		require.ErrorIs(t, err, ErrDamaged)
	} else if image.tail.sequence < 3 {
		violation = fmt.Errorf("the log opened with %d frames, and frame 3 was acknowledged", image.tail.sequence)
	}
	knownbug.ExpectFailure(t, "Before cluster version 4, a lost end of the log can pass for a torn write", violation)
}
