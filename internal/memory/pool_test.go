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

func newTestPool(capacityBytes int64) *Pool {
	return NewLedger(capacityBytes).NewPool(PoolConfig{ReservedBytes: capacityBytes, MaxBulkBytes: capacityBytes / 4 * 3, MaxBytes: capacityBytes})
}

func TestSharedReserveIsCountedOnce(t *testing.T) {
	ledger := NewLedger(100)
	first, second := ledger.NewPool(PoolConfig{ReservedBytes: 100, MaxBytes: 1000}), ledger.NewPool(PoolConfig{MaxBytes: 1000})
	ledger.ShareReserves(first, second)
	require.NoError(t, errors.Join(first.AcquireNow(30), second.AcquireNow(30), second.AcquireNow(40)))
	require.Error(t, first.AcquireNow(1))
	require.Error(t, second.AcquireNow(1))
	first.Release(30)
	require.NoError(t, second.AcquireNow(30))
	require.NoError(t, first.AcquireNow(30), "an unused pool serves one caller")
}

func TestPoolsBorrowWhatIsNotReserved(t *testing.T) {
	ledger, config := NewLedger(1000), PoolConfig{Name: "calls", ReservedBytes: 100, MaxBulkBytes: 1000, MaxBytes: 1000}
	first, second := ledger.NewPool(config), ledger.NewPool(config)
	require.True(t, first.TryAcquire(700, PriorityBulk))
	require.False(t, first.TryAcquire(1, PriorityBulk))
	require.NoError(t, first.AcquireNow(200))
	require.EqualError(t, first.AcquireNow(1), "no free memory for 1 more bytes of calls")
	require.True(t, second.TryAcquire(40, PriorityBulk) && second.TryAcquire(60, PriorityBulk), "the reserve is not lent")
	require.False(t, second.TryAcquire(1, PrioritySmall))
	first.Release(900)
	require.True(t, second.TryAcquire(800, PrioritySmall))
}

func TestOnlyStarvingWaitersAreAShortageAndAreServedFromBothEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, granted := newTestPool(1000), make(chan int)
		pool.Overdraw(700)
		for index := range 4 {
			go func() {
				assert.NoError(t, pool.Acquire(t.Context(), 700, PriorityBulk))
				granted <- index
			}()
			synctest.Wait()
		}
		shortages, _ := pool.ledger.TakeShortages()
		require.Empty(t, shortages)
		time.Sleep(StarvationTimeout)
		shortages, _ = pool.ledger.TakeShortages()
		require.Equal(t, Shortage{SizeBytes: 2800, IsBlocked: true}, shortages[pool])
		for _, expected := range []int{0, 3, 1, 2} {
			pool.Release(700)
			require.Equal(t, expected, <-granted)
		}
	})
}

func TestSmallCallersPassWaitingBulkOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newTestPool(1000)
		require.True(t, pool.TryAcquire(700, PriorityBulk))
		require.Empty(t, pool.ledger.GetShortageSignal())
		go func() { assert.NoError(t, pool.Acquire(t.Context(), 5000, PriorityBulk)) }()
		synctest.Wait()
		require.Len(t, pool.ledger.GetShortageSignal(), 1)
		require.False(t, pool.TryAcquire(1, PriorityBulk), "an earlier caller waits")
		require.True(t, pool.TryAcquire(300, PrioritySmall))
		require.False(t, pool.TryAcquire(1, PrioritySmall))

		pool.Release(1000)
		synctest.Wait()
		require.EqualValues(t, 5000, pool.GetUsedBytes(), "an item above the capacity passes alone")
	})
}

func TestPoolHoldsItsCapacityUnderCancellations(t *testing.T) {
	pool := newTestPool(1000)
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
		pool := newTestPool(4 << 20)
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
