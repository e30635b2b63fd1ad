package costs

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

const (
	// settleDuration lets one sweep checkpoint the replicas that were just written.
	settleDuration = 15 * time.Second
	idleDuration   = 30 * time.Second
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
	before := f.getNodeStatuses()
	time.Sleep(idleDuration)
	var cpuPercents []float64
	var rssBytes uint64
	for i, status := range f.getNodeStatuses() {
		cpuPercents = append(cpuPercents, 100*(status.CpuSeconds-before[i].CpuSeconds)/idleDuration.Seconds())
		rssBytes = max(rssBytes, status.RssBytes)
	}
	b.ReportMetric(slices.Min(cpuPercents), "idle-min-cpu-%")
	b.ReportMetric(slices.Max(cpuPercents), "idle-max-cpu-%")
	b.ReportMetric(float64(rssBytes>>20), "idle-rss-MiB")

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
	for _, status := range f.getNodeStatuses() {
		rssBytes = max(rssBytes, status.MaxRssBytes)
	}
	b.ReportMetric(float64(rssBytes>>20), "peak-rss-MiB")
	b.ReportMetric(0, "ns/op")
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
