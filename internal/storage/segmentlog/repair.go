package segmentlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// ValueSelector receives the DB as of one commit, and returns by index some values that the group's entries had then.
type ValueSelector func(groupID uint64, snapshot pebble.Reader) (map[uint64][]byte, error)

// Repair durably replaces damaged entries of distinct groups, and returns their
// number (I13). It ignores the values of intact and of dropped entries.
//
// A repair is a rewrite with another source. It changes only rows, and only a location
// that was found damaged. A concurrent commit that drops or overwrites the entry is
// therefore either in the rows already, or in a layer that hides them.
func (l *Log) Repair(ctx context.Context, groupIDs []uint64, selectValues ValueSelector) (repairedCount int, err error) {
	return l.replaceEntries(ctx, groupIDs, selectValues, false)
}

// Replace is Repair for entries that need not be damaged. Each value must be equivalent to the stored one.
func (l *Log) Replace(ctx context.Context, groupIDs []uint64, selectValues ValueSelector) error {
	_, err := l.replaceEntries(ctx, groupIDs, selectValues, true)
	return err
}

func (l *Log) replaceEntries(ctx context.Context, groupIDs []uint64, selectValues ValueSelector, replacesIntact bool) (repairedCount int, err error) {
	r := &repair{replacesIntact: replacesIntact, rewrite: rewrite{log: l}, groups: map[uint64]indexRange{}, values: map[location][]byte{}}
	err = l.runExclusively(ctx, func() error {
		for _, groupID := range groupIDs {
			if err := r.findDamaged(groupID, selectValues); err != nil {
				return err
			}
		}
		if len(r.values) == 0 {
			return nil
		}
		if r.needsCheckpoint {
			if err := l.writeCheckpoint(); err != nil {
				return err
			}
		}
		if err := r.writeValues(); err != nil {
			return errors.Join(err, l.closeRepairWriter())
		}
		return r.saveRows()
	})
	if err != nil {
		return 0, fmt.Errorf("repair entries: %w", err)
	}
	return r.repairedCount, nil
}

// repair requires maintenanceToken.
type repair struct {
	rewrite
	// values holds the new value of each damaged entry, and groups covers their indexes.
	values map[location][]byte
	groups map[uint64]indexRange
	// needsCheckpoint means that one of these entries has no row yet.
	needsCheckpoint bool
	repairedCount   int
	replacesIntact  bool
}

func (r *repair) findDamaged(groupID uint64, selectValues ValueSelector) error {
	view, snapshot, closeSnapshot, err := r.log.OpenSnapshot(groupID)
	if err != nil {
		return err
	}
	defer closeSnapshot()
	defer view.Close()
	values, err := selectValues(groupID, snapshot)
	if err != nil || len(values) == 0 {
		return err
	}
	addEntry := func(index uint64, stored location) {
		if value, exists := values[index]; exists {
			r.values[stored] = value
			r.groups[groupID] = indexRange{cmp.Or(r.groups[groupID].first, index), index}
			r.needsCheckpoint = r.needsCheckpoint || view.active.added.contains(index)
		}
	}
	indexes := slices.Sorted(maps.Keys(values))
	if r.replacesIntact {
		for _, index := range indexes {
			if err := view.visitLocation(index, func(stored location) { addEntry(index, stored) }); err != nil {
				return err
			}
		}
		return nil
	}
	view.OnDamage = func(damage *DamagedEntryError) bool {
		addEntry(damage.Index, damage.location)
		return true
	}
	// An unreadable row must not prevent the other repairs.
	_ = view.Visit(slices.Min(indexes), slices.Max(indexes), func(uint64, []byte) (bool, error) { return true, nil })
	return nil
}

// visitLocation requires maintenanceToken, so that no layer is frozen. It may visit the row of a dropped entry.
func (v *View) visitLocation(index uint64, visit func(location)) error {
	if added := v.active.added; added.contains(index) {
		visit(added.locations[index-added.first])
		return nil
	}
	return visitRows(v.rows, v.groupID, indexRange{index, index}, func(row run) (bool, error) {
		if row.contains(index) {
			visit(row.locations[index-row.first])
		}
		return false, nil
	})
}

func (r *repair) writeValues() (err error) {
	l := r.log
	if r.writer, err = l.openRepairWriter(); err != nil {
		return err
	}
	defer l.recordSize(r.writer)
	iterator, err := l.newRowIterator()
	if err != nil {
		return err
	}
	defer iterator.Close()
	for _, groupID := range slices.Sorted(maps.Keys(r.groups)) {
		if err := visitRows(iterator, groupID, r.groups[groupID], func(row run) (bool, error) { return true, r.repairRow(groupID, row) }); err != nil {
			return err
		}
	}
	// The next repair must not write to a page of this one.
	if err := r.writeTransaction(pageBytes); err != nil {
		return err
	}
	return r.writer.file.SyncData()
}

func (r *repair) repairRow(groupID uint64, row run) (err error) {
	moved, previousCount := run{row.first, slices.Clone(row.locations)}, r.repairedCount
	for i, current := range row.locations {
		if value, isDamaged := r.values[current]; isDamaged && err == nil {
			r.repairedCount++
			err = r.moveEntry(groupID, moved, row.first+uint64(i), value)
		}
	}
	if r.repairedCount > previousCount {
		r.rows = append(r.rows, movedRow{groupID, moved})
	}
	return err
}

// openRepairWriter lets repairs share a segment, since one bad segment can hold entries of every group.
func (l *Log) openRepairWriter() (_ *segmentWriter, err error) {
	if w := l.repairWriter; w != nil && !w.segment.isObsolete && !w.segment.hasDamage.Load() && w.offset < l.config.SegmentBytes {
		return w, nil
	}
	if err := l.closeRepairWriter(); err != nil {
		return nil, err
	}
	l.repairWriter, err = l.createSegment(repairSegment)
	return l.repairWriter, err
}

func (l *Log) closeRepairWriter() (err error) {
	if l.repairWriter != nil {
		err, l.repairWriter = l.repairWriter.file.Close(), nil
	}
	return err
}
