package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

const expiredKeyCount = 600

func (c *testCluster) createGroupWithExpiredKeys() testGroup {
	g := c.createGroup()
	g.appendKeys(0, expiredKeyCount)
	time.Sleep(2 * time.Minute) // Each node's own pruner scans the group now, and then not for an hour.
	for _, n := range c.nodes {
		n.options.Clock.SetOffset(keyLifetime + day)
	}
	time.Sleep(5 * time.Second) // The peers see the jump settle.
	g.appendRecords([]byte("advances the group's time"))
	time.Sleep(time.Second)
	return g
}

func (g testGroup) countIndexedKeys(n *testNode) (keyCount int) {
	require.NoError(g.t, n.store.VisitKeys(g.id, 0, expiredKeyCount, func(*pb.KeyRecord) bool { keyCount++; return true }))
	return keyCount
}

// FUL-4.
func TestKeyPruningWaitsAtZeroFreeBytes(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroupWithExpiredKeys(), c.nodes[2]
		pruner := n.newKeyPruner()
		takeFreeBytes(n)
		defer n.setFaults(faultfs.Faults{})
		time.Sleep(2 * time.Second)
		require.NoError(t, pruner.pruneDueGroups())
		require.Equal(t, expiredKeyCount, g.countIndexedKeys(n))

		views, err := listPages(t.Context(), n.workers, (*replica.Set).AddKeyedPage)
		require.NoError(t, err)
		require.ErrorIs(t, pruner.pruneKeys(views[0]), errPruningDeferred, "a scan that began before the disk filled")
		require.Equal(t, expiredKeyCount, g.countIndexedKeys(n))

		n.setFaults(faultfs.Faults{})
		time.Sleep(2 * time.Second)
		require.NoError(t, pruner.pruneDueGroups())
		require.Zero(t, g.countIndexedKeys(n))
	}, withAdjustableClock, withTinyReserve)
}

// Keys may be all that fills a node, so their expiry must not wait for a lower space level.
func TestKeyPruningContinuesOnAnExhaustedNode(t *testing.T) {
	t.Parallel()
	for name, exhaustSpace := range map[string]func(*testNode){
		"cap":         func(n *testNode) { n.files.GetAccount().AddSideBytes(n.options.MaxDiskBytes) },
		"file system": func(n *testNode) { fillToLevel(disk.SpaceExhausted, n) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCluster(t, func(t *testing.T, c *testCluster) {
				g, n := c.createGroupWithExpiredKeys(), c.nodes[2]
				exhaustSpace(n)
				require.Equal(t, disk.SpaceExhausted, n.files.GetSpaceLevel())
				require.NoError(t, n.newKeyPruner().pruneDueGroups())
				require.Zero(t, g.countIndexedKeys(n))
			}, withAdjustableClock, withTinyReserve)
		})
	}
}
