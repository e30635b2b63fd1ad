package client

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/rpc"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// maxMessageBytes closes an AppendRequests message. The last batch may exceed it.
	maxMessageBytes = 256 << 10
	// minShedCallCount is the number of pending appends up to which a client sheds none.
	minShedCallCount = 256
)

// appendStream carries the small or the bulk appends of all groups that one node leads. Its sender
// puts whatever is ready into one message, so messages grow with the load.
type appendStream struct {
	node            *node
	connectionIndex int
	// baseRequestID precedes the stream's first request ID.
	baseRequestID uint64

	mutex sync.Mutex
	ready []*pipeline
	// wake is created when the sender starts.
	wake chan struct{}
}

// enqueue makes the sender collect from p. The caller holds p's lock.
func (s *appendStream) enqueue(p *pipeline) {
	s.mutex.Lock()
	s.ready = append(s.ready, p)
	isFirst := len(s.ready) == 1
	if s.wake == nil {
		s.wake = make(chan struct{}, 1)
		go s.runSender(s.wake)
	}
	wake := s.wake
	s.mutex.Unlock()
	if isFirst {
		wakeup.Notify(wake)
	}
}

// takeReady exchanges the ready list for the array of recycled.
func (s *appendStream) takeReady(recycled []*pipeline) []*pipeline {
	clear(recycled)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ready := s.ready
	s.ready = recycled[:0]
	return ready
}

func (s *appendStream) runSender(wake <-chan struct{}) {
	var session *appendSession
	var ready []*pipeline
	message, sendTime := newOutgoingMessage(), time.Now()
	message.lastRequestID = s.baseRequestID
	for {
		select {
		case <-wake:
		case <-s.node.client.lifetime.Done():
			return
		}
		var err error
		if session == nil || session.hasEnded() {
			session, err = openAppendSession(s.node, s.connectionIndex)
		} else {
			time.Sleep(s.node.client.getSendDelay(message.load))
			message.load, sendTime = sendLoad{duration: time.Since(sendTime)}, time.Now()
		}
		ready = s.takeReady(ready)
		if err != nil {
			s.failReady(ready, api.AsError(withOutcome(err, false)))
			continue
		}
		session.updateShedLimit(message)
		for i, p := range ready {
			p.collect(s, message)
			if message.isFull() || i == len(ready)-1 {
				session.send(message)
				session.updateShedLimit(message)
			}
		}
	}
}

func (s *appendStream) failReady(ready []*pipeline, failure *api.Error) {
	var due completions
	for _, p := range ready {
		p.handleOpenFailure(s, failure, &due)
	}
	// A callback may append and so wait for the budget, which only this sender can free.
	go due.run(s.node.client.budget)
}

// outgoingMessage is an AppendRequests under construction.
type outgoingMessage struct {
	encoded []byte
	// senders holds the pipeline of each request. Their IDs are consecutive and end at lastRequestID.
	senders       []*pipeline
	lastRequestID uint64
	// load counts what was added since the last getSendDelay.
	load sendLoad
	// header is reused for every request.
	header *api.AppendRequest

	// refusals holds the calls that limit excludes, behind the stream's inFlightCount requests, the message's included.
	refusals      completions
	limit         rpc.ShedLimit
	inFlightCount int
}

func newOutgoingMessage() *outgoingMessage {
	return &outgoingMessage{header: &api.AppendRequest{Options: &api.AppendOptions{Producer: &api.Producer{}}}}
}

func (m *outgoingMessage) isFull() bool { return len(m.encoded) >= maxMessageBytes }

// add encodes one attempt of b and returns its request ID.
func (m *outgoingMessage) add(p *pipeline, b *batch) uint64 {
	m.load.callCount += len(b.calls)
	b.settings.fillOptions(m.header.Options)
	producer := m.header.Options.Producer
	producer.Id, producer.Sequence, producer.MinOffset = p.producerID, b.sequence, b.bound.minOffset
	producer.MinSequence, producer.PreviousSequence = p.getMinSequence(b), b.previousSequence
	return m.addRequest(p, *b.records, m.header)
}

// addRequest sets the group and the request ID of header.
func (m *outgoingMessage) addRequest(p *pipeline, records []byte, header *api.AppendRequest) uint64 {
	m.lastRequestID++
	m.load.requestCount++
	header.Group, header.GroupId, header.RequestId = p.group.name, p.group.id, m.lastRequestID
	m.encoded = appendRequest(m.encoded, records, header)
	m.senders = append(m.senders, p)
	m.inFlightCount++
	return m.lastRequestID
}

func (m *outgoingMessage) reset() {
	clear(m.senders)
	m.encoded, m.senders = m.encoded[:0], m.senders[:0]
}

