package node

import (
	"context"
	"errors"
	"sync"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/clock"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// storeReader runs the reads of the main store that happen beside the workers.
type storeReader struct {
	*lifecycle
	store          *logstore.Store
	files          *sidestore.Store
	clock          *clock.Wall
	damagedEntries *entryDamage
	limits         readLimits
	// mutex orders the additions to reads before waitForReads. It is not held during I/O.
	mutex sync.Mutex
	reads sync.WaitGroup
}

// waitForReads returns when no read uses the store. The node must have stopped, so that no other read starts.
func (r *storeReader) waitForReads() {
	r.mutex.Lock()
	r.mutex.Unlock() //nolint:staticcheck // The empty critical section waits for a concurrent beginRead.
	r.reads.Wait()
}

// beginRead adds one to reads, unless the node has stopped.
func (r *storeReader) beginRead() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() != nil {
		return false
	}
	r.reads.Add(1)
	return true
}

// readStore runs read unless the node has stopped. A damaged entry that read finds
// is queued for repair (I13). Only the loss of the whole store stops the node.
func (r *storeReader) readStore(read func() error) error {
	if !r.beginRead() {
		return r.newStoppedError(api.Refusedf)
	}
	defer r.reads.Done()
	err := read()
	if damage := logstore.AsDamagedEntry(err); damage != nil {
		r.damagedEntries.reportEntry(damage)
	}
	if errors.Is(err, logstore.ErrDamaged) {
		r.fail(err)
		return r.newStoppedError(api.Refusedf)
	}
	return err
}

// findIndex returns the index of the entry that holds offset, or the one after the view's last.
func (r *storeReader) findIndex(ctx context.Context, view *replica.View, offset uint64) (uint64, error) {
	previous, err := readUnlessStalled(ctx, r, r.limits.records, func() (logstore.Position, error) {
		return r.store.FindOffset(view.Descriptor.GroupId, view.Base, view.Applied, offset)
	})
	return previous.Index + 1, err
}
