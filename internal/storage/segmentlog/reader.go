package segmentlog

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/milvale/sidelog/internal/storage/disk"
)

const (
	// One read covers the entries that lie within maxReadGapBytes of each other, up to maxReadBytes.
	maxReadGapBytes = 4 << 10
	maxReadBytes    = 128 << 10
	// A read that takes longer than cachedReadTime went to the disk. The following
	// entries are then requested ahead, to overlap their latencies.
	cachedReadTime   = 100 * time.Microsecond
	maxPrefetchCount = 256
	maxPrefetchBytes = 1 << 20
)

var errWrongChecksum = errors.New("wrong checksum")

// DamagedEntryError means that one entry is altered or unreadable. The log still has
// its index, and all other entries are unaffected (I13). It wraps no error, so that
// errors.Is never matches ErrDamaged or a missing file.
type DamagedEntryError struct {
	GroupID, Index uint64
	Cause          error
	// IsInIndex means that a block of Pebble is damaged. It may hide any number of the following entries, and Repair cannot replace it.
	IsInIndex bool
	location  location
}

// IsTransient means that the read lacked file descriptors or memory. The reader
// must retry or use another copy, and must neither skip the entry nor count it as damaged. e may be nil.
func (e *DamagedEntryError) IsTransient() bool { return e != nil && disk.IsResourceExhausted(e.Cause) }

func (e *DamagedEntryError) Error() string {
	if e.IsTransient() {
		return fmt.Sprintf("read entry %d of group %d: %v", e.Index, e.GroupID, e.Cause)
	}
	if e.IsInIndex {
		return fmt.Sprintf("the index block of entry %d of group %d is damaged: %v", e.Index, e.GroupID, e.Cause)
	}
	return fmt.Sprintf("entry %d of group %d, at offset %d of segment %d, is damaged: %v", e.Index, e.GroupID, e.location.offset, e.location.segment, e.Cause)
}

// readMemory is the memory that entryReaders reuse.
type readMemory struct {
	buffer []byte
	ahead  readAhead
}

var readMemories = sync.Pool{New: func() any { return new(readMemory) }}

// segmentCursor keeps one segment open at a time.
type segmentCursor struct {
	log *Log
	// readsDevice is as View.ReadsDevice.
	readsDevice bool
	// file is nil, or open on segment.
	file    *handle
	segment *segment
	seed    uint64
}

// entryReader reads entries from segments that the caller keeps from being freed.
type entryReader struct {
	segmentCursor
	*readMemory
	// onDamage is as View.OnDamage.
	onDamage func(*DamagedEntryError) (proceed bool)
}

func (l *Log) newEntryReader(onDamage func(*DamagedEntryError) bool) entryReader {
	memory := readMemories.Get().(*readMemory)
	memory.ahead.usedCount = 0
	return entryReader{segmentCursor{log: l}, memory, onDamage}
}

func (r *entryReader) close() {
	r.releaseFile()
	if cap(r.buffer) <= 2*maxReadBytes {
		readMemories.Put(r.readMemory)
	}
}

func (c *segmentCursor) releaseFile() {
	if c.file != nil {
		c.log.handles.release(c.file)
		c.file = nil
	}
}

func (c *segmentCursor) selectSegment(number uint64) (err error) {
	if c.file != nil && c.segment.number == number {
		return nil
	}
	c.releaseFile()
	if c.segment, err = c.log.getSegment(number); err != nil {
		return err
	}
	c.seed = computeSeed(c.log.salt, number)
	c.file, err = c.log.handles.acquire(c.segment, c.readsDevice)
	return err
}

// prefetchRange ignores errors, which the reads report.
func (c *segmentCursor) prefetchRange(number uint64, offset, sizeBytes int64) {
	if c.selectSegment(number) == nil {
		_ = c.file.Prefetch(offset, sizeBytes)
	}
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
	index, prefetchedCount, refillCount := entries.first, 0, 0
	r.ahead.nextIndex = len(r.ahead.spans)
	for locations := entries.locations; len(locations) > 0; {
		count, offset, sizeBytes := findSpan(locations)
		data, isCold, readErr := r.ahead.takeSpan(r.log, r.readsDevice, locations), false, error(nil)
		if data == nil || r.selectSegment(locations[0].segment) != nil {
			var readTime time.Duration
			readTime, readErr = r.readRange(locations[0].segment, offset, sizeBytes)
			data, isCold = r.buffer, refillCount > 0 || readTime > cachedReadTime
		}
		isSpanRead := readErr == nil
		if isSpanRead && sizeBytes < pageBytes {
			r.segment.shortReadCount.Add(1)
		}
		for _, l := range locations[:count] {
			// A bad block must cost only the entries in it.
			if !isSpanRead {
				offset = int64(l.offset)
				_, readErr = r.readRange(l.segment, offset, int64(l.sizeBytes))
				data = r.buffer
			}
			start := min(int(int64(l.offset)-offset), len(data))
			if value, isValid := checkEntry(data[start:min(start+int(l.sizeBytes), len(data))], r.seed, groupID, index); isValid && readErr == nil {
				proceed, err = visit(index, value)
			} else {
				proceed, err = r.reportDamage(&DamagedEntryError{groupID, index, cmp.Or(readErr, errWrongChecksum), false, l})
			}
			if err != nil || !proceed {
				return false, err
			}
			index++
		}
		locations, prefetchedCount = locations[count:], max(prefetchedCount-count, 0)
		if isCold && prefetchedCount <= refillCount {
			addedCount := r.prefetch(locations[prefetchedCount:min(len(locations), prefetchedCount+maxPrefetchCount)])
			prefetchedCount, refillCount = prefetchedCount+addedCount, addedCount/2
		}
	}
	return true, nil
}

// readRange fills r.buffer, and returns how long the read took.
func (r *entryReader) readRange(number uint64, offset, sizeBytes int64) (_ time.Duration, err error) {
	if err := r.selectSegment(number); err != nil {
		return 0, err
	}
	startTime := time.Now()
	r.buffer, err = readAtMost(r.file, r.buffer, offset, sizeBytes)
	return time.Since(startTime), err
}

func (r *entryReader) reportDamage(damage *DamagedEntryError) (proceed bool, err error) {
	if damage.IsTransient() {
		return false, damage
	}
	if r.segment != nil {
		r.segment.hasDamage.Store(true)
		if r.readsDevice {
			// The repair reads through the page cache, and ignores an entry that is intact there.
			disk.DropPageCache(r.log.config.FS, r.segment.path)
		}
	}
	if r.onDamage == nil {
		return false, damage
	}
	return r.onDamage(damage), nil
}

// prefetch returns how many locations it covered.
func (r *entryReader) prefetch(locations []location) (prefetchedCount int) {
	for totalBytes := int64(0); prefetchedCount < len(locations) && totalBytes < maxPrefetchBytes; {
		count, offset, sizeBytes := findSpan(locations[prefetchedCount:])
		r.prefetchRange(locations[prefetchedCount].segment, offset, sizeBytes)
		prefetchedCount, totalBytes = prefetchedCount+count, totalBytes+sizeBytes
	}
	return prefetchedCount
}
