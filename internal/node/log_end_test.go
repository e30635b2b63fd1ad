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

	"github.com/milvale/sidelog/internal/storage/segmentlog"
	"github.com/milvale/sidelog/internal/testing/faultfs"
)

// readLastSegment requires that the last segment holds record.
func (n *testNode) readLastSegment(record []byte) (path string, content []byte) {
	names, err := n.baseFS.List(n.options.Directory + "/db")
	require.NoError(n.cluster.t, err)
	path = n.options.Directory + "/db/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "segment-") }))
	file, err := n.baseFS.Open(path)
	require.NoError(n.cluster.t, err)
	defer file.Close()
	content, err = io.ReadAll(file)
	require.NoError(n.cluster.t, err)
	require.Contains(n.cluster.t, string(content), string(record))
	return path, content
}

// listLastBlocks returns the blocks of the last segment from the frame that holds record through the block after the last frame.
func (n *testNode) listLastBlocks(record []byte) (blocks []faultfs.BadBlock) {
	path, content := n.readLastSegment(record)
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

// alterLastFrame overwrites 16 bytes of the last frame's header, or of record, which that frame must hold.
func (n *testNode) alterLastFrame(record []byte, isHeader bool) {
	path, content := n.readLastSegment(record)
	frames, offset := segmentlog.ListFrames(content), int64(bytes.Index(content, record))
	last := frames[len(frames)-1]
	require.Greater(n.cluster.t, offset, last.Offset)
	if isHeader {
		offset = last.Offset
	}
	n.writeFile(strings.TrimPrefix(path, n.options.Directory+"/"), offset, bytes.Repeat([]byte{0xa5}, 16))
}

// Only the leader has the record intact, and it has not saved the follower's position (I13).
func TestAlteredLastFrameLosesNoAcknowledgedRecord(t *testing.T) {
	for name, test := range map[string]struct {
		isHeader     bool
		restartCount int
		leaderDelay  time.Duration
	}{
		"record":                      {},
		"header":                      {isHeader: true},
		"late leader":                 {leaderDelay: 4 * time.Second},
		"late leader after a restart": {isHeader: true, restartCount: 1, leaderDelay: 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCluster(t, func(t *testing.T, c *testCluster) {
				g, records := c.createAppliedGroup(1)
				leader, lagging, n := c.nodes[0], c.nodes[1], c.nodes[2]
				lagging.stop()
				time.Sleep(time.Second)
				records = append(records, g.appendEntries(1, 2)...)
				n.crashNode()
				leader.crashNode()
				n.alterLastFrame(records[1], test.isHeader)
				n.start()
				for range test.restartCount {
					time.Sleep(10 * time.Second)
					n.stop()
					n.start()
				}
				lagging.start()
				time.Sleep(test.leaderDelay)
				leader.start()
				g.requireRecords(lagging, 0, records...)
			})
		})
	}
}

func TestTornLastFramesOfAllNodesDelayOnlyAnElectionWithoutAVoter(t *testing.T) {
	for name, test := range map[string]struct {
		startedCount int
		timeout      time.Duration
	}{"all voters": {3, 3 * time.Second}, "two voters": {2, 10 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCluster(t, func(t *testing.T, c *testCluster) {
				g, records := c.createAppliedGroup(3)
				for _, n := range c.nodes {
					n.crashNode()
				}
				for _, n := range c.nodes {
					path, content := n.readLastSegment(records[2])
					frames := segmentlog.ListFrames(content)
					n.writeFile(strings.TrimPrefix(path, n.options.Directory+"/"), frames[len(frames)-1].End, []byte("the start of a frame"))
				}
				for _, n := range c.nodes[:test.startedCount] {
					n.start()
					require.True(t, n.store.HasUncertainEnd())
				}
				startTime := time.Now()
				records = append(records, g.appendEntries(3, 4)...)
				require.Less(t, time.Since(startTime), test.timeout)
				time.Sleep(2 * time.Second)
				c.nodes[0].stop()
				c.nodes[0].start()
				require.False(t, c.nodes[0].store.HasUncertainEnd())
				g.requireRecords(c.nodes[0], 0, records...)
			})
		})
	}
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
