// Package clock derives a group's time from the wall clocks of its voters, so
// that no minority of them can make anything expire early (I9).
//
// A node observes its own clock and, through pings, those of its peers. Between
// two readings it advances each observation with its monotonic clock, which a
// jump of its wall clock does not move. Agree turns the voters' observations
// into two bounds: data is stamped with the upper one and judged by the lower one.
package clock

import (
	"sync/atomic"
	"time"
)

const (
	// Tolerance is the largest difference between two readings that is not a jump.
	Tolerance = time.Second
	// settleTime is both how long an observation can be used to judge, and how long
	// a clock must run without a jump before that. All clocks that agree on a time
	// were thus wrong at one moment, if they are wrong: one that has been corrected
	// since its last reading cannot form a majority with one that jumped afterwards.
	settleTime = 2 * time.Second
)

// Wall is a node's wall clock. The zero value is the operating system's.
type Wall struct{ offset atomic.Int64 }

// SetOffset makes the clock differ from the operating system's by offset. It injects a fault.
func (w *Wall) SetOffset(offset time.Duration) { w.offset.Store(int64(offset)) }

// ReadAt returns the clock's value at now, a result of time.Now.
func (w *Wall) ReadAt(now time.Time) time.Time {
	return now.Round(0).Add(time.Duration(w.offset.Load()))
}

// Reading is one value of a store's wall clock.
type Reading struct {
	// Value was read at some moment from Start to End, which are on the observer's monotonic clock.
	Value, Start, End time.Time
	// OwnValue is the observer's wall clock at End.
	OwnValue time.Time
}

// Observation is what a node knows about one store's clock. It is immutable, and nil means nothing.
type Observation struct {
	// These are monotonic times. The wall clock values below are as of end.
	end, settledTime, staleTime time.Time
	// minValue is a value that the clock has certainly reached.
	minValue time.Time
	// estimate is the observer's own clock if the reading allows that value. Otherwise it is the
	// highest value that the reading allows, since the lowest is early by the reply's delay.
	estimate time.Time
	// maxUnsettled is the highest estimate from before the jumps that have not settled.
	maxUnsettled time.Time
}

// Update returns the observation after a further reading.
func (o *Observation) Update(reading Reading) *Observation {
	maxValue := reading.Value.Add(reading.End.Sub(reading.Start))
	next := &Observation{
		end: reading.End, settledTime: reading.End.Add(settleTime), staleTime: reading.Start.Add(settleTime),
		minValue: reading.Value, estimate: minTime(reading.OwnValue, maxValue),
	}
	if reading.OwnValue.Before(reading.Value) {
		next.estimate = maxValue
	}
	next.maxUnsettled = next.estimate
	if o == nil || reading.End.After(o.staleTime) {
		return next
	}
	expected := o.advance(o.estimate, reading.End)
	if expected.After(reading.Value.Add(-Tolerance)) && expected.Before(maxValue.Add(Tolerance)) {
		next.settledTime = o.settledTime
	}
	next.maxUnsettled = o.getUpperValue(reading.End)
	return next
}

func (o *Observation) advance(value, now time.Time) time.Time { return value.Add(now.Sub(o.end)) }

// getUpperValue ignores a jump backwards until it has settled.
func (o *Observation) getUpperValue(now time.Time) time.Time {
	if now.Before(o.settledTime) {
		return o.advance(maxTime(o.estimate, o.maxUnsettled), now)
	}
	return o.advance(o.estimate, now)
}

func (o *Observation) isFresh(now time.Time) bool { return o != nil && !now.After(o.staleTime) }

// isSettled needs a reading that confirms it: without one, the clock may have jumped again.
func (o *Observation) isSettled() bool { return !o.end.Before(o.settledTime) }

func minTime(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

func maxTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
