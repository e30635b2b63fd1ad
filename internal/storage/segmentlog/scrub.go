package segmentlog

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/storage/disk"
)

// ScrubNewDamage is scrubSegments for those in which damage has been noticed, each
// once, so that one failed read leads to the repair of a whole segment (I13).
func (l *Log) ScrubNewDamage(pace func(sizeBytes int) error, visit func(groupID, index uint64)) error {
	return l.scrubSegments(l.selectSegments(func(s *segment) bool {
		isSelected := s.hasDamage.Load() && !s.isScrubbed
		s.isScrubbed = s.isScrubbed || isSelected
		return isSelected
	}), pace, visit)
}

// ScrubInterleaved precedes a read of all groups in the order of their IDs. Afterwards the page cache has only what the device holds.
// It is scrubSegments for those in which that read would cost a page for each small entry. It only evicts the others,
// so that they are read once even if they exceed the page cache.
func (l *Log) ScrubInterleaved(pace func(sizeBytes int) error, visit func(groupID, index uint64)) error {
	var interleaved []*segment
	var tailNumber uint64
	for _, s := range l.selectSegments(func(*segment) bool { tailNumber = l.tail.segment; return true }) {
		if !s.hasSurvivors && (s.number == tailNumber || l.isInterleaved(s)) {
			interleaved = append(interleaved, s)
			continue
		}
		l.evictSegment(s)
		if err := pace(pageBytes); err != nil {
			return err
		}
	}
	return l.scrubSegments(interleaved, pace, visit)
}

// evictSegment precedes a check of s. A cached page would hide damage on the device, and an open handle the loss of the file.
func (l *Log) evictSegment(s *segment) {
	l.handles.evict(s.number)
	disk.DropPageCache(l.config.FS, s.path)
}

// ScrubBatch is scrubSegments for the last minBytes of the segments whose numbers are below endNumber. It returns the endNumber of the
// next batch. A pass starts with 0, and has ended at 0. Batches descend, so that a pass ends however fast the log grows.
func (l *Log) ScrubBatch(endNumber uint64, minBytes int64, pace func(sizeBytes int) error, visit func(groupID, index uint64)) (uint64, error) {
	segments := l.selectSegments(func(s *segment) bool { return endNumber == 0 || s.number < endNumber })
	first, nextEndNumber := len(segments), uint64(0)
	l.mutex.Lock()
	for ; first > 0 && minBytes > 0; first-- {
		minBytes -= segments[first-1].sizeBytes
	}
	l.mutex.Unlock()
	if first > 0 {
		nextEndNumber = segments[first-1].number + 1
	}
	return nextEndNumber, l.scrubSegments(segments[first:], pace, visit)
}

// selectSegments returns in ascending order the live segments that isSelected accepts. It holds Log.mutex during those calls.
func (l *Log) selectSegments(isSelected func(*segment) bool) (segments []*segment) {
	l.mutex.Lock()
	for _, s := range l.segments {
		if !s.isObsolete && isSelected(s) {
			segments = append(segments, s)
		}
	}
	l.mutex.Unlock()
	slices.SortFunc(segments, func(a, b *segment) int { return cmp.Compare(a.number, b.number) })
	return segments
}

// scrubSegments reads segments sequentially, and then scans the index once. It passes visit each entry that
// lies in an invalid or unreadable transaction, in no order and possibly twice. Only a read of such an entry
// shows whether it is damaged. pace receives the size of each read, and its error ends the scrub.
func (l *Log) scrubSegments(segments []*segment, pace func(sizeBytes int) error, visit func(groupID, index uint64)) error {
	if len(segments) == 0 {
		return nil
	}
	c := &scrub{log: l, pace: pace, visit: visit, invalid: map[uint64][]byteRange{}}
	for _, s := range segments {
		if err := c.scanSegment(s); err != nil {
			return err
		}
	}
	// A checkpoint moves entries from the layers to the rows, so this order misses none.
	c.scanLayers()
	return c.scanRows()
}

// byteRange holds the offsets from start up to end.
type byteRange struct{ start, end int64 }

