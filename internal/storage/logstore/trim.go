package logstore

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/milvale/sidelog/internal/pb"
)

// A truncation drops whole entries, so each group's first entry can keep truncated records. A Trimmer replaces
// that entry with a copy that lacks their frames. The copy changes the group's state and totals as the original
// did, so it may reach any replica. One that has yet to learn of the truncation refuses to read those records.

const (
	// TrimInterval is how often the owner of a Trimmer calls TrimIfDue.
	TrimInterval = 4 * time.Second
	// Fewer than minTrimmedBytes, or than an eighth of the entry, are not worth a copy.
	minTrimmedBytes = 4 << 10
	trimGainDivisor = 8
	// trimGroupCount bounds the entries that are in memory at once (I8).
	trimGroupCount = 8
)

// GetTrimmedEnd returns the offset after the entry's trimmed records, or 0 if it has none.
func (e *Entry) GetTrimmedEnd() (offset uint64) {
	count, _ := e.countTrimmed()
	if count == 0 {
		return 0
	}
	return e.NextOffset - e.CountRecords() + count
}

func (e *Entry) countTrimmed() (recordCount, sizeBytes uint64) {
	for _, batch := range e.Body.Batches {
		recordCount, sizeBytes = recordCount+uint64(batch.TrimmedCount), sizeBytes+batch.TrimmedBytes
	}
	return recordCount, sizeBytes
}

// sumBytesBefore returns the inline bytes of the entry's records below offset. It counts all trimmed ones.
func (e *Entry) sumBytesBefore(offset uint64) (sizeBytes uint64, err error) {
	_, sizeBytes = e.countTrimmed()
	err = e.VisitRecords(func(record Record) bool {
		if record.Offset < offset {
			sizeBytes += uint64(len(record.Metadata) + len(record.Data))
		}
		return record.Offset < offset
	})
	return sizeBytes, err
}

// encodeTrimmed is Encode without the frames of the records below offset.
func (e *Entry) encodeTrimmed(offset uint64) ([]byte, error) {
	body, next := e.Body.CloneVT(), e.NextOffset-e.CountRecords()
	for _, batch := range body.Batches {
		for ; batch.TrimmedCount < batch.RecordCount && next+uint64(batch.TrimmedCount) < offset; batch.TrimmedCount++ {
			metadata, data, rest, err := pb.ConsumeRecordFrame(batch.Frames)
			if err != nil {
				return nil, err
			}
			batch.Frames, batch.TrimmedBytes = rest, batch.TrimmedBytes+uint64(len(metadata)+len(data))
		}
		next += uint64(batch.RecordCount)
	}
	data, err := body.MarshalVT()
	return append(appendEntryHeader(nil, e), data...), err
}

func (s *Store) readEntry(groupID, index uint64) (entry *Entry, err error) {
	err = s.VisitEntries(groupID, index, index, func(found *Entry) bool { entry = found; return false })
	return entry, err
}

// trimState describes a group's first entry.
type trimState struct {
	index uint64
	// checkedBytes is the log's SkippedBytes when the entry was last trimmed or found not to need it.
	checkedBytes uint64
}

// Trimmer frees the truncated records of retained entries. It requires that cluster version 4 is active.
type Trimmer struct {
	store *Store
	// groups holds the groups whose first entry had truncated records in the previous pass.
	groups map[uint64]trimState
}

// NewTrimmer returns the Trimmer of store.
func NewTrimmer(store *Store) *Trimmer { return &Trimmer{store: store} }

// TrimIfDue trims the entries that were first in the previous call too, unless their truncated records are tolerable.
func (t *Trimmer) TrimIfDue(ctx context.Context) error {
	s, previous, due, dueBytes := t.store, t.groups, map[uint64]uint64{}, uint64(0)
	t.groups = map[uint64]trimState{}
	err := scan(s.reader, makePrefixBounds(prefixState), func(key, value []byte) error {
		log, err := s.decodeState(getKeyPart(key, 0), value)
		if err != nil || log.state.SkippedBytes < minTrimmedBytes {
			return err
		}
		state := previous[log.groupID]
		if state.index != log.base.Index+1 {
			state = trimState{index: log.base.Index + 1}
		} else if log.state.SkippedBytes >= state.checkedBytes+minTrimmedBytes {
			due[log.groupID], dueBytes = log.state.SkippedBytes, dueBytes+log.state.SkippedBytes-state.checkedBytes
		}
		t.groups[log.groupID] = state
		return nil
	})
	if err != nil || int64(dueBytes) <= s.getToleratedGarbageBytes() {
		return err
	}
	for groupIDs := range slices.Chunk(slices.Sorted(maps.Keys(due)), trimGroupCount) {
		err := s.segments.Replace(ctx, groupIDs, func(groupID uint64, snapshot pebble.Reader) (map[uint64][]byte, error) {
			return s.selectTrimmedEntry(ctx, groupID, snapshot)
		})
		if err != nil {
			return markDamage(err)
		}
		for _, groupID := range groupIDs {
			t.groups[groupID] = trimState{t.groups[groupID].index, due[groupID]}
		}
	}
	return nil
}

func (s *Store) selectTrimmedEntry(ctx context.Context, groupID uint64, snapshot pebble.Reader) (map[uint64][]byte, error) {
	log, err := s.loadState(snapshot, groupID)
	if log == nil || log.state.SkippedBytes == 0 {
		return nil, err
	}
	var entry *Entry
	err = s.scheduleRewriteRead(ctx, int64(log.state.SkippedBytes), func() error {
		entry, _ = s.readEntry(groupID, log.base.Index+1) // A damaged or truncated entry must not stop the others.
		return nil
	})
	if entry == nil {
		return nil, err
	}
	value, err := entry.encodeTrimmed(log.state.FirstOffset)
	if sizeBytes := len(entry.Raft.Data); err != nil || sizeBytes-len(value) < sizeBytes/trimGainDivisor {
		return nil, err
	}
	return map[uint64][]byte{entry.Index: value}, nil
}