// appendSession is one AppendStream call.
type appendSession struct {
	node   *node
	stream api.Log_AppendStreamClient
	cancel context.CancelFunc

	shedder rpc.Shedder

	mutex   sync.Mutex
	pending map[uint64]*pipeline
	// failure is set once the stream has ended.
	failure *api.Error
}

func openAppendSession(target *node, connectionIndex int) (*appendSession, error) {
	connection, err := target.getConnection(connectionIndex)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(target.client.lifetime)
	stream, err := api.NewLogClient(connection).AppendStream(ctx)
	if err != nil {
		cancel()
		return nil, err
	}
	session := &appendSession{node: target, stream: stream, cancel: cancel, pending: make(map[uint64]*pipeline)}
	go session.runReceiver()
	return session, nil
}

func (s *appendSession) hasEnded() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.failure != nil
}

// updateShedLimit prepares an empty message. A client with few pending calls causes no overload, and sheds none.
func (s *appendSession) updateShedLimit(message *outgoingMessage) {
	if message.limit = (rpc.ShedLimit{}); s.node.client.budget.callCount.Load() > minShedCallCount {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		message.limit, message.inFlightCount = s.shedder.GetLimit(time.Now()), len(s.pending)
	}
}

// send transmits and resets message. It blocks while the node's flow control window is full.
func (s *appendSession) send(message *outgoingMessage) {
	if refusals := message.refusals; len(refusals) > 0 {
		message.refusals = nil
		go refusals.run(s.node.client.budget) // As in failReady.
	}
	if len(message.senders) == 0 {
		return
	}
	defer message.reset()
	s.mutex.Lock()
	failure := s.failure
	firstRequestID := message.lastRequestID + 1 - uint64(len(message.senders))
	for i, p := range message.senders {
		s.pending[firstRequestID+uint64(i)] = p
	}
	s.mutex.Unlock()
	if failure != nil {
		go s.failPending(api.AsError(withOutcome(failure, false)))
		return
	}
	// Unknown fields are marshalled verbatim, so this sends the encoded requests.
	requests := &api.AppendRequests{}
	requests.ProtoReflect().SetUnknown(message.encoded)
	_ = s.stream.Send(requests) // An error ends the stream, which the receiver reports.
}

func (s *appendSession) runReceiver() {
	defer s.cancel()
	var senders []*pipeline
	var due completions
	for {
		message, err := s.stream.Recv()
		if err != nil {
			s.end(err)
			return
		}
		s.node.recordAnswer()
		s.mutex.Lock()
		hasBacklog := len(s.pending) >= rpc.MinBacklogCount
		for _, response := range message.Responses {
			senders = append(senders, s.pending[response.RequestId])
			delete(s.pending, response.RequestId)
		}
		s.mutex.Unlock()
		lateCount := 0
		for i, p := range senders {
			if response := message.Responses[i]; p != nil && p.handleResponse(s.node, response, &due) && response.Error == nil {
				lateCount++
			}
		}
		s.shedder.RecordAnswers(time.Now(), hasBacklog, len(senders), lateCount)
		senders = senders[:0]
		due.dispatch(s.node.client.budget)
	}
}

// end fails the unanswered requests. The stream's error says nothing about any
// one of them, unless the node refused the caller altogether.
func (s *appendSession) end(err error) {
	err = convertStreamError(s.node, err)
	failure := api.AsError(withOutcome(err, api.GetCode(err) != api.Code_CODE_PERMISSION_DENIED && !isFromForeignNode(err)))
	s.mutex.Lock()
	s.failure = failure
	pending := s.takePending()
	s.mutex.Unlock()
	s.failRequests(pending, failure)
}

func (s *appendSession) failPending(failure *api.Error) {
	s.mutex.Lock()
	pending := s.takePending()
	s.mutex.Unlock()
	s.failRequests(pending, failure)
}

func (s *appendSession) takePending() map[uint64]*pipeline {
	pending := s.pending
	s.pending = make(map[uint64]*pipeline)
	return pending
}

func (s *appendSession) failRequests(pending map[uint64]*pipeline, failure *api.Error) {
	var due completions
	for requestID, p := range pending {
		p.handleResponse(s.node, &api.AppendResponse{RequestId: requestID, Error: failure}, &due)
	}
	due.run(s.node.client.budget)
}

// convertStreamError treats a stream that the node closed early as a failure.
func convertStreamError(source *node, err error) error {
	if errors.Is(err, io.EOF) {
		return api.Unknownf(api.Code_CODE_UNAVAILABLE, "node %s closed the stream", source.address)
	}
	return err
}
