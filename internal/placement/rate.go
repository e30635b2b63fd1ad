package placement

import "math"

const (
	rateTimeConstantSeconds = 4
	// minRateWeight is the weight of about 2 s of samples.
	minRateWeight = 0.4
	// A change of a record rate is reported if it exceeds both minRateChange and an eighth of the reported rate.
	minRateChange = 16
)

// rateMeter measures a group's records per second during one term of leadership.
// A follower does not measure, because it cannot tell new records from catch-up.
type rateMeter struct {
	nextOffset uint64
	// weightedRate/weight is the exponential moving average, without a bias towards 0 at the start.
	weightedRate, weight float64
	reportedRate         uint64
	hasReported          bool
}

func (m *rateMeter) addSample(nextOffset uint64, elapsedSeconds float64) {
	rate := float64(max(nextOffset, m.nextOffset)-m.nextOffset) / elapsedSeconds
	sampleWeight := 1 - math.Exp(-elapsedSeconds/rateTimeConstantSeconds)
	m.weightedRate += sampleWeight * (rate - m.weightedRate)
	m.weight += sampleWeight * (1 - m.weight)
	m.nextOffset = nextOffset
}

func (m *rateMeter) getRate() uint64 { return uint64(math.Round(m.weightedRate / m.weight)) }

// isReportDue is true for a term's first measurement, even of 0, which replaces the previous leader's.
func (m *rateMeter) isReportDue() bool {
	return m.weight >= minRateWeight && (!m.hasReported || differs(m.getRate(), m.reportedRate, max(minRateChange, m.reportedRate/8)))
}

// takeReport returns the rate and records it as reported. It returns nil before minRateWeight.
func (m *rateMeter) takeReport() *uint64 {
	if m.weight < minRateWeight {
		return nil
	}
	m.reportedRate, m.hasReported = m.getRate(), true
	return new(m.reportedRate)
}
