package server

// A payload connection (package payloadconn) moves only bytes. The gRPC call that
// borrows it is authorized, admitted, charged and answered like one that sends data messages.

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/rpc"
	"github.com/milvale/sidelog/internal/security"
)

// payloadEndpoint holds the payload connections of this process.
type payloadEndpoint struct {
	seed maphash.Seed
	// connections maps connection IDs to *payloadConnection.
	connections sync.Map
	// offers maps each *grpcCall that has sent an upload's ready, and has not staged it yet, to that time.
	offers sync.Map
}

const (
	// offerPollInterval is the period at which frames check that an upload may still take them.
	offerPollInterval = time.Second
	// frameIdleTimeout applies to an upload's first frame and within each frame, where the client has data, so that only the
	// connection can stall. It is below the CLI's default timeout of 30 s, which leaves time for a retry with data messages.
	frameIdleTimeout = 20 * time.Second
)

type payloadConnection struct {
	*session
	isBorrowed atomic.Bool
	// Between uploads, servePayloads waits on reader, and so notices a closed connection. It sends on hasFrames when
	// an upload's first frame arrives, and leaves reader to that upload until uploadEnded. It closes hasFrames when it returns.
	reader                 rpc.FrameReader
	hasFrames, uploadEnded chan struct{}
	// close ends servePayloads.
	close context.CancelFunc
}

// generateID returns an unpredictable nonzero ID.
func generateID() uint64 {
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	return binary.BigEndian.Uint64(random[:]) | 1
}

// servePayloads offers the connection of caller to gRPC calls until it fails or ctx ends.
// It returns an error only if it refuses the connection, and the client then sends data messages.
func (s *server) servePayloads(ctx context.Context, caller *session) error {
	if err := cmp.Or(caller.refusal, caller.identity.AuthorizeAny(security.RoleRead)); err != nil {
		return err
	}
	if err := s.limits.payloadConnections.acquire(); err != nil {
		return err
	}
	defer s.limits.payloadConnections.release()
	release, err := s.acquireConnection(caller)
	if err != nil {
		return err
	}
	defer release()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { caller.socket.Close() })
	id, c := generateID(), &payloadConnection{
		session: caller, reader: rpc.FrameReader{Source: caller.Conn},
		hasFrames: make(chan struct{}), uploadEnded: make(chan struct{}, 1), close: cancel,
	}
	defer close(c.hasFrames)
	s.payloads.connections.Store(id, c)
	defer s.payloads.connections.Delete(id)
	timer := time.AfterFunc(handshakeTimeout, cancel)
	err = rpc.AcceptPayloadConnection(caller.Conn, s.payloads.getID(caller), id)
	if timer.Stop(); err != nil {
		return err
	}
	caller.removePending()
	limitUnsentBytes(caller.socket)
	for c.passNextUpload(ctx, &s.payloads) {
	}
	return nil
}

// passNextUpload reports whether an upload has read all frames that the client sends next.
func (c *payloadConnection) passNextUpload(ctx context.Context, endpoint *payloadEndpoint) bool {
	if _, err := c.reader.WaitForFrame(); err != nil {
		return false
	}
	// An upload that waits for admission has not read payload_connection_id yet. One that has failed never will.
	for frameTime := time.Now(); endpoint.hasOfferBefore(frameTime) && time.Since(frameTime) < commitIdleTimeout && ctx.Err() == nil; {
		select {
		case c.hasFrames <- struct{}{}:
			select {
			case <-c.uploadEnded:
				return true
			case <-ctx.Done():
			}
		case <-time.After(offerPollInterval):
		case <-ctx.Done():
		}
	}
	return false
}

func (e *payloadEndpoint) hasOfferBefore(endTime time.Time) bool {
	for _, offerTime := range e.offers.Range {
		if !offerTime.(time.Time).After(endTime) {
			return true
		}
	}
	return false
}

// getID returns the endpoint ID, which is nonzero. A new connection that names it has reached the process
// that runs the client's call, with a certificate of the same name, so that the call can borrow it.
func (e *payloadEndpoint) getID(caller *session) uint64 {
	return maphash.String(e.seed, caller.identity.Name) | 1
}

