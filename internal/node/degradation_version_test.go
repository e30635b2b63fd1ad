package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/testing/faultfs"
)

func TestPingsCarryTheDegradedBitFromClusterVersion3(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.startNodes()
		c.joinNodesAtVersion(pb.ClusterVersion2)
		g, full, peer := c.createGroup(), c.nodes[0], c.nodes[1]
		time.Sleep(3 * time.Second)
		full.setFaults(faultfs.Faults{FreeBytes: new(int64(64 << 20))})
		time.Sleep(4 * time.Second)
		require.False(t, peer.transport.GetPeer(full.StoreID()).Degraded)
		require.NotSame(t, full, g.getLeader(), "the space level alone moves the leadership")
		c.joinNodesAtVersion(pb.ClusterVersion3)
		time.Sleep(4 * time.Second)
		require.True(t, peer.transport.GetPeer(full.StoreID()).Degraded)
	})
}
