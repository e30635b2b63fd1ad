package degradation

import (
	"time"

	"github.com/milvale/sidelog/internal/pb"
)

const (
	// A link is thin once it has been saturated for thinLinkDuration below its peak rate divided by thinLinkDivisor.
	thinLinkDuration = 2 * time.Second
	thinLinkDivisor  = 4
	// queueMarginMicros is the standing queue that pacing leaves on a saturated link.
	queueMarginMicros = 3000
)

// linkRate finds a link that has lost capacity. Pacing keeps the delay of its pings below sustainedMarginMicros.
type linkRate struct {
	// The rates are in bytes per second.
	rate, peakRate uint64
	// normalTime is when the link was last idle, unsaturated or fast.
	normalTime time.Time
}

func (l *linkRate) addSample(now time.Time, rate uint64, isSaturated bool) {
	l.rate, l.peakRate = rate, max(l.peakRate, rate)
	if !isSaturated || rate == 0 || rate >= l.peakRate/thinLinkDivisor {
		l.normalTime = now
	}
}

// findEvidence requires a queue at this node, because throttling and slow peers lower the rate too.
func (l *linkRate) findEvidence(now time.Time, reports []*pb.PeerReport) string {
	if now.Sub(l.normalTime) < thinLinkDuration {
		return ""
	}
	return findPeerEvidence(reports, func(observation, reference *pb.PeerObservation) string {
		if !hasQueue(observation, reference) {
			return ""
		}
		return CauseLink.FormatReason("saturated at %d MiB/s (earlier: %d MiB/s)", l.rate>>20, l.peakRate>>20)
	})
}

func hasQueue(observation, reference *pb.PeerObservation) bool {
	return isOutlier(observation.GetRoundTrips().GetSustainedMicros(), reference.GetRoundTrips().GetMedianMicros(), queueMarginMicros)
}
