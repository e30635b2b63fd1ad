package server

// A Subscribe stream has a fixed number of goroutines, however many groups it
// follows. A subscription is always in one of three states: queued, being read
// by one reader, or watching its replica. A reader takes subscriptions from the
// front of the queue, reads one bounded page for each, sends them as one message
// and only then queues or watches them again. That keeps a group's pages in
// order and gives every group a turn. No record is buffered ahead of the
// consumer: a slow one blocks the readers, and the log itself is the backlog (I8).
//
// An idle stream carries heartbeats, so a client can tell it from a node that hangs.

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/security"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	subscribeReaderCount = 4
	// maxPageBytes bounds one group's turn.
	maxPageBytes = 256 << 10
	// A reader sends its message once it reaches either of these.
	targetMessageBytes  = 512 << 10
	maxEventsPerMessage = 256
	// parallelQueueLength is the backlog from which another reader is woken.
	parallelQueueLength = 32
	// subscriptionBytes covers a subscription with its watch, apart from the group's name.
	subscriptionBytes = 400
	// eventBytes covers an event without records, built and encoded.
	eventBytes = 1536
	// heartbeatCheckInterval is half of the longest silence of a working stream.
	heartbeatCheckInterval = time.Second
)

type subscription struct {
	// request belongs to the reader that has dequeued the subscription.
	request *api.ReadRequest
	started bool
	// outage is nil until a replica has reported that it cannot follow the group.
	outage *sourceOutage

	// The stream's mutex guards these.
	element     *list.Element
	cancelWatch func()
	// turnCount tells a watch that has already fired from the current one.
	turnCount  uint64
	watchError error
	removed    bool
}

// turn is the result of reading one subscription once.
type turn struct {
	subscription *subscription
	// event is nil if there is nothing to report.
	event          *api.SubscribeEvent
	caughtUp, last bool
	// needsRoute means that the subscription's source cannot serve it.
	needsRoute bool
}

// sendFunc sends message, whose memory is in charge. charge is nil for a heartbeat.
type sendFunc func(message *api.SubscribeResponse, charge *memory.Charge) error

// subscribeStream is one Subscribe call or one HTTP tail.
type subscribeStream struct {
	ctx     context.Context
	service *logService
	caller  *session
	call    *activeCall
	// router is nil unless the stream also serves groups without a local replica.
	router *subscriptionRouter
	// ready wakes one reader.
	ready chan struct{}

	// sendMutex guards send, which is not called once ctx has ended, and hasSent, which each heartbeat check clears.
	sendMutex sync.Mutex
	send      sendFunc
	hasSent   bool

	mutex sync.Mutex
	// subscriptions is keyed by group ID, and nil once the stream has ended.
	subscriptions map[uint64]*subscription
	queue         list.List
}

func (l *logService) Subscribe(stream api.Log_SubscribeServer) error {
	if err := l.admitSubscribeStream(); err != nil {
		return err
	}
	defer l.limits.streams.release()
	call := getGRPCCall(stream.Context())
	s := l.newSubscribeStream(stream.Context(), func(message *api.SubscribeResponse, charge *memory.Charge) error {
		return call.sendCharged(message, charge)
	})
	if call.router != nil {
		s.router = &subscriptionRouter{stream: s, call: call, upstreams: map[*peerLink]*subscribeUpstream{}}
	}
	defer s.removeAll()
	return s.run(subscribeReaderCount, func() error { return s.receiveRequests(stream) })
}

// admitSubscribeStream takes a slot of limits.streams. A stalled node refuses before it serves
// a first page, after which an entry node would choose it again for each new attempt.
func (l *logService) admitSubscribeStream() error {
	if err := l.node.CheckProgress(); err != nil {
		return err
	}
	return l.limits.streams.acquire()
}

func (l *logService) newSubscribeStream(ctx context.Context, send sendFunc) *subscribeStream {
	return &subscribeStream{
		ctx: ctx, service: l, caller: getSession(ctx), call: getActiveCall(ctx), send: send,
		ready: make(chan struct{}, 1), subscriptions: map[uint64]*subscription{},
	}
}

// run serves the subscriptions beside otherTasks, and returns the error that ends the stream.
func (s *subscribeStream) run(readerCount int, otherTasks ...func() error) error {
	tasks, ctx := errgroup.WithContext(s.ctx)
	for _, task := range otherTasks {
		tasks.Go(task)
	}
	for range readerCount {
		tasks.Go(func() error { return s.runReader(ctx) })
	}
	ticker := time.NewTicker(heartbeatCheckInterval)
	defer ticker.Stop()
	// There is no tasks.Wait: only a return from the handler unblocks Recv and Send.
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-s.service.stopping:
			return s.service.newStoppingError()
		case <-ticker.C:
			if err := s.service.node.CheckProgress(); err != nil {
				return err
			}
			tasks.Go(func() error { return s.sendHeartbeatIfIdle(ctx) })
		}
	}
}

