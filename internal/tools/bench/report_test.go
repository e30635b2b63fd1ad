package bench

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/tools/bench/workload"
)

// newMeasurements returns one second of small writes alone, and one with 100
// MiB of imports. All of one client's writes have the same latency.
func newMeasurements(clientIndex, clientCount, writeCount int, latency time.Duration) Measurements {
	config := NewConfig()
	config.WarmUp, config.SmallOnly, config.Ramp, config.Duration = 0, time.Second, 0, time.Second
	config.ClientIndex, config.ClientCount, config.StartAt = clientIndex, clientCount, time.Unix(1000, 0)
	small := workload.Latencies{AttemptCount: int64(writeCount)}
	for range writeCount {
		small.RecordSuccess(latency)
	}
	const importBytes = 100 * workload.Mebibyte
	return Measurements{
		Config: config, Checks: Checks{RecordCount: 5}, Nodes: []NodeReport{{Address: "a:1", MaxRSSMiB: 80}, {Address: "b:1", DownSeconds: 1}},
		Seconds: workload.Timeline{
			{Unaffected: small, SmallCount: int64(writeCount)},
			{Unaffected: small, SmallCount: int64(writeCount), SentBytes: importBytes, ReplicatedBytes: importBytes, ReplicaBytes: 3 * importBytes},
		},
		ClusterSeconds: []ClusterSecond{{DiskBytes: 50 * workload.Mebibyte, ElectionCount: 7}, {DiskBytes: 380 * workload.Mebibyte, TransferCount: 2}},
	}
}

func TestReportDerivesRatiosFromTheWindow(t *testing.T) {
	m := newMeasurements(0, 1, 1000, time.Millisecond)
	m.DiskProbes = []DiskProbe{{MiBPerSecond: 400}, {MiBPerSecond: 600}, {MiBPerSecond: 500}}
	m.ClusterSeconds[0].CPUSeconds, m.ClusterSeconds[1].CPUSeconds, m.ClientCPUCores, m.Config.FiveReplicaShare = 9, 0.16, 0.02, 0.5
	report := NewReport(m)
	require.InDelta(t, 40, report.NodeCPUMicroseconds, 1e-9)
	require.InDelta(t, 20, report.ClientCPUMicroseconds, 1e-9)
	require.InDelta(t, 1.6384, report.NodeCPUSecondsPerGiB, 1e-9)
	require.InDelta(t, 0.5, *report.DiskEfficiency, 1e-9)
	require.InDelta(t, 1.1, *report.WriteAmplification, 1e-9)
	require.InDelta(t, 1.264, *report.MaxWriteAmplification, 1e-3)
	require.Zero(t, report.ElectionCount)
	require.EqualValues(t, 2, report.TransferCount)
	require.True(t, report.WithinLatencyBound)
	require.Equal(t, []string{"b:1"}, report.FailedNodes)

	encoded, err := json.Marshal(report)
	require.NoError(t, err)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(encoded, &fields))
	for _, name := range []string{
		"import_mib_per_s", "small_per_s", "small_p99_ms", "small_p999_ms", "small_p99_importing_groups_ms",
		"election_count", "disk_efficiency", "write_amplification", "max_rss_mib", "verify_error_count",
	} {
		require.IsType(t, 0.0, fields[name], name)
	}
}

func TestFaultReportOmitsTheReactionTime(t *testing.T) {
	timeline := make(workload.Timeline, 20)
	for index := range timeline {
		timeline[index].Unaffected.AttemptCount = 1
		timeline[index].Unaffected.RecordSuccess(time.Duration(100-index) * time.Millisecond)
		timeline[index].SentBytes, timeline[index].ReplicatedBytes = 100*workload.Mebibyte, int64(index)*workload.Mebibyte
	}
	report := FaultReport{Kind: "stall", AtSeconds: 6.01, RestartAtSeconds: 16.01, CatchUpSeconds: 3}
	report.summarize(timeline, workload.Span{From: 2, To: 20})
	require.Equal(t, 3.0, report.Before.ImportMiBPerSecond, "the mean of seconds 2 to 4")
	require.Equal(t, 13.0, report.After.ImportMiBPerSecond, "the mean of seconds 11 to 15")
	require.InDelta(t, 95, float64(report.MaxUnwritable), 0.6)
}

