package bench

import (
	"math"

	"github.com/milvale/sidelog/internal/tools/bench/workload"
)

// failoverSeconds is the time after a fault that the figures of a rebuild leave to the elections.
const failoverSeconds = 2

// RebuildReport describes the catch-up after FaultDestroy.
type RebuildReport struct {
	// Summary covers the seconds from the restart until the end of the catch-up.
	workload.Summary
	WithinLatencyBound bool `json:"within_latency_bound"`
	// SpareMiBPerSecond is what the load before the fault left for the rebuild, on the link into
	// each destroyed node or on the shared disk, whichever is less. It is 0 if neither was measured.
	SpareMiBPerSecond float64 `json:"spare_mib_per_s"`
	// Efficiency is FaultReport.RebuildMiBPerSecond over SpareMiBPerSecond.
	Efficiency float64 `json:"efficiency"`
}

func (r *Report) computeRebuildFigures(window workload.Span) {
	fault := r.Fault
	if fault == nil || fault.Kind != FaultDestroy {
		return
	}
	span := workload.Span{
		From: int(math.Round(max(fault.RestartAtSeconds, fault.AtSeconds+failoverSeconds))),
		To:   min(int(math.Ceil(fault.RestartAtSeconds+fault.CatchUpSeconds)), window.To),
	}
	rebuild := &RebuildReport{Summary: r.Seconds.Summarize(span)}
	rebuild.WithinLatencyBound = span.From < span.To && rebuild.MeetsP99Bound(r.P99Bound)

	smallMiB := float64(r.Seconds.Sum(window).SmallBytes) / workload.Mebibyte / window.GetSeconds()
	replicatedMiB := (fault.Before.SentMiBPerSecond + smallMiB) * (3 + 2*r.Config.FiveReplicaShare)
	spareMiB := math.Inf(1)
	if linkMiB := r.Config.LinkBandwidthMiB; linkMiB > 0 {
		spareMiB = (linkMiB - replicatedMiB/float64(len(r.Nodes))) * float64(len(fault.Nodes))
	}
	if r.DiskMiBPerSecond != nil {
		// The sources read each byte from the disk that it is written to.
		spareMiB = min(spareMiB, (*r.DiskMiBPerSecond-replicatedMiB)/2)
	}
	if spareMiB > 0 && !math.IsInf(spareMiB, 1) {
		rebuild.SpareMiBPerSecond, rebuild.Efficiency = spareMiB, fault.RebuildMiBPerSecond/spareMiB
	}
	fault.Rebuild = rebuild
}
