package server

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/peer/pacing"
)

// The headers of a record.
const (
	idempotencyKeyHeader = "Idempotency-Key"
	epochHeader          = "Sidelog-Epoch"
	metadataHeader       = "Sidelog-Metadata"
	digestHeader         = "Sidelog-Digest"
	timeHeader           = "Sidelog-Time-Unix-Ms"
	snapshotHeader       = "Sidelog-Snapshot-Covers-Before"
)

const (
	// abandonedReadTimeout is how long after its start a read of a failed upload may wait for the client.
	abandonedReadTimeout = 2 * time.Second
	// assumedAppendTimeout stands for an HTTP client's timeout, once clients give up waiting for their appends.
	assumedAppendTimeout = time.Second
)

// httpAppend is one POST of a record. A record below the sideload threshold is
// buffered; a larger one is streamed and never held in memory (I8).
type httpAppend struct {
	*call
	header *api.UploadHeader
	// prefix is the buffered start of the body, or all of it if isBuffered.
	prefix     []byte
	isBuffered bool
	// returned is the whole record, if this node has staged it and has then lost the leadership.
	returned io.ReadCloser
	// idleError is set once a read has timed out.
	idleError atomic.Pointer[api.Error]

	// readMutex orders the changes of the read deadline, because a read can outlive its failed upload.
	readMutex sync.Mutex
	// readStartTime is zero unless a read is pending.
	readStartTime time.Time
	hasFailed     bool
}

func handleAppendRecord(c *call) error {
	a := &httpAppend{call: c, header: &api.UploadHeader{
		Group: c.group, Metadata: c.parseEscapedHeader(metadataHeader), Digest: c.parseDigest(),
		Options: &api.AppendOptions{
			IdempotencyKey:       c.request.Header.Get(idempotencyKeyHeader),
			JobId:                string(c.parseEscapedHeader(jobIDHeader)),
			ImportFile:           c.parseImportFile(),
			CheckedOffset:        c.parseUintHeader(importCheckedOffsetHeader),
			IgnoresFences:        c.parseBool("ignore_fences"),
			ExpectedOffset:       c.parseOptionalUint("expected_offset"),
			Epoch:                c.parseEpoch(),
			SnapshotCoversBefore: c.parseOptionalUint("snapshot_covers_before"),
		},
	}}
	if err := c.authorize(api.Log_Append_FullMethodName, a.header); err != nil {
		return err
	}
	sizeBytes := c.request.ContentLength
	if limitBytes := c.server.config.MaxRecordBytes; sizeBytes > limitBytes {
		return api.Refusedf(api.Code_CODE_TOO_LARGE, "record of %d bytes exceeds the limit of %d bytes", sizeBytes, limitBytes)
	}
	if sizeBytes >= 0 {
		a.header.SizeBytes = new(uint64(sizeBytes))
	}
	release, err := a.admitBody()
	if err != nil {
		return err
	}
	defer release()
	if err := a.bufferPrefix(); err != nil {
		c.writer.Header().Set("Connection", "close")
		return err
	}
	operation := routedOperation{attempt: a.newAttempt(a), bufferedBody: a.prefix}
	if !a.isBuffered {
		operation.bufferedBody, operation.streamedBody = nil, a.prependPrefix(a)
		if err := c.server.limits.uploads.acquire(); err != nil {
			return err
		}
		defer c.server.limits.uploads.release()
	}
	getActiveCall(c.request.Context()).startHandling(requestHoldTimeout)
	err = c.route(operation)
	// Only a change of the leader during an attempt repeats this.
	for a.returned != nil {
		record := a.returned
		a.prefix, a.returned = nil, nil
		err = c.route(routedOperation{attempt: a.newAttempt(record), streamedBody: record, isResent: true})
		record.Close()
	}
	if err != nil && !a.isBuffered {
		// A read of the body may have failed, or may still be pending and change the connection's deadline.
		c.writer.Header().Set("Connection", "close")
		a.limitPendingRead()
	}
	return err
}

// limitPendingRead frees the chunk that a stalled client's read holds, which no limit on uploads counts any more (I8).
func (a *httpAppend) limitPendingRead() {
	a.readMutex.Lock()
	defer a.readMutex.Unlock()
	if a.hasFailed = true; !a.readStartTime.IsZero() {
		_ = http.NewResponseController(a.writer).SetReadDeadline(a.readStartTime.Add(abandonedReadTimeout))
	}
}

// setReadState takes the start time of a read, or zero after it.
func (a *httpAppend) setReadState(startTime time.Time) {
	a.readMutex.Lock()
	defer a.readMutex.Unlock()
	var deadline time.Time
	if a.readStartTime = startTime; !startTime.IsZero() && a.hasFailed {
		deadline = startTime.Add(abandonedReadTimeout)
	} else if !startTime.IsZero() {
		deadline = startTime.Add(transferIdleTimeout)
	}
	// Setting a deadline fails only on a closed connection, which the read reports.
	_ = http.NewResponseController(a.writer).SetReadDeadline(deadline)
}

