package client

import (
	"cmp"
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/api"
)

const (
	// eventQueueLength bounds the pages that wait for Receive. Beyond it, flow
	// control stops the nodes.
	eventQueueLength = 64
	// maxSpreadStreamCount is the number of streams from which a subscription opens another only to a nearer replica.
	maxSpreadStreamCount = 4
	// nearerReplicaInterval spaces the searches for replicas that are nearer than the current ones.
	nearerReplicaInterval = 2 * time.Second
	// refusalTimeout ends a group that its replicas keep refusing as overloaded. Other
	// subscriptions can hold a node's capacity for good, so waiting may never help.
	refusalTimeout = 10 * time.Second
	// maxRefusalInterval separates two series of refusals. Attempts visit five replicas within it.
	maxRefusalInterval = 6 * maxRetryDelay
)

// Event is the next page of one group, or the error that ends it.
type Event struct {
	Group *Group
	// Page continues exactly where the group's previous page ended. It is nil if Err is set.
	Page *api.ReadResponse
	Err  error
	// IsLast is set with Err, and on the page that reaches the end of a sealed
	// group. The subscription no longer follows the group.
	IsLast bool
}

// Subscription follows many groups, over one stream to each node that it reads
// from. If a replica fails or lags, its groups continue on others without a gap or a repeat.
// They move to a nearer replica, by Config.LocalAddress and Config.Zone, once that has caught up. A group for which no replica has had capacity for 10 s ends with
// CODE_OVERLOADED. It is safe for concurrent use.
type Subscription struct {
	client   *Client
	lifetime context.Context
	cancel   context.CancelFunc
	events   chan queuedEvent

	mutex   sync.Mutex
	watches map[uint64]*watch
	streams map[*node]*subscribeStream
	// lastFailure is the latest failed attempt of any group.
	lastFailure     *api.Error
	lastFailureTime time.Time
}

// watch is the state of one followed group.
type watch struct {
	group      *Group
	nextOffset uint64
	// stream is nil between attempts and after the last event.
	stream     *subscribeStream
	attachTime time.Time
	// firstRefusalTime and lastRefusalTime bound the current series of CODE_OVERLOADED. A page clears the latter.
	firstRefusalTime, lastRefusalTime time.Time

	router    *replicaRouter
	retrier   retrier
	isRemoved atomic.Bool
}

type queuedEvent struct {
	Event
	watch *watch
}

// Tail yields the group's records from fromOffset on, waiting for new ones. It
// ends after the last record of a sealed group, or with an error.
func (g *Group) Tail(ctx context.Context, fromOffset uint64) iter.Seq2[*api.Record, error] {
	return func(yield func(*api.Record, error) bool) {
		subscription := g.client.Subscribe()
		defer subscription.Close()
		subscription.Add(g, fromOffset)
		for {
			event, err := subscription.Receive(ctx)
			if err == nil {
				err = event.Err
			}
			if err != nil {
				yield(nil, err)
				return
			}
			for _, record := range event.Page.Records {
				if !yield(record, nil) {
					return
				}
			}
			if event.IsLast {
				return
			}
		}
	}
}

// Subscribe returns a subscription without groups. The caller must close it.
func (c *Client) Subscribe() *Subscription {
	s := &Subscription{
		client:  c,
		events:  make(chan queuedEvent, eventQueueLength),
		watches: make(map[uint64]*watch),
		streams: make(map[*node]*subscribeStream),
	}
	s.lifetime, s.cancel = context.WithCancel(c.lifetime)
	if c.hasLocation() {
		go s.runNearerReplicaSearch()
	}
	return s
}

// Add follows group from fromOffset on, replacing an earlier Add of it.
func (s *Subscription) Add(group *Group, fromOffset uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.remove(group)
	w := &watch{group: group, nextOffset: fromOffset, router: group.newSpreadingRouter(fromOffset)}
	s.watches[group.id] = w
	s.attach(w)
}

// Remove stops following group and discards its events that were not received yet.
func (s *Subscription) Remove(group *Group) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.remove(group)
}

// Receive waits for the next event of any group. It fails only if ctx ends or
// the subscription is closed. A timeout names the cause if a group is being retried.
func (s *Subscription) Receive(ctx context.Context) (Event, error) {
	for s.lifetime.Err() == nil {
		if ctx.Err() != nil {
			return Event{}, s.client.checkContext(ctx, s.getRecentFailure())
		}
		select {
		case queued := <-s.events:
			if s.accept(queued) {
				return queued.Event, nil
			}
		case <-ctx.Done():
		case <-s.lifetime.Done():
		}
	}
	return Event{}, newLocalError(api.Code_CODE_UNAVAILABLE, ErrClosed, "receive from subscription")
}

func (s *Subscription) getRecentFailure() *api.Error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.lastFailureTime) > refreshAfter {
		return nil
	}
	return s.lastFailure
}

// Close ends the subscription.
func (s *Subscription) Close() { s.cancel() }

