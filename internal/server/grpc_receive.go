package server

// A stream buffers nothing while it waits for a message's header. From then until
// it waits for the next one, it is charged for the message and for its
// flow-control window, which the client can fill meanwhile (I8).

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/security"
)

const (
	// messageHeaderBytes is gRPC's compression flag and message length.
	messageHeaderBytes = 5
	// maxDecodedBytes limits the objects that one message decodes into, apart from its strings and bytes.
	maxDecodedBytes = 32 << 20
	// A stream reads ahead maxPrefetchedCount messages of maxPrefetchedBytes, without a charge.
	maxPrefetchedCount = 3
	maxPrefetchedBytes = 1 << 10
)

// receivedMessage is a message whose header was read.
type receivedMessage struct {
	sizeBytes int64
	// body is valid if isRead.
	body   mem.BufferSlice
	isRead bool
	err    error
	// releaseWindow is set if the message was prefetched and not read.
	releaseWindow func()
}

// RecvMsg releases the previous request, and charges the next one before it is read.
func (c *grpcCall) RecvMsg(message any) error {
	c.releaseRequest()
	next := c.takeNextHeader()
	if errors.Is(next.err, io.EOF) && !c.hasManyRequests {
		return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "the call has no request message")
	}
	if next.err != nil {
		return next.err
	}
	switch {
	case next.isRead:
	case c.method == api.Log_Upload_FullMethodName && next.sizeBytes <= maxPrefetchedBytes:
		// A header, a finish and a commit are each followed by a long wait, in which most clients send nothing.
		if next.body, next.err = c.readBytes(next.sizeBytes); next.err == nil {
			c.prefetchMessages()
		}
	default:
		next.body, next.err = c.readBody(next.sizeBytes, c.getMessageCost(next.sizeBytes))
	}
	if next.err != nil {
		return next.err
	}
	defer next.body.Free()
	if _, isRaw := message.(*codec.Raw); isRaw {
		return codec.Codec{}.Unmarshal(next.body, message)
	}
	encoded := next.body.MaterializeToBuffer(codec.Pool{})
	defer encoded.Free()
	return c.decodeMessage(encoded.ReadOnlyData(), message)
}

// decodeMessage charges the objects of the received message encoded, and decodes it.
func (c *grpcCall) decodeMessage(encoded []byte, message any) error {
	if err := c.admitObjects(encoded, message); err != nil {
		return err
	}
	if err := (codec.Codec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(encoded)}, message); err != nil {
		return newDecodeError(int64(len(encoded)), err)
	}
	return nil
}

func newDecodeError(sizeBytes int64, cause error) error {
	return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "decode a request of %d bytes: %v", sizeBytes, cause)
}

// getMessageCost returns the memory of a message before its objects are counted.
func (c *grpcCall) getMessageCost(sizeBytes int64) int64 {
	switch {
	case c.method == api.Log_Upload_FullMethodName:
		return sizeBytes + streamWindowBytes
	case c.hasManyRequests:
		return 2*sizeBytes + streamWindowBytes
	default:
		// The frames, their contiguous copy, and the decoded strings and bytes.
		return 3 * sizeBytes
	}
}

func (c *grpcCall) readHeader() receivedMessage {
	if err := c.transport.ReadMessageHeader(c.header[:]); err != nil {
		return receivedMessage{err: err}
	}
	next := receivedMessage{sizeBytes: int64(binary.BigEndian.Uint32(c.header[1:]))}
	switch {
	case c.header[0] != 0:
		next.err = api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "compressed messages are not supported")
	case next.sizeBytes > maxMessageBytes:
		next.err = api.Refusedf(api.Code_CODE_TOO_LARGE, "message of %d bytes exceeds the limit of %d bytes", next.sizeBytes, maxMessageBytes)
	}
	return next
}

func (c *grpcCall) readBytes(sizeBytes int64) (mem.BufferSlice, error) {
	body, err := c.transport.Read(int(sizeBytes))
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "the stream ended within a message of %d bytes", sizeBytes)
	}
	return body, err
}

