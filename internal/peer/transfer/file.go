package transfer

// Uploads on the leader, uploads on a follower and fetches all write their payload through
// a claim: createFile, writeChunk for each chunk, and finishFile. claim.release ends all three.

import (
	"context"
	"fmt"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// createFile reserves space for the payload of owner. owner.release discards the file unless finishFile has succeeded.
func (s *Service) createFile(owner *claim, sizeBytes int64, class scheduler.Class) error {
	writer, err := s.files.Stage(sidestore.StageRequest{
		GroupID:         owner.key.groupID,
		UploadID:        []byte(owner.key.uploadID),
		SizeBytes:       sizeBytes,
		Class:           class,
		IsPacedByClient: owner.isUpload,
		Weight:          owner.getWeight(),
	})
	if err == nil {
		owner.writer.Store(writer)
	}
	return err
}

// maxTransferWeight bounds the advantage of a running upload, because one that gets nothing would reach its timeouts.
const maxTransferWeight = 16

// getWeight returns the payload's share of the disk and the receive buffers. It also favors a job on the nodes where it only has followers.
func (c *claim) getWeight() int64 { return int64(min(max(c.jobWeight, 1), maxTransferWeight)) }

// getClass returns the scheduler class of the file's writes. It requires createFile.
func (c *claim) getClass() scheduler.Class { return c.writer.Load().GetClass() }

// writeChunk queues the next chunk once fewer than windowChunks are unwritten. The caller keeps its reference.
// Unless it fails, it releases permit, which may be nil, after the write.
func (s *Service) writeChunk(ctx context.Context, owner *claim, chunk *sidestore.Chunk, permit *scheduler.Permit) error {
	select {
	case owner.pendingWrites <- struct{}{}:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	sizeBytes := int64(len(chunk.Bytes()))
	err := owner.writer.Load().WriteChunk(chunk, func() {
		s.writeRate.recordWrite(sizeBytes)
		permit.Release()
		<-owner.pendingWrites
	})
	if err != nil {
		return fmt.Errorf("write chunk %d: %w", owner.chunkCount.Load(), err)
	}
	owner.chunkCount.Add(1)
	return nil
}

// finishFile checks the chunks against payloadInfo, syncs the file and returns it pinned.
func (c *claim) finishFile(ctx context.Context, payloadInfo *pb.PayloadInfo) (*sidestore.Payload, error) {
	writer := c.writer.Load()
	defer context.AfterFunc(ctx, writer.Abort)()
	payload, err := writer.Finish(payloadInfo)
	if err != nil {
		return nil, fmt.Errorf("sync payload of %d bytes: %w", payloadInfo.GetSizeBytes(), err)
	}
	return payload, nil
}
