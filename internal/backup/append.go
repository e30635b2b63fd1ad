package backup

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// maxFilesPerImport bounds the consecutive side files that are collected in memory.
const maxFilesPerImport = 1024

// appendRecords appends the backup's records from fromOffset in their original
// batches. Inline batches are pipelined; the client bounds their memory.
func (r *restorer) appendRecords(ctx context.Context, fromOffset uint64) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var (
		inFlight sync.WaitGroup
		batch    []*api.NewRecord
		files    []client.ImportFile
	)
	importFiles := func() error {
		if len(files) == 0 {
			return nil
		}
		inFlight.Wait()
		_, err := r.Client.Import(ctx, files, client.ImportOptions{
			MaxInFlight: maxPayloadsInFlight,
			OnStart:     func(int, int64) { r.reportProgress() },
			OnProgress:  func(int, int64) { r.reportProgress() },
		})
		files = nil
		return err
	}
	err := r.log.forEachRecord(func(record *api.Record) error {
		if record.GetOffset() < fromOffset || ctx.Err() != nil {
			return ctx.Err()
		}
		options := []client.AppendOption{client.WithExpectedOffset(record.GetOffset() - uint64(len(batch)))}
		if record.SnapshotCoversBefore != nil {
			options = append(options, client.AsSnapshot(record.GetSnapshotCoversBefore()))
		}
		if record.GetSideloaded() {
			path := filepath.Join(r.directory, getPayloadName(record))
			files = append(files, client.ImportFile{Group: r.group, Path: path, Options: append(options, client.WithMetadata(record.GetMetadata()))})
			if len(files) < maxFilesPerImport {
				return nil
			}
			return importFiles()
		}
		if err := importFiles(); err != nil {
			return err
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
	if err == nil {
		err = importFiles()
	}
	inFlight.Wait()
	return cmp.Or(context.Cause(ctx), err)
}