// sendHeartbeatIfIdle queues nothing behind an unsent message, so a client that does not read holds at most one heartbeat (I8).
func (s *subscribeStream) sendHeartbeatIfIdle(ctx context.Context) error {
	if !s.sendMutex.TryLock() {
		return nil
	}
	defer s.sendMutex.Unlock()
	isIdle := !s.hasSent && s.call.getUnsentBytes() == 0
	if s.hasSent = isIdle; !isIdle || ctx.Err() != nil {
		return ctx.Err()
	}
	return s.send(&api.SubscribeResponse{}, nil)
}

// receiveRequests returns nil when the client half-closes, and the stream continues.
func (s *subscribeStream) receiveRequests(stream api.Log_SubscribeServer) error {
	for {
		message, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		s.mutex.Lock()
		for _, groupID := range message.RemoveGroupIds {
			s.removeLocked(s.subscriptions[groupID])
		}
		s.mutex.Unlock()
		for requests := range slices.Chunk(message.Add, maxEventsPerMessage) {
			if err := s.addAll(requests); err != nil {
				return err
			}
		}
	}
}

// addAll adds requests, and sends an event for each one that is refused.
func (s *subscribeStream) addAll(requests []*api.ReadRequest) error {
	var refusals []turn
	sizeBytes := int64(0)
	recordResult := func(request *api.ReadRequest, err error) {
		if err != nil {
			event := &api.SubscribeEvent{Group: request.Group, GroupId: request.GroupId, Error: api.AsError(err)}
			refusals, sizeBytes = append(refusals, turn{subscription: &subscription{}, event: event}), sizeBytes+int64(event.SizeVT())
		}
	}
	var unresolved []*api.ReadRequest
	for _, request := range requests {
		if err := s.add(request); s.router != nil && api.GetCode(err) == api.Code_CODE_REPLICA_NOT_FOUND {
			unresolved = append(unresolved, request)
		} else {
			recordResult(request, err)
		}
	}
	if len(unresolved) > 0 {
		for index, err := range s.router.addUnresolved(unresolved) {
			recordResult(unresolved[index], err)
		}
	}
	if len(refusals) == 0 {
		return nil
	}
	charge := s.call.responses.NewCharge()
	defer charge.Release()
	if err := charge.Build(s.ctx, func() error { return charge.Use(getResponseCost(sizeBytes)) }); err != nil {
		return s.call.memory.convertShortage(err)
	}
	return s.sendEvents(refusals, &charge)
}

func getSubscriptionCost(request *api.ReadRequest) int64 {
	return subscriptionBytes + int64(len(request.Group))
}

// add starts following a group. It replaces an earlier subscription to that group.
func (s *subscribeStream) add(request *api.ReadRequest) error {
	if err := s.caller.authorizeGroup(security.RoleRead, request.Group); err != nil {
		return err
	}
	if request.GroupId == 0 {
		route := s.service.node.FindRoute(request.Group)
		if route == nil {
			return api.Refusedf(api.Code_CODE_REPLICA_NOT_FOUND, "node %s has no replica of group %q", s.service.address, request.Group)
		}
		request.GroupId = route.GroupId
	}
	// Waiting for min_offset or for a ReadIndex round would block a shared reader. The copy keeps no unknown fields.
	request = &api.ReadRequest{
		Group: request.Group, GroupId: request.GroupId, FromOffset: request.FromOffset, Consistency: api.Consistency_CONSISTENCY_FOLLOWER,
		MaxRecords: request.MaxRecords, MaxBytes: min(cmp.Or(request.MaxBytes, maxPageBytes), maxPageBytes),
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.subscriptions == nil {
		return s.service.newStoppingError()
	}
	s.removeLocked(s.subscriptions[request.GroupId])
	if err := s.service.limits.subscriptions.acquire(); err != nil {
		return err
	}
	if err := s.call.memory.subscriptions.AcquireNow(getSubscriptionCost(request)); err != nil {
		s.service.limits.subscriptions.release()
		return s.call.memory.convertShortage(err)
	}
	added := &subscription{request: request}
	s.subscriptions[request.GroupId] = added
	s.enqueueLocked(added)
	return nil
}

func (s *subscribeStream) enqueueLocked(sub *subscription) {
	if sub.removed {
		return
	}
	sub.element = s.queue.PushBack(sub)
	if length := s.queue.Len(); length == 1 || length%parallelQueueLength == 0 {
		wakeup.Notify(s.ready)
	}
}

func (s *subscribeStream) removeLocked(sub *subscription) {
	if sub == nil || sub.removed {
		return
	}
	sub.removed = true
	delete(s.subscriptions, sub.request.GroupId)
	s.service.limits.subscriptions.release()
	s.call.memory.subscriptions.Release(getSubscriptionCost(sub.request))
	if sub.element != nil {
		s.queue.Remove(sub.element)
	}
	if sub.cancelWatch != nil {
		sub.cancelWatch()
	}
}

func (s *subscribeStream) removeAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, sub := range s.subscriptions {
		s.removeLocked(sub)
	}
	s.subscriptions = nil
}

