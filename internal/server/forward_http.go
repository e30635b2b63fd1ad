package server

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
)

const (
	// leaderHeader carries api.Error.leader_address, and codeHeader its code for a response to HEAD.
	leaderHeader = "Sidelog-Leader"
	codeHeader   = "Sidelog-Error-Code"
	// copyBufferBytes is the buffer of a relayed body, and proxyBytes adds the connection to the other node.
	copyBufferBytes = 32 << 10
	proxyBytes      = copyBufferBytes + connectionBytes/2
	// maxErrorBodyBytes limits the body of another node's error response.
	maxErrorBodyBytes = 16 << 10
)

// connectionHeaders concern the client's connection, or were checked by admitRequest.
var connectionHeaders = []string{"Connection", "Keep-Alive", "Te", "Trailer", "Upgrade", "Expect", "Origin", api.RoutingKey}

// replayHeaders make net/http treat a request as idempotent. A command and an append with an empty key are not.
var replayHeaders = []string{idempotencyKeyHeader, "X-Idempotency-Key"}

// relayedError is a failure whose response from another node has been written.
type relayedError struct{ error }

func (e relayedError) Unwrap() error { return e.error }

// streamedBody is a request body that can be read once. The other node asks for it with
// 100 Continue, so a node that refuses the request leaves it unread for the next one.
type streamedBody struct {
	source     io.Reader
	hasStarted atomic.Bool
	// failure is the source's error, other than io.EOF.
	failure atomic.Pointer[api.Error]

	// mutex is held during a read.
	mutex    sync.Mutex
	isClosed bool
}

func (b *streamedBody) Read(buffer []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClosed {
		return 0, io.ErrClosedPipe
	}
	b.hasStarted.Store(true)
	count, err := b.source.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		b.failure.Store(api.AsError(err))
	}
	return count, err
}

// Close waits for a read in progress, so that none outlives the handler.
func (b *streamedBody) Close() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isClosed = true
	return nil
}

// drainedBody is a response body that outlasts its link, because a node that has stopped can leave its last
// bytes in the sockets' buffers. Once linkCtx has ended, a read that blocks for probeValidity calls cancel.
type drainedBody struct {
	io.ReadCloser
	linkCtx context.Context
	cancel  context.CancelFunc
}

func (b drainedBody) Read(buffer []byte) (int, error) {
	done := make(chan struct{})
	defer close(done)
	defer context.AfterFunc(b.linkCtx, func() {
		select {
		case <-done:
		case <-time.After(probeValidity):
			b.cancel()
		}
	})()
	return b.ReadCloser.Read(buffer)
}

// proxy sends the request to another node and streams its response back, unless that is a retriable error.
func (c *call) proxy(routed *routedCall, next hop, operation routedOperation) error {
	// A pooled connection outlives its node for a moment. Without this, a write just after a crash would have an unknown outcome.
	if !routed.isRead && operation.streamedBody == nil && !next.link.confirmLiveness(c.request.Context()) {
		return next.link.newConnectionError(false, errNoAnswer)
	}
	active := getActiveCall(c.request.Context())
	if err := active.ownPool.AcquireNow(proxyBytes); err != nil {
		return active.memory.convertShortage(err)
	}
	defer active.ownPool.Release(proxyBytes)
	ctx, endCall := next.link.beginCall(c.request.Context())
	defer endCall()
	if operation.isTail {
		go func() {
			select {
			case <-c.stopping:
				endCall()
			case <-ctx.Done():
			}
		}()
	}
	requestCtx, cancel := context.WithCancel(c.request.Context())
	defer cancel()
	detachRequest := context.AfterFunc(ctx, cancel)
	var hasConnection atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { hasConnection.Store(true) }}
	request := c.buildForwardedRequest(next, routed.groupID).WithContext(httptrace.WithClientTrace(requestCtx, trace))
	body := &streamedBody{source: operation.streamedBody}
	defer body.Close()
	if operation.streamedBody != nil {
		request.Body, request.ContentLength = body, c.request.ContentLength
		request.Header.Set("Expect", "100-continue")
	} else if len(operation.bufferedBody) > 0 {
		request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(operation.bufferedBody)), int64(len(operation.bufferedBody))
	}

	response, err := c.server.peerHTTP.RoundTrip(request)
	if err != nil {
		body.Close()
		if failure := body.failure.Load(); failure != nil {
			return finalError{failure}
		}
		return next.link.newConnectionError(hasConnection.Load() && (operation.streamedBody == nil || body.hasStarted.Load()), err)
	}
	defer response.Body.Close()
	if response.StatusCode < http.StatusMultipleChoices {
		if !operation.isTail && detachRequest() {
			response.Body = drainedBody{response.Body, ctx, cancel}
		}
		c.relayResponse(response, response.Body)
		return nil
	}
	content, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes)) // The status suffices without it.
	failure := decodeError(response, content)
	if failure.Code == api.Code_CODE_WRONG_CLUSTER {
		next.link.close()
		failure = next.link.newConnectionError(false, failure)
	}
	if !body.hasStarted.Load() && routed.isRetriable(failure) {
		if body.Close(); !body.hasStarted.Load() {
			return failure
		}
	}
	c.relayResponse(response, bytes.NewReader(content))
	return finalError{relayedError{failure}}
}

