package server

// A stream buffers nothing while it waits for a message's header. From then until
// it waits for the next one, it is charged for the message and for
// initialWindowBytes, which the client can fill meanwhile (I8).

import (
	"encoding/binary"
	"errors"
	"io"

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
	// maxImmediateBytes is the largest message of a stream that never queues behind other messages.
	maxImmediateBytes = 16 << 10
)

// RecvMsg releases the previous request, and charges the next one before it is read.
func (c *grpcCall) RecvMsg(message any) error {
	if c.hasManyRequests {
		c.releaseRequest()
	} else {
		c.startReceiving(0)
	}
	sizeBytes, err := c.readHeader()
	if errors.Is(err, io.EOF) && !c.hasManyRequests {
		return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "the call has no request message")
	}
	if err != nil {
		return err
	}
	if err := c.admitMessage(sizeBytes); err != nil {
		return err
	}
	body, err := c.readBody(sizeBytes)
	if err != nil {
		return err
	}
	defer body.Free()
	if _, isRaw := message.(*codec.Raw); isRaw {
		return codec.Codec{}.Unmarshal(body, message)
	}
	encoded := body.MaterializeToBuffer(codec.Pool{})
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
		return sizeBytes
	case c.hasManyRequests:
		return 2 * sizeBytes
	default:
		// The frames, their contiguous copy, and the decoded strings and bytes.
		return 3 * sizeBytes
	}
}

// readHeader returns the size of the next message.
func (c *grpcCall) readHeader() (sizeBytes int64, err error) {
	if err := c.transport.ReadMessageHeader(c.header[:]); err != nil {
		return 0, err
	}
	switch sizeBytes = int64(binary.BigEndian.Uint32(c.header[1:])); {
	case c.header[0] != 0:
		return 0, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "compressed messages are not supported")
	case sizeBytes > maxMessageBytes:
		return 0, api.Refusedf(api.Code_CODE_TOO_LARGE, "message of %d bytes exceeds the limit of %d bytes", sizeBytes, maxMessageBytes)
	default:
		return sizeBytes, nil
	}
}

// admitMessage waits until a message of sizeBytes may be read.
func (c *grpcCall) admitMessage(sizeBytes int64) error {
	costBytes, isUpload := c.getMessageCost(sizeBytes), c.method == api.Log_Upload_FullMethodName
	if costBytes <= maxUnchargedBytes && (isUpload || !c.hasManyRequests) {
		return nil
	}
	if err := c.checkCallerMayHoldMemory(); err != nil {
		return err
	}
	var windowBytes, waitingBytes int64
	switch {
	case c.isAdmittedUpload:
		// Uploads that queue for admission hold a message each, and must not stop those that they wait for.
		return c.admitRequest(c.ctx, costBytes, 0, memory.PrioritySmall)
	case isUpload:
		return c.admitRequest(c.ctx, costBytes, 0, memory.PriorityBulk)
	case c.hasManyRequests && sizeBytes <= maxImmediateBytes:
		return c.bufferRequest(initialWindowBytes + costBytes)
	case c.hasManyRequests:
		windowBytes = initialWindowBytes
	case c.isPeer:
		waitingBytes = min(initialWindowBytes, sizeBytes)
	default:
		waitingBytes = initialWindowBytes
	}
	if err := c.bufferRequest(windowBytes); err != nil {
		return err
	}
	return c.admitRequest(c.ctx, costBytes, waitingBytes, memory.ChoosePriority(sizeBytes))
}

func (c *grpcCall) readBody(sizeBytes int64) (mem.BufferSlice, error) {
	c.startReceiving(sizeBytes)
	if c.method == api.Log_Upload_FullMethodName && sizeBytes > maxUnchargedBytes {
		getSession(c.ctx).flow.MarkReceiving()
	}
	body, err := c.readPieces(sizeBytes)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "the stream ended within a message of %d bytes", sizeBytes)
	}
	// A stream that the client has closed can buffer nothing more, so it needs no charge for its window.
	if err == nil && !c.hasManyRequests {
		if err = c.readEnd(); err != nil {
			body.Free()
		}
	}
	if c.method == api.Log_Upload_FullMethodName {
		// An upload holds its data while it queues behind earlier ones, which is not its client's fault.
		c.startHandling(commitIdleTimeout)
	} else {
		c.startHandling(requestHoldTimeout)
	}
	return body, err
}

// readEnd waits for the client to close its side of the stream.
func (c *grpcCall) readEnd() error {
	switch _, err := c.readHeader(); {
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
	if c.caller.refusal != nil && !c.isPeer && (!c.caller.isOverLimit || !isControlMethod(c.method)) {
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
	priority := memory.ChoosePriority(max(sizeBytes, objectBytes/4))
	pool := c.selectRequestPool(priority)
	if c.tryAdmitRequest(pool, objectBytes, priority) || objectBytes <= maxImmediateBytes && c.bufferRequest(objectBytes) == nil {
		return nil
	}
	// Holders that waited for more of the same pool could deadlock, so the message moves to requests.buffered.
	var heldBytes int64
	c.update(func() { heldBytes, c.requestBytes = c.requestBytes, 0 })
	pool.Release(heldBytes)
	defer c.startHandling(requestHoldTimeout)
	return c.admitRequest(c.ctx, heldBytes+objectBytes, heldBytes, memory.PrioritySmall)
}
