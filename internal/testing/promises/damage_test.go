package promises

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devcluster"
	"github.com/milvale/sidelog/internal/testing/devcluster/devtest"
	"github.com/milvale/sidelog/internal/testing/diskdamage"
)

// With three nodes, no replica moves away from the last intact copy of a record (I13).
func TestPromisesHoldWithDamagedRecords(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) {
		injector := diskdamage.NewInjector(diskdamage.ScopeRecords)
		startRun(t, seed, 3).checkAppendPath([]fault{
			{"power loss of all", (*actor).cutPower},
			{"damage on all nodes", func(a *actor, nodes []*devcluster.Node) { a.damageRecords(injector, nodes) }},
			{"damage during a rebuild", func(a *actor, nodes []*devcluster.Node) {
				a.waitUntil("earlier damage is repaired", a.verifyCluster)
				storeID := a.getStoreID(nodes[0])
				devtest.KillNodes(a.t, nodes[0])
				require.NoError(t, nodes[0].Wipe())
				a.damageRecords(injector, nodes[1:])
				devtest.StartNodes(a.t, nodes[0])
				a.waitForReplacement(nodes[0], storeID)
			}},
		})
	})
}

// damageRecords restarts nodes with flipped bits and unreadable blocks.
func (a *actor) damageRecords(injector *diskdamage.Injector, nodes []*devcluster.Node) {
	a.runLoad(time.Second)
	var disks []diskdamage.Disk
	for _, node := range nodes {
		disks = append(disks, diskdamage.Disk{Name: fmt.Sprint(a.getStoreID(node)), FS: vfs.Default, Directory: node.Directory, DamageCount: 60})
	}
	devtest.KillNodes(a.t, nodes...)
	damages, err := injector.Inject(a.random, disks)
	require.NoError(a.t, err)
	for index, node := range nodes {
		node.BadBlocks = diskdamage.ListBadBlocks(damages[index])
		for _, damage := range damages[index] {
			a.countEvent(damage.GetLabel())
		}
	}
	devtest.StartNodes(a.t, nodes...)
	for index, node := range nodes {
		require.Equal(a.t, disks[index].Name, fmt.Sprint(a.getStoreID(node)), "I13: node %d replaced its store", node.Index)
	}
}
