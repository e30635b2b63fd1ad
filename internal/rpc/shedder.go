package rpc

// A node that is offered more than it can serve answers in FIFO order, so without shedding every
// answer eventually arrives after its deadline. The node and the Go client therefore refuse
// the calls that have less time left than the node needs for the requests in flight.

import (
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
)

const (
	shedInterval = 100 * time.Millisecond
	// An interval in which more than maxLateFraction of the answers are late adds shedMarginGain times their
	// fraction to the margin, up to MaxShedMargin. Otherwise the margin falls by shedMarginDecay per second.
	maxLateFraction = 0.05
	shedMarginGain  = 2
	MaxShedMargin   = 2
	shedMarginDecay = 0.1
	// MaxShedDuration is the time after the last late answer in which the margin falls to 0.
	MaxShedDuration = MaxShedMargin / shedMarginDecay * time.Second
	// shedHistoryWeight is the weight of the earlier intervals in the answer rate.
	shedHistoryWeight = 0.8
	// An estimate needs minShedIntervalCount intervals with a backlog, so that one stall yields none. It expires maxShedAge after the last.
	minShedIntervalCount = 5
	maxShedAge           = 1500 * time.Millisecond
	// MinBacklogCount is the number of appends in flight from which their queue has a backlog.
	MinBacklogCount = 32
)

// Shedder estimates the time that one queue of a node takes. It refuses nothing until answers
// have arrived late, so a burst or a stall that stays within the deadlines costs no call.
type Shedder struct {
	mutex sync.Mutex
	// answerCount and lateCount cover the interval since startTime.
	startTime              time.Time
	answerCount, lateCount int
	shedEstimate
}

// shedEstimate covers the intervalCount intervals of one backlog, of which the last ended at endTime.
type shedEstimate struct {
	intervalCount int
	endTime       time.Time
	// The quotient of these decaying sums is the time per answer.
	weightedSeconds, weightedAnswerCount float64
	// margin multiplies the estimate.
	margin float64
}

// RecordAnswers counts answerCount answers, and lateCount requests whose deadline preceded their answer.
// Without hasBacklog it discards the interval, whose rate is the callers' and not the node's.
func (s *Shedder) RecordAnswers(now time.Time, hasBacklog bool, answerCount, lateCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.answerCount, s.lateCount = s.answerCount+answerCount, s.lateCount+lateCount
	elapsed := now.Sub(s.startTime)
	if hasBacklog && elapsed < shedInterval {
		return
	}
	if now.Sub(s.endTime) > maxShedAge {
		s.shedEstimate = shedEstimate{}
	}
	if hasBacklog && elapsed <= maxShedAge {
		s.intervalCount, s.endTime = s.intervalCount+1, now
		s.weightedSeconds = s.weightedSeconds*shedHistoryWeight + elapsed.Seconds()
		s.weightedAnswerCount = s.weightedAnswerCount*shedHistoryWeight + float64(s.answerCount)
		if lateFraction := float64(s.lateCount) / float64(max(s.answerCount, s.lateCount, 1)); lateFraction > maxLateFraction {
			s.margin = min(s.margin+shedMarginGain*lateFraction, MaxShedMargin)
		} else {
			s.margin = max(s.margin-shedMarginDecay*elapsed.Seconds(), 0)
		}
	}
	s.startTime, s.answerCount, s.lateCount = now, 0, 0
}

// ShedLimit is a Shedder's estimate at one time. The zero value refuses nothing.
type ShedLimit struct {
	now            time.Time
	TimePerRequest time.Duration
}

// GetLimit returns the estimate at now.
func (s *Shedder) GetLimit(now time.Time) ShedLimit {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.intervalCount < minShedIntervalCount || now.Sub(s.endTime) > maxShedAge {
		return ShedLimit{}
	}
	return ShedLimit{now, time.Duration(s.margin * s.weightedSeconds / max(s.weightedAnswerCount, 1) * float64(time.Second))}
}

// IsTooLate reports whether deadline, unless it is zero, precedes the answer to a request that follows inFlightCount others.
func (l ShedLimit) IsTooLate(deadline time.Time, inFlightCount int) bool {
	return l.TimePerRequest > 0 && !deadline.IsZero() && deadline.Sub(l.now) < l.TimePerRequest*time.Duration(inFlightCount)
}

// NewShedError returns the refusal of a call that the node at address would answer too late.
func NewShedError(address string) *api.Error {
	return api.Refusedf(api.Code_CODE_OVERLOADED, "node %s is overloaded and would answer after the call's deadline", address)
}
