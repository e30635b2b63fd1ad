package node

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/sidestore"
)

const (
	readAheadBytes = sidestore.ReadAheadChunkCount * sidestore.ChunkBytes
	// A download waits for its buffer in downloadWaitCount steps of downloadWaitInterval.
	downloadWaitInterval = 250 * time.Millisecond
	downloadWaitCount    = 40
)

// downloads gives each running download its own buffers, so a stalled client
// delays no other. The first few have buffers for read-ahead, and the others one chunk each (I8).
type downloads struct {
	maxCount      int64
	readAheadPool *sidestore.ChunkPool
	// slots counts all downloads, and readAheadSlots those that use readAheadPool.
	slots, readAheadSlots *semaphore.Weighted
}

func newDownloads(budget memory.Budget) *downloads {
	shareBytes := budget.GetShareBytes(memory.Downloads)
	readAheadCount := shareBytes / 2 / readAheadBytes
	maxCount := readAheadCount + shareBytes/2/sidestore.ChunkBytes
	return &downloads{
		maxCount: maxCount, readAheadPool: sidestore.NewChunkPool(readAheadCount * readAheadBytes),
		slots: semaphore.NewWeighted(maxCount), readAheadSlots: semaphore.NewWeighted(readAheadCount),
	}
}

// acquirePool reports a shortage to charge while it waits, so that the server ends stalled downloads.
func (d *downloads) acquirePool(ctx context.Context, address string, charge *memory.Charge) (pool *sidestore.ChunkPool, release func(), err error) {
	for step, hasSlot := 0, d.slots.TryAcquire(1); !hasSlot; step++ {
		if step == downloadWaitCount || ctx.Err() != nil {
			return nil, nil, api.Refusedf(api.Code_CODE_OVERLOADED, "node %s is at its limit of %d downloads", address, d.maxCount)
		}
		charge.ReportShortage()
		stepCtx, cancel := context.WithTimeout(ctx, downloadWaitInterval)
		hasSlot = d.slots.Acquire(stepCtx, 1) == nil
		cancel()
	}
	if !d.readAheadSlots.TryAcquire(1) {
		return sidestore.NewChunkPool(sidestore.ChunkBytes), func() { d.slots.Release(1) }, nil
	}
	return d.readAheadPool, func() { d.readAheadSlots.Release(1); d.slots.Release(1) }, nil
}

func (n *Node) streamPayload(ctx context.Context, payload *sidestore.Payload, request *api.ReadRecordRequest, charge *memory.Charge, emit func([]byte) error) error {
	pool, release, err := n.downloads.acquirePool(ctx, n.config.Address, charge)
	if err != nil {
		return err
	}
	defer release()
	ctx, cancel := n.bindContext(ctx)
	defer cancel()
	first, end := int(request.SkipBytes/sidestore.ChunkBytes), sidestore.CountChunks(int64(payload.Manifest().SizeBytes))
	payload.MarkRevocable()
	err = payload.ReadChunks(ctx, pool, first, end, sidestore.PriorityImport, func(index int, chunk *sidestore.Chunk) error {
		if index == first {
			return emit(chunk.Bytes()[request.SkipBytes%sidestore.ChunkBytes:])
		}
		return emit(chunk.Bytes())
	})
	switch {
	case errors.Is(err, sidestore.ErrDamaged):
		return n.newDamagedError(request)
	case errors.Is(err, sidestore.ErrReleased):
		return n.explainRelease(ctx, request)
	case err != nil && n.ctx.Err() != nil:
		return n.newStoppedError(api.Refusedf)
	}
	return err
}

// explainRelease returns the error of a download whose side file was released,
// which is the one that a new request gets: the record was truncated, or the replica removed.
func (n *Node) explainRelease(ctx context.Context, request *api.ReadRecordRequest) error {
	_, payload, err := n.findRecord(ctx, request)
	if err != nil {
		return err
	}
	if payload != nil {
		payload.Unpin()
	}
	return api.Refusedf(api.Code_CODE_UNAVAILABLE, "the side file of offset %d of group %.140q on %s was replaced during the download", request.Offset, request.Group, n.config.Address)
}
