package sidestore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScanHoldsOneSlotUntilItIsSuspended(t *testing.T) {
	store := &Store{scheduler: newScheduler()}
	scan := Scan{Store: store}
	scan.AddBytes(scanSlotBytes - 1)
	require.Zero(t, store.scheduler.inFlightBytes)
	for _, sizeBytes := range []int{1, scanSlotBytes} {
		scan.AddBytes(sizeBytes)
		require.EqualValues(t, scanSlotBytes, store.scheduler.inFlightBytes)
	}
	scan.Suspend()
	require.Zero(t, store.scheduler.inFlightBytes)
}
