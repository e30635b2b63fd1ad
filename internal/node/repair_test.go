package node

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

// flipBit damages the second chunk of the node's first side file, which holds data.
func (n *testNode) flipBit(data []byte) {
	const offset = 1<<20 + 100
	n.writeFile("side/"+n.listSideFiles()[0], offset, []byte{data[offset] ^ 1})
}

func (n *testNode) hasIntactSideFile(data []byte) bool {
	names := n.listSideFiles()
	if len(names) != 1 {
		return false
	}
	content, err := n.directory.ReadFile("side/" + names[0])
	return err == nil && bytes.Equal(content, data)
}

func createGroupWithPayload(c *testCluster) (testGroup, []byte) {
	g, data := c.createGroup(), generateData(1, payloadBytes)
	g.appendRecords(data, []byte("after"))
	g.requireRecordsOnAll(0, data, []byte("after"))
	return g, data
}

func TestLeaderWithFlippedBitServesOnlyCorrectBytes(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, data := createGroupWithPayload(c)
		damaged := c.nodes[1]
		damaged.flipBit(data)
		g.moveLeader(damaged)
		emitted, err := g.readRecord(damaged, 0, api.Consistency_CONSISTENCY_LEADER)
		requireCode(t, api.Code_CODE_DAMAGED, err)
		require.True(t, bytes.HasPrefix(data, emitted))
		g.requireRecords(damaged, 0, data, []byte("after"))
		c.requireCleanStop()
	})
}

func TestScrubRepairsUnreadFile(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		_, data := createGroupWithPayload(c)
		for _, n := range c.nodes[:2] {
			n.flipBit(data)
		}
		for _, n := range c.nodes[:2] {
			waitUntil(t, "the file is repaired", func() bool { return n.hasIntactSideFile(data) })
		}
		c.requireCleanStop()
	})
}

func TestMissingFileIsFetchedOnceAPeerIsReachable(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, data := createGroupWithPayload(c)
		damaged := c.nodes[2]
		damaged.stop()
		require.NoError(t, damaged.baseFS.Remove("/data/side/"+damaged.listSideFiles()[0]))
		report, err := Fsck(damaged.baseFS, "/data")
		require.NoError(t, err)
		require.Equal(t, uint64(1), report.DanglingCount)
		c.isolateNode(damaged)
		damaged.start()
		require.Equal(t, uint64(1), damaged.GetStatus().DamagedFileCount)
		c.network.Heal()
		g.requireRecords(damaged, 0, data, []byte("after"))
		c.requireCleanStop()
	})
}

func TestRecordDamagedEverywhereDoesNotCutTheLog(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, data := createGroupWithPayload(c)
		for _, n := range c.nodes {
			n.flipBit(data)
		}
		for _, n := range c.nodes {
			waitUntil(t, "the scrub finds the damage", func() bool { return n.GetStatus().DamagedFileCount == 1 })
			_, err := g.readRecord(n, 0, api.Consistency_CONSISTENCY_FOLLOWER)
			requireCode(t, api.Code_CODE_DAMAGED, err)
		}
		g.appendRecords([]byte("later"))
		g.requireRecordsOnAll(1, []byte("after"), []byte("later"))
		g.truncateBefore(1)
		c.waitForSideFiles(0)
		c.requireCleanStop()
	})
}