// dequeue returns the next subscription, or nil, and the error that ended its watch.
func (s *subscribeStream) dequeue() (*subscription, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	front := s.queue.Front()
	if front == nil {
		return nil, nil
	}
	sub := s.queue.Remove(front).(*subscription)
	sub.element, sub.cancelWatch = nil, nil
	sub.turnCount++
	return sub, sub.watchError
}

func (s *subscribeStream) runReader(ctx context.Context) error {
	charge := s.call.responses.NewCharge()
	defer charge.Release()
	for ctx.Err() == nil {
		turns, err := s.readTurns(ctx, &charge)
		if err != nil {
			return s.call.memory.convertShortage(err)
		}
		if len(turns) == 0 {
			select {
			case <-s.ready:
			case <-ctx.Done():
			}
			continue
		}
		if err := s.sendEvents(turns, &charge); err != nil {
			return err
		}
		charge.Release()
		for _, finished := range turns {
			s.scheduleNextTurn(finished)
		}
	}
	return nil
}

// readTurns waits for memory only for its first page, while charge is empty.
func (s *subscribeStream) readTurns(ctx context.Context, charge *memory.Charge) (turns []turn, err error) {
	for sizeBytes := 0; sizeBytes < targetMessageBytes && len(turns) < maxEventsPerMessage; {
		sub, watchError := s.dequeue()
		if sub == nil {
			break
		}
		var result turn
		read := func() (shortage error) {
			result, shortage = s.readPage(ctx, sub, watchError, charge)
			return shortage
		}
		if len(turns) == 0 {
			if err := charge.Build(ctx, read); err != nil {
				return nil, err
			}
		} else if read() != nil {
			// A turn without an event queues sub again.
			return append(turns, turn{subscription: sub}), nil
		}
		turns = append(turns, result)
		sizeBytes += result.event.SizeVT()
	}
	return turns, nil
}

// readPage reads the next page of sub. The first page is reported even if it is
// empty, which confirms the subscription. It fails only with a memory.ShortageError.
func (s *subscribeStream) readPage(ctx context.Context, sub *subscription, err error, charge *memory.Charge) (turn, error) {
	if err := charge.Use(eventBytes); err != nil {
		return turn{}, err
	}
	request := sub.request
	event := &api.SubscribeEvent{Group: request.Group, GroupId: request.GroupId}
	if err == nil {
		// The certificate can expire during a subscription.
		err = s.caller.identity.Authorize(security.RoleRead, request.Group)
	}
	if err == nil {
		event.Page, err = s.service.node.ReadCharged(ctx, request, charge)
	}
	if _, isShortage := errors.AsType[memory.ShortageError](err); isShortage {
		return turn{}, err
	}
	if s.router != nil && sub.shouldReroute(s.service.address, err) {
		return turn{subscription: sub, needsRoute: true}, nil
	}
	if err != nil {
		event.Page, event.Error = nil, api.AsError(err)
		return turn{subscription: sub, event: event, last: true}, nil
	}
	return sub.advance(event), nil
}

// advance moves sub past the page of event.
func (sub *subscription) advance(event *api.SubscribeEvent) turn {
	request, page := sub.request, event.Page
	request.FromOffset += uint64(len(page.Records))
	caughtUp := request.FromOffset >= page.NextOffset
	result := turn{subscription: sub, caughtUp: caughtUp, last: caughtUp && page.Sealed}
	if len(page.Records) > 0 || result.last || !sub.started {
		result.event = event
	}
	sub.started = true
	return result
}

// sendEvents omits removed subscriptions, so that no event of a replaced
// subscription follows one of its successor.
func (s *subscribeStream) sendEvents(turns []turn, charge *memory.Charge) error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	events := make([]*api.SubscribeEvent, 0, len(turns))
	s.mutex.Lock()
	for _, result := range turns {
		if result.event != nil && !result.subscription.removed {
			events = append(events, result.event)
		}
	}
	s.mutex.Unlock()
	if len(events) == 0 || s.ctx.Err() != nil {
		return s.ctx.Err()
	}
	s.hasSent = true
	return s.send(&api.SubscribeResponse{Events: events}, charge)
}

func (s *subscribeStream) scheduleNextTurn(finished turn) {
	if finished.caughtUp && !finished.last {
		s.watch(finished.subscription)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case finished.last:
		s.removeLocked(finished.subscription)
	case finished.needsRoute:
		s.router.enqueueLocked(finished.subscription)
	default:
		s.enqueueLocked(finished.subscription)
	}
}

// watch queues sub again when its replica has more records, or fails.
func (s *subscribeStream) watch(sub *subscription) {
	turnCount := sub.turnCount
	cancel := s.service.node.Watch(replica.Target{GroupID: sub.request.GroupId, Name: sub.request.Group}, sub.request.FromOffset, func(err error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		sub.watchError = err
		s.enqueueLocked(sub)
	})
	s.mutex.Lock()
	removed := sub.removed
	if !removed && sub.turnCount == turnCount {
		sub.cancelWatch = cancel
	}
	s.mutex.Unlock()
	if removed {
		cancel()
	}
}
