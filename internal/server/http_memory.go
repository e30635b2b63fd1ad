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
	// groupListBytes covers a page of groups as routes, as objects and as JSON.
	groupListBytes = 6 << 20
)

// runHTTPCall runs handler as an activeCall. Its response has left the process when it returns.
func (s *server) runHTTPCall(handler errorHandler, w http.ResponseWriter, r *http.Request) error {
	call := s.clientMemory.newCall(r.Context())
	call.abort = func(*api.Error) { call.caller.socket.Close() }
	if isControlRoute(r.Pattern) {
		call.useReserve(s.clientMemory.control)
	}
	if err := call.begin(); err != nil {
		return err
	}
	defer func() {
		call.response.Release()
		call.releaseResponse(call.getUnsentBytes())
		call.finish()
	}()
	ctx, err := s.adoptOrigin(r.Context(), call, r.Header.Values(originKey))
	if err != nil {
		return err
	}
	return handler(w, r.WithContext(context.WithValue(ctx, activeCallKey{}, call)))
}

// reserveReport waits for the memory of a large response that is built in one piece.
// Readers cannot fill its pool, because operators need these pages most while clients exhaust the memory.
func reserveReport(r *http.Request, sizeBytes int64, priority memory.Priority) error {
	call := getActiveCall(r.Context())
	ctx, cancel := context.WithTimeout(r.Context(), transferIdleTimeout)
	defer cancel()
	if err := call.memory.reports.Acquire(ctx, sizeBytes, priority); err != nil {
		return call.memory.convertShortage(err)
	}
	call.update(func() { call.responses = call.memory.reports })
	call.holdResponse(sizeBytes, time.Now().Add(requestHoldTimeout))
	return nil
}

// admitBody charges the buffer for a body that may be an inline record. The socket holds the bytes meanwhile.
func (a *httpAppend) admitBody() (release func(), err error) {
	// net/http does not notice a closed connection before the body is read.
	ctx, cancel := context.WithTimeout(a.request.Context(), transferIdleTimeout)
	defer cancel()
	active, sizeBytes := getActiveCall(ctx), a.request.ContentLength
	if sizeBytes < 0 || sizeBytes >= api.SideloadThresholdBytes {
		return active.reserveUploadPrefix(ctx, a.header)
	}
	defer active.startReceiving(sizeBytes)
	if 2*sizeBytes > maxUnchargedBytes {
		err = active.admitRequest(ctx, 2*sizeBytes, 0, memory.ChoosePriority(sizeBytes))
	}
	return active.releaseRequest, err
}
