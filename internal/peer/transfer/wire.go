package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/peer/transport"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

const (
	// maxMessageBytes holds the payload info of a payload of almost 512 GiB.
	maxMessageBytes = 4 << 20
	// peerTimeout limits the wait for a live peer that shows no progress.
	peerTimeout = 10 * time.Second
	// syncTimeout limits the wait for a follower's sync.
	syncTimeout = 30 * time.Second
)

func writeMessage(conn net.Conn, message *pb.BulkMessage) error {
	if err := conn.SetWriteDeadline(time.Now().Add(peerTimeout)); err != nil {
		return err
	}
	if err := transport.WriteMessage(conn, message); err != nil {
		return fmt.Errorf("write %v: %w", message.Kind, err)
	}
	return nil
}

// readMessage returns a valid message of an expected kind. The peer's ERROR is returned as an *api.Error.
func readMessage(reader io.Reader, expected ...pb.BulkMessage_Kind) (*pb.BulkMessage, error) {
	message := &pb.BulkMessage{}
	if err := transport.ReadMessage(reader, message, maxMessageBytes); err != nil {
		return nil, fmt.Errorf("read %v: %w", expected, err)
	}
	if message.Kind == pb.BulkMessage_KIND_ERROR && message.Error != nil {
		return nil, message.Error
	}
	if !slices.Contains(expected, message.Kind) {
		return nil, fmt.Errorf("%w: received %v, expected %v", transport.ErrMalformed, message.Kind, expected)
	}
	if err := validateMessage(message); err != nil {
		return nil, fmt.Errorf("%w: %v: %w", transport.ErrMalformed, message.Kind, err)
	}
	return message, nil
}

func validateMessage(message *pb.BulkMessage) error {
	switch message.Kind {
	case pb.BulkMessage_KIND_OFFER:
		if message.PayloadInfo != nil {
			return validatePayloadInfo(message.PayloadInfo)
		}
		return validateUpload(message.UploadId, message.SizeBytes)
	case pb.BulkMessage_KIND_FETCH:
		if chunkCount := len(message.PayloadInfo.GetChunkChecksums()); message.FirstChunk > uint64(chunkCount) {
			return fmt.Errorf("first_chunk is %d, expected at most %d", message.FirstChunk, chunkCount)
		}
		return validatePayloadInfo(message.PayloadInfo)
	case pb.BulkMessage_KIND_END, pb.BulkMessage_KIND_SYNCED:
		return validatePayloadInfo(message.PayloadInfo)
	case pb.BulkMessage_KIND_SNAPSHOT:
		if message.SnapshotRequest == nil {
			return errors.New("snapshot_request is missing")
		}
	case pb.BulkMessage_KIND_ENTRIES:
		if message.EntryRequest == nil {
			return errors.New("entry_request is missing")
		}
	case pb.BulkMessage_KIND_SNAPSHOT_PIECE:
		if message.SnapshotPiece == nil {
			return errors.New("snapshot_piece is missing")
		}
	case pb.BulkMessage_KIND_CHUNK:
		if message.SizeBytes < 1 || message.SizeBytes > sidestore.ChunkBytes {
			return fmt.Errorf("chunk has %d bytes, expected 1 to %d", message.SizeBytes, sidestore.ChunkBytes)
		}
	}
	return nil
}

func validateUpload(uploadID []byte, sizeBytes int64) error {
	if len(uploadID) != api.UploadIDBytes {
		return fmt.Errorf("upload ID has %d bytes, expected %d", len(uploadID), api.UploadIDBytes)
	}
	if sizeBytes < -1 {
		return fmt.Errorf("size is %d bytes, expected -1 (unknown) or more", sizeBytes)
	}
	return nil
}

func validatePayloadInfo(payloadInfo *pb.PayloadInfo) error {
	sizeBytes, chunkCount := payloadInfo.GetSizeBytes(), len(payloadInfo.GetChunkChecksums())
	if sizeBytes > math.MaxInt64/2 || chunkCount != sidestore.CountChunks(int64(sizeBytes)) {
		return fmt.Errorf("payload info has %d chunk checksums for %d bytes", chunkCount, sizeBytes)
	}
	return validateUpload(payloadInfo.GetUploadId(), int64(sizeBytes))
}

// sendError ends a stream. It reads until the peer closes the connection, because
// closing with unread input sends a reset, which can overtake the error.
func sendError(conn net.Conn, cause *api.Error) {
	if writeMessage(conn, &pb.BulkMessage{Kind: pb.BulkMessage_KIND_ERROR, Error: cause}) == nil &&
		conn.SetReadDeadline(time.Now().Add(time.Second)) == nil {
		_, _ = io.Copy(io.Discard, conn) // The stream has already failed.
	}
}

func sendChunk(conn net.Conn, chunk *sidestore.Chunk) error {
	if err := writeMessage(conn, &pb.BulkMessage{Kind: pb.BulkMessage_KIND_CHUNK, SizeBytes: int64(len(chunk.Bytes()))}); err != nil {
		return err
	}
	if _, err := conn.Write(chunk.Bytes()); err != nil {
		return fmt.Errorf("write chunk: %w", err)
	}
	return nil
}

