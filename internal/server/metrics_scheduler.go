package server

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/milvale/sidelog/internal/scheduler"
)

func collectScheduler(w sampleWriter, current *instance) {
	for _, stats := range current.node.GetScheduler().ListStats() {
		write := func(kind prometheus.ValueType, name, help string, value float64, labels ...string) {
			w.write(kind, "scheduler_"+name, help, value, append(labels, "resource", stats.Name)...)
		}
		write(prometheus.GaugeValue, "limit_bytes", "The bound on bulk bytes in flight.", float64(stats.LimitBytes))
		write(prometheus.GaugeValue, "in_flight_bytes", "The part of the bound that is in use.", float64(stats.InFlightBytes))
		write(prometheus.CounterValue, "limited_seconds_total", "Time in which the bound held traffic back. It grows for the active limit.", stats.LimitedTime.Seconds())
		write(prometheus.GaugeValue, "target_seconds", "The latency within the node above which a small write is late.", stats.Target.Seconds())
		write(prometheus.GaugeValue, "added_delay_seconds", "What bulk traffic adds to the mean delay of small writes.", stats.AddedDelay.Seconds())
		for index, class := range stats.Classes {
			if class == (scheduler.ClassStats{}) {
				continue
			}
			name := scheduler.Class(index).String()
			write(prometheus.GaugeValue, "waiting_requests", "Requests that wait for the resource.", float64(class.WaitingCount), "class", name)
			write(prometheus.CounterValue, "granted_requests_total", "Requests that were granted.", float64(class.GrantedCount), "class", name)
			write(prometheus.CounterValue, "granted_bytes_total", "The cost of the granted requests.", float64(class.GrantedBytes), "class", name)
			write(prometheus.CounterValue, "wait_seconds_total", "Time that the granted requests waited.", class.WaitTime.Seconds(), "class", name)
		}
	}
}
