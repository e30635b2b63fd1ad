package segmentlog

import (
	"encoding/binary"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// One read covers the entries that lie within maxReadGapBytes of each other, up to maxReadBytes.
	maxReadGapBytes = 4 << 10
	maxReadBytes    = 128 << 10
	// A read that takes longer than cachedReadTime went to the disk. The next
	// prefetchCount entries are then requested together, to overlap their latencies.
	cachedReadTime = 50 * time.Microsecond
	prefetchCount  = 64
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
	reader := v.log.newEntryReader()
	defer reader.close()
	proceed := true
	// visitRun reads the parts of r that neither list hides.
	visitRun := func(r run, older, newer []indexRange) (_ bool, err error) {
		var outer, inner [2]run
		for _, part := range r.clip(first, last).appendRemainders(outer[:0], older) {
			for _, part := range part.appendRemainders(inner[:0], newer) {
				if proceed, err = reader.readRun(v.groupID, part, visit); err != nil || !proceed {
					return false, err
				}
			}
		}
		return true, nil
	}
	if v.rows != nil && !v.active.added.contains(first) && !v.frozen.added.contains(first) {
		// The rows may already hold the frozen layer's entries.
		rowsLast := last
		if len(v.frozen.added.locations) > 0 {
			rowsLast = min(last, v.frozen.added.first-1)
		}
		err := visitRows(v.rows, v.groupID, indexRange{first, rowsLast}, func(row run) (bool, error) {
			return visitRun(row.clip(first, rowsLast), v.frozen.dropped, v.active.dropped)
		})
		if err != nil || !proceed {
			return err
		}
	}
	if _, err := visitRun(v.frozen.added, nil, v.active.dropped); err != nil || !proceed {
		return err
	}
	_, err := visitRun(v.active.added, nil, nil)
	return err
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

var readBuffers = sync.Pool{New: func() any { return new([]byte) }}

// entryReader reads entries from segments that the caller keeps from being freed.
type entryReader struct {
	log    *Log
	buffer *[]byte
	// file is nil, or open on segment.
	file    *handle
	segment *segment
	seed    uint64
}

func (l *Log) newEntryReader() entryReader {
	return entryReader{log: l, buffer: readBuffers.Get().(*[]byte)}
}

func (r *entryReader) close() {
	r.releaseFile()
	if cap(*r.buffer) <= 2*maxReadBytes {
		readBuffers.Put(r.buffer)
	}
}

func (r *entryReader) releaseFile() {
	if r.file != nil {
		r.log.handles.release(r.file)
		r.file = nil
	}
}

func (r *entryReader) selectSegment(number uint64) (err error) {
	if r.file != nil && r.segment.number == number {
		return nil
	}
	r.releaseFile()
	if r.segment, err = r.log.getSegment(number); err != nil {
		return err
	}
	r.seed = computeSeed(r.log.salt, number)
	r.file, err = r.log.handles.acquire(r.segment)
	return err
}

// findSpan returns how many of the first locations one read covers, and its range.
func findSpan(locations []location) (count int, offset, sizeBytes int64) {
	offset, sizeBytes = int64(locations[0].offset), int64(locations[0].sizeBytes)
	for count = 1; count < len(locations) && locations[count].segment == locations[0].segment; count++ {
		gapBytes := int64(locations[count].offset) - offset - sizeBytes
		extendedBytes := sizeBytes + gapBytes + int64(locations[count].sizeBytes)
		if gapBytes < 0 || gapBytes > maxReadGapBytes || extendedBytes > maxReadBytes {
			break
		}
		sizeBytes = extendedBytes
	}
	return count, offset, sizeBytes
}

func (r *entryReader) readRun(groupID uint64, entries run, visit func(index uint64, value []byte) (bool, error)) (proceed bool, err error) {
	index, prefetchedCount := entries.first, 0
	for locations := entries.locations; len(locations) > 0; {
		if err := r.selectSegment(locations[0].segment); err != nil {
			return false, err
		}
		count, offset, sizeBytes := findSpan(locations)
		startTime := time.Now()
		if *r.buffer, err = readAtMost(r.file, *r.buffer, offset, sizeBytes); err != nil {
			return false, fmt.Errorf("read entry %d of group %d: %w", index, groupID, err)
		}
		isCold, data := time.Since(startTime) > cachedReadTime, *r.buffer
		for _, l := range locations[:count] {
			start := min(int(int64(l.offset)-offset), len(data))
			value, isValid := checkEntry(data[start:min(start+int(l.sizeBytes), len(data))], r.seed, groupID, index)
			if !isValid {
				return false, fmt.Errorf("%w: entry %d of group %d at offset %d of %s has a wrong checksum", ErrDamaged, index, groupID, l.offset, r.segment.path)
			}
			if proceed, err := visit(index, value); err != nil || !proceed {
				return false, err
			}
			index++
		}
		locations, prefetchedCount = locations[count:], prefetchedCount-count
		if isCold && prefetchedCount <= 0 {
			prefetchedCount = r.prefetch(locations[:min(len(locations), prefetchCount)])
		}
	}
	return true, nil
}

// prefetch returns how many locations it covered. It ignores errors, which the reads report.
func (r *entryReader) prefetch(locations []location) (prefetchedCount int) {
	const maxPrefetchBytes = 1 << 20
	for totalBytes := int64(0); prefetchedCount < len(locations) && totalBytes < maxPrefetchBytes; {
		count, offset, sizeBytes := findSpan(locations[prefetchedCount:])
		if r.selectSegment(locations[prefetchedCount].segment) == nil {
			_ = r.file.Prefetch(offset, sizeBytes)
		}
		prefetchedCount, totalBytes = prefetchedCount+count, totalBytes+sizeBytes
	}
	return prefetchedCount
}
