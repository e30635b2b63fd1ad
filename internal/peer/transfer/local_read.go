package transfer

import (
	"context"
	"io"

	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// CopyPayload writes the bytes of a staged payload to destination, which must not block.
func (s *Service) CopyPayload(ctx context.Context, payload *sidestore.Payload, destination io.Writer) error {
	return payload.ReadChunks(ctx, s.readPool, 0, len(payload.PayloadInfo().ChunkChecksums), scheduler.ClassImport, func(_ int, chunk *sidestore.Chunk) error {
		_, err := destination.Write(chunk.Bytes())
		return err
	})
}
