package transfer

import (
	"context"
	"sync"
	"time"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// reservationTimeout is how long reserved permits are kept for a source that sends no whole chunk.
const reservationTimeout = 20 * time.Millisecond

// chunkReservation holds the permits of receivedChunks for the next chunks of an urgent fetch.
// The disk frees permits in bursts. A fetch with one waiting request would get one permit
// of each burst, whatever the weight of its class, and the uploads all the others.
type chunkReservation struct {
	mutex      sync.Mutex
	permits    []*scheduler.Permit
	expiration *time.Timer
}

// acquireChunkPermit returns the permit of the file's next chunk. payloadInfo is nil for an upload.
func (s *Service) acquireChunkPermit(ctx context.Context, owner *claim, sizeBytes int64, payloadInfo *pb.PayloadInfo) (*scheduler.Permit, error) {
	queue, class, r := s.queues.receivedChunks, owner.getClass(), &owner.reservation
	index := int(owner.chunkCount.Load())
	if class != scheduler.ClassQuorum || index >= len(payloadInfo.GetChunkChecksums()) {
		// The chunks of one weight are served in order.
		weight := owner.getWeight()
		return queue.Acquire(ctx, scheduler.Request{Class: class, GroupID: uint64(weight - 1), CostBytes: sizeBytes, ShareBytes: sizeBytes / weight})
	}
	r.stopExpiration()
	r.mutex.Lock()
	for next := index + len(r.permits); next < min(index+windowChunks, len(payloadInfo.ChunkChecksums)); next++ {
		costBytes := int64(sidestore.GetChunkLength(int64(payloadInfo.SizeBytes), next))
		r.permits = append(r.permits, queue.Submit(scheduler.Request{Class: class, CostBytes: costBytes}))
	}
	permit := r.permits[0]
	r.permits = r.permits[1:]
	r.mutex.Unlock()
	defer r.startExpiration()
	select {
	case <-permit.Granted():
		return permit, nil
	case <-ctx.Done():
		permit.Release()
		return nil, context.Cause(ctx)
	}
}

// startExpiration must precede each wait for the source, so that a slow one keeps no buffers from the uploads.
func (r *chunkReservation) startExpiration() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.permits) > 0 && r.expiration == nil {
		r.expiration = time.AfterFunc(reservationTimeout, r.releasePermits)
	}
}

func (r *chunkReservation) stopExpiration() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.expiration != nil {
		r.expiration.Stop()
		r.expiration = nil
	}
}

func (r *chunkReservation) releasePermits() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, permit := range r.permits {
		permit.Release()
	}
	r.permits, r.expiration = nil, nil
}
