package transfer

// An upload runs at the rate of its slowest healthy follower. forwarder.lag grows while
// that follower's chunk queue is full and those of a quorum of others are empty. Each queued
// chunk subtracts lagCreditPerChunk. A PROGRESS message with a high enough write rate resets it:
// dropping a follower that is only busy would add a fetch to its load, and a later quorum might
// have to wait for that. Above maxLag the forwarder fails, and new uploads omit the follower for exclusionTime.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

const (
	lagCheckInterval = 100 * time.Millisecond
	maxLag           = 1500 * time.Millisecond
	// maxLagAfterExclusion replaces maxLag for a follower whose exclusion has just ended.
	maxLagAfterExclusion = 400 * time.Millisecond
	// A follower is slow rather than busy if this node has recently written slowRateFactor times as fast.
	slowRateFactor = 8
	// lagCreditPerChunk sets the lowest healthy rate, 8 MiB/s.
	lagCreditPerChunk = 125 * time.Millisecond
	// Once a quorum has synced, Stage waits at most maxStragglerWait for another follower, whose buffered chunks and sync
	// show no progress. It permits as long without any as the quorum has taken, between minStragglerIdleTime and maxLag.
	minStragglerIdleTime = 300 * time.Millisecond
	maxStragglerWait     = peerTimeout
)

// fanout is the leader's side of one upload to all its followers.
type fanout struct {
	service    *Service
	request    StageRequest
	forwarders []*forwarder
	// changed is signaled when the state of a forwarder changes.
	changed chan struct{}

	// payloadInfo is set before the forwarders' chunk channels are closed. It stays nil if the upload fails.
	payloadInfo *pb.PayloadInfo
	endOnce     sync.Once
	// decision, RELEASE or ABORT, is set before decided is closed.
	decision     pb.BulkMessage_Kind
	decided      chan struct{}
	decisionOnce sync.Once
}

// newFanout selects the followers. It starts nothing.
func (s *Service) newFanout(request StageRequest) *fanout {
	f := &fanout{service: s, request: request, changed: make(chan struct{}, 1), decided: make(chan struct{})}
	for _, store := range request.Followers {
		next := &forwarder{fanout: f, store: store, isVoter: slices.Contains(request.Voters, store)}
		if err := s.checkFollower(store, request.Source != nil); err != nil {
			next.setState(stateFailed, err)
		}
		f.forwarders = append(f.forwarders, next)
	}
	return f
}

// openFanout returns a fanout that a quorum has accepted. payload is nil if pushChunk supplies the data.
// It omits slow followers, unless too few of the others accept.
func (s *Service) openFanout(ctx context.Context, request StageRequest, payload *sidestore.Payload) (*fanout, error) {
	f := s.newFanout(request)
	hasOmitted := f.omitSlowFollowers()
	err := f.start(ctx, payload)
	if err != nil && hasOmitted && ctx.Err() == nil {
		f = s.newFanout(request)
		err = f.start(ctx, payload)
	}
	return f, err
}

func (f *fanout) omitSlowFollowers() (hasOmitted bool) {
	for _, w := range f.forwarders {
		if err := f.service.checkFollowerSpeed(w.store); err != nil && w.getState() != stateFailed && f.hasQuorumWithout(w, func(*forwarder) bool { return true }) {
			w.setState(stateFailed, err)
			hasOmitted = true
		}
	}
	return hasOmitted
}

// checkFollower returns the reason not to offer store a payload, if any.
func (s *Service) checkFollower(store uint64, needsSpace bool) error {
	switch status := s.transport.GetPeer(store); {
	case !status.Live:
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "%s is unreachable", s.getNodeName(store))
	case status.Stalled:
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "%s has a stalled disk", s.getNodeName(store))
	case needsSpace && disk.SpaceLevel(status.Space) >= disk.SpaceImportsRefused:
		return api.Refusedf(api.Code_CODE_DISK_FULL, "%s: %v", s.getNodeName(store), disk.ErrNoSpace)
	}
	return nil
}

