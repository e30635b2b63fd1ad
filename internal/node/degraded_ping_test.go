package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

func TestPingsCarryTheDegradedBit(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, full, peer := c.createGroup(), c.nodes[0], c.nodes[1]
		time.Sleep(3 * time.Second)
		full.setFaults(faultfs.Faults{FreeBytes: new(int64(64 << 20))})
		time.Sleep(4 * time.Second)
		require.True(t, peer.transport.GetPeer(full.StoreID()).Degraded)
		require.NotSame(t, full, g.getLeader())
	})
}
