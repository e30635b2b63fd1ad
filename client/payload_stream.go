package client

// The streams of this file move the data messages of Upload and ReadRecord to a payload connection. They are below all
// interceptors, so those and the callers see the same messages with it, without it, and from a node that offers none.

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
	"github.com/milvale/sidelog/internal/rpc"
)

const (
	// minReopenBytes is the remaining size from which a download starts again to get a payload connection. A smaller one opens that for the next.
	minReopenBytes = 8 << 20
	// downloadChunkBytes limits the data of one message that is read from a payload connection.
	downloadChunkBytes = 256 << 10
	// payloadReadTimeout is the idle timeout of a download's frames, which gRPC's keepalives do not cover.
	payloadReadTimeout = 20 * time.Second
	// payloadStallTime is the time without a frame after which the connection may be why its call fails or is canceled.
	payloadStallTime = 10 * time.Second
)

// payloadStream is a gRPC stream that can hold a payload connection.
type payloadStream struct {
	grpc.ClientStream
	ctx  context.Context
	node *node
	// conn is nil unless the stream holds one. The end of ctx releases it, unless stopRelease precedes that.
	conn        *payloadConn
	stopRelease func() bool
	// frameTime is when conn last carried a frame, as a reading of node.readClock.
	frameTime atomic.Int64
	// received is nil unless the stream's next message is being received. It is closed once next and nextError are set.
	received  chan struct{}
	next      codec.Raw
	nextError error
}

// holdConn reports whether conn is not nil.
func (s *payloadStream) holdConn(conn *payloadConn) bool {
	if s.conn = conn; conn != nil {
		s.recordFrame()
		s.stopRelease = context.AfterFunc(s.ctx, func() {
			s.recordResult(s.ctx.Err())
			s.node.payloads.release(conn, false)
		})
	}
	return conn != nil
}

func (s *payloadStream) recordFrame() { s.frameTime.Store(s.node.readClock()) }

// recordResult makes the retry use data messages if the payload connection may be the cause of err.
func (s *payloadStream) recordResult(err error) {
	if err != nil && (api.GetCode(err) == api.Code_CODE_UNAVAILABLE || time.Duration(s.node.readClock()-s.frameTime.Load()) > payloadStallTime) {
		s.node.payloads.recordFailure()
	}
}

func (s *payloadStream) releaseConn(isReusable bool) {
	if s.conn != nil && s.stopRelease() {
		s.node.payloads.release(s.conn, isReusable)
	}
	s.conn = nil
}

// startReceiving receives the next message in the background, because only a pending receive learns that the
// stream has ended. It then calls onEnd.
func (s *payloadStream) startReceiving(onEnd func()) {
	s.received = make(chan struct{})
	go func() {
		defer close(s.received)
		if s.nextError = s.RecvMsg(&s.next); s.nextError != nil {
			onEnd()
		}
	}()
}

// finishReceiving returns the result of startReceiving.
func (s *payloadStream) finishReceiving(message any) error {
	<-s.received
	s.received = nil
	defer s.next.Free()
	if s.nextError != nil {
		return s.nextError
	}
	return s.next.Decode(message)
}

// uploadStream sends its data on a payload connection from the first large message on.
type uploadStream struct {
	payloadStream
	// endpointID is set by the node's ready message, and cleared when the stream has tried to get a connection.
	endpointID uint64
	// hasOpenFrames means that conn has carried data, and not yet the empty frame.
	hasOpenFrames bool
}

func (s *uploadStream) SendMsg(message any) error {
	data, isData := message.(*codec.Raw)
	// Small messages mean a slow link or a rate limit, where a socket's buffer would hide the progress.
	if isData && s.endpointID != 0 && data.Len() >= 2*slowChunkBytes {
		hasConn := s.holdConn(s.node.acquirePayloadConn(s.ctx, s.endpointID))
		if s.endpointID = 0; hasConn {
			// If this send fails, so does the receive, which closes the socket.
			_ = s.ClientStream.SendMsg(&api.UploadRequest{Step: &api.UploadRequest_PayloadConnectionId{PayloadConnectionId: s.conn.id}})
			socket := s.conn.socket
			s.startReceiving(func() { _ = socket.Close() })
			s.hasOpenFrames = true
		}
	}
	if !s.hasOpenFrames {
		return s.ClientStream.SendMsg(message)
	}
	if isData {
		defer data.Free()
		return data.BorrowData(s.writeFrame)
	}
	s.hasOpenFrames = false
	if err := s.writeFrame(nil); err != nil {
		return err
	}
	return s.ClientStream.SendMsg(message)
}

// writeFrame returns io.EOF if it fails, as gRPC does. The node then refuses the upload, and RecvMsg returns the cause.
func (s *uploadStream) writeFrame(data []byte) error {
	if s.conn == nil {
		return io.EOF
	}
	if s.conn.flow.MarkSending(); rpc.WriteFrame(s.conn.Conn, data) != nil {
		s.releaseConn(false)
		return io.EOF
	}
	s.recordFrame()
	return nil
}

func (s *uploadStream) RecvMsg(message any) error {
	if s.received != nil {
		// The node answers only after it has read the empty frame.
		err := s.finishReceiving(message)
		s.releaseConn(err == nil && !s.hasOpenFrames)
		s.recordResult(err)
		return err
	}
	err := s.ClientStream.RecvMsg(message)
	if response, _ := message.(*api.UploadResponse); err == nil && response.GetReady() != nil {
		s.endpointID = response.GetReady().PayloadEndpointId
	}
	return err
}