func (c *call) buildForwardedRequest(next hop, groupID uint64) *http.Request {
	target := c.getForwardURL(next.link.address)
	if groupID != 0 {
		query := target.Query()
		query.Set("group_id", strconv.FormatUint(groupID, 10))
		target.RawQuery = query.Encode()
	}
	header := c.request.Header.Clone()
	for _, name := range connectionHeaders {
		header.Del(name)
	}
	// net/http repeats a write without a body after a lost response if it finds one of replayHeaders, which it looks up in canonical case only.
	for _, name := range replayHeaders {
		if values, isPresent := header[name]; isPresent {
			delete(header, name)
			header[strings.ToLower(name)] = values
		}
	}
	header.Set(originKey, c.caller.encodeOrigin(next.mayRelay))
	// net/http waits for 100 Continue only if the request names HTTP/1.1.
	return &http.Request{Method: c.request.Method, URL: target, ProtoMajor: 1, ProtoMinor: 1, Header: header}
}

// decodeError also takes a response to HEAD, which has no body.
func decodeError(response *http.Response, content []byte) *api.Error {
	var body struct{ Code, Message, Outcome string }
	if json.Unmarshal(content, &body) != nil && response.Request.Method == http.MethodHead {
		body.Code, body.Outcome = response.Header.Get(codeHeader), api.Outcome_OUTCOME_REFUSED.Label()
	}
	failure := &api.Error{
		Code:    api.Code(api.Code_value["CODE_"+strings.ToUpper(body.Code)]),
		Outcome: api.Outcome(api.Outcome_value["OUTCOME_"+strings.ToUpper(body.Outcome)]),
		Message: cmp.Or(body.Message, response.Status), LeaderAddress: response.Header.Get(leaderHeader),
	}
	if body.Code == "" && response.StatusCode == http.StatusServiceUnavailable {
		failure.Code = api.Code_CODE_UNAVAILABLE
	}
	return failure
}

// relayResponse copies body through one buffer. It aborts the connection if that fails.
func (c *call) relayResponse(response *http.Response, body io.Reader) {
	for _, name := range connectionHeaders {
		response.Header.Del(name)
	}
	maps.Copy(c.writer.Header(), response.Header)
	c.writer.WriteHeader(response.StatusCode)
	buffer := codec.Pool{}.Get(copyBufferBytes)
	defer codec.Pool{}.Put(buffer)
	writer := relayWriter{c, response.ContentLength < 0}
	_, err := writer.Write(nil) // The status line of a stream must not wait for its first bytes.
	if err == nil {
		_, err = io.CopyBuffer(writer, body, *buffer)
	}
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	// The handler may still wait for the request's body. A failure means that the client is gone.
	_ = http.NewResponseController(c.writer).Flush()
}

// relayWriter writes a response body under the limits of a download.
type relayWriter struct {
	*call
	// isStream means that the body has no length, so that each part is flushed.
	isStream bool
}

func (w relayWriter) Write(data []byte) (int, error) {
	ctx, controller := w.request.Context(), http.NewResponseController(w.writer)
	if err := w.caller.flow.WaitToSend(ctx, len(data)); err != nil {
		return 0, err
	}
	err := w.writeBody(data)
	if err == nil && w.isStream {
		err = controller.Flush()
	}
	// A stream can be idle for longer than the deadline.
	return len(data), errors.Join(err, controller.SetWriteDeadline(time.Time{}))
}
