package server

// A subscription to a group without a working local replica moves to an upstream: one
// Subscribe stream to each node that serves some of this stream's groups. It keeps
// its next offset here, so it continues on another replica when its source fails.

import (
	"errors"
	"io"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// maxRoutingWorkerCount limits the subscriptions of one stream that are being routed.
	maxRoutingWorkerCount = 16
	// relayedEventFactor covers a message as frames, decoded, and encoded again.
	relayedEventFactor = 4
	// A subscription ends if its replicas are unavailable more than maxSourceFailureCount times within sourceOutageInterval.
	maxSourceFailureCount = 4
	sourceOutageInterval  = 30 * time.Second
)

// subscriptionRouter serves the subscriptions of one stream from other nodes. The stream's mutex guards it and its upstreams.
type subscriptionRouter struct {
	stream      *subscribeStream
	call        *grpcCall
	queue       []queuedSubscription
	workerCount int
	upstreams   map[*peerLink]*subscribeUpstream
}

// queuedSubscription waits for a routing worker. That wait counts towards electionTimeout, which many groups would otherwise spend in turn.
type queuedSubscription struct {
	*subscription
	enqueueTime time.Time
}

// subscribeUpstream is a Subscribe stream to another node.
type subscribeUpstream struct {
	address string
	// ready wakes the sender.
	ready         chan struct{}
	subscriptions map[uint64]*remoteSubscription
	// changedIDs holds the groups whose addition or removal is not sent yet.
	changedIDs map[uint64]struct{}
}

type remoteSubscription struct {
	*subscription
	// confirmation takes the result of the first event. It is nil after that.
	confirmation chan<- error
}

// sourceOutage counts the replicas that have ended one subscription as unavailable since startTime.
type sourceOutage struct {
	startTime    time.Time
	failureCount int
	lastAddress  string
	lastError    error
}

// shouldReroute records that the replica at address has ended sub with err, and reports whether another one should continue it.
func (sub *subscription) shouldReroute(address string, err error) bool {
	code := api.GetCode(err)
	if _, isFinal := errors.AsType[finalError](err); isFinal || code != api.Code_CODE_UNAVAILABLE {
		return !isFinal && code == api.Code_CODE_REPLICA_NOT_FOUND
	}
	if sub.outage == nil || time.Since(sub.outage.startTime) > sourceOutageInterval {
		sub.outage = &sourceOutage{startTime: time.Now()}
	}
	sub.outage.failureCount++
	sub.outage.lastAddress, sub.outage.lastError = address, err
	return sub.outage.failureCount <= maxSourceFailureCount
}

// checkSource refuses the replica that has just reported an outage. It would confirm sub, and then end it again.
func (sub *subscription) checkSource(address string) error {
	if outage := sub.outage; outage != nil && outage.lastAddress == address && time.Since(outage.startTime) <= sourceOutageInterval {
		return outage.lastError
	}
	return nil
}

// addUnresolved adds requests, which name groups without a local replica. It returns the refusal of each, or nil.
func (r *subscriptionRouter) addUnresolved(requests []*api.ReadRequest) []error {
	names, refusals := make([]string, len(requests)), make([]error, len(requests))
	for index, request := range requests {
		names[index] = request.Group
	}
	routes, err := r.call.router.instance.placement.ResolveGroups(r.call.ctx, &api.ResolveGroupsRequest{Groups: names})
	for index, request := range requests {
		if err != nil {
			refusals[index] = err
		} else if route := routes.Routes[index]; route.Error != nil {
			refusals[index] = route.Error
		} else {
			r.call.router.cacheLeader(route.Group, route.Leader)
			request.GroupId = route.GroupId
			refusals[index] = r.stream.add(request)
		}
	}
	return refusals
}