type scrub struct {
	log   *Log
	pace  func(sizeBytes int) error
	visit func(groupID, index uint64)
	// invalid holds, by segment and in order, the ranges outside of valid transactions.
	invalid map[uint64][]byteRange
}

// scanSegment may run while s is freed, after which no row locates an entry in it.
func (c *scrub) scanSegment(s *segment) error {
	l, validEnd, end := c.log, int64(0), int64(math.MaxInt64)
	l.mutex.Lock()
	sizeBytes, seed := s.sizeBytes, computeSeed(l.salt, s.number)
	if s.number == l.tail.segment && !s.hasSurvivors {
		sizeBytes, end = int64(l.tail.offset), int64(l.tail.offset)
	}
	l.mutex.Unlock()
	addInvalidRange := func(end int64) { c.invalid[s.number] = append(c.invalid[s.number], byteRange{validEnd, end}) }
	// Only the index tells a damaged last transaction from unused space.
	defer addInvalidRange(end)
	l.evictSegment(s)
	// The kernel's read-ahead would create large folios where transactions are yet to be written, in the active
	// segment or one that is recycled meanwhile. Each transaction would dirty a whole one. Prefetch creates single pages.
	opened, err := openSegment(l.config.FS, s, vfs.RandomReadsOption)
	if err != nil {
		return c.pace(pageBytes)
	}
	defer opened.Close()
	file, transaction := pageReader{opened, func(error) {}}, storedTransaction{}
	for offset, prefetchedEnd := int64(0), int64(0); offset < sizeBytes; {
		start := offset
		if offset >= prefetchedEnd {
			prefetchedEnd = min(offset+scanStepBytes, sizeBytes)
			_ = opened.Prefetch(offset, prefetchedEnd-offset) // The reads report any error.
		}
		if isValid, _ := transaction.readFrom(file, seed, offset); !isValid {
			offset = findHeader(file, seed, offset, min(offset+scanStepBytes, sizeBytes))
		} else {
			if validEnd < offset {
				addInvalidRange(offset)
				s.hasDamage.Store(true)
			}
			offset += transaction.transactionBytes
			validEnd = offset
		}
		if err := c.pace(int(offset - start)); err != nil {
			return err
		}
	}
	return nil
}

func (c *scrub) scanRun(groupID uint64, entries run) {
	for i, l := range entries.locations {
		ranges, offset := c.invalid[l.segment], int64(l.offset)
		index, _ := slices.BinarySearchFunc(ranges, offset, func(r byteRange, offset int64) int { return cmp.Compare(r.end-1, offset) })
		if index < len(ranges) && ranges[index].start <= offset {
			c.visit(groupID, entries.first+uint64(i))
		}
	}
}

func (c *scrub) scanLayers() {
	var runs []movedRow
	c.log.mutex.Lock()
	for _, y := range []*layer{c.log.active, cmp.Or(c.log.frozen, &layer{})} {
		for groupID, changes := range y.groups {
			runs = append(runs, movedRow{groupID, changes.added})
		}
	}
	c.log.mutex.Unlock()
	for _, r := range runs {
		c.scanRun(r.groupID, r.run)
	}
}

// scanRows opens an iterator for each group, since an open one keeps replaced tables on the disk.
func (c *scrub) scanRows() (err error) {
	for key := []byte{prefixRow}; key != nil && err == nil; {
		key, err = c.scanNextGroup(key)
	}
	return err
}

// scanNextGroup returns the key after the first group from key on, or nil if there is none.
func (c *scrub) scanNextGroup(key []byte) ([]byte, error) {
	iterator, err := c.log.newRowIterator()
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	if !iterator.SeekGE(key) || len(iterator.Key()) != rowKeyBytes {
		return nil, iterator.Error()
	}
	groupID := binary.BigEndian.Uint64(iterator.Key()[1:])
	return append(makeRowKey(groupID, math.MaxUint64), 0), visitRows(iterator, groupID, indexRange{0, math.MaxUint64}, func(row run) (bool, error) {
		c.scanRun(groupID, row)
		return true, c.pace(rowKeyBytes + len(iterator.Value()))
	})
}
