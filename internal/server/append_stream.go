package server

// An AppendStream has two goroutines, however many appends are in flight. The
// receiver decodes requests and passes them to the node. Raft workers queue the
// responses. The sender sends everything that is queued as one message, so
// batches grow with load and an idle stream adds no delay.
//
// Two semaphores of bytes block the receiver, and through flow control the client (I8).
// limits.appendBytes, the node's, is released when a response is queued. appendStream.budget is
// released only when it is sent, so a client that does not read blocks only itself. A bulk
// append also blocks the receiver until Node.AdmitAppend returns, which keeps the requests in order.

import (
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
	"github.com/milvale/sidelog/internal/rpc"
	"github.com/milvale/sidelog/internal/wakeup"
)

// maxResponsesPerMessage keeps a message of errors below gRPC's default 4 MiB limit.
const maxResponsesPerMessage = 4096

type appendStream struct {
	service *logService
	stream  api.Log_AppendStreamServer
	caller  *session
	budget  *semaphore.Weighted
	// router forwards the requests for groups that another node leads. It is nil if the client routes by itself.
	router *appendRouter
	// ready wakes the sender.
	ready chan struct{}
	// shedError is shared by all responses that have it.
	shedError *api.Error

	mutex sync.Mutex
	// inFlightCount is the number of accepted requests without a response.
	inFlightCount int
	responses     []*api.AppendResponse
	// responseCostBytes is the share of budget that responses hold.
	responseCostBytes int64
	// closed means that no more requests are accepted. The RPC ends with
	// closeError once the accepted ones are answered.
	closed     bool
	closeError error
}

func (l *logService) AppendStream(stream api.Log_AppendStreamServer) error {
	if err := l.limits.appendStreams.acquire(); err != nil {
		return err
	}
	defer l.limits.appendStreams.release()
	// Idle streams must leave room for the messages of the others.
	pools := getActiveCall(stream.Context()).memory
	if err := pools.ordinary.buffered.CheckRoom(pools.connections.HeadroomBytes); err != nil {
		return pools.convertShortage(err)
	}
	s := &appendStream{
		service: l, stream: stream, caller: getSession(stream.Context()),
		budget: semaphore.NewWeighted(maxStreamAppendBytes), ready: make(chan struct{}, 1), shedError: rpc.NewShedError(l.address),
	}
	if call := getGRPCCall(stream.Context()); call.router != nil {
		s.router = newAppendRouter(s, call)
	}
	go func() {
		if err := s.receiveRequests(); !errors.Is(err, io.EOF) {
			s.close(err)
		} else {
			s.close(nil)
		}
	}()
	return s.sendResponses()
}

// receiveRequests returns io.EOF once no further request is to be accepted.
func (s *appendStream) receiveRequests() error {
	var message codec.Raw
	for {
		if err := s.stream.RecvMsg(&message); err != nil {
			return err
		}
		err := message.Borrow(s.startRequests)
		message.Free()
		if err != nil {
			return err
		}
	}
}

// startRequests decodes an AppendRequests in place, because the node copies inline records anyway.
func (s *appendStream) startRequests(encoded []byte) error {
	var message api.AppendRequests
	if err := getGRPCCall(s.stream.Context()).admitObjects(encoded, (*api.AppendRequests)(nil)); err != nil {
		return err
	}
	if err := message.UnmarshalVTUnsafe(encoded); err != nil {
		return api.Unknownf(api.Code_CODE_INVALID_ARGUMENT, "decode AppendRequests of %d bytes: %v", len(encoded), err)
	}
	if !s.acceptRequests(len(message.Requests)) {
		return io.EOF
	}
	receiveTime := time.Now()
	for index, request := range message.Requests {
		// Only the last request of a message is timed, which saves a clock read per request.
		var sampleTime *time.Time
		if index == len(message.Requests)-1 {
			sampleTime = &receiveTime
		}
		if err := s.startRequest(request, receiveTime, sampleTime); err != nil {
			return err
		}
	}
	return nil
}

// detachRequest copies the fields that are read after startAppend has returned, because request aliases the receive buffer.
func detachRequest(request *api.AppendRequest) {
	request.Group = strings.Clone(request.Group)
	if options := request.Options; options != nil {
		options.IdempotencyKey, options.JobId = strings.Clone(options.IdempotencyKey), strings.Clone(options.JobId)
		options.ImportFile, options.Stream = options.ImportFile.CloneVT(), options.Stream.CloneVT()
	}
	if isSideloaded(request) {
		request.Records[0] = request.Records[0].CloneVT()
	}
}