// sendPayload sends the chunks from firstIndex, each checked against the payload info before it leaves the node.
// It makes the pin of payload revocable, so that a slow peer cannot keep a truncated file. The caller must not share that pin.
func (s *Service) sendPayload(ctx context.Context, store uint64, conn net.Conn, payload *sidestore.Payload, firstIndex int, class scheduler.Class) error {
	transport.SetClass(conn, class)
	pool := s.readPool
	if class == scheduler.ClassQuorum {
		pool = s.quorumReadPool
	} else if s.checkFollowerSpeed(store) != nil {
		pool = s.slowPeerReadPool
	}
	if class == scheduler.ClassImport || class == scheduler.ClassAppend {
		class = scheduler.ClassRead // A resend must have priority over the imports on the disk.
	}
	payload.MarkRevocable()
	return payload.ReadChunks(ctx, pool, firstIndex, len(payload.PayloadInfo().ChunkChecksums), class,
		func(_ int, chunk *sidestore.Chunk) error { return sendChunk(&progressConn{Conn: conn}, chunk) })
}

// localError marks a failure of this node, which no other source can avoid.
type localError struct{ error }

func (e localError) Unwrap() error { return e.error }

// storeChunk receives the chunk that header announces, and queues it for the disk.
// If payloadInfo is not nil, the chunk must match it. Without extendsDeadline, all of it must arrive within peerTimeout.
func (s *Service) storeChunk(ctx context.Context, conn net.Conn, header *pb.BulkMessage, owner *claim, payloadInfo *pb.PayloadInfo, extendsDeadline bool) (err error) {
	bufferCtx, cancel := context.WithTimeout(ctx, diskTimeout)
	defer cancel()
	owner.isReceiving.Store(true)
	defer owner.isReceiving.Store(false)
	permit, err := s.acquireChunkPermit(bufferCtx, owner, header.SizeBytes, payloadInfo)
	if err != nil {
		return localError{err}
	}
	defer func() {
		if err != nil {
			permit.Release()
		}
	}()
	transport.SetClass(conn, owner.getClass())
	if extendsDeadline {
		conn = &progressConn{Conn: conn}
	}
	chunk, err := s.receiveChunk(bufferCtx, conn, header)
	if err != nil {
		return err
	}
	defer chunk.Release()
	if index := int(owner.chunkCount.Load()); payloadInfo != nil &&
		(chunk.Checksum() != payloadInfo.ChunkChecksums[index] || len(chunk.Bytes()) != sidestore.GetChunkLength(int64(payloadInfo.SizeBytes), index)) {
		return fmt.Errorf("chunk %d: %w", index, sidestore.ErrMismatch)
	}
	owner.reservation.stopExpiration()
	defer owner.reservation.startExpiration()
	// The chunk's time on the link is no delay of the disk.
	writeCtx, cancelWrite := context.WithTimeout(ctx, diskTimeout)
	defer cancelWrite()
	if err := s.writeChunk(writeCtx, owner, chunk, permit); err != nil {
		return localError{err}
	}
	return nil
}

// receiveChunk reads the data after a CHUNK message straight into an aligned buffer, and seals it.
func (s *Service) receiveChunk(ctx context.Context, conn net.Conn, header *pb.BulkMessage) (*sidestore.Chunk, error) {
	chunk, err := s.receivePool.Get(ctx, int(header.SizeBytes))
	if err != nil {
		return nil, err
	}
	// A deadline fails to be set only on a closed connection, which the read reports.
	_ = conn.SetReadDeadline(time.Now().Add(peerTimeout))
	_, err = io.ReadFull(conn, chunk.Bytes())
	_ = conn.SetReadDeadline(time.Time{})
	if err != nil {
		chunk.Release()
		return nil, fmt.Errorf("read chunk of %d bytes: %w", header.SizeBytes, err)
	}
	chunk.Seal(int(header.SizeBytes))
	return chunk, nil
}

// stream is the opening side of a bulk connection, which is closed when its context ends.
type stream struct {
	*transport.BulkConn
	stopClosing func() bool
}

// end returns the connection to the pool if the stream is complete, and closes it otherwise.
func (s stream) end(isComplete bool) {
	if s.stopClosing() && isComplete {
		s.Release()
	}
	_ = s.Close()
}

// openStream sends request to store and waits up to timeout for its reply. The caller must end the stream.
func (s *Service) openStream(ctx context.Context, store uint64, timeout time.Duration, request *pb.BulkMessage, expected ...pb.BulkMessage_Kind) (stream, *pb.BulkMessage, error) {
	for {
		conn, err := s.transport.OpenBulk(ctx, store)
		if err != nil {
			return stream{}, nil, err
		}
		opened := stream{BulkConn: conn, stopClosing: context.AfterFunc(ctx, func() { _ = conn.Close() })}
		reply, err := exchangeMessage(conn, timeout, request, expected)
		if err == nil {
			return opened, reply, nil
		}
		opened.end(false)
		if !conn.IsReused() || !isBrokenConn(err) {
			return stream{}, nil, err
		}
	}
}

func exchangeMessage(conn net.Conn, timeout time.Duration, request *pb.BulkMessage, expected []pb.BulkMessage_Kind) (*pb.BulkMessage, error) {
	if err := writeMessage(conn, request); err != nil {
		return nil, err
	}
	reply, err := readReply(conn, timeout, expected...)
	if err != nil {
		return nil, err
	}
	return reply, conn.SetReadDeadline(time.Time{})
}

// readReply waits up to timeout for a message. Progress extends peerTimeout, but not sourceTimeout, which replaces a slow source.
func readReply(conn net.Conn, timeout time.Duration, expected ...pb.BulkMessage_Kind) (*pb.BulkMessage, error) {
	if err := conn.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return nil, err
	}
	if timeout == peerTimeout {
		conn = &progressConn{Conn: conn}
	}
	return readMessage(conn, expected...)
}

// isBrokenConn reports whether err is neither the peer's answer nor a timeout.
func isBrokenConn(err error) bool {
	_, isAnswer := errors.AsType[*api.Error](err)
	return !isAnswer && !errors.Is(err, os.ErrDeadlineExceeded) && !errors.Is(err, transport.ErrMalformed)
}
