package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"github.com/milvale/sidelog/internal/memory"
)

const (
	// Frames up to maxCopiedFrameBytes are copied next to their headers, so that
	// TLS, which has no vectored write, also sends a batch in few records.
	maxCopiedFrameBytes = 2 << 10
	// frameBufferBytes is the buffer that each end of a Raft connection keeps.
	frameBufferBytes = 32 << 10
	// largeFrameBytes is the smallest frame that is charged to framePools.large.
	largeFrameBytes = 256 << 10
	// frameStallTimeout is how long the sender of a charged frame may be silent while other frames wait for its pool.
	frameStallTimeout = 500 * time.Millisecond
	// Each disconnection doubles frameStallTimeout for that sender, up to maxFrameStallShift times, until it delivers
	// a charged frame within frameStallTimeout. Senders that pause in every frame would otherwise disconnect one another forever.
	maxFrameStallShift = 4
	// Each frameStepBytes that move postpone a frame's deadline to frameTimeout from then.
	frameTimeout   = 10 * time.Second
	frameStepBytes = 8 << 10
)

var (
	errFrameRejected = errors.New("frame rejected")
	errFrameStalled  = errors.New("frame stalled")
)

// framePools bounds the frames above frameBufferBytes that are being read or delivered (I8).
// Smaller ones are bounded per connection, so that no stalled peer delays another's heartbeats.
type framePools struct{ medium, large *memory.Pool }

// newFramePools leaves half of the share to the handler's queues.
func newFramePools(budget memory.Budget) framePools {
	capacityBytes := budget.GetShareBytes(memory.PeerReceives) / 2
	ledger := memory.NewLedger(capacityBytes)
	return framePools{
		medium: ledger.NewPool(memory.PoolConfig{Name: "peer_frames", ReservedBytes: capacityBytes / 8, MaxBytes: capacityBytes}),
		large:  ledger.NewPool(memory.PoolConfig{Name: "large_peer_frames", MaxBytes: capacityBytes}),
	}
}

// getFrameDeadline allows frameTimeout, and 1 s for each MiB, to move sizeBytes over a connection.
func getFrameDeadline(sizeBytes int) time.Time {
	return time.Now().Add(frameTimeout + time.Duration(sizeBytes>>20)*time.Second)
}

// sendFrames writes the peer's queue to conn until the session ends or conn fails, and closes conn.
func (s *session) sendFrames(conn net.Conn) error {
	p := s.peer
	ctx, cancel := context.WithCancelCause(s.ctx)
	defer cancel(nil)
	defer closeOnDone(ctx, conn)()
	defer p.congestion.addConn(conn)()
	p.transport.startTask(func() { extendWriteDeadline(ctx, conn) })
	p.transport.startTask(func() {
		// The acceptor sends nothing. This read notices a reset while there is nothing to write.
		_, err := conn.Read(make([]byte, 1))
		cancel(errors.Join(errors.New("peer closed the Raft connection"), err))
	})
	handler := p.transport.handler
	p.queue.takeRecoveredDrop()
	handler.PeerChanged(p.storeID, PeerConnected)

	writer := frameWriter{conn: conn}
	var batch [][]byte
	for {
		if batch = p.queue.takeBatch(batch); len(batch) > 0 {
			// I7: the position is read after the frames were queued, so it covers every sync behind them.
			err := s.checkWireVersion()
			if err == nil {
				err = writer.writeBatch(handler.GetSyncPosition(), batch)
			}
			p.queue.finishBatch(batch, err == nil)
			if err != nil {
				return fmt.Errorf("write %d frames: %w", len(batch), err)
			}
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-p.queue.ready:
		}
	}
}

// frameWriter sends each batch of frames with one vectored write.
type frameWriter struct {
	conn    net.Conn
	scratch []byte
	vector  net.Buffers
}

func (w *frameWriter) writeBatch(position SyncPosition, batch [][]byte) error {
	scratch, vector := w.scratch[:0], w.vector[:0]
	start, sizeBytes := 0, 0
	for _, frame := range batch {
		sizeBytes += len(frame)
		scratch = appendFrameHeader(scratch, position, frame)
		if len(frame) <= maxCopiedFrameBytes {
			scratch = append(scratch, frame...)
			continue
		}
		vector = append(vector, scratch[start:], frame)
		start = len(scratch)
	}
	if start < len(scratch) {
		vector = append(vector, scratch[start:])
	}
	w.vector = vector
	if cap(scratch) <= 4*frameBufferBytes {
		w.scratch = scratch
	}
	if err := w.conn.SetWriteDeadline(getFrameDeadline(sizeBytes)); err != nil {
		return err
	}
	_, err := vector.WriteTo(w.conn)
	return err
}