func (s *appendStream) acceptRequests(count int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.closed {
		s.inFlightCount += count
	}
	return !s.closed
}

// startRequest blocks while a budget is exhausted. It fails only if the stream is cancelled.
func (s *appendStream) startRequest(request *api.AppendRequest, receiveTime time.Time, sampleTime *time.Time) error {
	costBytes, refusal := measureAppend(request)
	if request.TimeoutMs > 0 && refusal == nil {
		// An earlier request of the message may have blocked.
		request.TimeoutMs = uint32(max(1, int64(request.TimeoutMs)-time.Since(receiveTime).Milliseconds()))
		if s.service.isTooLate(request, getStreamDeadline(request)) {
			refusal = s.shedError
		}
	}
	if refusal == nil {
		refusal = s.caller.authorizeAppend(request.Group, request.Options)
	}
	if refusal != nil {
		if err := s.budget.Acquire(s.stream.Context(), requestOverheadBytes); err != nil {
			return err
		}
		s.queueResponse(&api.AppendResponse{RequestId: request.RequestId, Error: api.AsError(refusal)}, requestOverheadBytes)
		return nil
	}
	detachRequest(request)
	ctx, requestID := s.stream.Context(), request.RequestId
	if err := s.budget.Acquire(ctx, costBytes); err != nil {
		return err
	}
	if s.router != nil {
		return s.router.submit(request, costBytes, sampleTime)
	}
	s.startLocally(request, costBytes, sampleTime, func(response *api.AppendResponse) {
		response.RequestId = requestID
		s.queueResponse(response, costBytes)
	})
	return ctx.Err()
}

func getStreamDeadline(request *api.AppendRequest) appendDeadline {
	if request.TimeoutMs == 0 {
		return appendDeadline{}
	}
	return newAppendDeadline(time.Duration(request.TimeoutMs) * time.Millisecond)
}

// startLocally waits for the node's admission. It calls done exactly once.
func (s *appendStream) startLocally(request *api.AppendRequest, costBytes int64, sampleTime *time.Time, done func(*api.AppendResponse)) {
	ctx := s.stream.Context()
	admission, err := s.service.admitAppend(ctx, request, costBytes, getStreamDeadline(request))
	if err != nil {
		done(&api.AppendResponse{Error: api.AsError(err)})
		return
	}
	s.service.startAppend(ctx, request, func(response *api.AppendResponse) {
		s.service.releaseAppend(admission)
		if sampleTime != nil && response.Index != 0 {
			s.service.metrics.appendLatency.observeSince(*sampleTime)
		}
		done(response)
	})
}

// queueResponse runs on Raft workers and never blocks.
func (s *appendStream) queueResponse(response *api.AppendResponse, costBytes int64) {
	s.mutex.Lock()
	s.responses = append(s.responses, response)
	s.responseCostBytes += costBytes
	s.inFlightCount--
	isFirst := len(s.responses) == 1
	s.mutex.Unlock()
	if isFirst {
		wakeup.Notify(s.ready)
	}
}

func (s *appendStream) close(err error) {
	s.mutex.Lock()
	if !s.closed {
		s.closed, s.closeError = true, err
	}
	s.mutex.Unlock()
	wakeup.Notify(s.ready)
}

func (s *appendStream) sendResponses() error {
	ctx, stopping := s.stream.Context(), s.service.stopping
	var batch []*api.AppendResponse
	for {
		select {
		case <-s.ready:
		case <-stopping:
			stopping = nil
			s.close(s.service.newStoppingError())
		case <-ctx.Done():
			return ctx.Err()
		}
		s.mutex.Lock()
		batch, s.responses = s.responses, batch[:0]
		costBytes := s.responseCostBytes
		s.responseCostBytes = 0
		finished, closeError := s.closed && s.inFlightCount == 0, s.closeError
		s.mutex.Unlock()

		for responses := range slices.Chunk(batch, maxResponsesPerMessage) {
			if s.caller.origin == nil { // The entry node counts forwarded appends.
				s.service.metrics.countAppendResponses(responses)
			}
			if err := s.stream.Send(&api.AppendResponses{Responses: responses}); err != nil {
				return err
			}
		}
		if finished {
			return closeError
		}
		clear(batch)
		s.budget.Release(costBytes)
	}
}
