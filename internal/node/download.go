package node

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/sidestore"
)

// A download never waits for a buffer that another one holds, so a stalled
// client delays nobody else. The first few have buffers for read-ahead, and the
// others one chunk each (I8).
const (
	maxDownloadCount          = 256
	maxReadAheadDownloadCount = 16
)

type downloads struct {
	readAheadCount, singleChunkCount atomic.Int64
	readAheadPool                    *sidestore.ChunkPool
}

func newDownloads() *downloads {
	return &downloads{readAheadPool: sidestore.NewChunkPool(maxReadAheadDownloadCount * sidestore.ReadAheadChunkCount * sidestore.ChunkBytes)}
}

func (d *downloads) acquirePool(address string) (pool *sidestore.ChunkPool, release func(), err error) {
	if d.readAheadCount.Add(1) <= maxReadAheadDownloadCount {
		return d.readAheadPool, func() { d.readAheadCount.Add(-1) }, nil
	}
	d.readAheadCount.Add(-1)
	if d.singleChunkCount.Add(1) <= maxDownloadCount-maxReadAheadDownloadCount {
		return sidestore.NewChunkPool(sidestore.ChunkBytes), func() { d.singleChunkCount.Add(-1) }, nil
	}
	d.singleChunkCount.Add(-1)
	return nil, nil, api.Refusedf(api.Code_CODE_OVERLOADED, "node %s is at its limit of %d downloads", address, maxDownloadCount)
}

func (n *Node) streamPayload(ctx context.Context, payload *sidestore.Payload, request *api.ReadRecordRequest, emit func([]byte) error) error {
	pool, release, err := n.downloads.acquirePool(n.config.Address)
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
