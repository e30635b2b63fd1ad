package server

import (
	"errors"
	"io"
	"sync"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/wakeup"
)

// targetForwardedBytes is the size at which a message of forwarded appends takes no further one.
const targetForwardedBytes = 256 << 10

// appendUpstream is an AppendStream to another node. It sends everything that is queued in few messages.
type appendUpstream struct {
	// ready wakes the sender.
	ready chan struct{}
	// hasStatus is set by run if the other node has ended the stream. It then accepts no further request.
	hasStatus bool

	mutex sync.Mutex
	// queue holds the requests that are not sent yet.
	queue []*api.AppendRequest
	// callbacks is keyed by request ID, and includes those of queue.
	callbacks map[uint64]func(*api.AppendResponse)
	// refusal is set once the stream has ended.
	refusal *api.Error
}

func newAppendUpstream() *appendUpstream {
	return &appendUpstream{ready: make(chan struct{}, 1), callbacks: map[uint64]func(*api.AppendResponse){}}
}

// enqueue does not block. It calls done exactly once, unless it fails.
func (a *appendUpstream) enqueue(request *api.AppendRequest, done func(*api.AppendResponse)) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.refusal != nil {
		return a.refusal
	}
	a.queue, a.callbacks[request.RequestId] = append(a.queue, request), done
	wakeup.Notify(a.ready)
	return nil
}

// run delivers responses until the stream fails. The caller must then call failAll.
func (a *appendUpstream) run(call *grpcCall, next hop, class trafficClass) error {
	u, err := call.openUpstream(next, class)
	if err != nil {
		return err
	}
	var sender sync.WaitGroup
	defer sender.Wait()
	defer u.close()
	sender.Go(func() { a.sendRequests(u) })
	for {
		var message api.AppendResponses
		if err := u.receive(&message); errors.Is(err, io.EOF) {
			return next.link.newConnectionError(true, err)
		} else if err != nil {
			a.hasStatus = u.hasStatus
			return err
		}
		for _, response := range message.Responses {
			a.mutex.Lock()
			done := a.callbacks[response.RequestId]
			delete(a.callbacks, response.RequestId)
			a.mutex.Unlock()
			if done != nil {
				done(response)
			}
		}
	}
}

func (a *appendUpstream) sendRequests(u *upstream) {
	for ctx := u.Context(); ctx.Err() == nil; {
		if requests := a.takeRequests(); len(requests) > 0 {
			_ = u.SendMsg(&api.AppendRequests{Requests: requests}) // A failure ends ctx, and run reports its cause.
			clear(requests)
			continue
		}
		select {
		case <-a.ready:
		case <-ctx.Done():
		}
	}
}

func (a *appendUpstream) takeRequests() (requests []*api.AppendRequest) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	count := 0
	for sizeBytes := 0; count < len(a.queue) && sizeBytes < targetForwardedBytes; count++ {
		sizeBytes += a.queue[count].SizeVT() + requestOverheadBytes/8
	}
	requests, a.queue = a.queue[:count:count], a.queue[count:]
	return requests
}

// hasLostRequests reports, after run, whether the other node may still receive a request that has no response.
func (a *appendUpstream) hasLostRequests() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return !a.hasStatus && len(a.callbacks) > len(a.queue)
}

// failAll refuses the requests that were not sent. The outcome of the others is unknown.
func (a *appendUpstream) failAll(cause *api.Error) {
	a.mutex.Lock()
	a.refusal = api.Refusedf(cause.Code, "%s", cause.Message)
	queue, callbacks := a.queue, a.callbacks
	a.queue, a.callbacks = nil, nil
	a.mutex.Unlock()
	for _, request := range queue {
		done := callbacks[request.RequestId]
		delete(callbacks, request.RequestId)
		done(&api.AppendResponse{Error: a.refusal})
	}
	for _, done := range callbacks {
		done(&api.AppendResponse{Error: api.Unknownf(cause.Code, "%s", cause.Message)})
	}
}
