package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

// getRetention returns the policy that the restored group gets.
func (r *groupRestorer) getRetention() *api.Retention {
	retention := r.options.Retention
	if retention == nil {
		retention = r.saved.Retention
	}
	if retention == nil || retention.UseClusterDefault {
		return &api.Retention{UseClusterDefault: true}
	}
	return pb.CopyRetention(retention) // A cluster refuses the unknown fields that an earlier release stored.
}

// getSuspendedRetention returns the policy that was suspended in the saved group, or nil. options.Retention supersedes it.
func (r *groupRestorer) getSuspendedRetention() *api.Retention {
	if r.options.Retention != nil {
		return nil
	}
	return loadIdentity(r.saved).GetSuspendedRetention()
}

// hasRetention ignores the values of the cluster's default.
func hasRetention(status *api.GroupStatus, retention *api.Retention) bool {
	return retention.UseClusterDefault == status.Retention.GetUseClusterDefault() && (retention.UseClusterDefault || retention.EqualVT(status.Retention))
}

// checkRetention refuses a policy that would drop restored records at once.
func (r *groupRestorer) checkRetention() error {
	if r.options.AllowDrop {
		return nil
	}
	retention, source := r.getRetention(), "its retention"
	if retention.UseClusterDefault {
		retention, source = r.cluster.DefaultRetention, "the cluster's default retention"
	}
	keptOffset, err := r.findFirstKeptOffset(retention, r.saved, r.saved.LogSizeBytes)
	if err != nil || keptOffset <= r.saved.FirstOffset {
		return err
	}
	return fmt.Errorf("%s would drop %d of its %d records at once; pass --allow-drop, or another policy such as --keep-all",
		source, keptOffset-r.saved.FirstOffset, r.saved.NextOffset-r.saved.FirstOffset)
}

var errStopVisit = errors.New("stop the visit")

func getRecordLogBytes(record *api.Record) uint64 {
	return record.SizeBytes + uint64(len(record.Metadata))
}

// isTruncatedByRetention reports whether the group's retention would drop every saved record that status lacks.
func (r *groupRestorer) isTruncatedByRetention(ctx context.Context, status *api.GroupStatus) (bool, error) {
	if !status.Retention.IsTruncating() {
		return false, nil
	}
	sizeBytes := status.LogSizeBytes
	if status.Retention.DropOldest {
		err := r.reader.visitRecords(0, func(record *api.Record) error {
			if record.Offset >= status.FirstOffset {
				return errStopVisit
			}
			sizeBytes += getRecordLogBytes(record)
			return nil
		})
		if err != nil && !errors.Is(err, errStopVisit) {
			return false, err
		}
		if status.FirstOffset > r.saved.NextOffset { // The backup lacks the sizes of the later truncated records.
			page, err := r.group.ListKeys(ctx, math.MaxUint64)
			if err != nil {
				return false, err
			}
			sizeBytes = max(sizeBytes, page.AppendedBytes)
		}
	}
	keptOffset, err := r.findFirstKeptOffset(status.Retention, status, sizeBytes)
	return keptOffset >= min(status.FirstOffset, r.saved.NextOffset), err
}

// findFirstKeptOffset predicts, by this machine's clock, the truncation of a log of sizeBytes
// that starts with the saved records, and has the cursors and the snapshot of status.
func (r *groupRestorer) findFirstKeptOffset(retention *api.Retention, status *api.GroupStatus, sizeBytes uint64) (uint64, error) {
	maxBytes, minTimeUnixMs := uint64(math.MaxUint64), int64(math.MinInt64)
	if retention.GetDropOldest() && retention.MaxBytes > 0 {
		maxBytes = retention.MaxBytes
	}
	if retention.GetMaxAgeMs() > 0 && !r.usesMarker { // With a marker, every record is new.
		minTimeUnixMs = time.Now().UnixMilli() - int64(min(retention.MaxAgeMs, math.MaxInt64))
	}
	oversizedOffset, expiredOffset := r.saved.FirstOffset, r.saved.FirstOffset
	if sizeBytes > maxBytes || minTimeUnixMs > math.MinInt64 {
		err := r.reader.visitRecords(0, func(record *api.Record) error {
			if sizeBytes > maxBytes {
				sizeBytes, oversizedOffset = sizeBytes-min(sizeBytes, getRecordLogBytes(record)), record.Offset+1
			}
			if record.Offset == expiredOffset && record.TimeUnixMs < minTimeUnixMs {
				expiredOffset++
			}
			if max(oversizedOffset, expiredOffset) <= record.Offset {
				return errStopVisit
			}
			return nil
		})
		if err != nil && !errors.Is(err, errStopVisit) {
			return 0, err
		}
	}
	return retention.ComputeTruncation(oversizedOffset, expiredOffset, status.Cursors, status.Snapshot).BeforeOffset, nil
}
