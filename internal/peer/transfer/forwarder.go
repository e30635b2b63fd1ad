package transfer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/peer/transport"
	"github.com/milvale/sidelog/internal/storage/sidestore"
	"github.com/milvale/sidelog/internal/wakeup"
)

type forwarderState uint8

// A forwarder's state only increases. stateSynced and stateFailed are final.
const (
	stateOffering forwarderState = iota
	stateAccepted
	stateSynced
	stateFailed
)

// forwarder is the leader's side of one upload to one follower. It outlives
// Stage, because its connection holds the follower's pin.
type forwarder struct {
	fanout  *fanout
	store   uint64
	isVoter bool
	// hasRejoined is set if the forwarder started after a quorum had synced.
	hasRejoined bool
	// hasSentAllChunks is set once the last chunk is sent.
	hasSentAllChunks atomic.Bool
	// chunks is nil unless the forwarder was started for a client's stream.
	chunks chan *sidestore.Chunk
	// cancel and startTime are set by start.
	cancel    context.CancelFunc
	startTime time.Time

	mu           sync.Mutex
	state        forwarderState
	err          *api.Error
	lag          time.Duration
	progressTime time.Time
}

// start sends payload, or the chunks that the fanout pushes if it is nil. The caller must be a task of the service.
func (w *forwarder) start(payload *sidestore.Payload) {
	if payload == nil {
		w.chunks = make(chan *sidestore.Chunk, windowChunks)
	} else {
		payload = payload.Pin()
	}
	s := w.fanout.service
	ctx, cancel := context.WithCancel(s.ctx)
	w.cancel, w.startTime = cancel, time.Now()
	s.tasks.Go(func() {
		w.fail(w.run(ctx, payload))
		w.discardChunks()
		if payload != nil {
			payload.Unpin()
		}
	})
}

func (w *forwarder) run(ctx context.Context, payload *sidestore.Payload) (err error) {
	f := w.fanout
	offer := &pb.BulkMessage{Kind: pb.BulkMessage_KIND_OFFER, GroupId: f.request.GroupID, UploadId: f.request.UploadID, SizeBytes: f.request.SizeBytes}
	if f.request.JobWeight > 1 {
		offer.JobWeight = f.request.JobWeight
	}
	if payload != nil {
		offer.PayloadInfo = payload.PayloadInfo()
	}
	conn, reply, err := f.service.openStream(ctx, w.store, peerTimeout, offer, pb.BulkMessage_KIND_ACCEPT, pb.BulkMessage_KIND_SYNCED)
	if err != nil {
		return err
	}
	defer func() { conn.end(err == nil) }()
	transport.SetClass(conn, getUploadClass(f.request.SizeBytes))
	w.addLag(-maxLag) // The follower's first PROGRESS follows a progressInterval after ACCEPT.
	w.setState(stateAccepted, nil)
	if reply.Kind == pb.BulkMessage_KIND_SYNCED {
		w.discardChunks()
	} else if reply, err = w.sendUpload(ctx, conn, payload); err != nil {
		return err
	}
	if f.payloadInfo == nil {
		return context.Canceled
	}
	if !f.payloadInfo.EqualVT(reply.PayloadInfo) {
		// An earlier attempt had other bytes. Removing them lets the next attempt succeed.
		return errors.Join(fmt.Errorf("holds other bytes for upload %x", offer.UploadId),
			writeMessage(conn, &pb.BulkMessage{Kind: pb.BulkMessage_KIND_ABORT}))
	}
	w.setState(stateSynced, nil)
	select {
	case <-f.decided:
		return writeMessage(conn, &pb.BulkMessage{Kind: f.decision})
	case <-ctx.Done():
		return ctx.Err()
	}
}

// sendUpload sends the chunks while it reads the follower's replies, and returns SYNCED.
func (w *forwarder) sendUpload(ctx context.Context, conn net.Conn, payload *sidestore.Payload) (reply *pb.BulkMessage, err error) {
	var reader sync.WaitGroup
	reader.Go(func() {
		if reply, err = w.readUntilSynced(conn); err != nil {
			w.fail(err)
		}
	})
	if sendError := w.sendChunks(ctx, conn, payload); sendError != nil {
		w.fail(sendError)
	}
	reader.Wait()
	return reply, err
}

