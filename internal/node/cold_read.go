package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

const (
	// coldAge is the age from which an entry is assumed to come from the disk. Tailing readers read younger ones.
	coldAge = 5 * time.Second
	// unscheduledReadBytes is what any request reads at once, so that a point read never waits behind imports.
	unscheduledReadBytes = 64 << 10
	// coldPieceBytes is what a request reads under one slot of the disk scheduler.
	coldPieceBytes = 256 << 10
)

// visitStoredRecords is visitScheduledRecords within runUnlessStalled. It never calls visit after its return.
func (r *storeReader) visitStoredRecords(ctx context.Context, groupID, first, last, offset uint64, visit func(*logstore.Entry, logstore.Record) bool) error {
	var mutex sync.Mutex
	hasReturned := false
	_, err := runUnlessStalled(ctx, r, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, r.visitScheduledRecords(ctx, groupID, first, last, offset, func(entry *logstore.Entry, record logstore.Record) bool {
			mutex.Lock()
			defer mutex.Unlock()
			return !hasReturned && visit(entry, record)
		})
	})
	mutex.Lock()
	defer mutex.Unlock()
	hasReturned = true
	return err
}

// visitScheduledRecords is logstore.Store.VisitRecords with long runs of cold entries under the disk
// scheduler. It waits between two calls of the store, so it holds no iterator meanwhile.
func (r *storeReader) visitScheduledRecords(ctx context.Context, groupID, first, last, offset uint64, visit func(*logstore.Entry, logstore.Record) bool) error {
	coldUnixMs := r.clock.ReadAt(time.Now()).Add(-coldAge).UnixMilli()
	remainingBytes, isDone := unscheduledReadBytes, false
	visitPiece := func() error {
		isDone = true
		return r.store.VisitRecords(groupID, first, last, offset, func(entry *logstore.Entry, record logstore.Record) bool {
			if !visit(entry, record) {
				return false
			}
			remainingBytes -= len(record.Data) + len(record.Metadata) + recordOverheadBytes
			if remainingBytes <= 0 && record.Offset+1 == entry.NextOffset && entry.Index < last && entry.Body.TimeUnixMs < coldUnixMs {
				first, remainingBytes, isDone = entry.Index+1, coldPieceBytes, false
			}
			return isDone
		})
	}
	readPiece := func() error { return r.limitRead(ctx, r.limits.records, visitPiece) }
	err := readPiece()
	if err == nil && !isDone {
		// Close waits for this read, which must therefore leave the scheduler's queue when the node stops.
		var cancel context.CancelFunc
		ctx, cancel = r.bindContext(ctx)
		defer cancel()
	}
	for err == nil && !isDone {
		if err = r.files.ScheduleRead(ctx, scheduler.ClassRead, coldPieceBytes, readPiece); err != nil && errors.Is(err, context.Cause(ctx)) {
			return api.Refusedf(api.Code_CODE_TIMEOUT, "wait for the disk of %s: %v", r.address, err)
		}
	}
	return err
}