// downloadStream offers the node a payload connection, and yields its frames as data messages.
type downloadStream struct {
	payloadStream
	// open starts the gRPC call, and cancel ends the current one.
	open   func(context.Context) (grpc.ClientStream, error)
	cancel context.CancelFunc
	// request is nil once the first response has arrived.
	request *api.ReadRecordRequest
	frames  rpc.FrameReader
}

func (s *downloadStream) openCall() (err error) {
	var ctx context.Context
	ctx, s.cancel = context.WithCancel(s.ctx)
	s.ClientStream, err = s.open(ctx)
	return err
}

func (s *downloadStream) SendMsg(message any) error {
	s.request = message.(*api.ReadRecordRequest).CloneVT()
	s.holdConn(s.node.payloads.takeIdle())
	return s.sendRequest()
}

func (s *downloadStream) sendRequest() error {
	if s.conn != nil {
		s.request.PayloadConnectionId = s.conn.id
	}
	return s.ClientStream.SendMsg(s.request)
}

func (s *downloadStream) RecvMsg(message any) error {
	switch {
	case s.request != nil:
		defer func() { s.request = nil }()
		return s.receiveFirst(message, true)
	case s.conn != nil:
		return s.receiveFrame(message)
	default:
		return s.ClientStream.RecvMsg(message)
	}
}

// receiveFirst receives the record's description, which tells how its data follows.
func (s *downloadStream) receiveFirst(message any, mayReopen bool) error {
	var raw codec.Raw
	defer raw.Free()
	if err := s.ClientStream.RecvMsg(&raw); err != nil {
		return err
	}
	var response api.ReadRecordResponse // Its slices are invalid after Borrow.
	if err := raw.Borrow(response.UnmarshalVTUnsafe); err != nil {
		return err
	}
	if conn := s.conn; response.UsesPayloadConnection && conn != nil {
		s.frames.Source = timeoutReader{countingConn{conn.flow.PaceReads(conn.Conn), &s.node.receivedBytes[transferConnection]}}
		s.startReceiving(func() {
			if s.node.client.isClosed() {
				_ = conn.socket.Close() // It fails only on a closed connection.
			}
		})
		return raw.Decode(message)
	}
	// A node that sends a side file without the offered connection no longer knows it.
	s.releaseConn(!response.Record.GetSideloaded())
	if !mayReopen || response.PayloadEndpointId == 0 {
		return raw.Decode(message)
	}
	if response.Record.GetSizeBytes() < s.request.SkipBytes+minReopenBytes {
		go s.node.preparePayloadConn(response.PayloadEndpointId)
		return raw.Decode(message)
	}
	if !s.holdConn(s.node.acquirePayloadConn(s.ctx, response.PayloadEndpointId)) {
		return raw.Decode(message)
	}
	s.cancel()
	if err := s.openCall(); err != nil {
		return err
	}
	_ = s.sendRequest() // When it fails, the next receive returns the cause.
	return s.receiveFirst(message, false)
}

// receiveFrame returns the stream's status after the last frame.
func (s *downloadStream) receiveFrame(message any) error {
	sizeBytes, err := s.frames.WaitForFrame()
	if err == nil && sizeBytes == 0 {
		err = s.finishReceiving(message)
		s.releaseConn(errors.Is(err, io.EOF))
		return err
	}
	chunk := codec.Pool{}.Get(min(sizeBytes, downloadChunkBytes))
	if err == nil {
		_, err = io.ReadFull(&s.frames, *chunk)
	}
	data := codec.NewDataMessage(chunk)
	defer data.Free()
	if err == nil {
		s.recordFrame()
		return data.Decode(message)
	}
	if s.ctx.Err() != nil {
		return s.finishReceiving(message)
	}
	s.node.payloads.recordFailure()
	return api.Refusedf(api.Code_CODE_UNAVAILABLE, "the payload connection to node %s failed: %v", s.node.address, err)
}

// timeoutReader applies payloadReadTimeout to each read.
type timeoutReader struct{ countingConn }

func (r timeoutReader) Read(buffer []byte) (int, error) {
	_ = r.SetReadDeadline(time.Now().Add(payloadReadTimeout)) // It fails only on a closed connection, which the read reports.
	return r.countingConn.Read(buffer)
}

type dataMessagesKey struct{}

// withDataMessages makes the downloads of the returned context use no payload connection.
func withDataMessages(ctx context.Context) context.Context {
	return context.WithValue(ctx, dataMessagesKey{}, true)
}

// openStream opens a stream of method.
func (n *node) openStream(ctx context.Context, method string, open func(context.Context) (grpc.ClientStream, error)) (grpc.ClientStream, error) {
	if method == api.Log_ReadRecord_FullMethodName && ctx.Value(dataMessagesKey{}) == nil {
		download := &downloadStream{payloadStream: payloadStream{ctx: ctx, node: n}, open: open}
		return download, download.openCall()
	}
	stream, err := open(ctx)
	if method == api.Log_Upload_FullMethodName {
		stream = &uploadStream{payloadStream: payloadStream{ClientStream: stream, ctx: ctx, node: n}}
	}
	return stream, err
}
