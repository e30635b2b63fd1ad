package segmentlog

import (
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
	index, prefetchedCount, refillCount := entries.first, 0, 0
	for locations := entries.locations; len(locations) > 0; {
		if err := r.selectSegment(locations[0].segment); err != nil {
			return false, err
		}
		count, offset, sizeBytes := findSpan(locations)
		startTime := time.Now()
		if *r.buffer, err = readAtMost(r.file, *r.buffer, offset, sizeBytes); err != nil {
			return false, fmt.Errorf("read entry %d of group %d: %w", index, groupID, err)
		}
		isCold, data := refillCount > 0 || time.Since(startTime) > cachedReadTime, *r.buffer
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
		locations, prefetchedCount = locations[count:], max(prefetchedCount-count, 0)
		if isCold && prefetchedCount <= refillCount {
			addedCount := r.prefetch(locations[prefetchedCount:min(len(locations), prefetchedCount+maxPrefetchCount)])
			prefetchedCount, refillCount = prefetchedCount+addedCount, addedCount/2
		}
	}
	return true, nil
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
