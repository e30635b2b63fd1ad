package segmentlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/knownbug"
)

func TestTwoAdjacentDamagedTransactionsLoseNoStore(t *testing.T) {
	l := startTestLog(t)
	l.commitTransactions(6)
	image := l.loadCrashImage(1)
	image.writeAt(l.listSegmentPaths()[0], make([]byte, 2*pageBytes), pageBytes)
	err := image.open()
	if err != nil {
		require.ErrorIs(t, err, ErrDamaged)
	}
	knownbug.ExpectFailure(t, "Some local damage loses a node's whole store", err)
}
