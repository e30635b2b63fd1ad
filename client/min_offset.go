package client

// A keyless append keeps its min_offset once an attempt has an unknown outcome, and the group refuses
// the retry if it has forgotten any producer above that offset. So the first attempt needs a recent one.

import (
	"context"
	"time"

	"github.com/milvale/sidelog/api"
)

// maxOffsetAge is how long a group's observed next offset counts as recent.
const maxOffsetAge = 10 * time.Second

// clockOrigin is the zero of Group.offsetExpiryTime.
var clockOrigin = time.Now()

func (g *Group) hasRecentOffset() bool {
	return int64(time.Since(clockOrigin)) < g.offsetExpiryTime.Load()
}

func (g *Group) markOffsetRecent() {
	g.offsetExpiryTime.Store(int64(time.Since(clockOrigin) + maxOffsetAge))
}

// refreshOffset reads the leader's next offset. After a refusal the append
// proceeds with the old offset, which is still valid, and gets its own error.
func (g *Group) refreshOffset(ctx context.Context, router router) error {
	status, err := callLog(ctx, g.client, router, controlConnection, api.LogClient.GetGroup, &api.GetGroupRequest{Group: g.name, GroupId: g.id})
	if err != nil && g.client.checkContext(ctx, nil) != nil {
		return withOutcome(err, false)
	}
	storeMax(&g.nextOffset, status.GetNextOffset())
	g.markOffsetRecent()
	return nil
}

// needsOffset reports whether b must wait for refreshOffset.
func (p *pipeline) needsOffset(b *batch) bool {
	return !b.isUnknown && !b.settings.isKeyed() && !p.group.hasRecentOffset()
}

// startOffsetRefresh uses no call's context, because the oldest call of a backlog has less than a round trip left.
func (p *pipeline) startOffsetRefresh() {
	if p.group.client.isClosed() {
		return
	}
	p.isRefreshingOffset = true
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), maxOffsetAge)
		defer cancel()
		_ = p.group.refreshOffset(ctx, offsetRouter{p.group.newLeaderRouter(), p}) // schedule repeats it while a call waits.
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.isRefreshingOffset = false
		p.schedule()
	}()
}

// offsetRouter gives a pipeline the failures of its refreshOffset, which an expired call reports.
type offsetRouter struct {
	*leaderRouter
	pipeline *pipeline
}

func (r offsetRouter) recordFailure(target *node, failure *api.Error, failingFor time.Duration) *api.Error {
	r.pipeline.mutex.Lock()
	r.pipeline.retrier.recordCause(failure)
	r.pipeline.mutex.Unlock()
	return r.leaderRouter.recordFailure(target, failure, failingFor)
}
