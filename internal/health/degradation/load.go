package degradation

import (
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/pb"
)

const (
	// LoadInterval is the period at which Detector.RecordLeaderCost must be called.
	LoadInterval = time.Second
	// loadSampleCount intervals are longer than a symptom takes to appear.
	loadSampleCount = 5
	// minSaturatingLoad is the leader load, in bytes per second, that any healthy node can carry.
	minSaturatingLoad = 16 << 20
)

// leaderLoad tells a node that is slow from one that is saturated by the groups that it
// leads. Handing those over would only saturate their next leader.
type leaderLoad struct {
	totalCostBytes uint64
	sampleTime     time.Time
	// rates holds bytes per second, newest first.
	rates [loadSampleCount]uint64
	// provenRate is the highest rate that the node has sustained without a symptom.
	provenRate uint64
}

func (l *leaderLoad) addSample(now time.Time, totalCostBytes uint64, hasPeerEvidence bool) {
	copy(l.rates[1:], l.rates[:])
	l.rates[0] = uint64(float64(totalCostBytes-l.totalCostBytes) / max(now.Sub(l.sampleTime), LoadInterval).Seconds())
	l.totalCostBytes, l.sampleTime = totalCostBytes, now
	if !hasPeerEvidence {
		// The minimum bounds the mean while the load is rising, and a symptom may be yet to appear.
		l.provenRate = max(l.provenRate, min(l.getMeanRate(), 2*slices.Min(l.rates[:])))
	}
}

func (l *leaderLoad) getMeanRate() (rate uint64) {
	for _, sample := range l.rates {
		rate += sample / loadSampleCount
	}
	return rate
}

// exceedsPeerAndProvenRates reports whether the load is clearly above that of every peer, and above provenRate.
func (l *leaderLoad) exceedsPeerAndProvenRates(reports []*pb.PeerReport) bool {
	limit := max(minSaturatingLoad, l.provenRate/4*5)
	for _, report := range reports {
		limit = max(limit, report.LeaderLoad/2*3)
	}
	return l.getMeanRate() > limit
}
