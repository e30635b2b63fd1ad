package server

import (
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/overview"
)

// requestMetrics holds the metrics that the overview shows too, so it needs no second measurement on the hot path.
type requestMetrics struct {
	appendLatency, uploadLatency, readLatency, commandLatency latency
	failedWrites                                              map[api.Code]prometheus.Counter
}

// latency is one operation's histogram. It holds only successes, because a refusal would look like a fast request.
type latency struct {
	operation string
	histogram prometheus.Histogram
}

func newRequestMetrics(factory promauto.Factory) requestMetrics {
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "sidelog_request_duration_seconds", Help: "Time from receiving a request to its success.", Buckets: overview.LatencyBuckets,
	}, []string{"operation"})
	newLatency := func(operation string) latency {
		return latency{operation, durations.WithLabelValues(operation).(prometheus.Histogram)}
	}
	m := requestMetrics{
		appendLatency: newLatency("append"), uploadLatency: newLatency("upload"), readLatency: newLatency("read"), commandLatency: newLatency("command"),
		failedWrites: map[api.Code]prometheus.Counter{},
	}
	failures := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "sidelog_failed_writes_total", Help: "Clients' failed requests to this node to append or upload, by error code, without redirects.",
	}, []string{"code"})
	for code := range api.Code_name {
		m.failedWrites[api.Code(code)] = failures.WithLabelValues(api.Code(code).Label())
	}
	return m
}

func (l latency) observeSince(startTime time.Time) {
	l.histogram.Observe(time.Since(startTime).Seconds())
}

// observeSuccess is observeSince unless *err is set. It is meant to be deferred.
func (l latency) observeSuccess(startTime time.Time, err *error) {
	if *err == nil {
		l.observeSince(startTime)
	}
}

func (m *requestMetrics) observeUpload(response *api.AppendResponse, duration time.Duration) {
	if !response.Duplicate {
		m.uploadLatency.histogram.Observe(duration.Seconds())
	}
}

// countFailedRequest counts a write request unless origins, the values of originKey, show that a node
// has forwarded it. Only the entry node knows which of its attempts gives the client's result.
func (m *requestMetrics) countFailedRequest(err error, origins []string) {
	if scheme, _ := parseOrigin(origins); scheme == "" {
		m.countWriteFailure(err)
	}
}

// countWriteFailure counts err, unless it is nil, is what an operator has asked for, or only sends the client to another node.
func (m *requestMetrics) countWriteFailure(err error) {
	switch failure := api.AsError(err); {
	case failure == nil, failure.Code == api.Code_CODE_REPLICA_NOT_FOUND:
	case failure.Code == api.Code_CODE_JOB_PAUSED, failure.Code == api.Code_CODE_JOB_CANCELLED, failure.JobRateLimited:
	case failure.Code == api.Code_CODE_NOT_LEADER && failure.LeaderAddress != "":
	case m.failedWrites[failure.Code] != nil:
		m.failedWrites[failure.Code].Inc()
	}
}

// countRequests returns the totals since the process started.
func (m *requestMetrics) countRequests() *api.Traffic {
	totals := &api.Traffic{}
	for _, code := range slices.Sorted(maps.Keys(m.failedWrites)) {
		if count := uint64(readMetric(m.failedWrites[code]).GetCounter().GetValue()); count > 0 {
			totals.FailedWrites = append(totals.FailedWrites, &api.FailureCount{Code: code.Label(), Count: count})
		}
	}
	for _, l := range []latency{m.appendLatency, m.uploadLatency, m.readLatency, m.commandLatency} {
		histogram := readMetric(l.histogram).GetHistogram()
		total := &api.Latency{Operation: l.operation, SampleCount: histogram.GetSampleCount()}
		for _, bucket := range histogram.GetBucket() {
			total.BucketCounts = append(total.BucketCounts, bucket.GetCumulativeCount())
		}
		totals.Latencies = append(totals.Latencies, total)
	}
	return totals
}

func readMetric(metric prometheus.Metric) *dto.Metric {
	value := &dto.Metric{}
	_ = metric.Write(value) // Counters and histograms cannot fail.
	return value
}
