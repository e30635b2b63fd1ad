package transfer

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// A follower sends PROGRESS after each progressInterval in which it has written minProgressBytes, of any payloads.
const (
	progressInterval = 200 * time.Millisecond
	minProgressBytes = 2 * sidestore.ChunkBytes
)

// diskTimeout bounds a follower's wait for its disk. It does not read the connection meanwhile, so it
// cannot see that the leader has closed it, and a stalled disk would leak one connection per upload (I8).
const diskTimeout = time.Minute

// serveOffer is the follower's side of an upload. It pins the payload until the
// leader sends RELEASE or ABORT, or the connection closes. The store's grace period then
// keeps it for the next leader.
func (s *Service) serveOffer(ctx context.Context, conn net.Conn, offer *pb.BulkMessage) error {
	payload, err := s.receiveOffer(ctx, conn, offer)
	if err != nil {
		return err
	}
	defer payload.Unpin()
	if err := writeMessage(conn, &pb.BulkMessage{Kind: pb.BulkMessage_KIND_SYNCED, PayloadInfo: payload.PayloadInfo()}); err != nil {
		return err
	}
	decision, err := readMessage(conn, pb.BulkMessage_KIND_RELEASE, pb.BulkMessage_KIND_ABORT)
	if decision.GetKind() == pb.BulkMessage_KIND_ABORT {
		payload.Discard()
	}
	return err
}

// receiveOffer returns the offered payload, pinned. It receives it only if this node lacks it.
func (s *Service) receiveOffer(ctx context.Context, conn net.Conn, offer *pb.BulkMessage) (*sidestore.Payload, error) {
	if offer.PayloadInfo != nil {
		offer.UploadId, offer.SizeBytes = offer.PayloadInfo.UploadId, int64(offer.PayloadInfo.SizeBytes)
	}
	owner, err := s.claims.takeClaim(ctx, payloadKey{groupID: offer.GroupId, uploadID: string(offer.UploadId)})
	if err != nil {
		return nil, err
	}
	defer owner.release()
	if payload := s.acquireOffered(offer); payload != nil {
		return payload, nil
	}
	owner.jobWeight = offer.JobWeight
	if err := s.createFile(owner, offer.SizeBytes, getUploadClass(offer.SizeBytes)); err != nil {
		return nil, err
	}
	if err := writeMessage(conn, &pb.BulkMessage{Kind: pb.BulkMessage_KIND_ACCEPT}); err != nil {
		return nil, err
	}
	defer s.startProgressReports(conn)()
	payloadInfo, err := s.receiveChunks(owner.ctx, conn, owner)
	if err != nil {
		return nil, err
	}
	// The payload is complete, so a transfer that supersedes this one waits for the sync and then finds it.
	ctx, cancel := context.WithTimeout(ctx, diskTimeout)
	defer cancel()
	return owner.finishFile(ctx, payloadInfo)
}

// acquireOffered returns the local copy that may be the offered payload, or nil. The leader compares the payload info.
func (s *Service) acquireOffered(offer *pb.BulkMessage) *sidestore.Payload {
	if offer.PayloadInfo != nil {
		return s.files.Acquire(offer.GroupId, offer.PayloadInfo)
	}
	return s.files.AcquireUpload(offer.GroupId, offer.UploadId)
}

// receiveChunks writes chunks to owner's file until END, and returns its payload info. There
// is no timeout between chunks: the client sets their pace, and the transport
// closes the connection of a leader that fails.
func (s *Service) receiveChunks(ctx context.Context, conn net.Conn, owner *claim) (*pb.PayloadInfo, error) {
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	for {
		message, err := readMessage(conn, pb.BulkMessage_KIND_CHUNK, pb.BulkMessage_KIND_END)
		if err != nil || message.Kind == pb.BulkMessage_KIND_END {
			return message.GetPayloadInfo(), err
		}
		if err := s.storeChunk(ctx, conn, message, owner, nil, false); err != nil {
			return nil, err
		}
	}
}

// startProgressReports is the only writer of conn until stop returns.
func (s *Service) startProgressReports(conn net.Conn) (stop func()) {
	stopped := make(chan struct{})
	var reporter sync.WaitGroup
	reporter.Go(func() {
		for {
			startBytes := s.writeRate.totalBytes.Load()
			select {
			case <-stopped:
				return
			case <-time.After(progressInterval):
			}
			if writtenBytes := s.writeRate.totalBytes.Load() - startBytes; writtenBytes >= minProgressBytes {
				_ = writeMessage(conn, &pb.BulkMessage{Kind: pb.BulkMessage_KIND_PROGRESS, SizeBytes: writtenBytes}) // The stream's next read or write fails too.
			}
		}
	})
	return func() {
		close(stopped)
		reporter.Wait()
	}
}
