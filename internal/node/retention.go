package node

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/clock"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

const (
	retentionInterval    = time.Second
	retentionTimeout     = 10 * time.Second
	retentionConcurrency = 256
)

// retentionEnforcer truncates the groups that this node leads, idle ones included.
type retentionEnforcer struct {
	*Node
	// searches holds, by group ID, the last search for expired records, which the next one continues.
	searches map[uint64]expirySearch
	// truncatingGroupIDs holds the groups with a truncation in flight, which later rounds skip.
	truncatingGroupIDs sync.Map
	// semaphore has an element for each truncation in flight that is younger than retentionInterval.
	semaphore chan struct{}
}

type expirySearch struct {
	logstore.Expiry
	minTimeUnixMs int64
}

func newRetentionEnforcer(n *Node) *retentionEnforcer {
	return &retentionEnforcer{Node: n, searches: map[uint64]expirySearch{}, semaphore: make(chan struct{}, retentionConcurrency)}
}

// plannedTruncation is what the retention of view asks for.
type plannedTruncation struct {
	view     *replica.View
	truncate *api.Truncate
	deadline time.Time
}

// enforceRetention plans a truncation by the default retention first, and has the meta group confirm that
// default afterwards. So the default was in effect when the records were due, whatever pauses in between (I9).
func (n *retentionEnforcer) enforceRetention() error {
	views, err := listPages(n.ctx, n.workers, (*replica.Set).AddRetentionPage)
	if err != nil {
		return err
	}
	if len(n.searches) > 2*len(views) {
		clear(n.searches)
	}
	deadline := time.Now().Add(retentionTimeout)
	var unconfirmed []plannedTruncation
	for _, view := range views {
		if _, isTruncating := n.truncatingGroupIDs.Load(view.Descriptor.GroupId); isTruncating {
			continue
		}
		if view.UsesDefaultRetention && !n.retention.Load().isCurrent() {
			continue // Waiting for a meta group that is unreachable would delay the other groups' next round.
		}
		truncate, err := n.planRetention(view)
		if err != nil && !errors.Is(err, logstore.ErrEntryMissing) && logstore.AsDamagedEntry(err) == nil {
			return err
		}
		switch plan := (plannedTruncation{view, truncate, deadline}); {
		case truncate.GetBeforeOffset() <= view.FirstOffset:
		case view.UsesDefaultRetention:
			unconfirmed = append(unconfirmed, plan)
		default:
			n.startTruncation(plan)
		}
	}
	if len(unconfirmed) == 0 {
		return nil
	}
	confirmed := n.fetchDefaultRetention(n.ctx)
	for _, plan := range unconfirmed {
		if plan.view.Retention.EqualVT(confirmed) {
			n.startTruncation(plan)
		}
	}
	return nil
}

// startTruncation does not wait for the result, so a group that cannot commit delays no later round.
func (n *retentionEnforcer) startTruncation(plan plannedTruncation) {
	view, truncate := plan.view, plan.truncate
	n.semaphore <- struct{}{}
	n.truncatingGroupIDs.Store(view.Descriptor.GroupId, true)
	n.background.Go(func() {
		defer n.truncatingGroupIDs.Delete(view.Descriptor.GroupId)
		releaseSemaphore := sync.OnceFunc(func() { <-n.semaphore })
		defer releaseSemaphore()
		defer time.AfterFunc(retentionInterval, releaseSemaphore).Stop()
		ctx, cancel := context.WithDeadline(n.ctx, plan.deadline)
		defer cancel()
		// A refusal means that a cursor, the policy or the leadership has changed. The next round sees that.
		request := &api.CommandRequest{GroupId: view.Descriptor.GroupId, Command: &api.CommandRequest_Truncate{Truncate: truncate}}
		_, err := n.executeCommand(ctx, request, view.Retention)
		if err == nil && view.Snapshot != nil && view.Snapshot.CoversBefore < truncate.BeforeOffset {
			n.config.Logger.Warn("retention dropped the latest snapshot, which no newer one had replaced",
				"group", view.Descriptor.Name, "snapshot_offset", view.Snapshot.Offset, "first_offset", truncate.BeforeOffset)
		}
	})
}

// planRetention returns the truncation that the view's retention asks for.
func (n *retentionEnforcer) planRetention(view *replica.View) (*api.Truncate, error) {
	var oversizedOffset, expiredOffset uint64
	err := n.reader.readStore(func() (err error) {
		if oversizedOffset, err = n.findOversizedOffset(view); err == nil {
			expiredOffset, err = n.advanceExpirySearch(view)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return view.Retention.ComputeTruncation(oversizedOffset, expiredOffset, view.Cursors, view.Snapshot), nil
}

// findOversizedOffset counts only committed records, because an uncommitted one may never replace what it pushed out.
func (n *retentionEnforcer) findOversizedOffset(view *replica.View) (uint64, error) {
	maxBytes := view.Retention.MaxBytes
	if !view.Retention.DropOldest || maxBytes == 0 || view.Size.TotalBytes() <= maxBytes {
		return 0, nil
	}
	return n.store.FindOversized(view.Descriptor.GroupId, view.Base, view.Applied, maxBytes)
}

// advanceExpirySearch returns the offset below which every record is older than max_age
// by the clocks of a majority of the voters. Without such a majority, it is 0 (I9).
func (n *retentionEnforcer) advanceExpirySearch(view *replica.View) (uint64, error) {
	if view.Retention.MaxAgeMs == 0 || view.Now.EarliestUnixMs == 0 {
		return 0, nil
	}
	groupID := view.Descriptor.GroupId
	minTime := view.Now.EarliestUnixMs - int64(min(view.Retention.MaxAgeMs, math.MaxInt64))
	maxTime := view.Now.LatestUnixMs + 2*clock.Tolerance.Milliseconds()
	search, isKnown := n.searches[groupID]
	if !isKnown || search.minTimeUnixMs > minTime || search.Index < view.Base.Index || search.Index > view.Applied.Index {
		search.Expiry = logstore.Expiry{Position: view.Base}
	} else if minTime <= search.NextTimeUnixMs && search.NextTimeUnixMs <= maxTime {
		return search.NextOffset, nil
	}
	expiry, err := n.store.FindExpired(groupID, search.Position, view.Applied, minTime, maxTime)
	if err != nil {
		return 0, err
	}
	if expiry.NeedsTimeMark {
		n.workers.getWorker(groupID).post(task{run: func(set *replica.Set) { set.MarkTime(replica.Target{GroupID: groupID}) }})
	}
	n.searches[groupID] = expirySearch{expiry, minTime}
	return expiry.NextOffset, nil
}
