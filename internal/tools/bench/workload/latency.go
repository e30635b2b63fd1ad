package workload

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"
)

// Milliseconds is a latency that may be infinite. JSON has no infinity, so it
// is encoded as 1e9 (11 days), which still fails any comparison with a bound.
type Milliseconds float64

// Infinite is the latency of a refused or timed-out request.
const Infinite Milliseconds = 1e9

func (m Milliseconds) String() string {
	if m >= Infinite {
		return "infinite"
	}
	return strconv.FormatFloat(float64(m), 'f', 1, 64) + " ms"
}

// Latencies is a distribution of request latencies, accurate to 1%. Every
// attempt that has no recorded latency failed and counts as infinite, so a
// request that never completes cannot be forgotten. The zero value is empty.
type Latencies struct {
	AttemptCount int64
	microseconds *hdrhistogram.Histogram
}

func (l *Latencies) getHistogram() *hdrhistogram.Histogram {
	if l.microseconds == nil {
		l.microseconds = hdrhistogram.New(1, time.Hour.Microseconds(), 2)
	}
	return l.microseconds
}

// RecordSuccess adds the latency of an attempt that is already counted.
func (l *Latencies) RecordSuccess(latency time.Duration) {
	// RecordValue fails only outside the range that the value is clamped to.
	_ = l.getHistogram().RecordValue(min(max(latency, 0), time.Hour).Microseconds())
}

// Add merges other into l.
func (l *Latencies) Add(other Latencies) {
	l.AttemptCount += other.AttemptCount
	if other.microseconds != nil {
		l.getHistogram().Merge(other.microseconds)
	}
}

// CountFailures returns the number of attempts with infinite latency.
func (l Latencies) CountFailures() int64 {
	if l.microseconds == nil {
		return l.AttemptCount
	}
	return l.AttemptCount - l.microseconds.TotalCount()
}

// GetQuantile returns the latency that the given fraction of all attempts did
// not exceed, or 0 without attempts.
func (l Latencies) GetQuantile(fraction float64) Milliseconds {
	if l.AttemptCount == 0 {
		return 0
	}
	rank := max(math.Ceil(fraction*float64(l.AttemptCount)-1e-6), 1)
	successCount := float64(l.AttemptCount - l.CountFailures())
	if rank > successCount {
		return Infinite
	}
	return Milliseconds(l.microseconds.ValueAtPercentile(100*rank/successCount)) / 1000
}

type encodedLatencies struct {
	AttemptCount int64 `json:"attempt_count"`
	// Histogram is in HdrHistogram's compressed base64 format.
	Histogram string `json:"histogram_us,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (l Latencies) MarshalJSON() ([]byte, error) {
	encoded := encodedLatencies{AttemptCount: l.AttemptCount}
	if l.microseconds != nil {
		histogram, err := l.microseconds.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
		if err != nil {
			return nil, fmt.Errorf("encode latency histogram: %w", err)
		}
		encoded.Histogram = string(histogram)
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON implements json.Unmarshaler.
func (l *Latencies) UnmarshalJSON(data []byte) error {
	var encoded encodedLatencies
	if err := json.Unmarshal(data, &encoded); err != nil {
		return err
	}
	*l = Latencies{AttemptCount: encoded.AttemptCount}
	if encoded.Histogram == "" {
		return nil
	}
	histogram, err := hdrhistogram.Decode([]byte(encoded.Histogram))
	if err != nil {
		return fmt.Errorf("decode latency histogram: %w", err)
	}
	l.microseconds = histogram
	return nil
}