func TestLatencyBoundFollowsTheLowerIdleP99(t *testing.T) {
	for _, c := range []struct {
		idle, baseline, loaded time.Duration
		isWithin               bool
	}{{20, 0, 28, false}, {30, 0, 44, true}, {30, 0, 47, false}, {30, 28, 44, false}, {30, 20, 28, false}, {20, 30, 28, false}} {
		m := newMeasurements(0, 1, 10, c.loaded*time.Millisecond)
		m.Seconds[0] = newMeasurements(0, 1, 10, c.idle*time.Millisecond).Seconds[0]
		m.Config.Idle, m.Config.SmallOnly, m.Config.BaselineIdleP99 = time.Second, 0, c.baseline*time.Millisecond
		require.Equal(t, c.isWithin, NewReport(m).WithinLatencyBound, "%+v", c)
	}
}

func TestMonitorCountsAcrossARestart(t *testing.T) {
	m := newMonitor(nil, workload.Span{To: 3}, []*api.NodeStatus{{Address: "a:1"}}, 1)
	before := &api.NodeStatus{CpuSeconds: 9, ElectionCount: 10, TransferCount: 4, MaxRssBytes: 900 << 20}
	after := &api.NodeStatus{CpuSeconds: 12, ElectionCount: 13, TransferCount: 5, MaxRssBytes: 900 << 20, RssBytes: 50 << 20}
	m.recordPoll(&m.nodes[0], 0, before, after)
	m.recordPoll(&m.nodes[0], 1, after, nil)
	require.False(t, m.isHealthy("a:1"))
	m.recordPoll(&m.nodes[0], 2, after, &api.NodeStatus{CpuSeconds: 3, ElectionCount: 1, MaxRssBytes: 70 << 20})
	require.True(t, m.isHealthy("a:1"))
	require.Equal(t, []ClusterSecond{{ElectionCount: 2, TransferCount: 1, CPUSeconds: 3}, {DownNodeCount: 1}, {ElectionCount: 1, CPUSeconds: 3}}, m.seconds)
	require.Equal(t, NodeReport{Address: "a:1", CPUCores: 2, MaxRSSMiB: 70, DownSeconds: 1, RestartCount: 1}, m.nodes[0])
}

func roundTripThroughFile(t *testing.T, m Measurements) Measurements {
	encoded, err := json.Marshal(NewReport(m))
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "report.json")
	require.NoError(t, os.WriteFile(path, encoded, 0o600))
	m, err = ReadMeasurements(path)
	require.NoError(t, err)
	return m
}

func TestMergeAddsHistogramsAndCountsNodesOnce(t *testing.T) {
	fast := roundTripThroughFile(t, newMeasurements(0, 2, 995, time.Millisecond))
	slow := roundTripThroughFile(t, newMeasurements(1, 2, 5, time.Second))
	report, err := Merge([]Measurements{slow, fast})
	require.NoError(t, err)
	require.InEpsilon(t, 1, float64(report.SmallP99), 0.01)
	require.InEpsilon(t, 1000, float64(report.SmallP999), 0.01)
	require.Equal(t, 1000.0, report.SmallPerSecond)
	require.Equal(t, 200.0, report.ImportMiBPerSecond)
	require.Equal(t, 200.0, report.Timeline[1].ImportMiB)
	require.EqualValues(t, 2, report.TransferCount)
	require.EqualValues(t, 10, report.Checks.RecordCount)

	otherRun := slow
	otherRun.Config.StartAt = time.Unix(2000, 0)
	for expected, parts := range map[string][]Measurements{
		"client count 2": {fast}, "report of client 1": {fast, fast}, "another start time": {fast, otherRun},
	} {
		_, err := Merge(parts)
		require.ErrorContains(t, err, expected)
	}
}

func TestReadMeasurementsRejectsOtherJSON(t *testing.T) {
	path := filepath.Join(t.TempDir(), "other.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"nodes": []}`), 0o600))
	_, err := ReadMeasurements(path)
	require.ErrorContains(t, err, "is not a benchmark report")
}
