package server

import (
	"context"
	"net/http"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
)

const (
	// pageBytes covers the metrics or the status page, with their compression.
	pageBytes = 1 << 20
	// listedReplicaBytes covers the summary of one replica, which the status page sorts.
	listedReplicaBytes = 512
	// groupListBytes covers a page of groups as routes, as objects and as JSON.
	groupListBytes = 6 << 20
)

// runHTTPCall runs handler as an activeCall. Its response has left the process when it returns.
func (s *server) runHTTPCall(handler errorHandler, w http.ResponseWriter, r *http.Request) error {
	call := &activeCall{caller: getSession(r.Context()), requests: s.callMemory.clients}
	call.abort = func(*api.Error) { call.caller.socket.Close() }
	// The connection limit bounds HTTP requests, so they may use the reserve.
	if err := s.callMemory.beginCall(call, callBytes, memory.PrioritySmall); err != nil {
		return err
	}
	defer func() {
		call.response.Release()
		call.releaseResponse(call.getUnsentBytes())
		call.finish()
	}()
	return handler(w, r.WithContext(context.WithValue(r.Context(), activeCallKey{}, call)))
}

// reserveResponse waits for the memory of a large response that is built in one piece.
func reserveResponse(r *http.Request, sizeBytes int64, priority memory.Priority) error {
	call := getActiveCall(r.Context())
	ctx, cancel := context.WithTimeout(r.Context(), requestTimeout)
	defer cancel()
	if call.memory.responses.Acquire(ctx, sizeBytes, priority) != nil {
		return call.memory.newShortageError("responses")
	}
	call.holdResponse(sizeBytes, time.Now().Add(requestHoldTimeout))
	return nil
}

// admitBody charges the buffer for up to sizeBytes of a request's body. The socket holds them meanwhile.
func (c *call) admitBody(sizeBytes int64) error {
	ctx, cancel := c.newContext()
	defer cancel()
	getDeadline := func() time.Time { return getStallDeadline(sizeBytes) }
	return getActiveCall(ctx).admitRequest(ctx, 2*sizeBytes, 0, memory.ChoosePriority(sizeBytes), getDeadline)
}
