package node

// A read of a damaged table block loses the whole store, whichever group the block belongs to.
// So every replica of a node with a damaged table counts as damaged (I12, I13).

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/storage/logstore"
)

const (
	// allGroupsID stands for the group ID of damage that concerns every replica. No group has this ID.
	allGroupsID = 0
	// tableCheckReuseFactor times the duration of a pass over the tables is how long its result is reused.
	tableCheckReuseFactor = 4
)

// tableChecker reads all of Pebble's tables for the checks of replicas, which share its passes.
type tableChecker struct {
	store             *logstore.Store
	damagedTableCount atomic.Uint64

	// semaphore has capacity 1, and guards the fields below.
	semaphore     chan struct{}
	damagedTables []string
	expiryTime    time.Time
}

// checkTables describes each damaged table. Unless mayReuse is set, the result is that of a new pass.
func (c *tableChecker) checkTables(ctx context.Context, mayReuse bool) ([]string, error) {
	select {
	case c.semaphore <- struct{}{}:
		defer func() { <-c.semaphore }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if startTime := time.Now(); !mayReuse || !startTime.Before(c.expiryTime) {
		damagedTables, err := c.store.CheckTables(ctx)
		if err != nil {
			return nil, err
		}
		c.damagedTables, c.expiryTime = damagedTables, time.Now().Add(tableCheckReuseFactor*time.Since(startTime))
		c.damagedTableCount.Store(uint64(len(damagedTables)))
	}
	return c.damagedTables, nil
}
