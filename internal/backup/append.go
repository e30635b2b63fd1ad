package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// appendRecords appends the backup's records from fromOffset in their original
// batches. Inline batches are pipelined; the client bounds their memory.
func (r *restorer) appendRecords(ctx context.Context, fromOffset uint64) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var (
		inFlight sync.WaitGroup
		batch    []*api.NewRecord
	)
	err := r.log.forEachRecord(func(record *api.Record) error {
		if record.GetOffset() < fromOffset || ctx.Err() != nil {
			return ctx.Err()
		}
		options := []client.AppendOption{client.WithExpectedOffset(record.GetOffset() - uint64(len(batch)))}
		if record.SnapshotCoversBefore != nil {
			options = append(options, client.AsSnapshot(record.GetSnapshotCoversBefore()))
		}
		if record.GetSideloaded() {
			inFlight.Wait()
			return r.uploadPayload(ctx, record, options)
		}
		batch = append(batch, &api.NewRecord{Data: record.GetData(), Metadata: record.GetMetadata(), Digest: record.GetDigest()})
		if record.GetBatchEnd() {
			inFlight.Add(1)
			r.group.AppendBatchAsync(ctx, batch, func(_ client.AppendResult, err error) {
				defer inFlight.Done()
				if err != nil {
					cancel(fmt.Errorf("append the batch that ends at offset %d: %w", record.GetOffset(), err))
				}
				r.reportProgress()
			}, options...)
			batch = nil
		}
		return nil
	})
	inFlight.Wait()
	return cmp.Or(context.Cause(ctx), err)
}

func (r *restorer) uploadPayload(ctx context.Context, record *api.Record, options []client.AppendOption) error {
	file, err := os.Open(filepath.Join(r.directory, getPayloadName(record)))
	if err != nil {
		return err
	}
	defer file.Close()
	options = append(options, client.WithMetadata(record.GetMetadata()))
	if _, err := r.group.Upload(ctx, progressReaderAt{file, r.Store}, int64(record.GetSizeBytes()), options...); err != nil {
		return fmt.Errorf("upload the record at offset %d: %w", record.GetOffset(), err)
	}
	return nil
}

type progressReaderAt struct {
	io.ReaderAt
	store *Store
}

func (r progressReaderAt) ReadAt(data []byte, offset int64) (int, error) {
	r.store.reportProgress()
	return r.ReaderAt.ReadAt(data, offset)
}
