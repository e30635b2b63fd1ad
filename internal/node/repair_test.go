package node

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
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
	file, err := n.directory.FS().Open(n.directory.JoinSide(names[0]))
	if err != nil {
		return false
	}
	defer file.Close()
	content, err := io.ReadAll(file)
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
	slow.SkipIfShort(t)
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
		require.NoError(t, damaged.baseFS.Remove(damaged.getPath("side/"+damaged.listSideFiles()[0])))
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

// The cap already counts the damaged file, and leaves no room for a second one of its size.
func TestSideFileIsRepairedAtTheDiskLimit(t *testing.T) {
	for name, damage := range map[string]func(n *testNode, name string){
		"missing": func(n *testNode, name string) { require.NoError(n.cluster.t, n.baseFS.Remove(n.getPath("side/"+name))) },
		"altered": func(n *testNode, name string) { n.writeFile("side/"+name, 0, []byte("altered")) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				g, n, data := c.createGroup(), c.nodes[1], generateData(1, 8<<20)
				g.appendRecords(data)
				g.requireRecordsOnAll(0, data)
				damage(n, n.listSideFiles()[0])
				waitUntil(t, "the file is repaired", func() bool {
					_, _ = g.readRecord(n, 0, api.Consistency_CONSISTENCY_FOLLOWER) // The read finds the damage.
					return n.hasIntactSideFile(data)
				})
				waitUntil(t, "the file counts once", func() bool {
					return n.files.GetNodeSpace().UsedBytes/(8<<20) == 1 && n.files.GetNodeSpace().PendingBytes == 0
				})
			}, func(n *testNode) { n.options.MaxDiskBytes = 16 << 20 })
		})
	}
}

func TestFullDiskAtTheRenameOfASideFileOnlyDelaysTheCommit(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, data := c.createGroup(), generateData(1, payloadBytes)
		rule := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRename}, PathPattern: "side/*", Error: faultfs.ENOSPC, Count: 5}
		c.nodes[1].setFaults(faultfs.Faults{Rules: []faultfs.Rule{rule}})
		g.appendRecords(data)
		time.Sleep(5 * time.Second)
		require.NoError(t, c.nodes[1].Err())
		g.requireRecordsOnAll(0, data)
		c.requireCleanStop()
	})
}
