package clock

import (
	"slices"
	"time"
)

const (
	// minAgreeingCount keeps the only voter of a group in recovery from judging alone.
	minAgreeingCount = 2
	// MaxUsualVoterCount sizes buffers on the stack: 5 voters, and one that is being replaced.
	MaxUsualVoterCount = 6
)

// Bounds encloses the true time, in Unix milliseconds, while a majority of the voters' clocks is right.
type Bounds struct {
	// EarliestUnixMs is a time that a majority has reached, or 0 if no majority is known.
	EarliestUnixMs int64
	// LatestUnixMs is a time that a majority has not passed. If HasLatest is
	// false, no majority is known, and it is only the highest known clock.
	LatestUnixMs int64
	HasLatest    bool
}

// Agree returns the bounds at now. voters has one element for each voter, nil for an unknown or unreachable one.
func Agree(now time.Time, voters []*Observation) (bounds Bounds) {
	lower, upper := make([]int64, 0, MaxUsualVoterCount), make([]int64, 0, MaxUsualVoterCount)
	knownCount := 0
	for _, o := range voters {
		if o == nil {
			continue
		}
		knownCount++
		upperValue := o.getUpperValue(now).UnixMilli()
		bounds.LatestUnixMs = max(bounds.LatestUnixMs, upperValue)
		if o.isFresh(now) && o.isSettled() {
			lower, upper = append(lower, o.advance(o.minValue, now).UnixMilli()), append(upper, upperValue)
		}
	}
	slices.Sort(lower)
	slices.Sort(upper)
	quorum := len(voters)/2 + 1
	if count := max(quorum, minAgreeingCount); len(lower) >= count {
		bounds.EarliestUnixMs, bounds.LatestUnixMs = max(lower[len(lower)-count], 0), upper[count-1]
	}
	bounds.HasLatest = knownCount >= quorum
	return bounds
}

// ComputeSkew returns how far own is ahead of the median of all fresh clocks. Of two
// medians it takes the farther one, so that two nodes which disagree both report it.
func ComputeSkew(now time.Time, own *Observation, peers []*Observation) time.Duration {
	skews := []time.Duration{0}
	for _, o := range peers {
		if o.isFresh(now) {
			skews = append(skews, own.advance(own.estimate, now).Sub(o.advance(o.estimate, now)))
		}
	}
	slices.Sort(skews)
	low, high := skews[(len(skews)-1)/2], skews[len(skews)/2]
	if low.Abs() > high.Abs() {
		return low
	}
	return high
}
