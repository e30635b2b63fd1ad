package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// maxCollectedUploads bounds the consecutive side files that are collected in memory.
const maxCollectedUploads = 1024

// appendRecords appends the backup's records from fromOffset in their original
// batches. Inline batches are pipelined; the client bounds their memory.
func (r *groupRestorer) appendRecords(ctx context.Context, fromOffset uint64) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var (
		inFlight sync.WaitGroup
		batch    []*api.NewRecord
		uploads  []client.OrderedUpload
	)
	sendUploads := func() error {
		if len(uploads) == 0 {
			return nil
		}
		inFlight.Wait()
		err := r.group.UploadInOrder(ctx, uploads, maxPayloadsInFlight, r.reportProgress)
		uploads = nil
		return err
	}
	err := r.reader.visitRecords(fromOffset, func(record *api.Record) error {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if record.Sideloaded {
			if uploads = append(uploads, r.newUpload(record)); len(uploads) < maxCollectedUploads {
				return nil
			}
			return sendUploads()
		}
		if err := sendUploads(); err != nil {
			return err
		}
		batch = append(batch, &api.NewRecord{Data: record.Data, Metadata: record.Metadata, Digest: record.Digest})
		if record.BatchEnd {
			lastOffset := record.Offset
			inFlight.Add(1)
			r.group.AppendBatchAsync(ctx, batch, func(_ client.AppendResult, err error) {
				defer inFlight.Done()
				if err != nil {
					cancel(fmt.Errorf("append the batch that ends at offset %d: %w", lastOffset, err))
				}
				r.reportProgress()
			}, r.buildOptions(record, len(batch))...)
			batch = nil
		}
		return nil
	})
	if err == nil {
		err = sendUploads()
	}
	inFlight.Wait()
	return cmp.Or(context.Cause(ctx), err)
}

// newUpload copies what it needs, so that collected uploads do not keep their segments in memory.
func (r *groupRestorer) newUpload(record *api.Record) client.OrderedUpload {
	path := getPayloadPath(r.reader.dataPath, record)
	return client.OrderedUpload{
		Open:      func() (client.ReaderAtCloser, error) { return r.directory.fs.Open(path) },
		SizeBytes: int64(record.SizeBytes),
		Options:   append(r.buildOptions(record, 1), client.WithMetadata(bytes.Clone(record.Metadata)), client.WithDigest(bytes.Clone(record.Digest))),
	}
}

// buildOptions returns the options of the batch of recordCount records that ends with last.
func (r *groupRestorer) buildOptions(last *api.Record, recordCount int) []client.AppendOption {
	options := []client.AppendOption{client.WithExpectedOffset(last.Offset + 1 - uint64(recordCount))}
	if !r.usesMarker {
		options = append(options, client.WithRestoredTime(last.TimeUnixMs), client.WithJobID(strings.Clone(last.JobId)))
	}
	// Only a restored append may be a snapshot that a later one or a truncation has superseded.
	if latest := r.saved.Snapshot; last.SnapshotCoversBefore != nil && (!r.usesMarker || (latest != nil && latest.Offset == last.Offset)) {
		options = append(options, client.AsSnapshot(*last.SnapshotCoversBefore))
	}
	return options
}
