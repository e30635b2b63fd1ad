package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

const (
	readAheadBytes = sidestore.ReadAheadChunkCount * sidestore.ChunkBytes
	// readAheadShareDivisor gives the downloads that read ahead their part of the share memory.Clients.
	readAheadShareDivisor = 15
	// downloadMessageBytes is what a download without read-ahead emits at a time.
	downloadMessageBytes = 64 << 10
	// A download queues for its buffers again after maxSliceDuration, or once it has waited maxSliceEmitDuration for its client.
	maxSliceDuration, maxSliceEmitDuration = 30 * time.Second, 2 * time.Second
	// chunkReadTimeout ends a download whose disk hangs, so that it can continue on another replica.
	chunkReadTimeout = 20 * time.Second
)

var errTimeSliceEnded = errors.New("the download's time slice has ended")

// downloads gives each running download its own buffers, which are charged to its call.
// The first few read ahead, and the others have one chunk each. If there are more
// downloads than memory or descriptors, they run in time slices, and none is refused (I8).
type downloads struct {
	readAheadPool  *sidestore.ChunkPool
	readAheadSlots *semaphore.Weighted
	// minCostBytes is so large that the share holds no more downloads than they have descriptors.
	minCostBytes int64
}

func newDownloads(budget memory.Budget) *downloads {
	shareBytes := budget.GetShareBytes(memory.Clients)
	readAheadCount := shareBytes / readAheadShareDivisor / readAheadBytes
	descriptors, _ := memory.GetDescriptorBudget() // The server reports a limit that is too low.
	return &downloads{
		readAheadPool: sidestore.NewChunkPool(readAheadCount * readAheadBytes), readAheadSlots: semaphore.NewWeighted(readAheadCount),
		minCostBytes: shareBytes / int64(descriptors.DownloadCount),
	}
}

// getCostBytes adds the copies of two messages: one that is being sent, and one that waits for it.
func (d *downloads) getCostBytes(bufferBytes, messageBytes int64) int64 {
	return max(bufferBytes+2*messageBytes, d.minCostBytes)
}

// download is one client's read of a side file.
type download struct {
	payload *sidestore.Payload
	charge  *memory.Charge
	emit    func([]byte) error
	// The bytes [positionBytes, endBytes) remain to be emitted.
	positionBytes, endBytes uint64
}

// runTimeSlice returns errTimeSliceEnded if bytes remain, and a memory.ShortageError if ctx ends before it starts.
func (d *downloads) runTimeSlice(ctx context.Context, current *download) error {
	if d.readAheadSlots.TryAcquire(1) {
		defer d.readAheadSlots.Release(1)
		return current.emitChunks(ctx, d.readAheadPool, d.getCostBytes(readAheadBytes, sidestore.ChunkBytes), sidestore.ChunkBytes)
	}
	return current.emitChunks(ctx, sidestore.NewChunkPool(sidestore.ChunkBytes), d.getCostBytes(sidestore.ChunkBytes, downloadMessageBytes), downloadMessageBytes)
}

func (d *download) emitChunks(ctx context.Context, pool *sidestore.ChunkPool, costBytes int64, messageBytes int) error {
	if err := d.charge.Reserve(ctx, costBytes); err != nil {
		return err
	}
	startTime, emitDuration := time.Now(), time.Duration(0)
	first, end := int(d.positionBytes/sidestore.ChunkBytes), sidestore.CountChunks(int64(d.endBytes))
	return d.readChunks(ctx, pool, first, end, func(index int, chunk *sidestore.Chunk) error {
		emitTime, remaining := time.Now(), chunk.Bytes()[d.positionBytes%sidestore.ChunkBytes:]
		for data := range slices.Chunk(remaining[:min(uint64(len(remaining)), d.endBytes-d.positionBytes)], messageBytes) {
			if err := d.emit(data); err != nil {
				return err
			}
			d.positionBytes += uint64(len(data))
		}
		emitDuration += time.Since(emitTime)
		if index+1 < end && (emitDuration > maxSliceEmitDuration || time.Since(startTime) > maxSliceDuration) {
			return errTimeSliceEnded
		}
		return nil
	})
}

// readChunks is Payload.ReadChunks, but fails if a chunk takes chunkReadTimeout. The read of a
// disk cannot be interrupted, so it runs on another goroutine. emit runs on the caller's.
func (d *download) readChunks(ctx context.Context, pool *sidestore.ChunkPool, first, end int, emit func(int, *sidestore.Chunk) error) error {
	steps, isAbandoned, result := make(chan func()), make(chan struct{}), make(chan error, 1)
	defer close(isAbandoned)
	go func() {
		emitted := make(chan error, 1)
		result <- d.payload.ReadChunks(ctx, pool, first, end, scheduler.ClassRead, func(index int, chunk *sidestore.Chunk) error {
			select {
			case steps <- func() { emitted <- emit(index, chunk) }:
			case <-isAbandoned:
			}
			select {
			case err := <-emitted:
				return err
			case <-isAbandoned:
				return context.Canceled
			}
		})
	}()
	for {
		select {
		case step := <-steps:
			step()
		case err := <-result:
			return err
		case <-time.After(chunkReadTimeout):
			return api.Refusedf(api.Code_CODE_UNAVAILABLE, "download at byte %d: the disk has returned no data for %v", d.positionBytes, chunkReadTimeout)
		}
	}
}

func (r *recordReader) streamPayload(ctx context.Context, request *api.ReadRecordRequest, current *download) error {
	ctx, cancel := r.bindContext(ctx)
	defer cancel()
	current.payload.MarkRevocable()
	err := errTimeSliceEnded
	for errors.Is(err, errTimeSliceEnded) {
		err = r.downloads.runTimeSlice(ctx, current)
	}
	switch {
	case errors.Is(err, sidestore.ErrDamaged):
		return r.newDamagedError(request)
	case errors.Is(err, sidestore.ErrReleased):
		return r.explainRelease(ctx, request)
	case err != nil && r.ctx.Err() != nil:
		return r.newStoppedError(api.Refusedf)
	case errors.As(err, &memory.ShortageError{}):
		// After a ShortageError the caller would run the read again, and repeat the bytes that were emitted.
		return api.Refusedf(api.Code_CODE_OVERLOADED, "download at byte %d: node %s has %v", current.positionBytes, r.address, err)
	}
	return err
}

// explainRelease returns the error of a download whose side file was released,
// which is the one that a new request gets: the record was truncated, or the replica removed.
func (r *recordReader) explainRelease(ctx context.Context, request *api.ReadRecordRequest) error {
	_, payload, err := r.findRecord(ctx, request)
	if err != nil {
		return err
	}
	if payload != nil {
		payload.Unpin()
	}
	return api.Refusedf(api.Code_CODE_UNAVAILABLE, "the side file of offset %d of group %.140q on %s was replaced during the download", request.Offset, request.Group, r.address)
}
