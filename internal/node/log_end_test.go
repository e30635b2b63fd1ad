package node

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/segmentlog"
	"github.com/milvale/sidelog/internal/testing/slow"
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

// listLastBlocks returns the blocks of the last segment from the transaction that holds record through the block after the last transaction.
func (n *testNode) listLastBlocks(record []byte) (blocks []faultfs.BadBlock) {
	path, content := n.readLastSegment(record)
	transactions := segmentlog.ListTransactions(content)
	end := transactions[len(transactions)-1].End
	n.writeFile(strings.TrimPrefix(path, n.options.Directory+"/"), end, make([]byte, 2*faultfs.BlockBytes))
	for offset := int64(bytes.Index(content, record)); offset < end+faultfs.BlockBytes; offset += faultfs.BlockBytes {
		blocks = append(blocks, faultfs.BadBlock{Path: path, Offset: offset})
	}
	return blocks
}

// logEndDamages each destroy the last transaction of a crashed node, which must hold record.
var logEndDamages = map[string]func(n *testNode, record []byte){
	"record": func(n *testNode, record []byte) {
		path, content := n.readLastSegment(record)
		n.overwriteSegment(path, int64(bytes.Index(content, record)), bytes.Repeat([]byte{0xa5}, 16))
	},
	"header": func(n *testNode, record []byte) {
		path, transaction := n.findLastTransaction(record)
		n.overwriteSegment(path, transaction.Offset, bytes.Repeat([]byte{0xa5}, 16))
	},
	"zeros": func(n *testNode, record []byte) {
		path, transaction := n.findLastTransaction(record)
		n.overwriteSegment(path, transaction.Offset, make([]byte, transaction.End-transaction.Offset))
	},
}

func (n *testNode) overwriteSegment(path string, offset int64, data []byte) {
	n.writeFile(strings.TrimPrefix(path, n.options.Directory+"/"), offset, data)
}

// findLastTransaction requires that the last transaction holds record.
func (n *testNode) findLastTransaction(record []byte) (path string, last segmentlog.TransactionLayout) {
	path, content := n.readLastSegment(record)
	transactions := segmentlog.ListTransactions(content)
	last = transactions[len(transactions)-1]
	require.Greater(n.cluster.t, int64(bytes.Index(content, record)), last.Offset)
	return path, last
}

// crashAfterAppend leaves the last record only on the first and the third node, and neither has saved the other's position.
func (c *testCluster) crashAfterAppend() (testGroup, [][]byte) {
	g, records := c.createAppliedGroup(1)
	c.nodes[1].stop()
	time.Sleep(time.Second)
	records = append(records, g.appendEntries(1, 2)...)
	c.nodes[2].crashNode()
	c.nodes[0].crashNode()
	return g, records
}

func TestUnreadableLastTransactionLosesNoAcknowledgedRecord(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, records := c.crashAfterAppend()
		leader, lagging, n := c.nodes[0], c.nodes[1], c.nodes[2]
		blocks := n.listLastBlocks(records[1])
		n.faults = faultfs.New(n.baseFS, 1)
		require.NoError(t, n.faults.AddBadBlocks(blocks))
		require.NoError(t, n.tryOpen())
		lagging.start()
		time.Sleep(time.Minute)
		leader.start()
		g.requireRecordsOnAll(0, records...)
	})
}

// Only the leader has the record intact (I13).
func TestAlteredLastTransactionLosesNoAcknowledgedRecord(t *testing.T) {
	slow.SkipIfShort(t)
	for name, damage := range logEndDamages {
		for _, leaderDelay := range []time.Duration{0, time.Minute} {
			t.Run(fmt.Sprint(name, " ", leaderDelay), func(t *testing.T) {
				runDamageTest(t, func(_ *testing.T, c *testCluster) {
					g, records := c.crashAfterAppend()
					leader, lagging, n := c.nodes[0], c.nodes[1], c.nodes[2]
					damage(n, records[1])
					n.start()
					if leaderDelay > 0 {
						time.Sleep(10 * time.Second)
						n.stop()
						n.start()
					}
					lagging.start()
					time.Sleep(leaderDelay)
					leader.start()
					g.requireRecordsOnAll(0, records...)
				})
			})
		}
	}
}

// The error may end, and it may affect every node.
func TestUnreadableLastSegmentFailsTheStartAndKeepsTheStore(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, records := c.createAppliedGroup(3)
		// The tail file holds the summaries of only two transactions.
		for offset := 3; offset < 7; offset++ {
			records = append(records, g.appendEntries(offset, offset+1)...)
			g.requireRecordsOnAll(0, records...)
		}
		n := c.nodes[2]
		n.crashNode()
		n.faults = faultfs.New(n.baseFS, 1)
		n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: "segment-*", Error: faultfs.EIO}}})
		require.ErrorIs(t, n.tryOpen(), syscall.EIO)
		n.start()
		require.False(t, n.directory.GetRecord().MayBeOutdated)
		g.requireRecordsOnAll(0, records...)
	})
}
