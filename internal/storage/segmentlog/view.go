package segmentlog

import (
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2"
)

// A view collects this many locations from short rows before it reads, so that the reader can prefetch.
// The count doubles, since a caller may want only the first entries.
const (
	minCollectedCount = 32
	maxCollectedCount = 2048
)

// viewScope bounds the segments that a view can reach.
type viewScope struct{ generation, nextNumber uint64 }

// canReach reports whether the obsolete segment s existed when the view was opened, and was still needed then.
func (scope viewScope) canReach(s *segment) bool {
	return s.number < scope.nextNumber && scope.generation <= s.obsoleteGeneration
}

// View is one group's entries at one moment. No later drop, checkpoint or rewrite
// affects it, and no segment that it can reach is freed. One goroutine may use it.
type View struct {
	// OnDamage, if set, receives each damaged entry that Visit finds. Otherwise the first is Visit's error, as a transient one always is.
	OnDamage func(*DamagedEntryError) (proceed bool)
	// ReadsDevice makes Visit bypass the page cache, where an intact page would hide damage (I13).
	ReadsDevice bool

	log            *Log
	groupID        uint64
	scope          viewScope
	active, frozen groupChanges
	// rows is nil if the layers hold the whole view.
	rows *pebble.Iterator
}

// OpenView returns a view of the group's entries from index first on.
func (l *Log) OpenView(groupID, first uint64) (View, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.openViewLocked(l.reader, groupID, first)
}

// openViewLocked needs a reader that is current while the mutex is held. Its rows
// then include all layers but the two that the view copies, and no later one.
func (l *Log) openViewLocked(reader pebble.Reader, groupID, first uint64) (v View, err error) {
	v = View{log: l, groupID: groupID, scope: viewScope{l.generation, l.nextNumber}, active: l.active.getChanges(groupID), frozen: l.frozen.getChanges(groupID)}
	if !v.active.added.contains(first) && !v.frozen.added.contains(first) {
		// NewIter does no I/O.
		if v.rows, err = reader.NewIter(makeRowBounds(groupID)); err != nil {
			return View{}, err
		}
	}
	l.viewCounts[v.scope]++
	return v, nil
}

// OpenSnapshot returns a view of the group, and a reader of the DB as of the same commit. Call closeReader after the view's Close.
func (l *Log) OpenSnapshot(groupID uint64) (view View, reader pebble.Reader, closeReader func(), err error) {
	l.publishToken.acquire()
	defer l.publishToken.release()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	reader, closeReader = l.reader, func() {}
	if !l.config.ReadOnly {
		snapshot := l.config.DB.NewSnapshot()
		reader, closeReader = snapshot, func() { _ = snapshot.Close() }
	}
	if view, err = l.openViewLocked(reader, groupID, 0); err != nil {
		closeReader()
	}
	return view, reader, closeReader, err
}

// GroupID returns the view's group.
func (v *View) GroupID() uint64 { return v.groupID }

// Close releases the segments.
func (v *View) Close() {
	if v.rows != nil {
		_ = v.rows.Close() // Each read has reported its error.
	}
	l := v.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.viewCounts[v.scope]--; l.viewCounts[v.scope] == 0 {
		delete(l.viewCounts, v.scope)
	}
}

// IncludesDB is false if the view starts with an entry that is newer than the last checkpoint.
func (v *View) IncludesDB() bool { return v.rows != nil }

// NewIterator returns an iterator over other keys of the DB as of the view, which must include it.
func (v *View) NewIterator(bounds *pebble.IterOptions) (*pebble.Iterator, error) {
	return v.rows.Clone(pebble.CloneOptions{IterOptions: bounds})
}

// Visit visits the stored entries from first through last in order, until visit
// returns false. It checks each checksum. value is valid only during the call.
func (v *View) Visit(first, last uint64, visit func(index uint64, value []byte) (proceed bool, err error)) error {
	reader := v.log.newEntryReader(v.OnDamage)
	defer reader.close()
	reader.readsDevice = v.ReadsDevice
	proceed, collected, limit := true, run{}, minCollectedCount
	readCollected := func() (err error) {
		proceed, err = reader.readRun(v.groupID, collected, visit)
		collected.locations, limit = collected.locations[:0], min(2*limit, maxCollectedCount)
		return err
	}
	if v.rows != nil && !v.active.added.contains(first) && !v.frozen.added.contains(first) {
		// The rows may already hold the frozen layer's entries.
		rowsLast := last
		if len(v.frozen.added.locations) > 0 {
			rowsLast = min(last, v.frozen.added.first-1)
		}
		err := visitRows(v.rows, v.groupID, indexRange{first, rowsLast}, func(row run) (bool, error) {
			var outer, inner [2]run
			for _, part := range row.clip(first, rowsLast).appendRemainders(outer[:0], v.frozen.dropped) {
				for _, part := range part.appendRemainders(inner[:0], v.active.dropped) {
					if count := len(collected.locations); count >= limit || (count > 0 && part.first != collected.getLast()+1) {
						if err := readCollected(); err != nil || !proceed {
							return false, err
						}
					}
					collected = run{part.first - uint64(len(collected.locations)), append(collected.locations, part.locations...)}
				}
			}
			return true, nil
		})
		// The entries before an unreadable row are still visited.
		if proceed {
			if readErr := readCollected(); readErr != nil || !proceed {
				return readErr
			}
		}
		if err != nil || !proceed {
			return err
		}
	}
	var buffer [3]run
	for _, part := range append(v.frozen.added.clip(first, last).appendRemainders(buffer[:0], v.active.dropped), v.active.added.clip(first, last)) {
		if proceed, err := reader.readRun(v.groupID, part, visit); err != nil || !proceed {
			return err
		}
	}
	return nil
}

// FindLast returns the index of the last entry, or 0. The view must start at index 0.
func (v *View) FindLast() (uint64, error) {
	return v.findLast([]groupChanges{v.active, v.frozen}, math.MaxUint64-1)
}

// findLast returns the highest index through limit that layers, newest first, and the rows hold.
func (v *View) findLast(layers []groupChanges, limit uint64) (uint64, error) {
	if len(layers) == 0 {
		return v.findLastInRows(limit)
	}
	if added := layers[0].added.clip(0, limit); len(added.locations) > 0 {
		return added.getLast(), nil
	}
	last, err := v.findLast(layers[1:], limit)
	for _, dropped := range layers[0].dropped {
		if err == nil && dropped.contains(last) {
			return v.findLast(layers, dropped.first-1)
		}
	}
	return last, err
}

func (v *View) findLastInRows(limit uint64) (last uint64, err error) {
	if limit < math.MaxUint64-1 {
		err = visitRows(v.rows, v.groupID, indexRange{limit, limit}, func(run) (bool, error) {
			last = limit
			return false, nil
		})
	}
	if err != nil || last > 0 {
		return last, err
	}
	if !v.rows.SeekLT(makeRowKey(v.groupID, limit)) || len(v.rows.Key()) != rowKeyBytes {
		return 0, v.rows.Error()
	}
	return binary.BigEndian.Uint64(v.rows.Key()[1+8:]), nil
}
