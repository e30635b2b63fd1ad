package node

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/testing/slow"
	"github.com/milvale/sidelog/internal/tools/diskdamage"
)

func TestDamagedTableCountsForEveryReplica(t *testing.T) {
	slow.SkipIfShort(t)
	for _, finder := range []string{"check", "scrub"} {
		t.Run(finder, func(t *testing.T) {
			runDamageTest(t, func(t *testing.T, c *testCluster) {
				keyed, _ := c.createAppliedGroup(1)
				other, _ := c.createAppliedGroup(1)
				keyed.appendKeys(0, 4000)
				time.Sleep(sweepTime)
				n := c.nodes[0]
				require.NoError(t, n.store.Compact(n.ctx))
				requireDamagedReplicas := func(expectedCount int) {
					t.Helper()
					summaries, err := n.ListReplicas(t.Context())
					require.NoError(t, err)
					damagedCount := 0
					for _, summary := range summaries {
						damagedCount += int(min(summary.DamagedFileCount, 1))
					}
					require.Equal(t, expectedCount, damagedCount)
				}
				n.invertMiddleOfLargestTable()
				if finder == "check" {
					require.EqualValues(t, 1, other.countDamagedEntries(n))
				} else {
					time.Sleep(mainStoreScrubInterval + time.Minute)
				}
				requireDamagedReplicas(2)
				n.restart()
				requireDamagedReplicas(2)
				time.Sleep(time.Second)
				requireDamagedReplicas(2)
				require.EqualValues(t, 1, n.GetStatus().DamagedTableCount)

				n.invertMiddleOfLargestTable()
				time.Sleep(mainStoreScrubInterval + time.Minute)
				requireDamagedReplicas(0)
			})
		})
	}
}

func TestNodeWithADamagedTableTransfersItsLeaderships(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, _ := c.createAppliedGroup(1)
		g.appendKeys(0, 4000)
		time.Sleep(sweepTime)
		n := g.getLeader()
		require.NoError(t, n.store.Compact(n.ctx))
		n.invertMiddleOfLargestTable()
		require.EqualValues(t, 1, g.countDamagedEntries(n))
		time.Sleep(5 * time.Second)
		require.Zero(t, n.GetStatus().LeaderCount)
		require.ErrorContains(t, g.getLeader().TransferLeader(t.Context(), g.id, n.StoreID()), "is degraded")

		n.invertMiddleOfLargestTable()
		time.Sleep(mainStoreScrubInterval + time.Minute)
		g.moveLeader(n)
	})
}

// invertMiddleOfLargestTable alters more bytes than a checksum can correct. A second call restores them.
func (n *testNode) invertMiddleOfLargestTable() { n.invertLargestTableAt(50) }

func (n *testNode) invertLargestTableAt(positionPercent int64) {
	t, directory := n.cluster.t, n.options.Directory+"/db/"
	names, err := n.baseFS.List(directory)
	require.NoError(t, err)
	var path string
	var sizeBytes int64
	for _, name := range names {
		if info, err := n.baseFS.Stat(directory + name); err == nil && strings.HasSuffix(name, ".sst") && info.Size() > sizeBytes {
			path, sizeBytes = directory+name, info.Size()
		}
	}
	file, err := n.baseFS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	for offset := range int64(8) {
		require.NoError(t, diskdamage.FlipBit(file, sizeBytes*positionPercent/100+offset, 0))
	}
	require.NoError(t, file.Close())
}

func TestCloneReadsKeysPastADamagedBlockOfTheKeyIndex(t *testing.T) {
	const keyCount = 4000
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, _ := c.createAppliedGroup(1)
		g.appendKeys(0, keyCount)
		time.Sleep(sweepTime)
		n := c.nodes[0]
		require.NoError(t, n.store.Compact(n.ctx))
		n.restart() // It empties the block cache.
		n.invertLargestTableAt(80)
		defer n.invertLargestTableAt(80) // The harness ends with a check of all tables.
		descriptor := catalog.NewDescriptor(cloneGroupID, "clone", []uint64{n.StoreID()})
		_, err := n.CloneReplica(t.Context(), &pb.CloneRequest{SourceGroupId: g.id, Group: descriptor})
		require.NoError(t, err)
		clonedCount := 0
		require.NoError(t, n.store.VisitKeys(cloneGroupID, 0, math.MaxUint64, func(*pb.KeyRecord) bool {
			clonedCount++
			return true
		}))
		require.Equal(t, keyCount, clonedCount)
		require.NoError(t, n.Err())
	})
}
