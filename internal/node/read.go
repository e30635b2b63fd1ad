package node

import (
	"cmp"
	"context"
	"errors"
	"sort"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/peer/transfer"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	defaultPageBytes = 1 << 20
	maxPageBytes     = 3 << 20
	// recordOverheadBytes approximates the fields of an api.Record other than its data and metadata.
	recordOverheadBytes = 48
	// recordObjectBytes is an api.Record with its digest and its pointer in a page.
	recordObjectBytes = 224
	// maxReadAttempts bounds the retries of a read that truncation keeps overtaking.
	maxReadAttempts = 16
	// damagedReadDelay separates the attempts of a read that waits for the repair of an entry.
	damagedReadDelay = 200 * time.Millisecond
)

// readRequest is what ReadRequest and ReadRecordRequest share.
type readRequest interface {
	groupRequest
	GetConsistency() api.Consistency
	GetMinOffset() uint64
}

// recordReader serves reads of records, from memory, the main store, the side files or another replica.
type recordReader struct {
	*lifecycle
	registry  *registry
	workers   workerList
	reader    *storeReader
	files     *sidestore.Store
	transfer  *transfer.Service
	downloads *downloads
}

// readView runs read, on the caller's goroutine, against a view of the group.
// If an entry is damaged, or truncation removes it, read runs again with a new view.
func (r *recordReader) readView(ctx context.Context, request readRequest, read func(*replica.View) error) error {
	target, err := r.registry.resolveTarget(request)
	if err != nil {
		return err
	}
	if minOffset := request.GetMinOffset(); minOffset > 0 && request.GetConsistency() == api.Consistency_CONSISTENCY_FOLLOWER {
		if err := r.waitForOffset(ctx, target, minOffset-1); err != nil {
			return err
		}
	}
	for range maxReadAttempts {
		var view *replica.View
		if view, err = r.workers.getView(ctx, target, request.GetConsistency()); err != nil {
			return err
		}
		err = r.reader.readStore(func() error { return read(view) })
		if logstore.AsDamagedEntry(err) != nil {
			wakeup.Sleep(ctx, damagedReadDelay)
		} else if !errors.Is(err, logstore.ErrEntryMissing) {
			return err
		}
	}
	if damage := logstore.AsDamagedEntry(err); damage != nil && !damage.IsTransient() {
		return api.Refusedf(api.Code_CODE_DAMAGED, "read group %s on %s: %v", target, r.address, err)
	}
	return api.Refusedf(api.Code_CODE_UNAVAILABLE, "read group %s: %v", target, err)
}

// Watch calls notify once, possibly on a Raft worker: with nil when offset is
// readable or the group is sealed, or with an error when the local replica
// cannot follow the group. notify must not block.
func (r *recordReader) Watch(target replica.Target, offset uint64, notify func(error)) (cancel func()) {
	w, watcher := r.workers.getWorker(target.GroupID), &replica.Watcher{Target: target, Offset: offset, Notify: notify}
	if !w.post(task{run: func(set *replica.Set) { r.registry.displaced.watch(set, watcher) }}) {
		notify(r.newStoppedError(api.Refusedf))
	}
	return func() { w.post(task{run: func(set *replica.Set) { set.Unwatch(watcher) }}) }
}

func (r *recordReader) waitForOffset(ctx context.Context, target replica.Target, offset uint64) error {
	result := make(chan error, 1)
	defer r.Watch(target, offset, func(err error) { result <- err })()
	select {
	case err := <-result:
		return err
	case <-r.ctx.Done():
		return r.newStoppedError(api.Refusedf)
	case <-ctx.Done():
		return api.Refusedf(api.Code_CODE_TIMEOUT, "the replica on %s has not reached min_offset %d: %v", r.address, offset+1, ctx.Err())
	}
}

func getNextOffset(view *replica.View) uint64 { return max(view.Applied.NextOffset, view.FirstOffset) }

func newTruncatedError(view *replica.View, offset uint64) error {
	if err := view.CheckState(); err != nil {
		return err
	}
	return replica.NewTruncatedError(view.Descriptor.Name, offset, view.FirstOffset, getNextOffset(view), view.GetUsableSnapshot())
}

func newNotWrittenError(view *replica.View, offset uint64) error {
	err := api.Refusedf(api.Code_CODE_NOT_WRITTEN, "offset %d of group %q is not written: the next offset is %d", offset, view.Descriptor.Name, getNextOffset(view))
	err.FirstOffset, err.NextOffset = view.FirstOffset, getNextOffset(view)
	return err
}

