package degradation

import (
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/pb"
)

const (
	// A link is thin once it has been saturated for thinLinkDuration below its peak rate divided by thinLinkDivisor.
	thinLinkDuration = 2 * time.Second
	thinLinkDivisor  = 4
	// queueMarginMicros is the standing queue that pacing leaves on a saturated link.
	queueMarginMicros = 3000
	// idleDelayTimeConstant is long, so that the few samples after a queue has drained change little.
	idleDelayTimeConstant = 20 * time.Second
)

// linkRate finds a link that has lost capacity. Pacing keeps the delay of its pings below sustainedMarginMicros.
type linkRate struct {
	// The rates are in bytes per second.
	rate, peakRate uint64
	// normalTime is when the link was last idle, unsaturated or fast.
	normalTime time.Time
	// idleDelayMicros is the mean ping delay that peers observe while the link is not saturated.
	idleDelayMicros float64
	sampleTime      time.Time
}

func (l *linkRate) addSample(now time.Time, rate uint64, isSaturated bool, reports []*pb.PeerReport) {
	if !isSaturated || rate == 0 {
		weight := min(now.Sub(l.sampleTime), Interval).Seconds() / idleDelayTimeConstant.Seconds()
		l.idleDelayMicros += weight * (computeMedianDelayMicros(reports) - l.idleDelayMicros)
	}
	l.sampleTime = now
	l.rate, l.peakRate = rate, max(l.peakRate, rate)
	if !isSaturated || rate == 0 || rate >= l.peakRate/thinLinkDivisor {
		l.normalTime = now
	}
}

func computeMedianDelayMicros(reports []*pb.PeerReport) float64 {
	delays := []uint32{0}
	for _, report := range reports {
		delays = append(delays, report.GetComparison().GetReceiver().GetRoundTrips().GetSustainedMicros())
	}
	slices.Sort(delays)
	return float64(delays[len(delays)/2])
}

// findEvidence requires a queue at this node, because throttling and slow peers lower the rate too.
// A busy node throttles its link and answers pings late, but it has that delay without bulk traffic as well.
func (l *linkRate) findEvidence(now time.Time, reports []*pb.PeerReport) string {
	if now.Sub(l.normalTime) < thinLinkDuration {
		return ""
	}
	return findPeerEvidence(reports, func(observation, reference *pb.PeerObservation) string {
		if !hasQueue(observation, max(reference.GetRoundTrips().GetMedianMicros(), uint32(l.idleDelayMicros))) {
			return ""
		}
		return CauseLink.FormatReason("saturated at %d MiB/s (earlier: %d MiB/s)", l.rate>>20, l.peakRate>>20)
	})
}

func hasQueue(observation *pb.PeerObservation, referenceMicros uint32) bool {
	return isOutlier(observation.GetRoundTrips().GetSustainedMicros(), referenceMicros, queueMarginMicros)
}
