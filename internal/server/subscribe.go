package server

// A Subscribe stream has a fixed number of goroutines, however many groups it
// follows. A subscription is always in one of three states: queued, being read
// by one reader, or watching its replica. A reader takes subscriptions from the
// front of the queue, reads one bounded page for each, sends them as one message
// and only then queues or watches them again. That keeps a group's pages in
// order and gives every group a turn. No record is buffered ahead of the
// consumer: a slow one blocks the readers, and the log itself is the backlog (I8).

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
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
)

type subscription struct {
	// request belongs to the reader that has dequeued the subscription.
	request *api.ReadRequest
	started bool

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
}

type subscribeStream struct {
	service *logService
	stream  api.Log_SubscribeServer
	caller  *session
	// ready wakes one reader.
	ready     chan struct{}
	sendMutex sync.Mutex

	mutex sync.Mutex
	// subscriptions is keyed by group ID, and nil once the stream has ended.
	subscriptions map[uint64]*subscription
	queue         list.List
}

func (l *logService) Subscribe(stream api.Log_SubscribeServer) error {
	if err := l.limits.streams.acquire(); err != nil {
		return err
	}
	defer l.limits.streams.release()
	s := &subscribeStream{
		service: l, stream: stream, caller: getSession(stream.Context()),
		ready: make(chan struct{}, 1), subscriptions: map[uint64]*subscription{},
	}
	defer s.removeAll()
	tasks, ctx := errgroup.WithContext(stream.Context())
	tasks.Go(s.receiveRequests)
	for range subscribeReaderCount {
		tasks.Go(func() error { return s.runReader(ctx) })
	}
	// There is no tasks.Wait: only a return from the handler unblocks Recv and Send.
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-l.stopping:
		return l.newStoppingError()
	}
}

// receiveRequests returns nil when the client half-closes, and the stream continues.
func (s *subscribeStream) receiveRequests() error {
	for {
		message, err := s.stream.Recv()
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
		var refusals []turn
		for _, request := range message.Add {
			if err := s.add(request); err != nil {
				event := &api.SubscribeEvent{Group: request.Group, GroupId: request.GroupId, Error: api.AsError(err)}
				refusals = append(refusals, turn{subscription: &subscription{}, event: event})
			}
		}
		for turns := range slices.Chunk(refusals, maxEventsPerMessage) {
			if err := s.sendEvents(turns); err != nil {
				return err
			}
		}
	}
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
	// Waiting for min_offset or for a ReadIndex round would block a shared reader.
	request.Consistency, request.MinOffset = api.Consistency_CONSISTENCY_FOLLOWER, 0
	request.MaxBytes = min(cmp.Or(request.MaxBytes, maxPageBytes), maxPageBytes)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.subscriptions == nil {
		return s.service.newStoppingError()
	}
	s.removeLocked(s.subscriptions[request.GroupId])
	if err := s.service.limits.subscriptions.acquire(); err != nil {
		return err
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
	for ctx.Err() == nil {
		turns := s.readTurns(ctx)
		if len(turns) == 0 {
			select {
			case <-s.ready:
			case <-ctx.Done():
			}
			continue
		}
		if err := s.sendEvents(turns); err != nil {
			return err
		}
		for _, finished := range turns {
			s.scheduleNextTurn(finished)
		}
	}
	return nil
}

func (s *subscribeStream) readTurns(ctx context.Context) (turns []turn) {
	for sizeBytes := 0; sizeBytes < targetMessageBytes && len(turns) < maxEventsPerMessage; {
		sub, watchError := s.dequeue()
		if sub == nil {
			break
		}
		result := s.readPage(ctx, sub, watchError)
		turns = append(turns, result)
		sizeBytes += result.event.SizeVT()
	}
	return turns
}

// readPage reads the next page of sub. The first page is reported even if it is
// empty, which confirms the subscription.
func (s *subscribeStream) readPage(ctx context.Context, sub *subscription, err error) turn {
	request := sub.request
	event := &api.SubscribeEvent{Group: request.Group, GroupId: request.GroupId}
	if err == nil {
		// The certificate can expire during a subscription.
		err = s.caller.identity.Authorize(security.RoleRead, request.Group)
	}
	if err == nil {
		event.Page, err = s.service.node.Read(ctx, request)
	}
	if err != nil {
		event.Page, event.Error = nil, api.AsError(err)
		return turn{subscription: sub, event: event, last: true}
	}
	page := event.Page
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
func (s *subscribeStream) sendEvents(turns []turn) error {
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
	if len(events) == 0 {
		return nil
	}
	return s.stream.Send(&api.SubscribeResponse{Events: events})
}

func (s *subscribeStream) scheduleNextTurn(finished turn) {
	if finished.caughtUp && !finished.last {
		s.watch(finished.subscription)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if finished.last {
		s.removeLocked(finished.subscription)
	} else {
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