// accept reports whether an event still concerns a followed group.
func (s *Subscription) accept(queued queuedEvent) bool {
	if !queued.IsLast {
		return !queued.watch.isRemoved.Load()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queued.watch.isRemoved.Load() {
		return false
	}
	delete(s.watches, queued.Group.id)
	return true
}

func (s *Subscription) remove(group *Group) {
	if w := s.watches[group.id]; w != nil {
		w.isRemoved.Store(true)
		w.detach()
		delete(s.watches, group.id)
	}
}

func (s *Subscription) attach(w *watch) {
	if w.isRemoved.Load() || s.lifetime.Err() != nil {
		return
	}
	if w.group.findPendingLocation() == nil {
		s.attachTo(w, s.chooseNode(w))
		return
	}
	go func() {
		w.group.waitForLocations(s.lifetime)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.attach(w)
	}()
}

func (s *Subscription) attachTo(w *watch, target *node) {
	if s.streams[target] == nil {
		s.streams[target] = startSubscribeStream(s, target)
	}
	w.stream, w.attachTime = s.streams[target], time.Now()
	w.requestRecords()
}

// requestRecords replaces the group's subscription on w.stream by one from w.nextOffset.
func (w *watch) requestRecords() {
	w.stream.add(&api.ReadRequest{Group: w.group.name, GroupId: w.group.id, FromOffset: w.nextOffset, Consistency: api.Consistency_CONSISTENCY_FOLLOWER})
}

// chooseNode leaves the choice to the router after a failure, so that attempts visit every replica.
func (s *Subscription) chooseNode(w *watch) *node {
	target := w.router.chooseNode()
	if w.router.rank == 0 && !w.router.prefersLeader && s.streams[target] == nil && len(s.streams) >= maxSpreadStreamCount {
		for _, replica := range w.router.rankReplicas() {
			if s.streams[replica] != nil && replica.checkUsable() && s.client.getDistance(replica) <= s.client.getDistance(target) {
				return replica
			}
		}
	}
	return target
}

func (w *watch) detach() {
	if w.stream != nil {
		w.stream.remove(w.group.id)
		w.stream = nil
	}
}

// handleEvent runs on the goroutine of source. A group moves to another stream
// only here, in handleStreamEnd and in applyMoves, after its earlier events were queued, which
// keeps them in order.
func (s *Subscription) handleEvent(source *subscribeStream, event *api.SubscribeEvent) {
	s.mutex.Lock()
	w := s.watches[event.GroupId]
	var result Event
	switch {
	case w == nil || w.stream != source:
	case event.Error == nil:
		result = w.advance(event.Page)
	case event.Error.Code == api.Code_CODE_TRUNCATED && event.Error.FirstOffset <= w.nextOffset:
		// It answers an earlier Add of this group, or this one if the earlier one's pages have advanced w since.
		w.requestRecords()
	default:
		result = s.handleFailure(w, event.Error)
	}
	s.mutex.Unlock()
	s.deliver(queuedEvent{result, w})
}

// advance returns the event for page, or the zero Event if page adds nothing.
// After a repeated Add, pages of the earlier one may still arrive.
func (w *watch) advance(page *api.ReadResponse) Event {
	if page == nil {
		return Event{}
	}
	w.lastRefusalTime = time.Time{}
	for len(page.Records) > 0 && page.Records[0].Offset < w.nextOffset {
		page.Records = page.Records[1:]
	}
	if len(page.Records) > 0 && page.Records[0].Offset != w.nextOffset {
		return Event{}
	}
	if w.nextOffset += uint64(len(page.Records)); len(page.Records) > 0 {
		w.router.damagedCount = 0
	}
	isLast := page.Sealed && w.nextOffset >= page.NextOffset
	if isLast {
		w.detach()
	} else if len(page.Records) == 0 {
		return Event{}
	}
	return Event{Group: w.group, Page: page, IsLast: isLast}
}

// handleFailure schedules another attempt and returns the zero Event, or returns the group's last event.
func (s *Subscription) handleFailure(w *watch, failure *api.Error) Event {
	source := w.stream.target
	w.detach()
	if time.Since(w.attachTime) > refreshAfter {
		w.retrier = retrier{} // The attempt worked for a while, so this is a new outage.
	}
	delay, final := w.retrier.recordFailure(w.router, source, failure)
	if final = cmp.Or(final, w.recordRefusal(failure)); final != nil {
		return Event{Group: w.group, Err: final, IsLast: true}
	}
	s.lastFailure, s.lastFailureTime = failure, time.Now()
	time.AfterFunc(delay, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.attach(w)
	})
	return Event{}
}

// recordRefusal returns the error that ends the group after refusalTimeout, or nil.
func (w *watch) recordRefusal(failure *api.Error) *api.Error {
	if failure.Code != api.Code_CODE_OVERLOADED {
		return nil
	}
	if time.Since(w.lastRefusalTime) > maxRefusalInterval {
		w.firstRefusalTime = time.Now()
	}
	if w.lastRefusalTime = time.Now(); time.Since(w.firstRefusalTime) < refusalTimeout {
		return nil
	}
	return api.Refusedf(failure.Code, "no replica has accepted the subscription to group %q for %v: %s", w.group.name, refusalTimeout, failure.Message)
}

func (s *Subscription) handleStreamEnd(source *subscribeStream, failure *api.Error) {
	var results []queuedEvent
	s.mutex.Lock()
	delete(s.streams, source.target)
	for _, w := range s.watches {
		if w.stream == source && s.lifetime.Err() == nil {
			results = append(results, queuedEvent{s.handleFailure(w, failure), w})
		}
	}
	s.mutex.Unlock()
	for _, result := range results {
		s.deliver(result)
	}
}

// deliver ignores the zero Event, and blocks while the queue is full.
func (s *Subscription) deliver(queued queuedEvent) {
	if queued.Group != nil {
		select {
		case s.events <- queued:
		case <-s.lifetime.Done():
		}
	}
}
