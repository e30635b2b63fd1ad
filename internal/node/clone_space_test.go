package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/faultfs"
)

func TestRefusedCloneWritesNoEntryToAFullDisk(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[0]
		g.appendRecords(repeatRecord(25, 200<<10)...)
		time.Sleep(sweepTime)
		n.setFaults(faultfs.Faults{FreeBytes: new(int64(0))})
		waitUntil(t, "the node refuses writes", func() bool { return n.GetStatus().Space == "exhausted" })
		usedBytes := n.store.GetDiskUsageBytes()
		_, _, err := g.cloneReplica(n)
		requireCode(t, api.Code_CODE_DISK_FULL, err)
		time.Sleep(100 * time.Millisecond)
		require.Less(t, n.store.GetDiskUsageBytes(), usedBytes+1<<20)
	})
}
