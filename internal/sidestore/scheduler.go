package sidestore

import (
	"context"
	"slices"
	"sync"
	"time"
)

// Priority says who waits for an operation.
type Priority uint8

const (
	// PriorityImport is for client imports and client reads.
	PriorityImport Priority = iota
	// PriorityUrgent is for a fetch that blocks a quorum. It may use the catch-up space reserve.
	PriorityUrgent
	// PriorityBackground is for catch-up and repair. It may use the catch-up space reserve.
	PriorityBackground
)

// ioClass is one queue of the scheduler.
type ioClass uint8

const (
	classSync ioClass = iota
	classUrgent
	classMainStore
	classUnlink
	classImport
	classRead
	classBackground
	classVerify
	classCount
)

// getWeight returns the class's relative share of bytes while all classes are backlogged.
func (c ioClass) getWeight() int64 {
	switch c {
	case classRead:
		// Consumers hold truncation back, so imports must not outrun them. Up to
		// 4 consumers for each replica can read every import and keep up.
		return 32
	case classImport:
		return 8
	case classBackground:
		return 4
	case classVerify:
		return 1
	default:
		return 64
	}
}

func (p Priority) getWriteClass() ioClass {
	switch p {
	case PriorityUrgent:
		return classUrgent
	case PriorityBackground:
		return classBackground
	default:
		return classImport
	}
}

func (p Priority) getReadClass() ioClass {
	if class := p.getWriteClass(); class != classImport {
		return class
	}
	return classRead
}

const (
	// metadataCostBytes is what a file sync or a batch of unlinks counts as.
	metadataCostBytes = 128 << 10
	// minCostBytes bounds the number of small operations in flight.
	minCostBytes = 64 << 10
	// maxAdvantage bounds for how long later requests of a class overtake an earlier one.
	maxAdvantage = time.Second
	// maxPause bounds the idle time that one operation causes.
	maxPause = 200 * time.Millisecond
)

// scheduler bounds the bytes of bulk I/O in flight, because a WAL sync waits in
// the device's queue behind all of them. Classes share the bound by weighted
// fair queueing, so none starves. It has no goroutine, and no timer while idle.
//
// An operation that exceeds the bound runs alone and is followed by a pause, so
// that the average bytes in flight equal the bound. Nodes that share a disk
// need this duty cycle, since their queue depths add up.
type scheduler struct {
	mu            sync.Mutex
	controller    limitController
	quota         quotaLimiter
	inFlightBytes int64
	queues        [classCount]classQueue
	// virtualTime is the virtual start time of the last granted request.
	virtualTime int64
	isPaused    bool
	// inlineBytes is the bulk data in the running WAL batch.
	inlineBytes int64
}

type classQueue struct {
	// requests is sorted by rank.
	requests    []*slotRequest
	virtualTime int64
}

type slotRequest struct {
	costBytes int64
	rank      time.Time
	granted   chan struct{}
}

// slot is the permission for one disk operation. It is never held across a
// wait for the network, a chunk pool or another slot.
type slot struct {
	scheduler *scheduler
	costBytes int64
	startTime time.Time
}

func newScheduler() *scheduler {
	return &scheduler{controller: limitController{limitBytes: initialLimitBytes}}
}

// acquireSlot waits for a slot. Within class, the request ranks as if it had
// arrived earlier by advantage.
func (s *scheduler) acquireSlot(ctx context.Context, class ioClass, costBytes int64, advantage time.Duration) (slot, error) {
	if ctx.Err() != nil {
		return slot{}, context.Cause(ctx)
	}
	now := time.Now()
	request := &slotRequest{costBytes: max(costBytes, minCostBytes), rank: now.Add(-advantage), granted: make(chan struct{})}
	queue := &s.queues[class]
	s.mu.Lock()
	s.controller.recordRequest(now)
	queue.virtualTime = max(queue.virtualTime, s.virtualTime)
	index := len(queue.requests)
	for index > 0 && queue.requests[index-1].rank.After(request.rank) {
		index--
	}
	queue.requests = slices.Insert(queue.requests, index, request)
	s.dispatchLocked()
	s.mu.Unlock()

	select {
	case <-request.granted:
		return slot{s, request.costBytes, time.Now()}, nil
	case <-ctx.Done():
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if index := slices.Index(queue.requests, request); index >= 0 {
		queue.requests = slices.Delete(queue.requests, index, index+1)
	} else {
		s.inFlightBytes -= request.costBytes
	}
	s.dispatchLocked()
	return slot{}, context.Cause(ctx)
}

func (l slot) release() {
	s := l.scheduler
	s.mu.Lock()
	defer s.mu.Unlock()
	s.inFlightBytes -= l.costBytes
	limitBytes := s.controller.limitBytes
	if l.costBytes > limitBytes {
		busyTime := min(time.Since(l.startTime), maxPause)
		s.startPauseLocked(min(busyTime*time.Duration(l.costBytes-limitBytes)/time.Duration(limitBytes), maxPause))
	}
	s.dispatchLocked()
}

// startPauseLocked stops granting slots for duration, if that is positive.
func (s *scheduler) startPauseLocked(duration time.Duration) {
	if duration > 0 && !s.isPaused {
		s.isPaused, s.controller.wasLimited = true, true
		time.AfterFunc(duration, s.endPause)
	}
}

func (s *scheduler) endPause() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isPaused = false
	s.dispatchLocked()
}

func (s *scheduler) dispatchLocked() {
	for !s.isPaused {
		class, ok := s.selectClassLocked()
		if !ok {
			return
		}
		if s.startPauseLocked(s.controller.getProbePause(time.Now())); s.isPaused {
			return
		}
		queue := &s.queues[class]
		request := queue.requests[0]
		if s.inFlightBytes > 0 && s.inFlightBytes+request.costBytes > s.controller.limitBytes {
			s.controller.wasLimited = true
			return
		}
		queue.requests[0], queue.requests = nil, queue.requests[1:]
		s.inFlightBytes += request.costBytes
		s.virtualTime = queue.virtualTime
		queue.virtualTime += request.costBytes / class.getWeight()
		close(request.granted)
		s.startPauseLocked(s.quota.recordGrant(time.Now(), request.costBytes))
	}
}

// selectClassLocked returns the backlogged class with the lowest virtual time.
func (s *scheduler) selectClassLocked() (selected ioClass, ok bool) {
	for class := range classCount {
		queue := &s.queues[class]
		if len(queue.requests) > 0 && (!ok || queue.virtualTime < s.queues[selected].virtualTime) {
			selected, ok = class, true
		}
	}
	return selected, ok
}

func (s *scheduler) recordWALSync(latency time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	latency = s.discountInlineWriteLocked(latency)
	s.quota.recordSync(now, latency)
	s.controller.recordSync(now, latency, s.inFlightBytes > 0 || s.isPaused)
	s.dispatchLocked()
}

func (s *scheduler) getLimitBytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.controller.limitBytes
}