func (c *grpcCall) readBody(sizeBytes, costBytes int64) (mem.BufferSlice, error) {
	if costBytes > maxUnchargedBytes {
		if err := c.checkCallerMayHoldMemory(); err != nil {
			return nil, err
		}
		waitingBytes := int64(streamWindowBytes)
		if c.isPeer {
			waitingBytes = min(waitingBytes, sizeBytes)
		}
		getDeadline := func() time.Time { return getStallDeadline(sizeBytes) }
		if err := c.admitRequest(c.ctx, costBytes, waitingBytes, memory.ChoosePriority(sizeBytes), getDeadline); err != nil {
			return nil, err
		}
	}
	body, err := c.readBytes(sizeBytes)
	// A stream that the client has closed can buffer nothing more, so it needs no charge for its window.
	if err == nil && !c.hasManyRequests {
		if err = c.readEnd(); err != nil {
			body.Free()
		}
	}
	holdTimeout := requestHoldTimeout
	if c.method == api.Log_Upload_FullMethodName {
		// An upload holds its data while it queues behind earlier ones, which is not its client's fault.
		holdTimeout = commitIdleTimeout
	}
	c.holdRequest(0, time.Now().Add(holdTimeout))
	return body, err
}

// readEnd waits for the client to close its side of the stream.
func (c *grpcCall) readEnd() error {
	switch err := c.readHeader().err; {
	case err == nil:
		return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "the call has a second request message")
	case errors.Is(err, io.EOF):
		return nil
	default:
		return err
	}
}

// checkCallerMayHoldMemory keeps a caller that every method will refuse out of the pools.
func (c *grpcCall) checkCallerMayHoldMemory() error {
	if c.caller.refusal != nil && !c.isPeer {
		return c.caller.refusal
	}
	if c.caller.identity.IsAnonymous() {
		return c.caller.identity.AuthorizeAny(security.RoleRead)
	}
	return nil
}

// admitObjects charges the objects that encoded would decode into as a message of this type.
func (c *grpcCall) admitObjects(encoded []byte, message any) error {
	sizeBytes := int64(len(encoded))
	objectBytes, err := memory.MeasureObjects(encoded, message.(proto.Message))
	switch {
	case err != nil:
		return newDecodeError(sizeBytes, err)
	case objectBytes > maxDecodedBytes && !c.isPeer:
		return api.Refusedf(api.Code_CODE_TOO_LARGE, "message of %d bytes has too many elements: decoded, they exceed the limit of %d bytes; a batch holds at most %d records",
			sizeBytes, maxDecodedBytes, api.MaxBatchRecords)
	case objectBytes <= maxUnchargedBytes:
		return nil
	}
	getDeadline := func() time.Time { return time.Now().Add(requestHoldTimeout) }
	priority := memory.ChoosePriority(max(sizeBytes, objectBytes/4))
	if c.requests.admitted.TryAcquire(objectBytes, priority) {
		c.holdRequest(objectBytes, getDeadline())
		return nil
	}
	// Holders that waited for more of the same pool could deadlock, so the message moves to the waiting pool.
	c.releaseRequest()
	costBytes := c.getMessageCost(sizeBytes)
	return c.admitRequest(c.ctx, costBytes+objectBytes, costBytes, priority, getDeadline)
}

// prefetchMessages releases the current request, for a handler that will not
// receive for a long time. The stream is then charged for its window only if the
// client sends more than a few small messages before the handler asks for them.
func (c *grpcCall) prefetchMessages() {
	c.releaseRequest()
	if c.prefetched != nil {
		return
	}
	prefetched := make(chan receivedMessage, maxPrefetchedCount+1)
	c.prefetched = prefetched
	go func() {
		next := c.readHeader()
		for count := 0; count < maxPrefetchedCount && next.err == nil && next.sizeBytes <= maxPrefetchedBytes; count++ {
			if next.body, next.err = c.readBytes(next.sizeBytes); next.err == nil {
				next.isRead = true
				prefetched <- next
				next = c.readHeader()
			}
		}
		if !errors.Is(next.err, io.EOF) && c.ctx.Err() == nil {
			c.chargeWindow(&next)
		}
		prefetched <- next
	}()
}

// chargeWindow holds the window behind an unread message until that is taken or the call ends.
func (c *grpcCall) chargeWindow(next *receivedMessage) {
	if !c.acquireWaiting(streamWindowBytes, memory.PriorityBulk) {
		cause := c.memory.newShortageError("requests")
		// The handler may still act on the messages before this one.
		cause.Outcome = api.Outcome_OUTCOME_UNKNOWN
		c.writeStatus(cause)
		next.err = cause
		return
	}
	next.releaseWindow = sync.OnceFunc(func() { c.requests.waiting.Release(streamWindowBytes) })
	context.AfterFunc(c.ctx, next.releaseWindow)
}

func (c *grpcCall) takeNextHeader() receivedMessage {
	if c.prefetched == nil {
		return c.readHeader()
	}
	next := <-c.prefetched
	if !next.isRead {
		c.prefetched = nil
	}
	if next.releaseWindow != nil {
		next.releaseWindow()
	}
	return next
}
