package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/scheduler"
)

// This test fails if the peers' bulk connections or pings are disconnected from the node's scheduler.
func TestSlowLinkLowersItsBound(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		leader := g.getLeader()
		getStats := func() scheduler.Stats {
			all := leader.GetScheduler().ListStats()
			index := slices.IndexFunc(all, func(stats scheduler.Stats) bool { return stats.Name == "link_out" })
			require.GreaterOrEqual(t, index, 0)
			return all[index]
		}
		initialBytes := getStats().LimitBytes
		c.network.SetBandwidth(leader.config.Address, 10<<20)
		g.appendFor(time.Second, make([]byte, payloadBytes))
		require.Less(t, getStats().LimitBytes, initialBytes)
		require.Positive(t, getStats().LimitedTime)
	})
}
