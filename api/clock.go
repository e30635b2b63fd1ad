package api

import "time"

// MaxClockSkew is the skew, in either direction, above which a node's clock is reported as wrong.
const MaxClockSkew = 5 * time.Second

// GetClockSkew returns clock_skew_ms as a duration.
func (s *NodeStatus) GetClockSkew() time.Duration {
	return time.Duration(s.GetClockSkewMs()) * time.Millisecond
}

// HasWrongClock reports whether the skew exceeds MaxClockSkew.
func (s *NodeStatus) HasWrongClock() bool { return s.GetClockSkew().Abs() > MaxClockSkew }
