// Package parallel calls a function for each element of a slice, on a bounded number of goroutines.
package parallel

import (
	"context"
	"math"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// NoLimit is the limit that starts all calls at once.
const NoLimit = math.MaxInt

// Map returns transform of each input, with at most limit calls at a time.
func Map[Input, Output any](inputs []Input, limit int, transform func(Input) Output) []Output {
	outputs := make([]Output, len(inputs))
	var workers sync.WaitGroup
	var startedCount atomic.Int64
	for range min(limit, len(inputs)) {
		workers.Go(func() {
			for index := startedCount.Add(1) - 1; index < int64(len(inputs)); index = startedCount.Add(1) - 1 {
				outputs[index] = transform(inputs[index])
			}
		})
	}
	workers.Wait()
	return outputs
}

// ForEach calls visit for each item, with at most limit calls at a time, and returns the earliest error.
func ForEach[T any](items []T, limit int, visit func(T) error) error {
	return ForEachContext(context.Background(), items, limit, func(_ context.Context, item T) error { return visit(item) })
}

// ForEachContext is ForEach with a context that the earliest error cancels.
func ForEachContext[T any](ctx context.Context, items []T, limit int, visit func(context.Context, T) error) error {
	visits, ctx := errgroup.WithContext(ctx)
	visits.SetLimit(min(limit, len(items)))
	for _, item := range items {
		visits.Go(func() error { return visit(ctx, item) })
	}
	return visits.Wait()
}