// visitRecords visits the view's records from offset on, until visit returns
// false. The arguments of visit are valid only during the call. It may end early
// at a damaged entry or a stalled read, but never before the first record.
func (r *recordReader) visitRecords(ctx context.Context, view *replica.View, offset uint64, visit func(*logstore.Entry, logstore.Record) bool) error {
	if offset < view.FirstOffset {
		return newTruncatedError(view, offset)
	}
	if recent := view.Recent; len(recent) > 0 && recent[0].NextOffset-recent[0].CountRecords() <= offset {
		return visitLoadedRecords(recent, offset, visit)
	}
	hasVisited := false
	first, err := r.reader.findIndex(ctx, view, offset)
	if err == nil {
		err = r.reader.visitStoredRecords(ctx, view.Descriptor.GroupId, first, view.Applied.Index, offset, func(entry *logstore.Entry, record logstore.Record) bool {
			hasVisited = true
			return visit(entry, record)
		})
	}
	if damage := logstore.AsDamagedEntry(err); damage != nil {
		r.reader.damagedEntries.reportEntry(damage)
	} else if !isStalledReadError(err) {
		return err
	}
	if hasVisited {
		return nil
	}
	switch entries, fetchErr := r.fetchAppliedEntries(ctx, view, offset); {
	case fetchErr == nil:
		return visitLoadedRecords(entries, offset, visit)
	case isStalledReadError(err) || logstore.AsDamagedEntry(err).IsTransient():
		return err
	default:
		return fetchErr
	}
}

// visitLoadedRecords is visitRecords for consecutive entries in memory.
func visitLoadedRecords(entries []*logstore.Entry, offset uint64, visit func(*logstore.Entry, logstore.Record) bool) error {
	for _, entry := range entries[sort.Search(len(entries), func(i int) bool { return entries[i].NextOffset > offset }):] {
		if proceed, err := entry.VisitRecordsFrom(offset, visit); !proceed || err != nil {
			return err
		}
	}
	return nil
}

// getRecordCost returns the memory of a record in a response: a copy of it, and the encoding of that.
func getRecordCost(record logstore.Record) int64 {
	return int64(len(record.Data)+len(record.Metadata)+len(record.Batch.JobId)+recordOverheadBytes)*9/4 + recordObjectBytes
}

// Read returns one page of records, for the node's own use.
func (r *recordReader) Read(ctx context.Context, request *api.ReadRequest) (*api.ReadResponse, error) {
	return r.ReadCharged(ctx, request, nil)
}

// ReadCharged returns a page that ends where charge cannot grow, or a
// memory.ShortageError if that is before its first record (I8).
func (r *recordReader) ReadCharged(ctx context.Context, request *api.ReadRequest, charge *memory.Charge) (page *api.ReadResponse, err error) {
	maxBytes := int(min(cmp.Or(request.MaxBytes, defaultPageBytes), maxPageBytes))
	var shortage error
	err = r.readView(ctx, request, func(view *replica.View) error {
		page = &api.ReadResponse{GroupId: view.Descriptor.GroupId, FirstOffset: view.FirstOffset, NextOffset: getNextOffset(view), Sealed: view.Sealed}
		if request.FromOffset > page.NextOffset && request.Consistency != api.Consistency_CONSISTENCY_FOLLOWER {
			return newNotWrittenError(view, request.FromOffset)
		}
		var arena recordArena
		sizeBytes := 0
		return r.visitRecords(ctx, view, request.FromOffset, func(entry *logstore.Entry, record logstore.Record) bool {
			if sizeBytes += len(record.Data) + len(record.Metadata) + len(record.Batch.JobId) + recordOverheadBytes; sizeBytes > maxBytes && len(page.Records) > 0 {
				return false
			}
			if shortage = charge.Use(getRecordCost(record)); shortage != nil {
				return false
			}
			page.Records = append(page.Records, arena.copyRecord(entry, record))
			return len(page.Records) != int(request.MaxRecords)
		})
	})
	if err == nil && len(page.Records) == 0 {
		err = shortage
	}
	if err != nil {
		return nil, err
	}
	return page, nil
}

// ReadRecord streams one record. The first response describes it; the data of
// each is valid only during emit. Every chunk is checked before it is emitted.
func (r *recordReader) ReadRecord(ctx context.Context, request *api.ReadRecordRequest, emit func(*api.ReadRecordResponse) error) error {
	return r.ReadRecordCharged(ctx, request, nil, emit)
}

