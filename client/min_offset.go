package client

// An append keeps its min_offset once an attempt has an unknown outcome, and the group refuses
// the retry if it has forgotten any producer above that offset. So the first attempt needs a recent one.

import (
	"context"
	"math"
	"time"

	"github.com/milvale/sidelog/api"
)

// maxOffsetAge is how long a group's observed next offset counts as recent.
const maxOffsetAge = 10 * time.Second

// A group still has a key after this many newer offsets and this time. Both leave a margin to its limits.
const (
	keyWindowOffsets  = 200_000
	keyWindowDuration = 6 * 24 * time.Hour
)

// attemptBound is an offset and a wall-clock time that precede every attempt of a call that can be in the log.
type attemptBound struct {
	minOffset  uint64
	timeUnixMs int64
}

func newAttemptBound(nextOffset uint64) attemptBound {
	return attemptBound{nextOffset, time.Now().UnixMilli()}
}

// advance handles a CODE_PRODUCER_EXPIRED with nextOffset, and reports whether the call can be retried. The group has not found
// the call's key, which refutes an attempt with an unknown outcome unless that key may have been evicted. No append evicts an import's.
func (b *attemptBound) advance(nextOffset uint64, isUnknown bool, settings *appendSettings) bool {
	retainsKey := settings.isKeyed() && time.Since(time.UnixMilli(b.timeUnixMs)) < keyWindowDuration &&
		(settings.importFile != nil || nextOffset < b.minOffset+keyWindowOffsets)
	if nextOffset <= b.minOffset || isUnknown && !retainsKey {
		return false
	}
	*b = newAttemptBound(nextOffset)
	return true
}

// clockOrigin is the zero of Group.offsetExpiryTime.
var clockOrigin = time.Now()

func (g *Group) hasRecentOffset() bool {
	return int64(time.Since(clockOrigin)) < g.offsetExpiryTime.Load()
}

func (g *Group) markOffsetRecent() {
	g.offsetExpiryTime.Store(int64(time.Since(clockOrigin) + maxOffsetAge))
}

// refreshOffset reads the leader's next offset for an upload. After a refusal the upload
// proceeds with the old offset, which is still valid, and gets its own error.
//
// Every applied offset is a valid min_offset, so the leader need not ask a quorum. One that has been
// replaced finds out within a few seconds, which is less than maxOffsetAge. A follower may be far behind.
func (g *Group) refreshOffset(ctx context.Context, router router) error {
	var status *api.GroupStatus
	err := g.client.retry(ctx, router, func(ctx context.Context, target *node) (err error) {
		request := &api.GetGroupRequest{Group: g.name, GroupId: g.id, Consistency: api.Consistency_CONSISTENCY_FOLLOWER}
		if status, err = invoke(ctx, target, controlConnection, api.NewLogClient, api.LogClient.GetGroup, request); err == nil && status.Leader != target.address {
			request.Consistency = api.Consistency_CONSISTENCY_LEADER
			status, err = invoke(ctx, target, controlConnection, api.NewLogClient, api.LogClient.GetGroup, request)
		}
		return err
	})
	if err != nil && g.client.checkContext(ctx, nil) != nil {
		return withOutcome(err, false)
	}
	storeMax(&g.nextOffset, status.GetNextOffset())
	g.markOffsetRecent()
	return nil
}

// needsOffset reports whether b must wait for an offset probe.
func (p *pipeline) needsOffset(b *batch) bool {
	return !b.isUnknown && b.settings.importFile == nil && !p.group.hasRecentOffset()
}

// addProbe encodes a request for the next offset of p's group, and returns its request ID. It costs
// no more than an append, whereas a GetGroup call costs ten times as much. A node that ignores
// is_offset_probe takes it for an append whose condition fails, and names the offset in its refusal.
func (m *outgoingMessage) addProbe(p *pipeline) uint64 {
	return m.addRequest(p, nil, &api.AppendRequest{IsOffsetProbe: true, Records: probeRecords, Options: probeOptions})
}

var (
	probeRecords = []*api.NewRecord{{}}
	probeOptions = &api.AppendOptions{ExpectedOffset: new(uint64(math.MaxUint64))}
)

// handleProbeResponse treats a final refusal as refreshOffset does. Any other failure repeats the probe.
func (p *pipeline) handleProbeResponse(response *api.AppendResponse) {
	p.probeRequestID, p.hasProgress = 0, true
	p.inFlightCount--
	if response.Error == nil || p.backOff(response.Error) != nil {
		p.retrier = retrier{}
		storeMax(&p.group.nextOffset, max(response.Offset, response.Error.GetNextOffset()))
		p.group.markOffsetRecent()
	}
	p.schedule()
}