// start runs the forwarders, and waits until a quorum has accepted. They send payload, or the chunks of pushChunk if it is nil.
func (f *fanout) start(ctx context.Context, payload *sidestore.Payload) error {
	if payload != nil {
		f.endChunks(payload.PayloadInfo())
	}
	for _, w := range f.forwarders {
		if w.getState() != stateFailed {
			w.start(payload)
		}
	}
	err := f.waitForQuorum(ctx, stateAccepted)
	if err != nil && payload != nil {
		f.sendDecision(pb.BulkMessage_KIND_RELEASE)
	} else if err != nil {
		f.cancel()
	}
	return err
}

// pushChunk queues chunk for every follower, and fails once no quorum is left. The caller keeps its reference.
func (f *fanout) pushChunk(ctx context.Context, chunk *sidestore.Chunk) error {
	for _, w := range f.forwarders {
		if w.chunks == nil {
			continue
		}
		chunk.Retain()
		if err := f.pushToFollower(ctx, w, chunk); err != nil {
			chunk.Release()
			return err
		}
	}
	_, err := f.checkQuorum(stateAccepted)
	return err
}

// pushToFollower ends also if w fails, because a failed forwarder discards its chunks.
func (f *fanout) pushToFollower(ctx context.Context, w *forwarder, chunk *sidestore.Chunk) error {
	for {
		select {
		case w.chunks <- chunk:
			w.addLag(-lagCreditPerChunk)
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(lagCheckInterval):
			f.checkLag(w)
		}
	}
}

// checkLag accounts for one lagCheckInterval of waiting for w.
func (f *fanout) checkLag(w *forwarder) {
	if !f.hasQuorumWithout(w, func(other *forwarder) bool { return len(other.chunks) == 0 }) {
		return
	}
	s, lagLimit := f.service, maxLag
	if s.followers.get(w.store).wasRecentlyExcluded() {
		lagLimit = maxLagAfterExclusion
	}
	if err := cmp.Or(s.checkFollower(w.store, false), s.checkFollowerSpeed(w.store)); err != nil {
		w.fail(err)
	} else if w.addLag(lagCheckInterval) > lagLimit {
		w.fail(fmt.Errorf("fell %v behind the other replicas", lagLimit))
		s.excludeFollower(w.store)
	}
}

// hasQuorumWithout reports whether the other voters that have not failed and satisfy condition are a quorum.
func (f *fanout) hasQuorumWithout(excluded *forwarder, condition func(*forwarder) bool) bool {
	voterCount := 0
	for _, w := range f.forwarders {
		if w != excluded && w.isVoter && w.getState() != stateFailed && condition(w) {
			voterCount++
		}
	}
	return voterCount >= f.request.FollowerQuorum
}

// hasQuorumIn reports whether a quorum has reached state. A forwarder can fail after hasQuorumWithout has read its state.
func (f *fanout) hasQuorumIn(state forwarderState) bool {
	return f.hasQuorumWithout(nil, func(w *forwarder) bool {
		current := w.getState()
		return current >= state && current != stateFailed
	})
}

// checkQuorum reports whether a quorum has reached state, and fails if none can any more.
func (f *fanout) checkQuorum(state forwarderState) (isReached bool, err error) {
	if f.hasQuorumIn(state) {
		return true, nil
	}
	if f.hasQuorumWithout(nil, func(*forwarder) bool { return true }) {
		return false, nil
	}
	f.recordForwarding(false)
	code := api.Code_CODE_UNAVAILABLE
	causes := []string{fmt.Sprintf("fewer than %d of %d up-to-date followers can store the payload", f.request.FollowerQuorum, len(f.request.Voters))}
	for _, w := range f.forwarders {
		if cause := w.getError(); w.isVoter && cause != nil {
			causes = append(causes, cause.Message)
			if cause.Code == api.Code_CODE_DISK_FULL {
				code = cause.Code
			}
		}
	}
	return false, api.Refusedf(code, "%s", strings.Join(causes, "; "))
}

