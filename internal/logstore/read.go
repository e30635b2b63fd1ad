package logstore

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/milvale/sidelog/internal/pb"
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
	return visitEntries(s.db, groupID, first, last, visit)
}

// VisitRecords visits the records from offset on in the stored entries from
// first through last, until visit returns false. It copies no entry, so the
// arguments of visit are valid only during the call. Entry.Raft is nil.
func (s *Store) VisitRecords(groupID, first, last, offset uint64, visit func(*Entry, Record) bool) error {
	var entry Entry
	return visitValues(s.db, groupID, first, last, func(index uint64, value []byte) (proceed bool, err error) {
		header, data, err := decodeEntryHeader(index, value)
		if err != nil || header.NextOffset <= offset || raftpb.EntryType(header.entryType) != raftpb.EntryNormal {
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

func visitEntries(reader pebble.Reader, groupID, first, last uint64, visit func(*Entry) bool) error {
	return visitValues(reader, groupID, first, last, func(index uint64, value []byte) (bool, error) {
		entry, err := decodeEntry(index, value)
		return err == nil && visit(entry), err
	})
}

// visitValues returns ErrEntryMissing at the first gap in the indexes.
func visitValues(reader pebble.Reader, groupID, first, last uint64, visit func(index uint64, value []byte) (proceed bool, err error)) error {
	if first > last {
		return nil
	}
	next := first
	err := scan(reader, makeEntryBounds(groupID, first, last), func(key, value []byte) error {
		if getKeyPart(key, 1) != next {
			return errStopScan
		}
		proceed, err := visit(next, value)
		if err != nil {
			return fmt.Errorf("read group %d: %w", groupID, err)
		}
		if next++; !proceed || next > last {
			next = last + 1
			return errStopScan
		}
		return nil
	})
	if err == nil && next <= last {
		return newMissingError(groupID, next)
	}
	return err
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
	iterator, err := s.db.NewIter(makeGroupBounds(prefixEntry, groupID))
	if err != nil {
		return Position{}, err
	}
	defer iterator.Close()
	for probe := 0; high.Index-low.Index > 1; probe++ {
		fraction := 0.5
		if probe%3 != 2 {
			fraction = estimate(low, high)
		}
		index := min(max(low.Index+uint64(fraction*float64(high.Index-low.Index)), low.Index+1), high.Index-1)
		if !iterator.SeekGE(makeKey(prefixEntry, groupID, index)) || getKeyPart(iterator.Key(), 1) != index {
			return Position{}, cmp.Or(markDamage(iterator.Error()), newMissingError(groupID, index))
		}
		header, err := readHeader(iterator)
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

func readHeader(iterator *pebble.Iterator) (entryHeader, error) {
	value, err := iterator.ValueAndErr()
	if err != nil {
		return entryHeader{}, markDamage(err)
	}
	header, _, err := decodeEntryHeader(getKeyPart(iterator.Key(), 1), value)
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
func (e *Entry) VisitRecordsFrom(offset uint64, visit func(*Entry, Record) bool) (proceed bool, err error) {
	proceed = true
	err = e.VisitRecords(func(record Record) bool {
		proceed = record.Offset < offset || visit(e, record)
		return proceed
	})
	return proceed, err
}

// VisitRecords visits the entry's records in order until visit returns false.
func (e *Entry) VisitRecords(visit func(Record) bool) (err error) {
	record := Record{Offset: e.NextOffset - e.CountRecords()}
	for _, record.Batch = range e.Body.Batches {
		frames := record.Batch.Frames
		for remaining := record.Batch.RecordCount; remaining > 0; remaining-- {
			if record.Metadata, record.Data, frames, err = pb.ConsumeRecordFrame(frames); err != nil {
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
