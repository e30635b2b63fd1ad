package server

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/milvale/sidelog/api"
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
