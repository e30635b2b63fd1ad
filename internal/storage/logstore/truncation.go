package logstore

import "github.com/milvale/sidelog/internal/pb"

// PlanTruncation returns the truncation of the applied records below beforeOffset, with the totals that
// let every replica apply it without a read. beforeOffset must lie between the offsets of base and applied.
func (s *Store) PlanTruncation(groupID uint64, base, applied Position, beforeOffset uint64) (*pb.Truncation, error) {
	through, err := s.FindOffset(groupID, base, applied, beforeOffset)
	if err != nil {
		return nil, err
	}
	truncation := &pb.Truncation{BeforeOffset: beforeOffset, ThroughIndex: through.Index, Through: through.ToProto()}
	if through.NextOffset >= beforeOffset {
		return truncation, nil
	}
	entry, err := s.readEntry(groupID, through.Index+1)
	if err == nil {
		truncation.SkippedBytes, err = entry.sumBytesBefore(beforeOffset)
	}
	return truncation, err
}

// PlanTruncationFromCopy is PlanTruncation with another replica's copy of an applied entry.
// It returns nil unless entry holds the record at beforeOffset, and the stored log has its term.
func (s *Store) PlanTruncationFromCopy(groupID uint64, entry *Entry, beforeOffset uint64) *pb.Truncation {
	through, isKnown := entry.derivePrevious()
	skippedBytes, err := entry.sumBytesBefore(beforeOffset)
	log, _ := s.loadState(s.reader, groupID) // The caller reports the damaged entry instead.
	if !isKnown || err != nil || log == nil || beforeOffset < max(through.NextOffset, entry.GetTrimmedEnd()) || beforeOffset >= entry.NextOffset {
		return nil
	}
	log.last = entry.Position
	storedTerm, _ := log.GetTerm(entry.Index)
	if through.Term, isKnown = log.GetTerm(through.Index); !isKnown || storedTerm != entry.Term {
		return nil
	}
	return &pb.Truncation{BeforeOffset: beforeOffset, ThroughIndex: through.Index, Through: through.ToProto(), SkippedBytes: skippedBytes}
}

// locateTruncation returns the base, the first offset and the skipped bytes after a truncation.
// It reads the store unless PlanTruncation planned it, and no later one has overtaken it.
func (l *Log) locateTruncation(truncation *pb.Truncation) (base Position, firstOffset, skippedBytes uint64, err error) {
	if truncation.Through != nil && truncation.ThroughIndex >= l.base.Index && truncation.BeforeOffset >= l.state.FirstOffset {
		return NewPosition(truncation.Through), truncation.BeforeOffset, truncation.SkippedBytes, nil
	}
	if base, err = l.GetPosition(max(truncation.ThroughIndex, l.base.Index)); err != nil {
		return Position{}, 0, 0, err
	}
	firstOffset = max(truncation.BeforeOffset, l.state.FirstOffset, base.NextOffset)
	skippedBytes, err = l.sumRecordBytes(base.Index+1, firstOffset-base.NextOffset)
	return base, firstOffset, skippedBytes, err
}
