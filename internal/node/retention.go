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

// enforceRetention truncates the groups that this node leads, idle ones included.
func (n *Node) enforceRetention() error {
	isDefaultCurrent := n.settings.isRetentionCurrent.Load()
	views, err := collect(n.ctx, n, (*replica.Set).ListRetentionViews)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(n.ctx, retentionTimeout)
	defer cancel()
	var truncations errgroup.Group
	truncations.SetLimit(retentionConcurrency)
	defer truncations.Wait() //nolint:errcheck // The functions return nil.
	for _, view := range slices.Concat(views...) {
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
func (n *Node) planRetention(view *replica.View) (*api.Truncate, error) {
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
	} else if maxBytes == math.MaxUint64 {
		return truncate, nil
	}
	err := n.readStore(func() error {
		expired, err := n.store.FindExpired(view.Descriptor.GroupId, view.Base, view.Applied, maxBytes, minTimeUnixMs)
		if expired.NextOffset > truncate.BeforeOffset {
			truncate.BeforeOffset, truncate.Force = expired.NextOffset, true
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
