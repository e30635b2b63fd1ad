package node

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
)

// readLimits bounds the requests that are inside the main store, because each has
// loaded an entry or a page of keys that no charge covers (I8). Truncation has
// its own limit, so that readers cannot delay it.
type readLimits struct {
	records, truncations, keys *semaphore.Weighted
}

func newReadLimits(budget memory.Budget) readLimits {
	count := budget.GetLimitBytes(0) / 16 / api.MaxBatchBytes
	return readLimits{semaphore.NewWeighted(count), semaphore.NewWeighted(count / 2), semaphore.NewWeighted(count / 2)}
}

// limitRead runs read with one slot of limit.
func (r *storeReader) limitRead(ctx context.Context, limit *semaphore.Weighted, read func() error) error {
	if err := limit.Acquire(ctx, 1); err != nil {
		return api.Refusedf(api.Code_CODE_TIMEOUT, "wait for the main store of %s: %v", r.address, err)
	}
	defer limit.Release(1)
	memory.WaitForCollector()
	return read()
}

// storeReadTimeout lets a node whose read hangs hand over its leaderships before the request is retried.
const storeReadTimeout = progressTimeout + time.Second

// stalledDiskReadTimeout replaces storeReadTimeout while another read is stalled, because a search or a backlog takes many reads.
const stalledDiskReadTimeout = 500 * time.Millisecond

// stalledReadError is the refusal of runUnlessStalled.
type stalledReadError struct{ error }

func (e stalledReadError) Unwrap() error { return e.error }

func (r *storeReader) newStalledReadError() error {
	return stalledReadError{api.Refusedf(api.Code_CODE_UNAVAILABLE, "a read of the disk of node %s has been stalled for over %s", r.address, progressTimeout)}
}

func isStalledReadError(err error) bool { return errors.As(err, &stalledReadError{}) }

// readUnlessStalled is limitRead within runUnlessStalled. A hung read keeps its slot.
func readUnlessStalled[T any](ctx context.Context, r *storeReader, limit *semaphore.Weighted, read func() (T, error)) (T, error) {
	return runUnlessStalled(ctx, r, func(ctx context.Context) (result T, err error) {
		err = r.limitRead(ctx, limit, func() (err error) {
			result, err = read()
			return err
		})
		return result, err
	})
}

// runUnlessStalled fails if read hangs in the disk. That cannot be interrupted,
// so read runs on another goroutine, which may outlive the call.
func runUnlessStalled[T any](ctx context.Context, r *storeReader, read func(context.Context) (T, error)) (T, error) {
	var result, zero T
	if !r.beginRead() {
		return zero, r.newStoppedError(api.Refusedf)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan error, 1)
	go func() {
		defer r.reads.Done()
		var err error
		result, err = read(ctx)
		done <- err
	}()
	timeout := storeReadTimeout
	if isReadStalled(r.files) {
		timeout = stalledDiskReadTimeout
	}
	for ; ; timeout = time.Second {
		select {
		case err := <-done:
			return result, err
		case <-time.After(timeout):
			if isReadStalled(r.files) {
				return zero, r.newStalledReadError()
			}
		}
	}
}
