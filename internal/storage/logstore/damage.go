package logstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/milvale/sidelog/internal/storage/segmentlog"
)

// A damaged entry costs only its contents (I13). Its index is in the segment log's
// index and its term in the log's state, so the log neither shrinks nor forgets a vote.

// maxEstimateEntryCount bounds the entries that a start reads for a log whose last entry is damaged.
const maxEstimateEntryCount = 16

// DamagedEntryError means that one entry is altered or unreadable. It is never an ErrDamaged.
type DamagedEntryError = segmentlog.DamagedEntryError

// AsDamagedEntry returns the DamagedEntryError in err, or nil.
func AsDamagedEntry(err error) *DamagedEntryError {
	damage, _ := errors.AsType[*DamagedEntryError](err)
	return damage
}

// isSingleEntryDamage reports whether err is a DamagedEntryError that says nothing about the adjacent entries.
func isSingleEntryDamage(err error) bool {
	damage := AsDamagedEntry(err)
	return damage != nil && !damage.IsInIndex && !damage.IsTransient()
}

// Encode returns the entry with its term and totals, for DecodeEntry on another node.
func (e *Entry) Encode() []byte { return append(appendEntryHeader(nil, e), e.Raft.Data...) }

// DecodeEntry decodes the result of Entry.Encode into memory of its own.
func DecodeEntry(index uint64, encoded []byte) (*Entry, error) {
	entry, err := decodeEntry(index, encoded)
	if err != nil || entry.VisitRecords(func(Record) bool { return true }) != nil {
		// ErrDamaged would report this store as damaged.
		return nil, fmt.Errorf("the %d bytes of the copy of entry %d are malformed", len(encoded), index)
	}
	return entry, nil
}

// RepairEntries durably replaces damaged entries with their copies from other replicas, by group ID, and
// returns their number. It ignores a copy unless the store holds a damaged entry of the same
// index and term, which by Raft's log matching had the same data and totals. It may
// run beside commits, and blocks for a running rewrite and for several syncs.
func (s *Store) RepairEntries(ctx context.Context, copies map[uint64][]*Entry) (repairedCount int, err error) {
	repairedCount, err = s.segments.Repair(ctx, slices.Sorted(maps.Keys(copies)), func(groupID uint64, snapshot pebble.Reader) (map[uint64][]byte, error) {
		log, err := s.loadState(snapshot, groupID)
		if log == nil {
			return nil, err
		}
		log.last.Index = math.MaxUint64 // The segment log ignores the indexes beyond its last.
		values := map[uint64][]byte{}
		for _, entry := range copies[groupID] {
			if term, exists := log.GetTerm(entry.Index); exists && term == entry.Term {
				values[entry.Index] = entry.Encode()
			}
		}
		return values, nil
	})
	return repairedCount, markDamage(err)
}

// HasLastTotals is false if the last entry was damaged at the start. The index and term
// of GetLast are then exact, but its totals, GetSize and the commit index are lower bounds.
func (l *Log) HasLastTotals() bool { return !l.lacksLastTotals }

// LoadLastTotals makes HasLastTotals true, unless the last entry is still damaged.
func (l *Log) LoadLastTotals() error {
	last, err := l.GetPosition(l.last.Index)
	if err == nil {
		l.raiseLastTotals(last)
	}
	return err
}

// setEstimatedLast ends the log at the damaged entry lastIndex, with the totals of a preceding intact one.
func (l *Log) setEstimatedLast(view *segmentlog.View, lastIndex uint64) error {
	l.last.Index, l.lacksLastTotals = lastIndex, true
	l.last.Term, _ = l.GetTerm(lastIndex)
	l.last.NextOffset, l.last.InlineBytes = l.state.FirstOffset, l.base.InlineBytes+l.state.SkippedBytes
	for index := lastIndex - 1; index > l.base.Index && lastIndex-index <= maxEstimateEntryCount; index-- {
		if header, err := l.store.readHeader(view, index); AsDamagedEntry(err) == nil {
			l.raiseLastTotals(header.Position)
			l.state.Commit = max(l.state.Commit, header.commit)
			return err
		}
	}
	return nil
}

// raiseLastTotals keeps estimated totals at or above those of every position that the
// log's owner has seen, so that no size becomes negative. The last position makes them exact.
func (l *Log) raiseLastTotals(known Position) {
	if !l.lacksLastTotals {
		return
	}
	l.lacksLastTotals = known.Index != l.last.Index
	l.last.NextOffset, l.last.InlineBytes = max(l.last.NextOffset, known.NextOffset), max(l.last.InlineBytes, known.InlineBytes)
	l.last.SideBytes, l.last.SideFileCount = max(l.last.SideBytes, known.SideBytes), max(l.last.SideFileCount, known.SideFileCount)
}
