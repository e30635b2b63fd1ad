package placement

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

// cache shares one costly computation among its callers. The zero value is ready.
type cache[T any] struct {
	computations singleflight.Group
	latest       atomic.Pointer[cachedValue[T]]
}

type cachedValue[T any] struct {
	value     T
	err       error
	startTime time.Time
}

// getValue returns the result of a computation that began at minStartTime or later. The
// computation outlives a caller that stops waiting, so that the next caller finds its result.
func (c *cache[T]) getValue(ctx context.Context, minStartTime time.Time, compute func() (T, error)) (value T, err error) {
	for {
		if latest := c.latest.Load(); latest != nil && !latest.startTime.Before(minStartTime) {
			return latest.value, latest.err
		}
		done := c.computations.DoChan("", func() (any, error) {
			next := &cachedValue[T]{startTime: time.Now()}
			next.value, next.err = compute()
			c.latest.Store(next)
			return nil, nil
		})
		select {
		case <-done:
		case <-ctx.Done():
			return value, ctx.Err()
		}
	}
}
