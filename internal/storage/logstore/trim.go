package logstore

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/segmentlog"
)

// A truncation drops whole entries, so each group's first entry can keep truncated records. A Trimmer replaces
// that entry with a copy that lacks them. The copy changes the group's state and totals as the original
// did, so it may reach any replica. One that has yet to learn of the truncation refuses to read those records.

const (
	// TrimInterval is how often the owner of a Trimmer calls TrimIfDue.
	TrimInterval = 4 * time.Second
	// Fewer than minTrimmedBytes, or than an eighth of the entry, are not worth a copy.
	minTrimmedBytes = 4 << 10
	trimGainDivisor = 8
	// Truncated records within 1/toleratedSkippedDivisor of the segments stay, because no rewrite might follow their copies.
	toleratedSkippedDivisor = 32
	// One pass writes at most 1/trimSpaceDivisor of the available space.
	trimSpaceDivisor = 4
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

// marshalTrimmedBody returns the entry's data without the records below offset.
func (e *Entry) marshalTrimmedBody(offset uint64) ([]byte, error) {
	body, next := e.Body.CloneVT(), e.NextOffset-e.CountRecords()
	for _, batch := range body.Batches {
		for ; batch.TrimmedCount < batch.RecordCount && next+uint64(batch.TrimmedCount) < offset; batch.TrimmedCount++ {
			metadata, data, rest, err := pb.ConsumeRecord(batch.Records)
			if err != nil {
				return nil, err
			}
			batch.Records, batch.TrimmedBytes = rest, batch.TrimmedBytes+uint64(len(metadata)+len(data))
		}
		next += uint64(batch.RecordCount)
	}
	return body.MarshalVT()
}

func (s *Store) readEntry(groupID, index uint64) (entry *Entry, err error) {
	err = s.VisitEntries(groupID, index, index, func(found *Entry) bool { entry = found; return false })
	return entry, err
}

// trimState describes a group's first entry.
type trimState struct {
	index, skippedBytes uint64
	// checkedBytes is skippedBytes as of when the entry was last trimmed or found not to need it.
	checkedBytes uint64
	// untrimmedBytes is 0, or the size of a copy that did not fit plus skippedBytes as of then. It saves reading the entry in each pass.
	untrimmedBytes uint64
}

// Trimmer frees the truncated records of retained entries.
type Trimmer struct {
	store *Store
	// groups holds the groups whose first entry had truncated records in the latest pass.
	groups map[uint64]*trimState
	// roomBytes is what the current pass may still write.
	roomBytes int64
}

// NewTrimmer returns the Trimmer of store.
func NewTrimmer(store *Store) *Trimmer { return &Trimmer{store: store} }

// TrimIfDue trims the entries that were first in the previous call too, unless their truncated records are tolerable.
// The copies precede the rewrites that free the originals, so one call uses only a part of the available space.
// If that is critical, it trims and frees one segment at a time instead, which may use the reserve (I15).
func (t *Trimmer) TrimIfDue(ctx context.Context) error {
	s := t.store
	dueIDs, dueBytes, err := t.listDueGroups()
	if err != nil || dueBytes <= max(s.getToleratedGarbageBytes(), s.segments.GetSizeBytes()/toleratedSkippedDivisor) {
		return err
	}
	trimGroups := func(groupIDs []uint64) error { return t.trimGroups(ctx, groupIDs) }
	if space := s.getSpace(); !space.IsCritical {
		t.roomBytes = space.AvailableBytes / trimSpaceDivisor
		return markDamage(trimGroups(dueIDs))
	}
	var replacements []segmentlog.Replacement
	for _, groupID := range dueIDs {
		state := t.groups[groupID]
		replacements = append(replacements, segmentlog.Replacement{GroupID: groupID, Index: state.index, GainBytes: int64(state.skippedBytes - state.checkedBytes)})
	}
	t.roomBytes = math.MaxInt64 // ReplaceBySegment checks the room.
	return markDamage(s.segments.ReplaceBySegment(ctx, replacements, trimGroups))
}

func (t *Trimmer) trimGroups(ctx context.Context, dueIDs []uint64) error {
	for groupIDs := range slices.Chunk(dueIDs, trimGroupCount) {
		err := t.store.segments.Replace(ctx, groupIDs, func(groupID uint64, snapshot pebble.Reader) (map[uint64][]byte, error) {
			return t.selectTrimmedEntry(ctx, groupID, snapshot)
		})
		if err != nil {
			for _, groupID := range groupIDs {
				delete(t.groups, groupID) // A later pass tries again.
			}
			return err
		}
	}
	return nil
}

// listDueGroups updates t.groups. dueBytes is the size of the listed groups' truncated records that no pass has handled.
func (t *Trimmer) listDueGroups() (groupIDs []uint64, dueBytes int64, err error) {
	previous := t.groups
	t.groups = map[uint64]*trimState{}
	err = scan(t.store.reader, makePrefixBounds(prefixState), func(key, value []byte) error {
		if !mayHaveSkippedBytes(value) {
			return nil
		}
		log, err := t.store.decodeState(getKeyPart(key, 0), value)
		if err != nil || log.state.SkippedBytes < minTrimmedBytes {
			return err
		}
		state := previous[log.groupID]
		if state == nil || state.index != log.base.Index+1 {
			state = &trimState{index: log.base.Index + 1}
		} else if log.state.SkippedBytes >= state.checkedBytes+minTrimmedBytes {
			groupIDs, dueBytes = append(groupIDs, log.groupID), dueBytes+int64(log.state.SkippedBytes-state.checkedBytes)
		}
		state.skippedBytes, t.groups[log.groupID] = log.state.SkippedBytes, state
		return nil
	})
	return groupIDs, dueBytes, err
}

// selectTrimmedEntry is a segmentlog.ValueSelector. The entry is applied, so no overwrite can follow snapshot.
func (t *Trimmer) selectTrimmedEntry(ctx context.Context, groupID uint64, snapshot pebble.Reader) (map[uint64][]byte, error) {
	s, state := t.store, t.groups[groupID]
	if int64(state.untrimmedBytes)-int64(state.skippedBytes) > t.roomBytes {
		return nil, nil
	}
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
	data, err := entry.marshalTrimmedBody(log.state.FirstOffset)
	switch sizeBytes := len(entry.Raft.Data); {
	case err != nil || sizeBytes-len(data) < sizeBytes/trimGainDivisor:
		state.checkedBytes = state.skippedBytes
		return nil, nil // Recount reports a malformed entry.
	case int64(len(data)) > t.roomBytes:
		state.untrimmedBytes = state.skippedBytes + uint64(len(data))
		return nil, nil
	}
	state.checkedBytes, t.roomBytes = state.skippedBytes, t.roomBytes-int64(len(data))
	return map[uint64][]byte{entry.Index: append(appendEntryHeader(nil, entry), data...)}, nil
}

// mayHaveSkippedBytes spares a pass the decoding of most states. It is true for a malformed one.
func mayHaveSkippedBytes(encodedState []byte) bool {
	const skippedBytesField = 7 // of pb.LogState
	for len(encodedState) > 0 {
		number, _, sizeBytes := protowire.ConsumeField(encodedState)
		if sizeBytes < 0 || number == skippedBytesField {
			return true
		}
		encodedState = encodedState[sizeBytes:]
	}
	return false
}