// bufferPrefix reads the body up to the sideload threshold. It leaves a body that
// is known to be large untouched, so that a client which waits for 100 Continue
// sends it only to the leader. A node forwards a chunked body only if it is large.
func (a *httpAppend) bufferPrefix() (err error) {
	if sizeBytes := a.request.ContentLength; sizeBytes >= api.SideloadThresholdBytes || sizeBytes < 0 && a.caller.origin != nil {
		return nil
	}
	a.prefix, err = io.ReadAll(io.LimitReader(a, api.SideloadThresholdBytes))
	a.isBuffered = len(a.prefix) < api.SideloadThresholdBytes
	return err
}

// Read reads the request body, with an idle timeout.
func (a *httpAppend) Read(buffer []byte) (int, error) {
	a.setReadState(time.Now())
	if sizeBytes := a.request.ContentLength; sizeBytes < 0 || sizeBytes >= pacing.PacketBytes {
		getSession(a.request.Context()).flow.MarkReceiving()
	}
	count, err := a.request.Body.Read(buffer)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		a.idleError.Store(api.Refusedf(api.Code_CODE_TIMEOUT, "the client left the request body idle for %s", transferIdleTimeout))
		return count, a.idleError.Load()
	}
	if err != nil && !errors.Is(err, io.EOF) {
		// Callers of io.ReadFull would mistake io.ErrUnexpectedEOF for the end of the record.
		return count, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "request body was cut off: %v", err)
	}
	// A deadline that expires while the record commits would cancel the request.
	a.setReadState(time.Time{})
	return count, err
}

func (a *httpAppend) prependPrefix(remainder io.Reader) io.Reader {
	return io.MultiReader(bytes.NewReader(a.prefix), remainder)
}

// attemptReader is one attempt's access to the body after the prefix. A goroutine of a
// failed upload can begin a read after the attempt has returned, and must not take the next attempt's bytes.
type attemptReader struct {
	source io.Reader
	// firstCall runs in the first Read or in release, whichever is earlier.
	firstCall  sync.Once
	isConsumed bool
}

func (r *attemptReader) Read(buffer []byte) (int, error) {
	if r.firstCall.Do(func() { r.isConsumed = true }); !r.isConsumed {
		return 0, io.ErrClosedPipe
	}
	return r.source.Read(buffer)
}

// release reports whether source is unread. If so, every later Read fails.
func (r *attemptReader) release() (isUnread bool) {
	r.firstCall.Do(func() {})
	return !r.isConsumed
}

// newAttempt takes the record's bytes after the prefix.
func (a *httpAppend) newAttempt(source io.Reader) func(groupID uint64) error {
	return func(groupID uint64) error { return a.attempt(groupID, &attemptReader{source: source}) }
}

func (a *httpAppend) attempt(groupID uint64, remainder *attemptReader) error {
	a.header.GroupId = groupID
	response, err := a.appendRecord(remainder)
	if isUnread := remainder.release(); a.returned != nil || (!isUnread && isReroutable(err)) {
		// The remainder of a partly read body must not become a record.
		return finalError{api.Refusedf(api.Code_CODE_UNAVAILABLE, "the upload to group %q failed: %v; send the record again", a.group, err)}
	}
	if err == nil {
		writeJSON(a.writer, http.StatusOK, object{"offset": response.Offset, "index": response.Index, "term": response.Term, "duplicate": response.Duplicate})
	}
	return err
}

func (a *httpAppend) appendRecord(remainder io.Reader) (*api.AppendResponse, error) {
	header := a.header
	if !a.isBuffered {
		startTime := time.Now()
		response, err := a.node.AppendOrReturn(a.request.Context(), header, a.prependPrefix(remainder), func(record io.ReadCloser) { a.returned = record })
		// net/http cancels the context on the connection's EOF or read timeout, before Read can report it.
		if err != nil && a.request.Context().Err() != nil && api.AsError(err).Outcome == api.Outcome_OUTCOME_REFUSED {
			err = cmp.Or(a.idleError.Load(), api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "request body was cut off: the client closed the connection"))
		}
		if err == nil {
			a.server.metrics.observeUpload(response, time.Since(startTime))
		}
		return response, err
	}
	ctx, cancel := a.newContext()
	defer cancel()
	return a.log.appendAndWait(ctx, &api.AppendRequest{
		Group: header.Group, GroupId: header.GroupId, Options: header.Options,
		Records: []*api.NewRecord{{Data: a.prefix, Metadata: header.Metadata, Digest: header.Digest}},
	}, appendDeadline{time: time.Now().Add(assumedAppendTimeout), isAssumed: true})
}
