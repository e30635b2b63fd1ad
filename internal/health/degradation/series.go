package degradation

import (
	"math"
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/pb"
)

const (
	// sampleCount samples take 3 s at one for each Interval. Two thirds of them are more
	// than one pause can delay, because a peer's session ends after 1.4 s of silence.
	sampleCount = 15
	// seriesWindow is the age at which samples and spikes expire.
	seriesWindow = 30 * time.Second
	// spikeLatency is below TCP's minimum retransmission timeout, so a lost ping is a spike.
	spikeLatency = 150 * time.Millisecond
	// A longer round trip becomes a peer's baseline after one to two baselinePeriods.
	baselinePeriod = 12 * time.Hour
)

// eventTimes holds the times of recent events, oldest first.
type eventTimes []time.Time

func (e *eventTimes) dropBefore(start time.Time) {
	*e = slices.DeleteFunc(*e, start.After)
}

// latencySeries holds the last sampleCount latencies of one operation.
type latencySeries struct {
	latencies      [sampleCount]time.Duration
	times          [sampleCount]time.Time
	lastIndex      int
	spikes         eventTimes
	nextSampleTime time.Time
}

// admitSample allows one sample for each Interval on average, whatever the rate of the operation.
func (s *latencySeries) admitSample(startTime time.Time) bool {
	lateness := startTime.Sub(s.nextSampleTime)
	if lateness >= 0 {
		s.nextSampleTime = startTime.Add(Interval - min(lateness, Interval/2))
	}
	return lateness >= 0
}

// addSample counts consecutive latencies from spikeLatency on as one spike.
func (s *latencySeries) addSample(now time.Time, latency time.Duration) {
	if latency >= spikeLatency && s.latencies[s.lastIndex] < spikeLatency {
		s.spikes = append(s.spikes, now)
	}
	s.lastIndex = (s.lastIndex + 1) % sampleCount
	s.latencies[s.lastIndex], s.times[s.lastIndex] = latency, now
}

// buildSummary counts missing and expired samples as 0, and returns nil if they are more than a third.
func (s *latencySeries) buildSummary(now time.Time) *pb.LatencySummary {
	start := now.Add(-seriesWindow)
	s.spikes.dropBefore(start)
	if s.times[(s.lastIndex+1+sampleCount/3)%sampleCount].Before(start) {
		return nil
	}
	var micros [sampleCount]uint32
	for i, latency := range s.latencies {
		if !s.times[i].Before(start) {
			micros[i] = convertToMicros(latency)
		}
	}
	slices.Sort(micros[:])
	return &pb.LatencySummary{SustainedMicros: micros[sampleCount/3], MedianMicros: micros[sampleCount/2], SpikeCount: uint32(len(s.spikes))}
}

func convertToMicros(latency time.Duration) uint32 {
	return uint32(min(latency.Microseconds(), math.MaxUint32))
}

// baseline is the shortest round trip to one peer. It measures distance, which is no fault.
type baseline struct {
	current, previous time.Duration
	periodEnd         time.Time
}

// addSample returns the part of roundTrip above the baseline.
func (b *baseline) addSample(now time.Time, roundTrip time.Duration) time.Duration {
	if b.periodEnd.IsZero() {
		b.current = roundTrip
	}
	if now.After(b.periodEnd) {
		*b = baseline{current: roundTrip, previous: b.current, periodEnd: now.Add(baselinePeriod)}
	}
	b.current = min(b.current, roundTrip)
	return roundTrip - min(b.current, b.previous)
}
