// Package scheduler shares a node's resources between small writes and bulk traffic.
//
// Small writes never wait here. They wait in a disk's or a link's FIFO queue,
// behind the bulk bytes in flight. Each resource therefore has a Queue, which
// bounds those bytes and orders the rest, and a Controller, which sets the bound
// from the latency of small writes. Nothing here has a goroutine, or a timer while idle.
package scheduler

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// DefaultLatencyTarget is the default p99 of small writes, as their clients measure it.
	DefaultLatencyTarget = 25 * time.Millisecond
	// nodeShare is the part of the target between a write's arrival at its leader
	// and its result. The rest is for the client's batching and connection.
	nodeShare = 0.8
	// activityTimeout is for how long after a small write others are expected.
	activityTimeout = 2 * time.Second
	// Sampling aims at samplesPerInterval writes in each controlInterval, and skips at most maxSkipCount for each.
	samplesPerInterval, maxSkipCount = 256, 15
)

// Scheduler holds what the resources of one node share: the target, and the latency of small writes.
type Scheduler struct {
	target time.Duration
	writes signal
	// lastWriteTime is the time of the last small write, as an offset from startTime.
	lastWriteTime atomic.Int64
	startTime     time.Time
	// One of skipCount+1 writes is sampled. It was last adapted at lastSamplingTime, an offset from startTime.
	skipCount, sampleCount atomic.Uint32
	lastSamplingTime       atomic.Int64

	mutex sync.Mutex
	// resources holds each resource's source of statistics, by name.
	resources map[string]func() Stats
}

// New returns a Scheduler for latencyTarget. 0 selects DefaultLatencyTarget.
func New(latencyTarget time.Duration) *Scheduler {
	return &Scheduler{
		target:    time.Duration(nodeShare * float64(cmp.Or(latencyTarget, DefaultLatencyTarget))),
		startTime: time.Now().Add(-activityTimeout), resources: map[string]func() Stats{},
	}
}

// GetTarget returns the configured latency within the node.
func (s *Scheduler) GetTarget() time.Duration { return s.target }

func (s *Scheduler) getShare(share float64) time.Duration {
	return time.Duration(share * float64(s.target))
}

// ShouldSampleWrite reports whether to measure a small write for RecordWrite. It selects
// all writes at a low rate, and a random part at a high one, without reading the clock.
func (s *Scheduler) ShouldSampleWrite() bool { return rand.Uint32N(s.skipCount.Load()+1) == 0 }

// RecordWrite records a small write that this node committed as the leader.
func (s *Scheduler) RecordWrite(startTime, endTime time.Time) {
	s.sampleCount.Add(1)
	now, lastTime := int64(endTime.Sub(s.startTime)), s.lastSamplingTime.Load()
	if intervalCount := (now - lastTime) / int64(controlInterval); intervalCount > 0 && s.lastSamplingTime.CompareAndSwap(lastTime, now) {
		writeCount := int64(s.sampleCount.Swap(0) * (s.skipCount.Load() + 1))
		s.skipCount.Store(uint32(min(writeCount/intervalCount/samplesPerInterval, maxSkipCount)))
	}
	s.writes.record(startTime, endTime)
	s.RecordActivity(endTime)
}

// RecordActivity records that this node stored a small write, as leader or follower.
func (s *Scheduler) RecordActivity(now time.Time) { s.lastWriteTime.Store(int64(now.Sub(s.startTime))) }

func (s *Scheduler) hasSmallWrites(now time.Time) bool {
	return now.Sub(s.startTime)-time.Duration(s.lastWriteTime.Load()) < activityTimeout
}

// Stats describes one resource. A Controller without a Queue leaves InFlightBytes and Classes zero.
type Stats struct {
	Name                      string
	LimitBytes, InFlightBytes int64
	// LimitedTime is the total time in which the bound held traffic back. It grows for the active limit.
	LimitedTime time.Duration
	// Target is the latency within the node above which a small write is late.
	Target time.Duration
	// AddedDelay is what bulk traffic adds to the resource's mean delay.
	AddedDelay time.Duration
	Classes    [ClassCount]ClassStats
}

// ClassStats describes one class of a Queue. All but WaitingCount are totals over the granted requests.
type ClassStats struct {
	WaitingCount, GrantedCount, GrantedBytes int64
	WaitTime                                 time.Duration
}

// ListStats returns the statistics of all resources.
func (s *Scheduler) ListStats() (stats []Stats) {
	s.mutex.Lock()
	sources := slices.Collect(maps.Values(s.resources))
	s.mutex.Unlock()
	for _, getStats := range sources {
		stats = append(stats, getStats())
	}
	return stats
}

// AddResource sets the source of a resource's statistics.
func (s *Scheduler) AddResource(name string, getStats func() Stats) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.resources[name] = getStats
}
