package transfer

import (
	"context"
	"sync"
	"time"

	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// reservationTimeout is how long reserved permits are kept for a source that sends no whole chunk.
const reservationTimeout = 20 * time.Millisecond

// chunkReservation holds the permits of receivedChunks for the next chunks of an urgent fetch, or of a heavy job's upload.
// The disk frees permits in bursts. A transfer with one waiting request would get one permit
// of each burst, whatever its weight, and the other uploads all the rest.
type chunkReservation struct {
	mutex      sync.Mutex
	permits    []*scheduler.Permit
	expiration *time.Timer
}

// acquireChunkPermit returns the permit of the file's next chunk.
func (s *Service) acquireChunkPermit(ctx context.Context, owner *claim, sizeBytes int64) (*scheduler.Permit, error) {
	queue, class, weight, r := s.queues.receivedChunks, owner.getClass(), owner.getWeight(), &owner.reservation
	newRequest := func(costBytes int64) scheduler.Request { // The chunks of one weight are served in order.
		return scheduler.Request{Class: class, GroupID: uint64(weight - 1), CostBytes: costBytes, ShareBytes: costBytes / weight}
	}
	index, chunkCount := int(owner.chunkCount.Load()), sidestore.CountChunks(owner.sizeBytes)
	if class != scheduler.ClassQuorum && weight <= startedWeight || index >= chunkCount {
		return queue.Acquire(ctx, newRequest(sizeBytes))
	}
	r.stopExpiration()
	r.mutex.Lock()
	for next := index + len(r.permits); next < min(index+windowChunks, chunkCount); next++ {
		r.permits = append(r.permits, queue.Submit(newRequest(int64(sidestore.GetChunkLength(owner.sizeBytes, next)))))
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
