package node

import (
	"context"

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
