package bench

import (
	"github.com/milvale/sidelog/internal/tools/bench/workload"
)

// Measurements is the raw data of a run, from which NewReport derives every figure.
type Measurements struct {
	Config Config `json:"config"`
	// CreateSeconds is the time to create the groups and elect their leaders.
	CreateSeconds float64 `json:"create_s"`
	// ClientCPUCores is the load generator's own use in the window.
	ClientCPUCores    float64      `json:"client_cpu_cores"`
	FirstRequestError string       `json:"first_request_error,omitempty"`
	Checks            Checks       `json:"checks"`
	Fault             *FaultReport `json:"fault,omitempty"`
	// PeakImportBytes is the most that imports occupied on all replicas together.
	PeakImportBytes int64 `json:"peak_import_bytes"`
	// SmallOnlyIO and WindowIO are per second, and measured only with node consumers.
	SmallOnlyIO MachineIO `json:"raw_small_only_io,omitzero"`
	WindowIO    MachineIO `json:"raw_window_io,omitzero"`
	// SustainedDiskMiBPerSecond is the result of Config.SustainedProbe.
	SustainedDiskMiBPerSecond float64           `json:"sustained_disk_mib_per_s,omitempty"`
	Reads                     Reads             `json:"raw_reads"`
	DiskProbes                []DiskProbe       `json:"disk_probes,omitempty"`
	Nodes                     []NodeReport      `json:"nodes"`
	ClusterSeconds            []ClusterSecond   `json:"raw_cluster_seconds"`
	Seconds                   workload.Timeline `json:"raw_client_seconds"`
}

// Report is the result of a run. Its figures cover the window.
type Report struct {
	workload.Summary
	ReadSummary
	// IdleP99 is the small-write p99 of the idle phase, or 0 without one.
	IdleP99 workload.Milliseconds `json:"idle_p99_ms"`
	// P99Bound is the limit that WithinLatencyBound applies to the p99.
	P99Bound workload.Milliseconds `json:"p99_bound_ms"`
	// FailedRequestCount is the failed writes and imports of the window, and the failed reads of the run.
	FailedRequestCount int64 `json:"failed_request_count"`
	// ElectionCount excludes planned leadership transfers.
	ElectionCount int64 `json:"election_count"`
	TransferCount int64 `json:"transfer_count"`
	// WithinLatencyBound also requires that there was no election.
	WithinLatencyBound bool `json:"within_latency_bound"`
	// DiskMiBPerSecond is the best result of the probes. It and the ratios
	// are nil if the run could not measure them.
	DiskMiBPerSecond *float64 `json:"disk_mib_per_s"`
	// DiskEfficiency is the goodput on all replicas over the disk's bandwidth.
	DiskEfficiency *float64 `json:"disk_efficiency"`
	// SustainedDiskEfficiency is the same over SustainedDiskMiBPerSecond.
	SustainedDiskEfficiency *float64 `json:"sustained_disk_efficiency"`
	// LinkRooflineMiBPerSecond is the goodput that the links allow, and LinkEfficiency the share of it that was reached.
	LinkRooflineMiBPerSecond *float64 `json:"link_roofline_mib_per_s"`
	LinkEfficiency           *float64 `json:"link_efficiency"`
	// WriteAmplification is the disk bytes beyond those of the small writes, per replica payload byte.
	WriteAmplification *float64 `json:"write_amplification"`
	// MaxWriteAmplification subtracts only 3 copies of the small writes' data.
	// They share more syncs under load than in the small-only phase, so
	// WriteAmplification can subtract too much; this bound cannot.
	MaxWriteAmplification *float64 `json:"write_amplification_upper_bound"`
	// SmallDiskBytes is the disk bytes per small write, on all replicas together, without imports.
	SmallDiskBytes   float64 `json:"disk_bytes_per_small_write"`
	MaxRSSMiB        float64 `json:"max_rss_mib"`
	MaxNodeCPUCores  float64 `json:"max_node_cpu_cores"`
	VerifyErrorCount int64   `json:"verify_error_count"`
	// NodeCPUMicroseconds is the CPU time of all nodes per small write and replica, and ClientCPUMicroseconds
	// that of the load generator per small write. Both include the work for imports and reads.
	NodeCPUMicroseconds   float64 `json:"node_cpu_us_per_write"`
	ClientCPUMicroseconds float64 `json:"client_cpu_us_per_write"`
	// NodeCPUSecondsPerGiB is the CPU time of all nodes together per GiB that imports sent. It includes the work for small writes.
	NodeCPUSecondsPerGiB float64 `json:"node_cpu_s_per_gib"`
	// ImportIO is WindowIO less SmallOnlyIO per imported byte. MaxImportIO subtracts nothing.
	ImportIO    MachineIO `json:"io_per_imported_byte,omitzero"`
	MaxImportIO MachineIO `json:"io_per_imported_byte_upper_bound,omitzero"`
	// FailedNodes lists the nodes that were down or restarted during the load.
	FailedNodes []string `json:"failed_nodes"`
	// SmallOnly covers the phase before the imports start.
	SmallOnly workload.Summary `json:"small_only"`
	Timeline  []TimelineRow    `json:"timeline"`
	Measurements
}

