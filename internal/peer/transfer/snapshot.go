package transfer

import (
	"context"
	"net"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/peer/transport"
	"github.com/milvale/sidelog/internal/scheduler"
)

// SnapshotSender passes send the pieces that answer request. The last one has a state.
type SnapshotSender func(ctx context.Context, request *pb.SnapshotRequest, send func(*pb.SnapshotPiece) error) error

// FetchSnapshot passes receive each piece of the snapshot that store sends for
// request. It first waits for its turn among the node's snapshot fetches. With
// hasFallback it fails early, or at once, if store seems stalled.
func (s *Service) FetchSnapshot(ctx context.Context, store uint64, request *pb.SnapshotRequest, isUrgent, hasFallback bool, receive func(*pb.SnapshotPiece) error) (err error) {
	ctx, end, err := s.beginTask(ctx)
	if err != nil {
		return err
	}
	defer end()
	permit, err := s.queues.snapshotFetches.Acquire(ctx, scheduler.Request{Class: getFetchClass(isUrgent), CostBytes: streamCostBytes})
	if err != nil {
		return err
	}
	defer permit.Release()
	if err := s.checkSource(store); err != nil && hasFallback {
		return err
	}
	defer func() { s.sourceTimeouts.recordResult(store, err) }()
	timeout := getSourceTimeout(hasFallback)
	conn, message, err := s.openStream(ctx, store, timeout, &pb.BulkMessage{Kind: pb.BulkMessage_KIND_SNAPSHOT, SnapshotRequest: request, Urgent: isUrgent}, pb.BulkMessage_KIND_SNAPSHOT_PIECE)
	if err != nil {
		return err
	}
	conn.SetClass(getFetchClass(isUrgent))
	for err == nil && message.SnapshotPiece.State == nil {
		if err = receive(message.SnapshotPiece); err == nil {
			message, err = readReply(conn, timeout, pb.BulkMessage_KIND_SNAPSHOT_PIECE)
		}
	}
	// The last piece may cancel ctx, which would close a connection that is still in use.
	conn.end(err == nil)
	if err != nil {
		return err
	}
	return receive(message.SnapshotPiece)
}

// serveSnapshot is the sender's side of a snapshot stream.
func (s *Service) serveSnapshot(ctx context.Context, conn net.Conn, request *pb.BulkMessage) error {
	// The receiver times out after peerTimeout.
	waitContext, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	permit, err := s.queues.snapshotSends.Acquire(waitContext, scheduler.Request{Class: getFetchClass(request.Urgent), CostBytes: streamCostBytes})
	if err != nil {
		return err
	}
	defer permit.Release()
	transport.SetClass(conn, getFetchClass(request.Urgent))
	return s.sendSnapshot(ctx, request.SnapshotRequest, func(piece *pb.SnapshotPiece) error {
		return writeMessage(&progressConn{Conn: conn}, &pb.BulkMessage{Kind: pb.BulkMessage_KIND_SNAPSHOT_PIECE, SnapshotPiece: piece})
	})
}
