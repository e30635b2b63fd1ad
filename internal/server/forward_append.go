package server

// The appends of one stream to one group are proposed in the order sent, also
// across nodes. They are pipelined to the group's presumed leader. After a refusal
// the group waits for its appends in flight, routes the first refused one, and
// pipelines the rest to the node that took it. A refused append is not repeated
// if a later one may have been applied; the client then gets the refusal.
//
// An append that was lost on its way may still reach the leader, behind any later
// one. The stream therefore ends, as it would on a direct connection. A refused
// connection does not prove that the leader has exited: a firewall causes one too.

import (
	"cmp"
	"context"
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
	// pinnedID is the client's group_id, or 0. A route replaces that field of request.
	pinnedID   uint64
	costBytes  int64
	sampleTime *time.Time
	// refusal is the result of the last attempt, if any.
	refusal *api.Error
}

// getRetainedBytes covers the request and its encoded copy.
func (a *routedAppend) getRetainedBytes() int64 { return 2 * a.costBytes }

func (a *routedAppend) isRetriable(failure *api.Error) bool {
	return failure != nil && (&routedCall{groupID: a.pinnedID}).isRetriable(failure)
}

// groupAppends holds a stream's unanswered appends to one name, whichever ID they pin.
type groupAppends struct {
	name string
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
	groups       map[string]*groupAppends
	upstreams    map[hop]*appendUpstream
}

func newAppendRouter(stream *appendStream, call *grpcCall) *appendRouter {
	return &appendRouter{stream: stream, call: call, groups: map[string]*groupAppends{}, upstreams: map[hop]*appendUpstream{}}
}

// submit takes a request whose records may borrow the received message. It fails only if the stream is cancelled.
func (r *appendRouter) submit(request *api.AppendRequest, costBytes int64, sampleTime *time.Time) error {
	added := &routedAppend{requestID: request.RequestId, pinnedID: request.GroupId, costBytes: costBytes, sampleTime: sampleTime}
	if err := r.call.routedAppends.Acquire(r.call.ctx, added.getRetainedBytes(), memory.ChoosePriority(costBytes)); err != nil {
		return r.call.memory.convertShortage(err)
	}
	added.request = request.CloneVT()

	r.mutex.Lock()
	r.lastSequence++
	added.sequence, added.request.RequestId = r.lastSequence, r.lastSequence
	group := r.groups[request.Group]
	if group == nil {
		group = &groupAppends{name: request.Group}
		if link := r.call.router.links.getLink(r.call.router.getCachedLeader(group.name)); link != nil && getSession(r.call.ctx).origin == nil && link.useIfLive() {
			group.leader.link = link
		}
		r.groups[request.Group] = group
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
		if failure := response.Error; pending.isRetriable(failure) {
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
		r.stream.startLocally(pending.request, pending.costBytes, pending.sampleTime, done)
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
	r.call.routedAppends.Release(pending.getRetainedBytes())
	response.RequestId = pending.requestID
	r.stream.queueResponse(response, pending.costBytes)
}

// advanceLocked drains or forgets a group without appends in flight.
func (r *appendRouter) advanceLocked(group *groupAppends) {
	switch {
	case group.inFlightCount > 0 || group.isDraining:
	case len(group.backlog) == 0:
		delete(r.groups, group.name)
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
		delete(r.groups, group.name)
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
			r.answerLocked(group, pending, &api.AppendResponse{Error: api.AsError(hideRouting(r.call.ctx, pending.refusal))})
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
		group: group.name, groupID: pending.pinnedID, forward: attempt,
		runLocally: func(groupID uint64) error { return attempt(hop{}, groupID) },
	})
	if err != nil {
		response = &api.AppendResponse{Error: api.AsError(err)}
	} else if leader.link == nil {
		r.call.router.cacheLeader(group.name, "")
	}
	r.mutex.Lock()
	r.answerLocked(group, pending, response)
	if !pending.isRetriable(response.Error) {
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
			if u.hasLostRequests() {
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

// hideRouting turns a routing error that the entry node cannot retry into CODE_UNAVAILABLE, because its client does not route.
func hideRouting(ctx context.Context, err error) error {
	code := api.GetCode(err)
	if getSession(ctx).origin != nil || code != api.Code_CODE_NOT_LEADER && code != api.Code_CODE_REPLICA_NOT_FOUND {
		return err
	}
	failure := api.AsError(err)
	return &api.Error{Code: api.Code_CODE_UNAVAILABLE, Outcome: failure.Outcome, Message: failure.Message}
}
