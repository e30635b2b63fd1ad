package parallel

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMapKeepsTheOrderAndTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		outputs := Map([]int{3, 1, 1, 2}, 2, func(seconds int) int {
			time.Sleep(time.Duration(seconds) * time.Second)
			return 10 * seconds
		})
		require.Equal(t, []int{30, 10, 10, 20}, outputs)
		require.Equal(t, 4*time.Second, time.Since(startTime))
	})
}

func TestEarliestErrorCancelsTheOtherVisits(t *testing.T) {
	failure := errors.New("failure")
	var visitCount atomic.Int32
	err := ForEachContext(t.Context(), []error{nil, failure, nil}, NoLimit, func(ctx context.Context, err error) error {
		if visitCount.Add(1); err != nil {
			return err
		}
		<-ctx.Done()
		return ctx.Err()
	})
	require.ErrorIs(t, err, failure)
	require.EqualValues(t, 3, visitCount.Load())
}
