package server

// The appends of one stream to one group are proposed in the order sent, also
// across nodes. They are pipelined to the group's presumed leader. After a refusal
// the group waits for its appends in flight, routes the first refused one, and
// pipelines the rest to the node that took it. A refused append is not repeated
// if a later one may have been applied; the client then gets the refusal.
//
// An append that was lost on its way may still reach the leader, behind any later
// one. The stream therefore ends, as it would on a direct connection, unless the
// append went to a process that has exited and could not pass it on.

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
)

// routedAppend is an append that is kept until it is answered, so that it can be sent again.
type routedAppend struct {
	request *api.AppendRequest
	// sequence rises within the stream. It replaces requestID in request.
	sequence, requestID uint64
	costBytes           int64
	sampleTime          *time.Time
	// refusal is the result of the last attempt, if any.
	refusal *api.Error
}

// getRetainedBytes covers the request and its encoded copy.
func (a *routedAppend) getRetainedBytes() int64 { return 2 * a.costBytes }

type groupKey struct {
	name string
	id   uint64
}

// groupAppends holds a stream's unanswered appends to one group.
type groupAppends struct {
	key groupKey
	// leader is this node if its link is nil.
	leader hop
	// backlog is ordered by sequence.
	backlog       []*routedAppend
	inFlightCount int
	// needsRoute is set by a refusal, and isDraining while drainBacklog runs.
	needsRoute, isDraining bool
	// appliedSequence is the latest append that was not refused.
	appliedSequence uint64
}

// appendRouter routes the appends of one AppendStream.
type appendRouter struct {
	stream *appendStream
	call   *grpcCall
	// refusal is set once a lost append has ended the stream. No append is sent after that.
	refusal atomic.Pointer[api.Error]

	mutex        sync.Mutex
	lastSequence uint64
	groups       map[groupKey]*groupAppends
	upstreams    map[hop]*appendUpstream
}

func newAppendRouter(stream *appendStream, call *grpcCall) *appendRouter {
	return &appendRouter{stream: stream, call: call, groups: map[groupKey]*groupAppends{}, upstreams: map[hop]*appendUpstream{}}
}

// submit takes a request whose records may borrow the received message. It fails only if the stream is cancelled.
func (r *appendRouter) submit(request *api.AppendRequest, costBytes int64, sampleTime *time.Time) error {
	added := &routedAppend{requestID: request.RequestId, costBytes: costBytes, sampleTime: sampleTime}
	if err := r.call.memory.routedAppends.Acquire(r.call.ctx, added.getRetainedBytes(), memory.ChoosePriority(costBytes)); err != nil {
		return r.call.memory.convertShortage(err)
	}
	added.request = request.CloneVT()
	key := groupKey{request.Group, request.GroupId}

	r.mutex.Lock()
	r.lastSequence++
	added.sequence, added.request.RequestId = r.lastSequence, r.lastSequence
	group := r.groups[key]
	if group == nil {
		group = &groupAppends{key: key}
		if link := r.call.router.links.getLink(r.call.router.getCachedLeader(key.name)); link != nil && getSession(r.call.ctx).origin == nil && link.useIfLive() {
			group.leader.link = link
		}
		r.groups[key] = group
	}
	if group.needsRoute || group.isDraining {
		group.backlog = append(group.backlog, added)
		r.mutex.Unlock()
		return nil
	}
	r.pipelineAndUnlock(group, added)
	return nil
}

// pipelineAndUnlock sends pending to the group's presumed leader, and does not wait for the response.
func (r *appendRouter) pipelineAndUnlock(group *groupAppends, pending *routedAppend) {
	group.inFlightCount++
	leader := group.leader
	r.mutex.Unlock()
	r.send(leader, pending, func(response *api.AppendResponse) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		group.inFlightCount--
		if failure := response.Error; failure != nil && (&routedCall{groupID: group.key.id}).isRetriable(failure) {
			index, _ := slices.BinarySearchFunc(group.backlog, pending, func(a, b *routedAppend) int { return cmp.Compare(a.sequence, b.sequence) })
			pending.refusal, group.needsRoute, group.backlog = failure, true, slices.Insert(group.backlog, index, pending)
		} else {
			r.answerLocked(group, pending, response)
		}
		r.advanceLocked(group)
	})
}

// send calls done exactly once, possibly on a Raft worker.
func (r *appendRouter) send(leader hop, pending *routedAppend, done func(*api.AppendResponse)) {
	var err error
	switch refusal := r.refusal.Load(); {
	case refusal != nil:
		err = refusal
	case leader.link == nil:
		err = r.stream.startLocally(pending.request, pending.costBytes, pending.sampleTime, done)
	default:
		err = r.getUpstream(leader, pending.request).enqueue(pending.request, func(response *api.AppendResponse) {
			// A relay may have lost the append on the second hop.
			if leader.mayRelay && response.Error != nil && response.Error.Outcome != api.Outcome_OUTCOME_REFUSED {
				r.endStream(response.Error)
			}
			done(response)
		})
	}
	if err != nil {
		done(&api.AppendResponse{Error: api.AsError(err)})
	}
}