func (w *forwarder) readUntilSynced(conn net.Conn) (*pb.BulkMessage, error) {
	for {
		reply, err := readMessage(conn, pb.BulkMessage_KIND_PROGRESS, pb.BulkMessage_KIND_SYNCED)
		if err != nil || reply.Kind == pb.BulkMessage_KIND_SYNCED {
			return reply, err
		}
		if bytesPerSecond := float64(reply.SizeBytes) / progressInterval.Seconds(); slowRateFactor*bytesPerSecond >= w.fanout.service.writeRate.getPeakBytesPerSecond() {
			w.addLag(-maxLag)
		}
		if err := conn.SetWriteDeadline(time.Now().Add(peerTimeout)); err != nil {
			return nil, err
		}
	}
}

func (w *forwarder) sendChunks(ctx context.Context, conn net.Conn, payload *sidestore.Payload) error {
	var err error
	if payload != nil {
		err = w.resendPayload(ctx, conn, payload)
	} else {
		err = w.forwardChunks(ctx, conn)
	}
	if err != nil {
		return err
	}
	w.hasSentAllChunks.Store(true)
	if err := writeMessage(conn, &pb.BulkMessage{Kind: pb.BulkMessage_KIND_END, PayloadInfo: w.fanout.payloadInfo}); err != nil {
		return err
	}
	return conn.SetReadDeadline(time.Now().Add(syncTimeout))
}

func (w *forwarder) forwardChunks(ctx context.Context, conn net.Conn) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case chunk, isOpen := <-w.chunks:
			if !isOpen && w.fanout.payloadInfo == nil {
				return context.Canceled
			} else if !isOpen {
				return nil
			}
			err := sendChunk(conn, chunk)
			chunk.Release()
			if err != nil {
				return err
			}
		}
	}
}

func (w *forwarder) resendPayload(ctx context.Context, conn net.Conn, payload *sidestore.Payload) error {
	s := w.fanout.service
	resends := s.followers.get(w.store).resends
	select {
	case resends <- struct{}{}:
		defer func() { <-resends }()
		return s.sendPayload(ctx, w.store, conn, payload, 0, getUploadClass(w.fanout.request.SizeBytes))
	case <-ctx.Done():
		return ctx.Err()
	}
}

// discardChunks releases queued chunks until the fanout ends them.
func (w *forwarder) discardChunks() {
	if w.chunks != nil {
		for chunk := range w.chunks {
			chunk.Release()
		}
	}
}

// fail stops the forwarder and closes its connection. A final state is kept.
func (w *forwarder) fail(cause error) {
	if cause != nil {
		w.setState(stateFailed, cause)
	}
	if w.cancel != nil {
		w.cancel()
	}
}

func (w *forwarder) setState(state forwarderState, cause error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.state >= stateSynced {
		return
	}
	w.state = state
	if cause != nil {
		var isAPIError bool // An api.Error already names the node.
		if w.err, isAPIError = errors.AsType[*api.Error](cause); !isAPIError {
			w.err = api.Refusedf(api.Code_CODE_UNAVAILABLE, "forward to %s: %v", w.fanout.service.getNodeName(w.store), cause)
		}
	}
	wakeup.Notify(w.fanout.changed)
}

func (w *forwarder) getState() forwarderState {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.state
}

// getError returns nil unless the state is stateFailed.
func (w *forwarder) getError() *api.Error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.err
}

// addLag returns the new lag. A negative change counts as progress.
func (w *forwarder) addLag(change time.Duration) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if change < 0 {
		w.progressTime = time.Now()
	}
	w.lag = max(0, w.lag+change)
	return w.lag
}

// getStragglerDeadline returns how long Stage waits for this follower, given when a quorum had synced.
func (w *forwarder) getStragglerDeadline(quorumTime time.Time) time.Time {
	isSlow := w.fanout.service.checkFollowerSpeed(w.store) != nil
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.state >= stateSynced || isSlow {
		return time.Time{}
	}
	idleTime := min(max(quorumTime.Sub(w.startTime), minStragglerIdleTime), maxLag)
	return quorumTime.Add(min(max(0, w.progressTime.Sub(quorumTime))+idleTime, maxStragglerWait))
}