// receiveFrames delivers frames until conn fails.
func (p *peer) receiveFrames(ctx context.Context, conn net.Conn) error {
	reader := bufio.NewReaderSize(conn, frameBufferBytes)
	var encodedHeader [frameHeaderBytes]byte
	for {
		if _, err := io.ReadFull(reader, encodedHeader[:]); err != nil {
			return fmt.Errorf("read frame header: %w", err)
		}
		header, err := decodeFrameHeader(&encodedHeader)
		if err != nil {
			return err
		}
		switch pools := p.transport.framePools; {
		case header.sizeBytes <= frameBufferBytes:
			err = p.deliverFrame(reader, header)
		case header.sizeBytes < largeFrameBytes:
			err = p.deliverChargedFrame(ctx, conn, reader, header, pools.medium)
		default:
			err = p.deliverChargedFrame(ctx, conn, reader, header, pools.large)
		}
		if err != nil {
			return err
		}
	}
}

// deliverChargedFrame holds part of the node's budget, so it limits the time that the sender may take.
func (p *peer) deliverChargedFrame(ctx context.Context, conn net.Conn, reader io.Reader, header frameHeader, pool *memory.Pool) error {
	if err := pool.Acquire(ctx, int64(header.sizeBytes), memory.PrioritySmall); err != nil {
		return err
	}
	defer pool.Release(int64(header.sizeBytes))
	startTime, stallTimeout := time.Now(), frameStallTimeout<<min(p.frameStallCount.Load(), maxFrameStallShift)
	if err := p.deliverFrame(&chargedFrameReader{conn, reader, pool, getFrameDeadline(header.sizeBytes), stallTimeout, 0}, header); err != nil {
		if errors.Is(err, errFrameStalled) {
			p.frameStallCount.Add(1)
		}
		return err
	}
	if time.Since(startTime) < frameStallTimeout {
		p.frameStallCount.Store(0)
	}
	return conn.SetReadDeadline(time.Time{})
}

// chargedFrameReader fails at deadline, or after stallTimeout without a byte if pool has waiters.
// A waiting frame delays all later frames of its peer, heartbeats included. Progress postpones deadline while no frame waits.
type chargedFrameReader struct {
	conn         net.Conn
	reader       io.Reader
	pool         *memory.Pool
	deadline     time.Time
	stallTimeout time.Duration
	// stepBytes counts the bytes since deadline was set.
	stepBytes int
}

func (r *chargedFrameReader) Read(buffer []byte) (int, error) {
	for timeout := r.stallTimeout; ; timeout = frameStallTimeout / 5 {
		if err := r.conn.SetReadDeadline(time.Now().Add(min(timeout, time.Until(r.deadline)))); err != nil {
			return 0, err
		}
		count, err := r.reader.Read(buffer)
		if r.stepBytes += count; r.stepBytes >= frameStepBytes && time.Until(r.deadline) < frameTimeout && !r.pool.HasWaiters() {
			r.stepBytes, r.deadline = 0, getFrameDeadline(0)
		}
		if count > 0 || !errors.Is(err, os.ErrDeadlineExceeded) || !time.Now().Before(r.deadline) {
			return count, err
		}
		if r.pool.HasWaiters() {
			return 0, fmt.Errorf("%w: received no byte for %v while other frames wait for pool %s: %w", errFrameStalled, r.stallTimeout, r.pool.Name, err)
		}
	}
}

func (p *peer) deliverFrame(reader io.Reader, header frameHeader) error {
	frame := make([]byte, header.sizeBytes)
	if _, err := io.ReadFull(reader, frame); err != nil {
		return fmt.Errorf("read frame of %d bytes: %w", header.sizeBytes, err)
	}
	if err := verifyChecksum("frame", frame, header.checksum); err != nil {
		return err
	}
	if err := p.recordPeerPosition(header.position); err != nil {
		return err
	}
	if err := p.transport.handler.ReceiveFrame(p.storeID, frame); err != nil {
		return fmt.Errorf("%w from store %016x: %w", errFrameRejected, p.storeID, err)
	}
	return nil
}
