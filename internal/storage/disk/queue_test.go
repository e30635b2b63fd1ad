package disk

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/scheduler"
)

func TestScanHoldsOnePermitUntilItIsSuspended(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		scan := Scan{Volume: f.Volume}
		scan.AddBytes(scanStepBytes - 1)
		require.Zero(t, f.queue.GetStats().InFlightBytes)
		for _, sizeBytes := range []int{1, scanStepBytes} {
			scan.AddBytes(sizeBytes)
			require.EqualValues(t, scanStepBytes, f.queue.GetStats().InFlightBytes)
		}
		scan.Suspend()
		require.Zero(t, f.queue.GetStats().InFlightBytes)
	})
}

// This test fails if Pebble renames its write categories.
func TestPebbleFlushWaitsForTheScheduler(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		db, err := pebble.Open("/node/db", &pebble.Options{FS: f.MainStoreFS(), FormatMajorVersion: pebble.FormatValueSeparation})
		require.NoError(t, err)
		require.NoError(t, db.Set([]byte("key"), generateData(mebibyte), pebble.Sync))
		permit := f.queue.Submit(scheduler.Request{CostBytes: 16 * mebibyte})
		var isFlushed atomic.Bool
		go func() { isFlushed.Store(db.Flush() == nil) }()
		synctest.Wait()
		require.False(t, isFlushed.Load())
		permit.Release()
		synctest.Wait()
		require.True(t, isFlushed.Load())
		require.NoError(t, db.Close())
	})
}
