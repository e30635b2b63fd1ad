package replica

import (
	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// checkSnapshot refuses an application snapshot that would not become the group's latest.
func (a *Append) checkSnapshot(s *sequencer) *api.Error {
	covered, tail := a.Batch.SnapshotCoversBefore, s.tail
	switch {
	case covered == nil:
		return nil
	case *covered > tail.NextOffset && !a.CheckOnly:
		return s.newRangeError(api.Code_CODE_NOT_WRITTEN, "ends at offset %d, before snapshot_covers_before %d", tail.NextOffset, *covered)
	case a.getRestoredTime() != nil:
		return nil // A backup also holds the snapshots that were superseded.
	case *covered < tail.FirstOffset:
		return s.newRangeError(api.Code_CODE_TRUNCATED, "starts at offset %d, so no consumer could resume from snapshot_covers_before %d", tail.FirstOffset, *covered)
	case *covered < tail.Snapshot.GetCoversBefore():
		return s.newRangeError(api.Code_CODE_CONFLICT, "has a snapshot that covers the offsets below %d, more than snapshot_covers_before %d", tail.Snapshot.CoversBefore, *covered)
	}
	return nil
}

// isRetentionCurrent is false if the group follows a default that may have been replaced.
func (s *sequencer) isRetentionCurrent() bool {
	return s.tail.Retention != nil || s.set.Host.IsDefaultRetentionCurrent()
}

// isRetentionInEffect reports whether a command that sets retention changes nothing in state.
func isRetentionInEffect(state *groupState, retention *api.Retention) bool {
	return state.RetentionSuspensionIndex == 0 && (retention.EqualVT(state.Retention) || (retention.UseClusterDefault && state.Retention == nil))
}

// isRetentionSuspended is false for a retention that would truncate nothing anyway.
func (r *replica) isRetentionSuspended() bool {
	return r.state.RetentionSuspensionIndex != 0 && r.getRetention(&r.state).IsTruncating()
}

// checkByteLimit compares max_bytes with the stored total, or with the append alone under drop_oldest.
func (a *Append) checkByteLimit(s *sequencer) *api.Error {
	retention := s.getRetention(s.tail)
	// A newer snapshot is exempt, since it may be what lets the log truncate.
	if covered := a.Batch.SnapshotCoversBefore; retention.GetMaxBytes() == 0 || (covered != nil && *covered > getResumeOffset(s.tail)) {
		return nil
	}
	var usedBytes uint64
	if !retention.DropOldest {
		usedBytes = s.log.GetSize().TotalBytes() + s.sequencedBytes
	}
	sizeBytes := usedBytes + a.getLogBytes()
	if sizeBytes <= retention.MaxBytes {
		return nil
	}
	if !s.isRetentionCurrent() {
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "group %s would exceed the default retention limit of %d bytes, and node %s cannot confirm that limit with the meta group",
			s.getTarget(), retention.MaxBytes, s.set.getOwnAddress())
	}
	err := s.newRangeError(api.Code_CODE_RETENTION_LIMIT, "would hold %d bytes, over its retention limit of %d", sizeBytes, retention.MaxBytes)
	err.AvailableBytes = new(retention.MaxBytes - min(usedBytes, retention.MaxBytes))
	return err
}

// checkLatestSnapshot refuses a truncation that would leave the latest snapshot unusable. A
// policy may do that only by dropping the snapshot's own record, so a truncation
// that it planned before the snapshot was appended cannot.
func (c *Command) checkLatestSnapshot(s *sequencer, truncate *api.Truncate) *api.Error {
	snapshot, before := s.tail.Snapshot, truncate.BeforeOffset
	if snapshot == nil || before <= snapshot.CoversBefore || (truncate.Force && (c.Policy == nil || before > snapshot.Offset)) {
		return nil
	}
	return s.newRangeError(api.Code_CODE_FORCE_REQUIRED, "has a latest snapshot that covers the offsets below %d; dropping the records below %d requires force", snapshot.CoversBefore, before)
}

// splitSize divides the stored size into that of the readable records and the rest.
func (r *replica) splitSize() (readable, uncommitted logstore.Size) {
	// While a replica catches up after a snapshot, all its applied records may lie below the first offset.
	if r.applied.NextOffset <= r.state.FirstOffset {
		return logstore.Size{}, r.log.GetSize()
	}
	uncommitted = r.log.GetLast().GetSizeSince(r.applied)
	return r.log.GetSize().Subtract(uncommitted), uncommitted
}