// ReadRecordCharged is ReadRecord, but returns a memory.ShortageError if charge cannot grow by an inline record (I8).
func (r *recordReader) ReadRecordCharged(ctx context.Context, request *api.ReadRecordRequest, charge *memory.Charge, emit func(*api.ReadRecordResponse) error) error {
	return r.ReadRecordRange(ctx, request, nil, charge, emit)
}

// RangeSelector returns the bytes [startBytes, endBytes) to read of record, which they must lie within.
type RangeSelector func(record *api.Record) (startBytes, endBytes uint64, err error)

// ReadRecordRange is ReadRecordCharged for the bytes that selectRange returns, or those after
// request.SkipBytes if it is nil. Of a side file it reads only the chunks that hold them.
func (r *recordReader) ReadRecordRange(ctx context.Context, request *api.ReadRecordRequest, selectRange RangeSelector, charge *memory.Charge,
	emit func(*api.ReadRecordResponse) error,
) (err error) {
	if request.GroupId == 0 {
		target, err := r.registry.resolveTarget(request)
		if err != nil {
			return err
		}
		request = request.CloneVT()
		request.GroupId = target.GroupID
	}
	defer func() {
		if api.GetCode(err) == api.Code_CODE_DAMAGED {
			failure := api.AsError(err).CloneVT()
			failure.GroupId, err = request.GroupId, failure
		}
	}()
	record, payload, err := r.findChargedRecord(ctx, request, charge)
	if err != nil {
		return err
	}
	if payload != nil {
		defer payload.Unpin()
	}
	if request.SkipBytes > record.SizeBytes {
		return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "skip_bytes %d exceeds the record's %d bytes", request.SkipBytes, record.SizeBytes)
	}
	data, startBytes, endBytes := record.Data, request.SkipBytes, record.SizeBytes
	if record.Data = nil; selectRange != nil {
		if startBytes, endBytes, err = selectRange(record); err != nil {
			return err
		}
	}
	response := &api.ReadRecordResponse{Record: record, GroupId: request.GroupId}
	emitData := func(data []byte) error {
		response.Data = data
		err := emit(response)
		response = &api.ReadRecordResponse{}
		return err
	}
	if startBytes == endBytes {
		return emitData(nil)
	}
	if payload != nil {
		return r.streamPayload(ctx, request, &download{payload: payload, charge: charge, emit: emitData, positionBytes: startBytes, endBytes: endBytes})
	}
	for data = data[startBytes:endBytes]; len(data) > api.MaxChunkBytes; data = data[api.MaxChunkBytes:] {
		if err := emitData(data[:api.MaxChunkBytes]); err != nil {
			return err
		}
	}
	return emitData(data)
}

// findRecord returns a record and, if it is sideloaded, its pinned payload.
func (r *recordReader) findRecord(ctx context.Context, request *api.ReadRecordRequest) (*api.Record, *sidestore.Payload, error) {
	return r.findChargedRecord(ctx, request, nil)
}

func (r *recordReader) findChargedRecord(ctx context.Context, request *api.ReadRecordRequest, charge *memory.Charge) (record *api.Record, payload *sidestore.Payload, err error) {
	// A payload that cannot be pinned is damaged, unless a second view shows that it was truncated.
	for range 2 {
		var payloadInfo *pb.PayloadInfo
		var shortage error
		err = r.readView(ctx, request, func(view *replica.View) error {
			if request.Offset >= getNextOffset(view) {
				return newNotWrittenError(view, request.Offset)
			}
			return r.visitRecords(ctx, view, request.Offset, func(entry *logstore.Entry, stored logstore.Record) bool {
				if entry.Body.Payload == nil {
					if shortage = charge.Use(getRecordCost(stored)); shortage != nil {
						return false
					}
				}
				if record, payloadInfo = new(recordArena).copyRecord(entry, stored), entry.Body.Payload.CloneVT(); payloadInfo != nil {
					payload = r.files.Acquire(view.Descriptor.GroupId, payloadInfo)
				}
				return false
			})
		})
		if err = cmp.Or(err, shortage); err != nil || payloadInfo == nil || payload != nil {
			return record, payload, err
		}
	}
	return nil, nil, r.newDamagedError(request)
}

func (r *recordReader) newDamagedError(request *api.ReadRecordRequest) error {
	return api.Refusedf(api.Code_CODE_DAMAGED, "the copy of offset %d of group %.140q on %s is damaged and awaits repair", request.Offset, request.Group, r.address)
}
