package transfer

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// stagedFile is a payload that is being written, with at most windowChunks waiting for the disk.
type stagedFile struct {
	service *Service
	writer  *sidestore.Writer
	// pendingWrites holds an element for each chunk that waits for the disk.
	pendingWrites chan struct{}
	chunkCount    atomic.Int64
	// isReceiving is set from the announcement of a chunk until it is queued for the disk.
	isReceiving atomic.Bool
	reservation chunkReservation
}

// createFile reserves space for the payload of owner, whose release discards the file if it is unfinished.
func (s *Service) createFile(owner *claim, sizeBytes int64, class scheduler.Class) (*stagedFile, error) {
	writer, err := s.files.Stage(sidestore.StageRequest{
		GroupID:         owner.key.groupID,
		UploadID:        []byte(owner.key.uploadID),
		SizeBytes:       sizeBytes,
		Class:           class,
		IsPacedByClient: owner.isUpload,
	})
	if err != nil {
		return nil, err
	}
	file := &stagedFile{service: s, writer: writer, pendingWrites: make(chan struct{}, windowChunks)}
	owner.file.Store(file)
	return file, nil
}

// writeChunk queues the next chunk once the window has room. The caller keeps its reference.
// Unless it fails, it releases permit, which may be nil, after the write.
func (f *stagedFile) writeChunk(ctx context.Context, chunk *sidestore.Chunk, permit *scheduler.Permit) error {
	select {
	case f.pendingWrites <- struct{}{}:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	sizeBytes := int64(len(chunk.Bytes()))
	err := f.writer.WriteChunk(chunk, func() {
		f.service.writeRate.recordWrite(sizeBytes)
		permit.Release()
		<-f.pendingWrites
	})
	if err != nil {
		return fmt.Errorf("write chunk %d: %w", f.chunkCount.Load(), err)
	}
	f.chunkCount.Add(1)
	return nil
}

// finish checks the chunks against manifest, syncs the file and returns it pinned.
func (f *stagedFile) finish(ctx context.Context, manifest *pb.Manifest) (*sidestore.Payload, error) {
	defer context.AfterFunc(ctx, f.writer.Abort)()
	payload, err := f.writer.Finish(manifest)
	if err != nil {
		return nil, fmt.Errorf("sync payload of %d bytes: %w", manifest.SizeBytes, err)
	}
	return payload, nil
}
