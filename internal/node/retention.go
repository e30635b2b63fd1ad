package node

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/logstore"
	"github.com/milvale/sidelog/internal/replica"
)

const (
	retentionInterval    = time.Second
	retentionTimeout     = 10 * time.Second
	retentionConcurrency = 256
)

// retentionEnforcer truncates the groups that this node leads, idle ones included.
type retentionEnforcer struct {
	*Node
	// oldestTimes holds, by group ID, the time of the oldest record as of the last
	// search, so that a group with max_age is searched only when that has expired.
	oldestTimes map[uint64]int64
}

func (n *Node) newRetentionEnforcer() func() error {
	return (&retentionEnforcer{Node: n, oldestTimes: map[uint64]int64{}}).enforceRetention
}

func (n *retentionEnforcer) enforceRetention() error {
	isDefaultCurrent := n.settings.isRetentionCurrent.Load()
	parts, err := collect(n.ctx, n.Node, (*replica.Set).ListRetentionViews)
	if err != nil {
		return err
	}
	views := slices.Concat(parts...)
	if len(n.oldestTimes) > 2*len(views) {
		clear(n.oldestTimes)
	}
	ctx, cancel := context.WithTimeout(n.ctx, retentionTimeout)
	defer cancel()
	var truncations errgroup.Group
	truncations.SetLimit(retentionConcurrency)
	defer truncations.Wait() //nolint:errcheck // The functions return nil.
	for _, view := range views {
		if view.UsesDefaultRetention && !isDefaultCurrent {
			continue // The stored default may have been lifted while this node was down.
		}
		truncate, err := n.planRetention(view)
		if err != nil && !errors.Is(err, logstore.ErrEntryMissing) {
			return err
		}
		if truncate.GetBeforeOffset() <= view.FirstOffset {
			continue
		}
		truncations.Go(func() error {
			// A refusal means that a cursor, the policy or the leadership has changed. The next round sees that.
			request := &api.CommandRequest{GroupId: view.Descriptor.GroupId, Command: &api.CommandRequest_Truncate{Truncate: truncate}}
			_, _ = n.executeCommand(ctx, request, view.Retention)
			return nil
		})
	}
	return nil
}

// planRetention returns the truncation that the view's retention asks for.
func (n *retentionEnforcer) planRetention(view *replica.View) (*api.Truncate, error) {
	retention, truncate := view.Retention, &api.Truncate{}
	if retention.TruncateConsumed {
		truncate.BeforeOffset = findConsumedOffset(view)
	}
	maxBytes, minTimeUnixMs := uint64(math.MaxUint64), int64(math.MinInt64)
	if retention.DropOldest && retention.MaxBytes > 0 && view.Size.TotalBytes() > retention.MaxBytes {
		maxBytes = retention.MaxBytes
	}
	if retention.MaxAgeMs > 0 {
		minTimeUnixMs = time.Now().UnixMilli() - int64(min(retention.MaxAgeMs, math.MaxInt64))
	}
	groupID := view.Descriptor.GroupId
	if maxBytes == math.MaxUint64 && n.oldestTimes[groupID] >= minTimeUnixMs {
		return truncate, nil
	}
	err := n.readStore(func() error {
		expired, oldestTime, err := n.store.FindExpired(groupID, view.Base, view.Applied, maxBytes, minTimeUnixMs)
		if expired.NextOffset > truncate.BeforeOffset {
			truncate.BeforeOffset, truncate.Force = expired.NextOffset, true
		}
		// A truncation may fail, and leave older records.
		if expired.NextOffset <= view.FirstOffset {
			n.oldestTimes[groupID] = oldestTime
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return truncate, nil
}

// findConsumedOffset returns the offset that every cursor has passed and the
// latest snapshot covers. With neither a cursor nor a snapshot, it is 0.
func findConsumedOffset(view *replica.View) uint64 {
	var offsets []uint64
	for _, cursor := range view.Cursors {
		offsets = append(offsets, cursor.Offset)
	}
	if view.Snapshot != nil {
		offsets = append(offsets, view.Snapshot.CoversBefore)
	}
	if len(offsets) == 0 {
		return 0
	}
	return slices.Min(offsets)
}
