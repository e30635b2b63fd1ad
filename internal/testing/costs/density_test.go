package costs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

const (
	// settleDuration lets one sweep checkpoint the replicas that were just written.
	settleDuration = 15 * time.Second
	idleDuration   = 20 * time.Second
)

// BenchmarkDensity measures three nodes that each hold a replica of 20,000 groups:
// their idle cost, the failover after the SIGKILL of one, and its restart.
func BenchmarkDensity(b *testing.B) {
	f, names := startFixture(b), generateGroupNames(int(20_000**scale))
	var groups []*client.Group
	reportSeconds := func(unit string, operation func()) {
		startTime := time.Now()
		operation()
		b.ReportMetric(time.Since(startTime).Seconds(), unit)
	}
	appendToEach := func() { f.appendToEach(groups) }
	reportSeconds("create-s", func() {
		groups = f.createGroups(names)
		appendToEach()
	})

	time.Sleep(settleDuration)
	b.ReportMetric(f.measureIdleCPU(), "idle-cpu-%")
	b.ReportMetric(f.getMaxMiB((*api.NodeStatus).GetRssBytes), "idle-rss-MiB")
	_, err := f.client.SetDefaultRetention(b.Context(), &api.Retention{MaxAgeMs: uint64(time.Hour.Milliseconds())})
	require.NoError(b, err)
	b.ReportMetric(f.measureIdleCPU(), "max-age-cpu-%")

	node := f.cluster.Nodes[0] // It founded the cluster, so it leads the meta group too.
	reportSeconds("failover-s", func() {
		require.NoError(b, node.Kill())
		appendToEach()
	})
	reportSeconds("restart-s", func() { require.NoError(b, node.Restart(b.Context())) })
	reportSeconds("catch-up-s", func() {
		f.runParallel(len(groups), func(index int) error {
			_, err := groups[index].Read(b.Context(), 1, client.ReadOptions{Follower: true, MinOffset: 2, Address: node.Address})
			return err
		})
	})
	b.ReportMetric(f.getMaxMiB((*api.NodeStatus).GetMaxRssBytes), "peak-rss-MiB")
	b.ReportMetric(0, "ns/op")
}

// measureIdleCPU returns the percentage of a core that the busiest node uses.
func (f fixture) measureIdleCPU() (percent float64) {
	before := f.getNodeStatuses()
	time.Sleep(idleDuration)
	for i, status := range f.getNodeStatuses() {
		percent = max(percent, 100*(status.CpuSeconds-before[i].CpuSeconds)/idleDuration.Seconds())
	}
	return percent
}

func (f fixture) getMaxMiB(getBytes func(*api.NodeStatus) uint64) (maxMiB float64) {
	for _, status := range f.getNodeStatuses() {
		maxMiB = max(maxMiB, float64(getBytes(status)>>20))
	}
	return maxMiB
}

// getNodeStatuses asks each node itself, because the meta leader's copies are as old as the last report.
func (f fixture) getNodeStatuses() (statuses []*api.NodeStatus) {
	for _, node := range f.cluster.Nodes {
		status, err := f.client.GetNodeStatus(f.Context(), node.Address)
		require.NoError(f, err)
		statuses = append(statuses, status)
	}
	return statuses
}
