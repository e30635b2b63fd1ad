package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCoalescerSpacesBatchesOnlyOnABusyNodeWithASlowNetwork(t *testing.T) {
	var c coalescer
	runAtRate := func(batchesPerSecond int) {
		for range 30 {
			c.batchCount.Store(int64(batchesPerSecond))
			c.adjustInterval(time.Second)
		}
	}
	runAtRate(maxBatchesPerSecond)
	require.Zero(t, c.recordBatch(10*time.Millisecond))

	runAtRate(2 * maxBatchesPerSecond)
	require.Equal(t, maxSendInterval, c.recordBatch(10*time.Millisecond))
	require.Equal(t, 2*time.Millisecond, c.recordBatch(time.Millisecond))
	require.Zero(t, c.recordBatch(100*time.Microsecond))

	runAtRate(100)
	require.Zero(t, c.recordBatch(10*time.Millisecond))
}