// endStream refuses the appends that are not sent yet. The stream ends once the others are answered.
func (r *appendRouter) endStream(cause *api.Error) {
	message := "the stream has ended, because an earlier append may still arrive; open a new one: " + cause.Message
	r.refusal.Store(api.Refusedf(api.Code_CODE_UNAVAILABLE, "%s", message))
	r.stream.close(api.Unknownf(api.Code_CODE_UNAVAILABLE, "%s", message))
}

func (r *appendRouter) answerLocked(group *groupAppends, pending *routedAppend, response *api.AppendResponse) {
	if response.Error.GetOutcome() != api.Outcome_OUTCOME_REFUSED {
		group.appliedSequence = max(group.appliedSequence, pending.sequence)
	}
	r.call.memory.routedAppends.Release(pending.getRetainedBytes())
	response.RequestId = pending.requestID
	r.stream.queueResponse(response, pending.costBytes)
}

// advanceLocked drains or forgets a group without appends in flight.
func (r *appendRouter) advanceLocked(group *groupAppends) {
	switch {
	case group.inFlightCount > 0 || group.isDraining:
	case len(group.backlog) == 0:
		delete(r.groups, group.key)
	default:
		r.startDrainLocked(group)
	}
}

// startDrainLocked charges the goroutine of drainBacklog like a call (I8). Without that memory it refuses the backlog.
func (r *appendRouter) startDrainLocked(group *groupAppends) {
	if err := r.call.memory.ordinary.buffered.AcquireNow(callBytes); err != nil {
		for _, pending := range group.backlog {
			r.answerLocked(group, pending, &api.AppendResponse{Error: api.AsError(r.call.memory.convertShortage(err))})
		}
		delete(r.groups, group.key)
		return
	}
	group.isDraining = true
	go r.drainBacklog(group)
}

func (r *appendRouter) drainBacklog(group *groupAppends) {
	defer r.call.memory.ordinary.buffered.Release(callBytes)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(group.backlog) > 0 && (!group.needsRoute || group.inFlightCount == 0) {
		pending := group.backlog[0]
		group.backlog[0], group.backlog = nil, group.backlog[1:]
		switch {
		case pending.refusal != nil && pending.sequence < group.appliedSequence:
			r.answerLocked(group, pending, &api.AppendResponse{Error: pending.refusal})
		case group.needsRoute:
			r.routeLocked(group, pending)
		default:
			r.pipelineAndUnlock(group, pending)
			r.mutex.Lock()
		}
	}
	group.isDraining = false
	r.advanceLocked(group)
}

// routeLocked finds the group's leader with pending. It releases the mutex meanwhile.
func (r *appendRouter) routeLocked(group *groupAppends, pending *routedAppend) {
	waitingCount := len(group.backlog)
	r.mutex.Unlock()
	var leader hop
	var response *api.AppendResponse
	attempt := func(next hop, groupID uint64) error {
		if refusal := r.refusal.Load(); refusal != nil {
			return finalError{refusal}
		}
		responses := make(chan *api.AppendResponse, 1)
		leader, pending.request.GroupId = next, groupID
		r.send(next, pending, func(response *api.AppendResponse) { responses <- response })
		if response = <-responses; response.Error != nil {
			return response.Error
		}
		return nil
	}
	err := r.call.router.route(r.call.ctx, &routedCall{
		group: group.key.name, groupID: group.key.id, forward: attempt,
		runLocally: func(groupID uint64) error { return attempt(hop{}, groupID) },
	})
	if err != nil {
		response = &api.AppendResponse{Error: api.AsError(err)}
	} else if leader.link == nil {
		r.call.router.cacheLeader(group.key.name, "")
	}
	r.mutex.Lock()
	r.answerLocked(group, pending, response)
	if failure := response.Error; failure == nil || !isReroutable(failure) {
		group.leader, group.needsRoute = leader, false
		return
	}
	// The appends that were queued before the search have waited as long.
	for _, waiting := range group.backlog[:waitingCount] {
		r.answerLocked(group, waiting, &api.AppendResponse{Error: response.Error})
	}
	group.backlog = slices.Delete(group.backlog, 0, waitingCount)
}

// getUpstream returns the open stream to leader. The size of its first request selects the connection.
func (r *appendRouter) getUpstream(leader hop, request *api.AppendRequest) *appendUpstream {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	u := r.upstreams[leader]
	if u == nil {
		u = newAppendUpstream()
		r.upstreams[leader] = u
		class := classifyAppend(request)
		go func() {
			err := u.run(r.call, leader, class)
			if u.hasLostRequests() && (leader.mayRelay || !leader.link.waitForExit(r.call.ctx)) {
				r.endStream(api.AsError(err))
			}
			r.mutex.Lock()
			delete(r.upstreams, leader)
			r.mutex.Unlock()
			u.failAll(api.AsError(err))
		}()
	}
	return u
}
