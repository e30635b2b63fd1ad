package node

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/segmentlog"
	"github.com/milvale/sidelog/internal/testing/faultfs"
)

// listLastBlocks returns the blocks of the last segment from the frame that holds record through the block after the last frame.
func (n *testNode) listLastBlocks(record []byte) (blocks []faultfs.BadBlock) {
	names, err := n.baseFS.List(n.options.Directory + "/db")
	require.NoError(n.cluster.t, err)
	path := n.options.Directory + "/db/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "segment-") }))
	file, err := n.baseFS.Open(path)
	require.NoError(n.cluster.t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(n.cluster.t, err)
	require.Contains(n.cluster.t, string(content), string(record))
	frames := segmentlog.ListFrames(content)
	end := frames[len(frames)-1].End
	n.writeFile(strings.TrimPrefix(path, n.options.Directory+"/"), end, make([]byte, 2*faultfs.BlockBytes))
	for offset := int64(bytes.Index(content, record)); offset < end+faultfs.BlockBytes; offset += faultfs.BlockBytes {
		blocks = append(blocks, faultfs.BadBlock{Path: path, Offset: offset})
	}
	return blocks
}

func (n *testNode) startWithBadBlocks(blocks []faultfs.BadBlock) {
	n.faults = faultfs.New(n.baseFS, 1)
	require.NoError(n.cluster.t, n.faults.AddBadBlocks(blocks))
	n.open()
}

func TestUnreadableBlockAfterTheLastFrameWaitsForConfirmation(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, records := c.createAppliedGroup(3)
		n := c.nodes[2]
		n.crashNode()
		c.nodes[1].stop()
		blocks := n.listLastBlocks(records[2])
		n.startWithBadBlocks(blocks[len(blocks)-1:])
		for range 2 {
			time.Sleep(5 * time.Second)
			_, err := g.getStatus(n, api.Consistency_CONSISTENCY_FOLLOWER)
			require.ErrorContains(t, err, "have not confirmed")
			_, err = g.getStatus(c.nodes[0], api.Consistency_CONSISTENCY_LEADER)
			require.Error(t, err, "the unconfirmed store is part of no quorum")
			n.crashNode()
			n.start()
		}
		c.nodes[1].start()
		g.moveLeader(n)
		g.requireRecordsOnAll(0, append(records, g.appendEntries(3, 4)...)...)
	})
}

func TestUnreadableAcknowledgedFramesLoseTheStoreAndKeepItsFiles(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, records := c.createAppliedGroup(3)
		n, formerID := c.nodes[2], c.nodes[2].StoreID()
		n.crashNode()
		n.startWithBadBlocks(n.listLastBlocks(records[2]))
		require.Equal(t, []uint64{formerID}, n.FormerStoreIDs())
		salvaged, err := n.describeCopy(t.Context(), g.id)
		require.NoError(t, err)
		require.GreaterOrEqual(t, salvaged.LastIndex, g.getSummary(g.getLeader()).AppliedIndex-2)
		g.replaceMember(formerID, n)
		g.requireRecordsOnAll(0, records...)
	})
}

// The error is no bad block, so it may end, and it may affect every node.
func TestUnreadableLastSegmentFailsTheStartAndKeepsTheStore(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, records := c.createAppliedGroup(3)
		n := c.nodes[2]
		n.crashNode()
		n.faults = faultfs.New(n.baseFS, 1)
		n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: "segment-*", Error: faultfs.EIO}}})
		require.ErrorIs(t, n.tryOpen(), syscall.EIO)
		n.start()
		require.False(t, n.directory.GetRecord().IsCopy)
		g.requireRecordsOnAll(0, records...)
	})
}
