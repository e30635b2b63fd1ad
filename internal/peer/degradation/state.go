package degradation

import "time"

// A node stays degraded for a hold time after its last symptom. Less load may be all that
// ended the symptom, so each recurrence within recurrenceWindow multiplies the hold time.
const (
	minHoldTime      = 30 * time.Second
	maxHoldTime      = 32 * time.Minute
	holdTimeFactor   = 4
	recurrenceWindow = 10 * time.Minute
)

// Status is the result of the detection.
type Status struct {
	// Reason is the latest evidence, or "" if the node is not degraded.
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
