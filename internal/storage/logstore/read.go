package logstore

import (
	"errors"
	"fmt"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/segmentlog"
)

// The methods in this file read applied entries from any goroutine. Applied
// entries never change, but may be truncated at any moment.

// ErrEntryMissing means that a requested entry is no longer stored.
var ErrEntryMissing = errors.New("entry is missing")

func newMissingError(groupID, index uint64) error {
	return fmt.Errorf("%w: group %d, index %d", ErrEntryMissing, groupID, index)
}

// VisitEntries visits the stored entries from first through last until visit returns false.
func (s *Store) VisitEntries(groupID, first, last uint64, visit func(*Entry) bool) error {
	return s.visitValues(groupID, first, last, func(index uint64, value []byte) (bool, error) {
		entry, err := decodeEntry(index, value)
		return err == nil && visit(entry), err
	})
}

// VisitRecords visits the records from offset on in the stored entries from
// first through last, until visit returns false. It copies no entry, so the
// arguments of visit are valid only during the call. Entry.Raft is empty.
func (s *Store) VisitRecords(groupID, first, last, offset uint64, visit func(*Entry, Record) bool) error {
	var entry Entry
	return s.visitValues(groupID, first, last, func(index uint64, value []byte) (proceed bool, err error) {
		header, data, err := decodeEntryHeader(index, value)
		if err != nil || header.NextOffset <= offset || EntryType(header.entryType) != EntryNormal {
			return true, err
		}
		entry.Position = header.Position
		entry.Body.Reset()
		if err := entry.Body.UnmarshalVTUnsafe(data); err != nil {
			return false, fmt.Errorf("%w: decode entry %d: %w", ErrDamaged, index, err)
		}
		return entry.VisitRecordsFrom(offset, visit)
	})
}

// visitValues returns ErrEntryMissing at the first gap in the indexes.
func (s *Store) visitValues(groupID, first, last uint64, visit valueVisitor) error {
	if first > last {
		return nil
	}
	view, err := s.segments.OpenView(groupID, first)
	if err != nil {
		return err
	}
	defer view.Close()
	return s.visitConsecutive(&view, first, last, visit)
}

func (s *Store) visitConsecutive(view *segmentlog.View, first, last uint64, visit valueVisitor) error {
	next := first
	err := s.visitStored(view, first, last, func(index uint64, value []byte) (bool, error) {
		if index != next {
			return false, nil
		}
		proceed, err := visit(index, value)
		if next++; !proceed {
			next = last + 1
		}
		return next <= last, err
	})
	if err != nil {
		return fmt.Errorf("read group %d: %w", view.GroupID(), err)
	}
	if next <= last {
		return newMissingError(view.GroupID(), next)
	}
	return nil
}

// FindOffset returns the position of the last entry in [low, high] whose
// records all lie below offset. low.NextOffset must not exceed offset.
//
// It alternates interpolation, which takes a few probes when entries are of
// similar size, with bisection, which bounds the worst case.
func (s *Store) FindOffset(groupID uint64, low, high Position, offset uint64) (Position, error) {
	if high.NextOffset <= offset {
		return high, nil
	}
	return s.search(groupID, low, high, func(low, high Position) float64 {
		return float64(offset-low.NextOffset) / float64(high.NextOffset-low.NextOffset)
	}, func(position Position) bool { return position.NextOffset <= offset })
}

// search returns the last position that satisfies isLow, given that low does and high does not.
func (s *Store) search(groupID uint64, low, high Position, estimate func(low, high Position) float64, isLow func(Position) bool) (Position, error) {
	if high.Index-low.Index <= 1 {
		return low, nil
	}
	view, err := s.segments.OpenView(groupID, low.Index+1)
	if err != nil {
		return Position{}, err
	}
	defer view.Close()
	for probe := 0; high.Index-low.Index > 1; probe++ {
		fraction := 0.5
		if probe%3 != 2 {
			fraction = estimate(low, high)
		}
		index := min(max(low.Index+uint64(fraction*float64(high.Index-low.Index)), low.Index+1), high.Index-1)
		header, err := s.readNearestHeader(&view, index, low.Index, high.Index)
		if AsDamagedEntry(err) != nil {
			if previous, isFound := s.findLowBefore(groupID, high, isLow); isFound {
				return previous, nil
			}
		}
		if err != nil {
			return Position{}, err
		}
		if isLow(header.Position) {
			low = header.Position
		} else {
			high = header.Position
		}
	}
	return low, nil
}

// readNearestHeader reads the header at index or, if that entry is damaged, of the
// nearest intact one in (low, high). A search then fails only if its result depends on the damage.
func (s *Store) readNearestHeader(view *segmentlog.View, index, low, high uint64) (entryHeader, error) {
	header, err := s.readHeader(view, index)
	for next := index + 1; isSingleEntryDamage(err) && next < high; next++ {
		header, err = s.readHeader(view, next)
	}
	for previous := index - 1; isSingleEntryDamage(err) && previous > low; previous-- {
		header, err = s.readHeader(view, previous)
	}
	return header, err
}

// findLowBefore ends a search in which all entries between low and high are damaged. It
// succeeds if the entry at high shows that the position before it satisfies isLow.
func (s *Store) findLowBefore(groupID uint64, high Position, isLow func(Position) bool) (previous Position, isFound bool) {
	log, _ := s.loadState(s.reader, groupID) // The caller reports the damaged entry instead.
	if log == nil || log.base.Index >= high.Index {
		return Position{}, false
	}
	log.last = high
	previous, err := log.GetPosition(high.Index - 1)
	return previous, err == nil && isLow(previous)
}

func (s *Store) readHeader(view *segmentlog.View, index uint64) (header entryHeader, err error) {
	err = s.visitConsecutive(view, index, index, func(_ uint64, value []byte) (_ bool, err error) {
		header, _, err = decodeEntryHeader(index, value)
		return false, err
	})
	return header, err
}

// Record is one record of an entry. Its slices alias the entry.
type Record struct {
	Offset         uint64
	Metadata, Data []byte
	Batch          *pb.Batch
	BatchEnd       bool
}

// VisitRecordsFrom is VisitRecords without the records below offset. It returns false if visit did.
// It returns ErrEntryMissing instead of skipping a trimmed record.
func (e *Entry) VisitRecordsFrom(offset uint64, visit func(*Entry, Record) bool) (proceed bool, err error) {
	if end := e.GetTrimmedEnd(); offset < end {
		return false, fmt.Errorf("%w: the records of entry %d below offset %d are truncated", ErrEntryMissing, e.Index, end)
	}
	proceed = true
	err = e.VisitRecords(func(record Record) bool {
		proceed = record.Offset < offset || visit(e, record)
		return proceed
	})
	return proceed, err
}

// VisitRecords visits the entry's untrimmed records in order until visit returns false.
func (e *Entry) VisitRecords(visit func(Record) bool) (err error) {
	record := Record{Offset: e.NextOffset - e.CountRecords()}
	for _, record.Batch = range e.Body.Batches {
		records := record.Batch.Records
		record.Offset += uint64(record.Batch.TrimmedCount)
		for remaining := record.Batch.RecordCount - record.Batch.TrimmedCount; remaining > 0; remaining-- {
			if record.Metadata, record.Data, records, err = pb.ConsumeRecord(records); err != nil {
				return fmt.Errorf("%w: entry %d, offset %d: %w", ErrDamaged, e.Index, record.Offset, err)
			}
			record.BatchEnd = remaining == 1
			if !visit(record) {
				return nil
			}
			record.Offset++
		}
	}
	return nil
}