// getOfferedID returns the endpoint ID for the responses of call. It is 0 if another node may take part in call.
func (e *payloadEndpoint) getOfferedID(call *grpcCall) uint64 {
	if call.router != nil || getSession(call.ctx).origin != nil {
		return 0
	}
	return e.getID(call.caller)
}

// borrowedConnection is one call's use of a payload connection. The end of the call closes the connection, unless release precedes it.
type borrowedConnection struct {
	*payloadConnection
	call        *grpcCall
	stopClosing func() bool
	// isReading is set once the call has received from hasFrames.
	isReading bool
}

// borrowConnection returns nil unless connectionID names an unused connection with the identity of the caller.
func (e *payloadEndpoint) borrowConnection(call *grpcCall, connectionID uint64) *borrowedConnection {
	value, _ := e.connections.Load(connectionID)
	c, exists := value.(*payloadConnection)
	if !exists || e.getOfferedID(call) == 0 || c.identity.Name != call.caller.identity.Name || c.isBorrowed.Swap(true) {
		return nil
	}
	return &borrowedConnection{payloadConnection: c, call: call, stopClosing: context.AfterFunc(call.ctx, c.close)}
}

// release requires that all frames of the call have been read or written.
func (b *borrowedConnection) release() {
	if b.stopClosing() {
		if b.isReading {
			b.uploadEnded <- struct{}{}
		}
		b.isBorrowed.Store(false)
	}
}

// readUpload fills buffer from the current frame of an upload. After the last frame it releases the connection and returns io.EOF.
func (b *borrowedConnection) readUpload(buffer []byte) (sizeBytes int, _ error) {
	b.flow.MarkReceiving()
	if !b.isReading {
		select {
		case _, b.isReading = <-b.hasFrames:
			if !b.isReading {
				return 0, newPayloadConnectionError(io.ErrUnexpectedEOF)
			}
		case <-time.After(frameIdleTimeout):
			return 0, newPayloadConnectionError(os.ErrDeadlineExceeded)
		}
	}
	// TLS yields 16 KiB at a time. Like a data message, a frame shows its progress only through the call's activity.
	for {
		var deadline time.Time
		if b.reader.IsWithinFrame() {
			deadline = time.Now().Add(frameIdleTimeout)
		}
		_ = b.SetReadDeadline(deadline) // It fails only on a closed connection, which the read reports.
		readBytes, err := b.reader.Read(buffer[sizeBytes:])
		if errors.Is(err, io.EOF) {
			b.release()
			return 0, err
		}
		b.call.activity.Record()
		if sizeBytes += readBytes; err != nil || sizeBytes == len(buffer) || !b.reader.IsWithinFrame() {
			return sizeBytes, newPayloadConnectionError(err)
		}
	}
}

// writeDownload sends the next bytes of a download.
func (b *borrowedConnection) writeDownload(data []byte) error {
	b.flow.MarkSending()
	return b.call.writeResponse(b.session, data, b.writeFrame)
}

// finishDownload ends the frames of a download, whether or not the record is complete.
func (b *borrowedConnection) finishDownload() {
	if b.writeFrame(nil) == nil {
		b.release()
	}
}

// writeFrame closes the connection if it fails, because a part of the frame may have been sent.
func (b *borrowedConnection) writeFrame(data []byte) error {
	_ = b.SetWriteDeadline(time.Now().Add(transferIdleTimeout)) // It fails only on a closed connection, which the write reports.
	err := rpc.WriteFrame(b.Conn, data)
	if err != nil {
		b.close()
	}
	return newPayloadConnectionError(err)
}

// newPayloadConnectionError returns a refusal that a client retries, or nil if cause is nil.
func newPayloadConnectionError(cause error) error {
	if cause == nil {
		return nil
	}
	return api.Refusedf(api.Code_CODE_UNAVAILABLE, "the payload connection failed: %v", cause)
}
