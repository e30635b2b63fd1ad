package segmentlog

// Until a sort, each small entry of a group costs one system call, and one request if it is
// not cached. A reader that keeps going therefore reads the next spans on several goroutines.

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A read-ahead covers readAheadFactor times the spans that the reader has used, up to these limits.
	readAheadFactor   = 8
	maxReadAheadCount = 512
	maxReadAheadBytes = 2 * maxReadBytes
	// spansPerTask spans take about as long as waking a thread.
	spansPerTask = 16
	// maxReadHelperCount bounds the goroutines, and so the descriptors, that all readers of a Log add.
	maxReadHelperCount = 7
)

// span is the range of one read.
type span struct {
	segment           uint64
	offset, sizeBytes int64
	// data is nil if the span has not been read.
	data []byte
}

// readAhead holds the next spans of one run.
type readAhead struct {
	spans                []span
	buffer               []byte
	nextIndex, usedCount int
}

// takeSpan returns the data of the first span of locations, or nil if the caller must read it.
// It must be called once for each span of a run, in order.
func (a *readAhead) takeSpan(l *Log, readsDevice bool, locations []location) []byte {
	if a.nextIndex == len(a.spans) {
		totalBytes := a.planSpans(locations)
		if helperCount := l.handles.reserveHelpers(len(a.spans)/spansPerTask - 1); helperCount > 0 {
			defer l.handles.releaseHelpers(helperCount)
			a.readSpans(l, readsDevice, totalBytes, helperCount)
		}
	}
	a.nextIndex, a.usedCount = a.nextIndex+1, a.usedCount+1
	return a.spans[a.nextIndex-1].data
}

func (a *readAhead) planSpans(locations []location) (totalBytes int64) {
	a.spans, a.nextIndex = a.spans[:0], 0
	for limit := min(max(readAheadFactor*a.usedCount, 1), maxReadAheadCount); len(locations) > 0 && len(a.spans) < limit; {
		count, offset, sizeBytes := findSpan(locations)
		if len(a.spans) > 0 && totalBytes+sizeBytes > maxReadAheadBytes {
			break
		}
		a.spans = append(a.spans, span{segment: locations[0].segment, offset: offset, sizeBytes: sizeBytes})
		locations, totalBytes = locations[count:], totalBytes+sizeBytes
	}
	return totalBytes
}

func (a *readAhead) readSpans(l *Log, readsDevice bool, totalBytes int64, helperCount int) {
	a.buffer = slices.Grow(a.buffer[:0], int(totalBytes))
	free := a.buffer[:totalBytes]
	for i := range a.spans {
		a.spans[i].data, free = free[:a.spans[i].sizeBytes], free[a.spans[i].sizeBytes:]
	}
	var takenCount atomic.Int64
	runTasks := func() {
		cursor := segmentCursor{log: l, readsDevice: readsDevice}
		defer cursor.releaseFile()
		for {
			end := int(takenCount.Add(spansPerTask))
			if end-spansPerTask >= len(a.spans) {
				return
			}
			cursor.readSpans(a.spans[end-spansPerTask : min(end, len(a.spans))])
		}
	}
	var helpers sync.WaitGroup
	for range helperCount {
		helpers.Go(runTasks)
	}
	runTasks()
	helpers.Wait()
}

// readSpans sets the data of a failed span to nil, so that the entryReader repeats the read and reports the error.
func (c *segmentCursor) readSpans(spans []span) {
	isPrefetched := false
	for i := range spans {
		s, count, startTime := &spans[i], 0, time.Now()
		if c.selectSegment(s.segment) == nil {
			count, _ = c.file.ReadAt(s.data, s.offset)
		}
		if count < len(s.data) {
			s.data = nil
		}
		if !isPrefetched && time.Since(startTime) > cachedReadTime {
			isPrefetched = true
			for _, next := range spans[i+1:] {
				c.prefetchRange(next.segment, next.offset, next.sizeBytes)
			}
		}
	}
}
