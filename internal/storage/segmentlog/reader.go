package segmentlog

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"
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
// it never passes for ErrDamaged or for a missing file.
type DamagedEntryError struct {
	GroupID, Index uint64
	Cause          error
	// IsInIndex means that a block of Pebble is at fault. It may hide any number of the following entries, and Repair cannot replace it.
	IsInIndex bool
	location  location
}

func (e *DamagedEntryError) Error() string {
	if e.IsInIndex {
		return fmt.Sprintf("the index block of entry %d of group %d is damaged: %v", e.Index, e.GroupID, e.Cause)
	}
	return fmt.Sprintf("entry %d of group %d, at offset %d of segment %d, is damaged: %v", e.Index, e.GroupID, e.location.offset, e.location.segment, e.Cause)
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
	// onDamage is as View.OnDamage.
	onDamage func(*DamagedEntryError) (proceed bool)
}

func (l *Log) newEntryReader(onDamage func(*DamagedEntryError) bool) entryReader {
	return entryReader{log: l, buffer: readBuffers.Get().(*[]byte), onDamage: onDamage}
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
	index, prefetchedCount, refillCount := entries.first, 0, 0
	for locations := entries.locations; len(locations) > 0; {
		count, offset, sizeBytes := findSpan(locations)
		readTime, readErr := r.readRange(locations[0].segment, offset, sizeBytes)
		isCold, isSpanRead := refillCount > 0 || readTime > cachedReadTime, readErr == nil
		for _, l := range locations[:count] {
			// A bad block must cost only the entries in it.
			if !isSpanRead {
				offset = int64(l.offset)
				_, readErr = r.readRange(l.segment, offset, int64(l.sizeBytes))
			}
			data := *r.buffer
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
	*r.buffer, err = readAtMost(r.file, *r.buffer, offset, sizeBytes)
	return time.Since(startTime), err
}

func (r *entryReader) reportDamage(damage *DamagedEntryError) (proceed bool, err error) {
	if r.segment != nil {
		r.segment.hasDamage.Store(true)
	}
	if r.onDamage == nil {
		return false, damage
	}
	return r.onDamage(damage), nil
}

// prefetch returns how many locations it covered. It ignores errors, which the reads report.
func (r *entryReader) prefetch(locations []location) (prefetchedCount int) {
	for totalBytes := int64(0); prefetchedCount < len(locations) && totalBytes < maxPrefetchBytes; {
		count, offset, sizeBytes := findSpan(locations[prefetchedCount:])
		if r.selectSegment(locations[prefetchedCount].segment) == nil {
			_ = r.file.Prefetch(offset, sizeBytes)
		}
		prefetchedCount, totalBytes = prefetchedCount+count, totalBytes+sizeBytes
	}
	return prefetchedCount
}