// enqueueLocked takes over sub, which has no source.
func (r *subscriptionRouter) enqueueLocked(sub *subscription) {
	sub.cancelWatch, sub.watchError = nil, nil
	r.queue = append(r.queue, queuedSubscription{sub, time.Now()})
	if r.workerCount < maxRoutingWorkerCount {
		r.workerCount++
		go r.runWorker()
	}
}

func (r *subscriptionRouter) runWorker() {
	s := r.stream
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(r.queue) > 0 {
		next := r.queue[0]
		if r.queue[0], r.queue = (queuedSubscription{}), r.queue[1:]; !next.removed {
			s.mutex.Unlock()
			r.routeSubscription(next.subscription, time.Since(next.enqueueTime))
			s.mutex.Lock()
		}
	}
	r.workerCount--
}

func (r *subscriptionRouter) routeSubscription(sub *subscription, queueDuration time.Duration) {
	s, group, groupID := r.stream, sub.request.Group, sub.request.GroupId
	err := r.call.router.route(s.ctx, &routedCall{
		group: group, groupID: groupID, isRead: true, queueDuration: queueDuration,
		runLocally: func(uint64) error {
			if s.service.node.FindRoute(group).GetGroupId() != groupID {
				return api.Refusedf(api.Code_CODE_REPLICA_NOT_FOUND, "node %s has no replica of group %q", s.service.address, group)
			}
			if err := sub.checkSource(s.service.address); err != nil {
				return err
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.enqueueLocked(sub)
			return nil
		},
		forward: func(next hop, _ uint64) error {
			if err := sub.checkSource(next.link.address); err != nil {
				return err
			}
			return <-r.attach(sub, next.link)
		},
	})
	if err != nil {
		// A reader sends the error as the last event.
		s.mutex.Lock()
		defer s.mutex.Unlock()
		sub.watchError = finalError{err}
		s.enqueueLocked(sub)
	}
}

// attach adds sub to the upstream on link. The channel yields the result of its first event.
func (r *subscriptionRouter) attach(sub *subscription, link *peerLink) <-chan error {
	confirmation, groupID := make(chan error, 1), sub.request.GroupId
	r.stream.mutex.Lock()
	defer r.stream.mutex.Unlock()
	if sub.removed {
		close(confirmation)
		return confirmation
	}
	u := r.upstreams[link]
	if u == nil {
		u = &subscribeUpstream{
			address: link.address, ready: make(chan struct{}, 1),
			subscriptions: map[uint64]*remoteSubscription{}, changedIDs: map[uint64]struct{}{},
		}
		r.upstreams[link] = u
		go r.runUpstream(u, link)
	}
	remote := &remoteSubscription{sub, confirmation}
	u.subscriptions[groupID] = remote
	u.markChanged(groupID)
	sub.cancelWatch = func() {
		u.detach(remote)
		remote.confirm(nil)
	}
	return confirmation
}

func (u *subscribeUpstream) markChanged(groupID uint64) {
	u.changedIDs[groupID] = struct{}{}
	wakeup.Notify(u.ready)
}

func (u *subscribeUpstream) detach(remote *remoteSubscription) {
	remote.cancelWatch = nil
	delete(u.subscriptions, remote.request.GroupId)
	u.markChanged(remote.request.GroupId)
}

// confirm reports whether routeSubscription was still waiting, and now has err.
func (s *remoteSubscription) confirm(err error) bool {
	if s.confirmation == nil {
		return false
	}
	s.confirmation <- err
	s.confirmation = nil
	return true
}

// runUpstream relays events until the upstream fails, and then routes its subscriptions again.
func (r *subscriptionRouter) runUpstream(u *subscribeUpstream, link *peerLink) {
	stream, err := r.call.openUpstream(hop{link: link}, trafficPages)
	if err == nil {
		go r.sendChanges(u, stream)
		for err == nil {
			err = r.relayMessage(u, stream)
		}
		stream.close()
	}
	r.stream.mutex.Lock()
	defer r.stream.mutex.Unlock()
	delete(r.upstreams, link)
	for _, remote := range u.subscriptions {
		if u.detach(remote); !remote.confirm(err) {
			r.enqueueLocked(remote.subscription)
		}
	}
}

func (r *subscriptionRouter) sendChanges(u *subscribeUpstream, stream *upstream) {
	for ctx := stream.Context(); ctx.Err() == nil; {
		var changes api.SubscribeRequest
		r.stream.mutex.Lock()
		for groupID := range u.changedIDs {
			if remote := u.subscriptions[groupID]; remote != nil {
				changes.Add = append(changes.Add, remote.request.CloneVT())
			} else {
				changes.RemoveGroupIds = append(changes.RemoveGroupIds, groupID)
			}
			if delete(u.changedIDs, groupID); len(changes.Add)+len(changes.RemoveGroupIds) == maxEventsPerMessage {
				break
			}
		}
		r.stream.mutex.Unlock()
		if changes.SizeVT() > 0 {
			_ = stream.SendMsg(&changes) // A failure ends ctx, and relayMessage reports its cause.
			continue
		}
		select {
		case <-u.ready:
		case <-ctx.Done():
		}
	}
}

// relayMessage receives one message and sends its events to the client.
func (r *subscriptionRouter) relayMessage(u *subscribeUpstream, stream *upstream) error {
	var encoded codec.Raw
	defer encoded.Free()
	if err := stream.receive(&encoded); errors.Is(err, io.EOF) {
		return stream.link.newConnectionError(true, err)
	} else if err != nil || encoded.Len() == 0 {
		return err
	}
	s, pools, sizeBytes := r.stream, r.call.memory, int64(encoded.Len())
	charge := r.call.responses.NewCharge()
	defer charge.Release()
	if costBytes := relayedEventFactor*sizeBytes + eventBytes; charge.Use(costBytes) != nil {
		// Without memory for the wait, the message is dropped and read again from the log.
		if err := pools.ordinary.buffered.AcquireNow(sizeBytes); err != nil {
			return pools.convertShortage(err)
		}
		err := charge.Reserve(s.ctx, costBytes)
		if pools.ordinary.buffered.Release(sizeBytes); err != nil {
			return pools.convertShortage(err)
		}
	}
	var message api.SubscribeResponse
	if err := encoded.Decode(&message); err != nil {
		return err
	}
	var turns []turn
	s.mutex.Lock()
	for _, event := range message.Events {
		if remote := u.subscriptions[event.GroupId]; remote != nil {
			turns = append(turns, u.acceptEvent(remote, event))
		}
	}
	s.mutex.Unlock()
	err := s.sendEvents(turns, &charge)
	for _, finished := range turns {
		if finished.last || finished.needsRoute {
			s.scheduleNextTurn(finished)
		}
	}
	return err
}

// acceptEvent returns what the client gets of event. That can belong to a
// subscription that remote has replaced, so only its offsets say what is new.
func (u *subscribeUpstream) acceptEvent(remote *remoteSubscription, event *api.SubscribeEvent) turn {
	result, request, page := turn{subscription: remote.subscription}, remote.request, event.Page
	if failure := event.Error; failure != nil {
		if failure.Code == api.Code_CODE_TRUNCATED && failure.FirstOffset <= request.FromOffset {
			u.markChanged(request.GroupId) // The other node has ended either subscription.
			return result
		}
		if u.detach(remote); remote.confirm(failure) {
			return result
		}
		if result.needsRoute = remote.shouldReroute(u.address, failure); !result.needsRoute {
			result.event, result.last = event, true
		}
		return result
	}
	page.Records = slices.DeleteFunc(page.Records, func(record *api.Record) bool { return record.Offset < request.FromOffset })
	if len(page.Records) > 0 && page.Records[0].Offset > request.FromOffset {
		return result
	}
	remote.confirm(nil)
	if result = remote.advance(event); result.last {
		u.detach(remote)
	}
	return result
}
