package scheduler

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDutyCycleDoesNotDelayAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const operationCount, duration = 10, time.Millisecond
		owner := New(0)
		queue := owner.NewQueue(Resource{MinBytes: 1, InitialBytes: 64 << 10, MaxBytes: 64 << 10})
		measureClass := func(class Class) time.Duration {
			startTime := time.Now()
			owner.RecordActivity(startTime)
			for range operationCount {
				require.NoError(t, queue.Run(t.Context(), Request{Class: class, CostBytes: 1 << 20}, func() error {
					time.Sleep(duration)
					return nil
				}))
			}
			return time.Since(startTime)
		}
		require.Equal(t, operationCount*duration, measureClass(ClassQuorum))
		require.Greater(t, measureClass(ClassCatchUp), 10*operationCount*duration)
	})
}
