package server

import (
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/overview"
	"github.com/milvale/sidelog/internal/security"
)

// metrics holds a node's Prometheus metrics. No label names a group, so the
// number of series is the same at 20 groups and at 20,000.
type metrics struct {
	// jobRegistry holds the series that name jobs.
	registry, jobRegistry *prometheus.Registry

	requestMetrics

	errors              *prometheus.CounterVec
	streamAppends       prometheus.Counter
	rejectedConnections prometheus.Counter
}

func newMetrics(s *server) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), nodeCollector{s})
	factory := promauto.With(registry)
	m := &metrics{
		registry:       registry,
		jobRegistry:    prometheus.NewRegistry(),
		requestMetrics: newRequestMetrics(factory),
		errors: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "sidelog_request_errors_total", Help: "Failed requests by error code.",
		}, []string{"code"}),
		streamAppends: factory.NewCounter(prometheus.CounterOpts{
			Name: "sidelog_stream_appends_total", Help: "Appends answered on AppendStream.",
		}),
		rejectedConnections: factory.NewCounter(prometheus.CounterOpts{
			Name: "sidelog_rejected_connections_total", Help: "Connections closed before their first request.",
		}),
	}
	m.jobRegistry.MustRegister(jobCollector{s})
	for _, pool := range s.clientMemory.ledger.ListPools() {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "sidelog_memory_used_bytes", Help: "Memory that clients hold, by pool.", ConstLabels: prometheus.Labels{"pool": pool.Name},
		}, func() float64 { return float64(pool.GetUsedBytes()) })
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "sidelog_memory_budget_bytes", Help: "The limit on resident memory."},
		func() float64 { return float64(s.budget.GetLimitBytes(s.countReplicas())) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "sidelog_evictions_total", Help: "Stalled calls and connections that were ended to free memory."},
		func() float64 { return float64(s.clientMemory.evictionCount.Load()) })
	// A series that first appears with the value 1 is invisible to rate().
	for code := range api.Code_name {
		m.errors.WithLabelValues(api.Code(code).Label())
	}
	return m
}

func (m *metrics) newHandler() http.Handler {
	withoutJobs := promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{})
	withJobs := promhttp.HandlerFor(prometheus.Gatherers{m.registry, m.jobRegistry}, promhttp.HandlerOpts{})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if getSession(r.Context()).identity.Authorize(security.RoleRead, "") == nil {
			withJobs.ServeHTTP(w, r)
		} else {
			withoutJobs.ServeHTTP(w, r)
		}
	})
}

// countError counts err, if any, and returns it.
func (m *metrics) countError(err error) error {
	if err != nil {
		m.errors.WithLabelValues(api.GetCode(err).Label()).Inc()
	}
	return err
}

func (m *metrics) countAppendResponses(responses []*api.AppendResponse) {
	appendCount := len(responses)
	for _, response := range responses {
		if response.Error != nil {
			m.errors.WithLabelValues(response.Error.Code.Label()).Inc()
			m.countWriteFailure(response.Error)
		} else if response.Index == 0 {
			appendCount-- // It answers an offset probe.
		}
	}
	m.streamAppends.Add(float64(appendCount))
}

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
