package node

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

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

// The leader may crash before it has saved the follower's position, so it could not object to the follower's shorter log (I7).
func TestUnreadableLastFrameLosesNoAcknowledgedRecord(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, records := c.createAppliedGroup(1)
		leader, lagging, n := c.nodes[0], c.nodes[1], c.nodes[2]
		lagging.stop()
		records = append(records, g.appendEntries(1, 3)...)
		n.crashNode()
		leader.crashNode()
		leader.start()
		blocks := n.listLastBlocks(records[2])
		n.faults = faultfs.New(n.baseFS, 1)
		require.NoError(t, n.faults.AddBadBlocks(blocks))
		require.ErrorContains(t, n.tryOpen(), "the end of the log is unknown")

		leader.stop()
		lagging.start()
		n.start()
		g.requireRecords(lagging, 0, records...)
	})
}

// The error may end, and it may affect every node.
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
