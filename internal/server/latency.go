package server

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/milvale/sidelog/internal/wakeup"
)

// latencyWindow is half of the period that the status page's latency covers.
const latencyWindow = 30 * time.Second

// latencyBuckets are upper bounds in seconds. They include the latency bound's 25, 50 and 250 ms.
var latencyBuckets = []float64{.0005, .001, .002, .003, .005, .0075, .01, .015, .025, .05, .1, .25, .5, 1, 2.5, 5, 10, 30, 60}

// latency is one operation's Prometheus histogram. It remembers the histogram's
// recent values, so the status page needs no second measurement on the hot path.
type latency struct {
	operation string
	histogram prometheus.Histogram

	mutex sync.Mutex
	// older and newer hold the cumulative counts at the last two rotations.
	older, newer []uint64
}

// latencySummary describes the last one to two latencyWindows. Each quantile
// is its bucket's upper bound in seconds, or +Inf.
type latencySummary struct {
	Operation      string
	SampleCount    uint64
	P50, P99, P999 float64
}

func newLatency(durations *prometheus.HistogramVec, operation string) *latency {
	l := &latency{operation: operation, histogram: durations.WithLabelValues(operation).(prometheus.Histogram)}
	l.older, l.newer = l.readCounts(), l.readCounts()
	return l
}

func (l *latency) observeSince(startTime time.Time) {
	l.histogram.Observe(time.Since(startTime).Seconds())
}

// readCounts returns the cumulative count of each bucket, followed by the total.
func (l *latency) readCounts() []uint64 {
	var metric dto.Metric
	// Writing a histogram cannot fail.
	_ = l.histogram.Write(&metric)
	var counts []uint64
	for _, bucket := range metric.GetHistogram().GetBucket() {
		counts = append(counts, bucket.GetCumulativeCount())
	}
	return append(counts, metric.GetHistogram().GetSampleCount())
}

func (l *latency) summarize() latencySummary {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	counts := l.readCounts()
	sampleCount := counts[len(latencyBuckets)] - l.older[len(latencyBuckets)]
	getQuantile := func(fraction float64) float64 {
		for index, bound := range latencyBuckets {
			if float64(counts[index]-l.older[index]) >= fraction*float64(sampleCount) {
				return bound
			}
		}
		return math.Inf(1)
	}
	return latencySummary{l.operation, sampleCount, getQuantile(0.5), getQuantile(0.99), getQuantile(0.999)}
}

func (m *metrics) listLatencies() []*latency {
	return []*latency{m.appendLatency, m.uploadLatency, m.readLatency, m.commandLatency}
}

func (m *metrics) rotateLatencyWindows(ctx context.Context) {
	for wakeup.Sleep(ctx, latencyWindow) {
		for _, l := range m.listLatencies() {
			l.mutex.Lock()
			l.older, l.newer = l.newer, l.readCounts()
			l.mutex.Unlock()
		}
	}
}
