package promises

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
	"github.com/milvale/sidelog/internal/tools/diskdamage"
)

// With three nodes, no replica moves away from the last intact copy of a record (I13).
func TestPromisesHoldWithDamagedRecords(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) {
		injector := diskdamage.NewInjector(diskdamage.ScopeRecords)
		startRun(t, seed, 3).checkAppendPath([]fault{
			{"power loss of all", (*testClient).cutPower},
			{"damage on all nodes", func(c *testClient, nodes []*devcluster.Node) { c.damageRecords(injector, nodes) }},
			{"damage during a rebuild", func(c *testClient, nodes []*devcluster.Node) {
				c.waitUntil("earlier damage is repaired", c.verifyCluster)
				storeID := c.getStoreID(nodes[0])
				devtest.KillNodes(c.t, nodes[0])
				require.NoError(t, nodes[0].Wipe())
				c.damageRecords(injector, nodes[1:])
				devtest.StartNodes(c.t, nodes[0])
				c.waitForReplacement(nodes[0], storeID)
			}},
		})
	})
}

// damageRecords restarts nodes with flipped bits and unreadable blocks.
func (c *testClient) damageRecords(injector *diskdamage.Injector, nodes []*devcluster.Node) {
	c.runLoad(time.Second)
	var disks []diskdamage.Disk
	for _, node := range nodes {
		disks = append(disks, diskdamage.Disk{Name: fmt.Sprint(c.getStoreID(node)), FS: vfs.Default, Directory: node.Directory, DamageCount: 60})
	}
	devtest.KillNodes(c.t, nodes...)
	damages, err := injector.Inject(c.random, disks)
	require.NoError(c.t, err)
	for index, node := range nodes {
		node.BadBlocks = diskdamage.ListBadBlocks(damages[index])
		for _, damage := range damages[index] {
			c.countEvent(damage.GetLabel())
		}
	}
	devtest.StartNodes(c.t, nodes...)
	for index, node := range nodes {
		require.Equal(c.t, disks[index].Name, fmt.Sprint(c.getStoreID(node)), "I13: node %d replaced its store", node.Index)
	}
}
