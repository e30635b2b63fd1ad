package node

import (
	"context"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// FindOffset returns the first retained offset whose record is not older than request.TimeUnixMs.
func (r *recordReader) FindOffset(ctx context.Context, request *api.FindOffsetRequest) (response *api.FindOffsetResponse, err error) {
	err = r.readView(ctx, request, func(view *replica.View) (err error) {
		response = &api.FindOffsetResponse{GroupId: view.Descriptor.GroupId, FirstOffset: view.FirstOffset, NextOffset: getNextOffset(view)}
		response.Offset, err = r.searchTime(ctx, view, request.TimeUnixMs)
		return err
	})
	if err != nil {
		return nil, err
	}
	return response, nil
}

// searchTime bisects the view's offsets. Its first probe is the first record, so a time before the log costs one read.
func (r *recordReader) searchTime(ctx context.Context, view *replica.View, timeUnixMs int64) (uint64, error) {
	low, high := view.FirstOffset, getNextOffset(view)
	for offset := low; low < high; offset = low + (high-low)/2 {
		err := r.visitRecords(ctx, view, offset, func(entry *logstore.Entry, _ logstore.Record) bool {
			// The records of one entry share its time.
			if entry.Body.GetRecordTime() < timeUnixMs {
				low = entry.NextOffset
			} else {
				high = max(low, entry.NextOffset-entry.CountRecords())
			}
			return false
		})
		if err != nil {
			return 0, err
		}
		if low <= offset && offset < high {
			return 0, logstore.ErrEntryMissing
		}
	}
	return low, nil
}
