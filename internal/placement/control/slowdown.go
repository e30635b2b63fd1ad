package control

// A store with much less CPU capacity than the median store counts its write load and its
// leaderships several times. Faster stores get no bonus, so the noise among similar machines moves nothing.

import (
	"slices"
	"time"
)

const (
	// Slowdowns below minSlowdown count as 1.
	minSlowdown, maxSlowdown = 1.2, 3.0
	// A slowdown follows a measurement that is slowdownRiseFactor times as high for slowdownRiseDuration, or
	// slowdownFallFactor times for slowdownFallDuration. That is long, because less load can raise the measured capacity.
	slowdownRiseFactor, slowdownFallFactor     = 1.35, 0.8
	slowdownRiseDuration, slowdownFallDuration = 2 * time.Minute, 3 * time.Minute
	// Steal time on ordinary virtual machines passes slowdownRiseFactor in bursts, and each rise moves half
	// of a store's leaderships away and back. So only a rise by severeRiseFactor is followed quickly.
	severeRiseFactor, severeRiseDuration = 1.7, 5 * time.Second
	// minWeightedLoad is the mean write load from which CPU capacity matters.
	minWeightedLoad = minWriteOverload / 3
)

// slowdown is the median CPU capacity over that of one store, with hysteresis. The zero value is a factor of 1.
type slowdown struct {
	excess                             float64
	riseTime, severeRiseTime, fallTime time.Time
}

func (s *slowdown) getFactor() float64 { return 1 + s.excess }

func (s *slowdown) update(measured float64, now time.Time) {
	if measured = min(measured, maxSlowdown); measured < minSlowdown {
		measured = 1
	}
	updateStartTime(&s.riseTime, measured >= slowdownRiseFactor*s.getFactor(), now)
	updateStartTime(&s.severeRiseTime, measured >= severeRiseFactor*s.getFactor(), now)
	updateStartTime(&s.fallTime, measured <= slowdownFallFactor*s.getFactor(), now)
	hasRisen := hasLasted(s.riseTime, slowdownRiseDuration, now) || hasLasted(s.severeRiseTime, severeRiseDuration, now)
	if hasRisen || hasLasted(s.fallTime, slowdownFallDuration, now) {
		*s = slowdown{excess: measured - 1}
	}
}

// updateSlowdowns takes a store that reports no capacity for a median one.
func (t *storeTable) updateSlowdowns() {
	var capacities []uint64
	var writeLoad uint64
	for _, s := range t.stores {
		if s.canLead() && s.status.CpuCapacity > 0 {
			capacities, writeLoad = append(capacities, s.status.CpuCapacity), writeLoad+s.writeLoad
		}
	}
	slices.Sort(capacities)
	isBusy := len(capacities) > 0 && writeLoad/uint64(len(capacities)) >= minWeightedLoad
	for _, s := range t.stores {
		measured := 1.0
		if capacity := s.status.GetCpuCapacity(); isBusy && capacity > 0 {
			measured = float64(capacities[len(capacities)/2]) / float64(capacity)
		}
		s.slowdown.update(measured, t.now)
	}
}

// getWeight is the square of the slowdown, because the wait in a queue grows with the square of the service time.
func (s *store) getWeight() float64 { return s.slowdown.getFactor() * s.slowdown.getFactor() }

// weighWriteLoad returns the load that delays a median store as much as writeLoad plus addedLoad delays this one.
func (s *store) weighWriteLoad(addedLoad uint64) uint64 {
	return uint64(float64(s.writeLoad+addedLoad) * s.getWeight())
}

// weighLeaderCount returns the weighted leaderCount. It includes the part of addedCount's weight
// that exceeds 1, so that a transfer to a slow store does not make the reverse transfer due.
func (s *store) weighLeaderCount(addedCount int) int {
	return int(float64(s.leaderCount+addedCount)*s.getWeight()) - addedCount
}