// TimelineRow describes one second, counted from the start of the load.
type TimelineRow struct {
	Second int    `json:"second"`
	Phase  string `json:"phase"`
	// ImportMiB reached its last healthy replica in this second.
	ImportMiB       float64               `json:"import_mib"`
	SentMiB         float64               `json:"import_sent_mib"`
	ImportsInFlight int64                 `json:"imports_in_flight"`
	SmallCount      int64                 `json:"small_count"`
	SmallErrorCount int64                 `json:"small_error_count"`
	SmallP50        workload.Milliseconds `json:"small_p50_ms"`
	SmallP99        workload.Milliseconds `json:"small_p99_ms"`
	SmallMax        workload.Milliseconds `json:"small_max_ms"`
	ClusterSecond
}

// NewReport computes the figures of a run.
func NewReport(m Measurements) *Report {
	window := m.Config.GetWindow()
	cluster := m.sumClusterSeconds(window)
	r := &Report{
		Summary: m.Seconds.Summarize(window), SmallOnly: m.Seconds.Summarize(m.Config.GetSmallOnlySpan()),
		ReadSummary: m.Reads.summarize(window, m.Config.ConsumerCount), IdleP99: m.computeIdleP99(),
		ElectionCount: cluster.ElectionCount, TransferCount: cluster.TransferCount,
		VerifyErrorCount: m.Checks.ErrorCount, FailedNodes: []string{}, Timeline: m.buildTimeline(), Measurements: m,
	}
	r.P99Bound = workload.ComputeP99Bound(r.IdleP99)
	if baseline := m.Config.BaselineIdleP99; baseline > 0 {
		r.P99Bound = min(r.P99Bound, workload.ComputeP99Bound(workload.Milliseconds(baseline.Seconds()*1000)))
	}
	r.FailedRequestCount = r.CountFailures() + m.Checks.ReadErrorCount
	r.WithinLatencyBound = r.MeetsP99Bound(r.P99Bound) && r.ElectionCount == 0
	for _, node := range m.Nodes {
		r.MaxRSSMiB, r.MaxNodeCPUCores = max(r.MaxRSSMiB, node.MaxRSSMiB), max(r.MaxNodeCPUCores, node.CPUCores)
		if node.DownSeconds+node.RestartCount > 0 {
			r.FailedNodes = append(r.FailedNodes, node.Address)
		}
	}
	if r.SmallPerSecond > 0 {
		meanReplicaCount := 3 + 2*m.Config.FiveReplicaShare
		r.NodeCPUMicroseconds = 1e6 * cluster.CPUSeconds / window.GetSeconds() / r.SmallPerSecond / meanReplicaCount
		r.ClientCPUMicroseconds = 1e6 * m.ClientCPUCores / r.SmallPerSecond
	}
	if r.SentMiBPerSecond > 0 {
		r.NodeCPUSecondsPerGiB = 1024 * cluster.CPUSeconds / window.GetSeconds() / r.SentMiBPerSecond
		bytesPerSecond := r.SentMiBPerSecond * workload.Mebibyte
		r.ImportIO, r.MaxImportIO = m.WindowIO.computeRatio(m.SmallOnlyIO, bytesPerSecond), m.WindowIO.computeRatio(MachineIO{}, bytesPerSecond)
	}
	if m.Fault != nil {
		m.Fault.summarize(m.Seconds, window)
	}
	r.computeDiskFigures(window, cluster.DiskBytes)
	r.computeLinkFigures(window)
	r.computeRebuildFigures(window)
	return r
}

