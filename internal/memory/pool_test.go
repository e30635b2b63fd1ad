package memory

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestSmallCallersPassWaitingBulkOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signal := make(chan struct{}, 1)
		pool := NewPool(1000, signal)
		require.True(t, pool.TryAcquire(700, PriorityBulk))
		require.False(t, pool.TakeShortage())
		go func() { assert.NoError(t, pool.Acquire(t.Context(), 5000, PriorityBulk)) }()
		synctest.Wait()
		require.Len(t, signal, 1)
		require.False(t, pool.TryAcquire(1, PriorityBulk), "an earlier caller waits")
		require.True(t, pool.TryAcquire(300, PrioritySmall))
		require.False(t, pool.TryAcquire(1, PrioritySmall))

		pool.Release(1000)
		synctest.Wait()
		require.EqualValues(t, 5000, pool.GetUsedBytes(), "an item above the capacity passes alone")
	})
}

func TestPoolHoldsItsCapacityUnderCancellations(t *testing.T) {
	pool := NewPool(1000, nil)
	var callers sync.WaitGroup
	for seed := range uint64(16) {
		callers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 500 {
				sizeBytes := 1 + random.Int64N(500)
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.IntN(200))*time.Microsecond)
				if pool.Acquire(ctx, sizeBytes, Priority(random.IntN(2))) == nil {
					assert.LessOrEqual(t, pool.GetUsedBytes(), int64(1000))
					pool.Release(sizeBytes)
				}
				cancel()
			}
		})
	}
	callers.Wait()
	require.Zero(t, pool.GetUsedBytes())
	require.True(t, pool.TryAcquire(750, PriorityBulk))
}

func TestBuilderHoldsNothingWhileItWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(4<<20, nil)
		require.True(t, pool.TryAcquire(2<<20, PriorityBulk))
		charge, result := pool.NewCharge(), make(chan error)
		go func() {
			result <- charge.Build(t.Context(), func() error { return errors.Join(charge.Use(1<<20), charge.Use(1<<20)) })
		}()
		synctest.Wait()
		require.EqualValues(t, 2<<20, pool.GetUsedBytes())
		pool.Release(2 << 20)
		require.NoError(t, <-result)
		charge.Release()
		require.Zero(t, pool.GetUsedBytes())
	})
}

func TestMeasureObjectsCountsNestedElements(t *testing.T) {
	request := &api.AppendRequest{Group: "g"}
	for range 1000 {
		request.Records = append(request.Records, &api.NewRecord{Data: make([]byte, 1000)})
	}
	encoded, err := (&api.AppendRequests{Requests: []*api.AppendRequest{request, request}}).MarshalVT()
	require.NoError(t, err)
	sizeBytes, err := MeasureObjects(encoded, (*api.AppendRequests)(nil))
	require.NoError(t, err)
	require.InDelta(t, 2000*128, sizeBytes, 2000*16)
	require.Zero(t, testing.AllocsPerRun(10, func() { _, _ = MeasureObjects(encoded, (*api.AppendRequests)(nil)) }))
	_, err = MeasureObjects(encoded[:len(encoded)-1], (*api.AppendRequests)(nil))
	require.Error(t, err)
}
