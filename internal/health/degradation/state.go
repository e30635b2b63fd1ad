package degradation

import (
	"fmt"
	"time"
)

// A node stays degraded for a hold time after its last symptom. Less load may be all that
// ended the symptom, so each recurrence within recurrenceWindow multiplies the hold time.
const (
	minHoldTime      = 30 * time.Second
	maxHoldTime      = 32 * time.Minute
	holdTimeFactor   = 4
	recurrenceWindow = 10 * time.Minute
	// minReportedSymptomAge keeps a short gap in the evidence from being reported as its end.
	minReportedSymptomAge = time.Second
)

// Status is the result of the detection.
type Status struct {
	// Reason is the latest evidence, or "" if the node is not degraded. Once the symptom has ended, it also says when the node returns.
	Reason string
	// DegradationCount is the number of times that the node has become degraded.
	DegradationCount uint64
}

// IsDegraded reports whether the node is degraded.
func (s Status) IsDegraded() bool { return s.Reason != "" }

// state adds hysteresis to the evidence.
type state struct {
	Status
	holdTime    time.Duration
	symptomTime time.Time
	// previousHoldTime and returnTime belong to the last degradation that was not retracted.
	previousHoldTime time.Duration
	returnTime       time.Time
}

func (s *state) markDegraded(now time.Time, reason string) {
	if !s.IsDegraded() {
		s.DegradationCount++
		if s.holdTime = min(holdTimeFactor*s.previousHoldTime, maxHoldTime); now.Sub(s.returnTime) > recurrenceWindow {
			s.holdTime = minHoldTime
		}
	}
	s.Reason, s.symptomTime = reason, now
}

func (s *state) markHealthy(now time.Time) {
	if s.IsDegraded() {
		s.Reason, s.returnTime, s.previousHoldTime = "", now, s.holdTime
	}
}

// retractDegradation ends a degradation that too many nodes share. It does not count towards a recurrence.
func (s *state) retractDegradation() { s.Reason = "" }

func (s *state) hasHoldExpired(now time.Time) bool { return now.Sub(s.symptomTime) >= s.holdTime }

// buildStatus distinguishes a node that only awaits its return from one that still has the symptom.
func (s *state) buildStatus(now time.Time) Status {
	status, symptomAge := s.Status, now.Sub(s.symptomTime)
	if !s.IsDegraded() || symptomAge < minReportedSymptomAge {
		return status
	}
	condition := "after its overdue payload fetches"
	if !s.hasHoldExpired(now) {
		condition = fmt.Sprint("in ", (s.holdTime - symptomAge).Round(time.Second))
	}
	status.Reason += fmt.Sprintf("; last observed %v ago, and the node returns %s", symptomAge.Round(time.Second), condition)
	return status
}