func (f *fanout) waitForQuorum(ctx context.Context, state forwarderState) error {
	for {
		if isReached, err := f.checkQuorum(state); isReached || err != nil {
			return err
		}
		select {
		case <-f.changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// waitForSyncs waits for a quorum, and then for each other follower until its straggler deadline. Otherwise
// each follower could lack one of two payloads, and the group would commit nothing until a fetch ends.
func (f *fanout) waitForSyncs(ctx context.Context, payload *sidestore.Payload) error {
	if err := f.waitForQuorum(ctx, stateSynced); err != nil {
		return err
	}
	f.recordForwarding(true)
	f.resendToRecoveredVoters(payload)
	for quorumTime := time.Now(); ; {
		var deadline time.Time
		for _, w := range f.forwarders {
			if next := w.getStragglerDeadline(quorumTime); next.After(deadline) {
				deadline = next
			}
		}
		if !deadline.After(time.Now()) {
			f.recordLateSyncs(quorumTime)
			return nil
		}
		select {
		case <-f.changed:
		case <-time.After(time.Until(deadline)):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// resendToRecoveredVoters replaces the failed forwarders of voters that can take payload now. An upload can outlast
// a restart by many seconds. If it committed without the voter, the next failure would stop the group until a fetch ends.
// A voter with hasSentAllChunks was reachable throughout, so a second transfer would probably fail too.
func (f *fanout) resendToRecoveredVoters(payload *sidestore.Payload) {
	s := f.service
	for index, w := range f.forwarders {
		if w.isVoter && w.getState() == stateFailed && !w.hasSentAllChunks.Load() && !s.followers.get(w.store).wasRecentlyExcluded() &&
			cmp.Or(s.checkFollower(w.store, true), s.checkFollowerSpeed(w.store)) == nil {
			f.forwarders[index] = &forwarder{fanout: f, store: w.store, isVoter: true, hasRejoined: true}
			f.forwarders[index].start(payload)
		}
	}
}

// recordLateSyncs excludes the followers that repeatedly miss the straggler deadline.
// checkLag cannot detect them if the payloads have at most windowChunks chunks.
func (f *fanout) recordLateSyncs(quorumTime time.Time) {
	for _, w := range f.forwarders {
		if follower, state := f.service.followers.get(w.store), w.getState(); state == stateSynced {
			follower.timelySyncTime.Store(new(time.Now()))
		} else if state != stateFailed && !w.hasRejoined && (follower.recordLateSync(quorumTime) || follower.wasRecentlyExcluded()) {
			f.service.excludeFollower(w.store)
		}
	}
}

// endChunks tells the forwarders that no chunk follows. payloadInfo is nil if the upload failed.
func (f *fanout) endChunks(payloadInfo *pb.PayloadInfo) {
	f.endOnce.Do(func() {
		f.payloadInfo = payloadInfo
		for _, w := range f.forwarders {
			if w.chunks != nil {
				close(w.chunks)
			}
		}
	})
}

// sendDecision makes each forwarder send decision, RELEASE or ABORT, once its follower has synced.
func (f *fanout) sendDecision(decision pb.BulkMessage_Kind) {
	f.decisionOnce.Do(func() {
		f.decision = decision
		close(f.decided)
	})
}

// cancel ends a failed upload. Followers discard an incomplete payload when their connection closes.
func (f *fanout) cancel() {
	f.endChunks(nil)
	f.sendDecision(pb.BulkMessage_KIND_ABORT)
	if f.payloadInfo == nil {
		for _, w := range f.forwarders {
			w.fail(context.Canceled)
		}
	}
}

func (f *fanout) listSyncedStores() []uint64 {
	var stores []uint64
	for _, w := range f.forwarders {
		if w.getState() == stateSynced {
			stores = append(stores, w.store)
		}
	}
	return stores
}