// computeIdleP99 omits the first second of a longer phase, in which connections are opened.
func (m Measurements) computeIdleP99() workload.Milliseconds {
	span := m.Config.GetIdleSpan()
	if span.To > 1 {
		span.From = 1
	}
	return m.Seconds.Summarize(span).SmallP99
}

func (r *Report) computeDiskFigures(window workload.Span, diskBytes int64) {
	bandwidth := max(r.Config.DiskBandwidthMiB, r.SustainedDiskMiBPerSecond)
	for _, probe := range r.DiskProbes {
		bandwidth = max(bandwidth, probe.MiBPerSecond)
	}
	if bandwidth > 0 {
		r.DiskMiBPerSecond = &bandwidth
	}
	smallOnly := r.Config.GetSmallOnlySpan()
	if r.Config.ImportsInFlight == 0 {
		smallOnly = window
	}
	if smallCount := r.Seconds.Sum(smallOnly).SmallCount; smallCount > 0 {
		r.SmallDiskBytes = float64(r.sumClusterSeconds(smallOnly).DiskBytes) / float64(smallCount)
	}
	sum := r.Seconds.Sum(window)
	if sum.GetGoodputBytes() <= 0 {
		return
	}
	meanReplicaCount := float64(sum.ReplicaBytes) / float64(sum.ReplicatedBytes)
	if bandwidth > 0 {
		r.DiskEfficiency = new(r.ImportMiBPerSecond * meanReplicaCount / bandwidth)
	}
	if r.SustainedDiskMiBPerSecond > 0 {
		r.SustainedDiskEfficiency = new(r.ImportMiBPerSecond * meanReplicaCount / r.SustainedDiskMiBPerSecond)
	}
	// The disk counters include unfinished uploads, so the divisor does too. A
	// file system in memory has no such counters.
	if diskBytes > 0 {
		computeRatio := func(smallBytes float64) *float64 {
			return new((float64(diskBytes) - smallBytes*float64(sum.SmallCount)) / (float64(sum.SentBytes) * meanReplicaCount))
		}
		r.WriteAmplification, r.MaxWriteAmplification = computeRatio(r.SmallDiskBytes), computeRatio(3*float64(max(r.Config.SmallBytes, r.Config.MeanSmallBytes)))
	}
}

func (m Measurements) sumClusterSeconds(span workload.Span) ClusterSecond {
	var sum ClusterSecond
	for _, second := range m.ClusterSeconds[span.From:span.To] {
		sum.add(second)
	}
	return sum
}

func (m Measurements) buildTimeline() []TimelineRow {
	var rows []TimelineRow
	for index, second := range m.Seconds {
		small := second.GetSmall()
		rows = append(rows, TimelineRow{
			Second: index, Phase: m.getPhase(index),
			ImportMiB: float64(second.ReplicatedBytes) / workload.Mebibyte, SentMiB: float64(second.SentBytes) / workload.Mebibyte,
			ImportsInFlight: second.ImportsInFlight, SmallCount: second.SmallCount, SmallErrorCount: small.CountFailures(),
			SmallP50: small.GetQuantile(0.5), SmallP99: small.GetQuantile(0.99), SmallMax: small.GetQuantile(1),
			ClusterSecond: m.ClusterSeconds[index],
		})
	}
	return rows
}

func (m Measurements) getPhase(second int) string {
	switch smallOnly := m.Config.GetSmallOnlySpan(); {
	case second < m.Config.GetIdleSpan().To:
		return "idle"
	case second < smallOnly.From:
		return "warm-up"
	case second < smallOnly.To:
		return "small-only"
	case second < m.Config.GetWindow().From:
		return "ramp"
	default:
		return "window"
	}
}
