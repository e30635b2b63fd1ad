package logstore

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// runOnSegments runs test on virtual time, with groups 2 and 3 and segments of 1 MiB.
func runOnSegments(t *testing.T, test func(*testing.T, *testNode)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newTestNode(t, vfs.NewMem(), 1)
		n.runScript("open\ncreate g2\ncreate g3\ncommit")
		defer n.close()
		// A commit that waits for space must end before the store closes.
		defer func() { require.NoError(t, n.fs.SetFaults(faultfs.Faults{})); time.Sleep(time.Second) }()
		test(t, n)
	})
}

func (n *testNode) appendRecord(groupID uint64, sizeBytes int) {
	n.runCommand(fmt.Sprintf("append g%d index=%d term=2 %d", groupID, n.models[groupID].getLastIndex()+1, sizeBytes))
}

func (n *testNode) truncateAll(groupID uint64) {
	model := n.models[groupID]
	n.runCommand(fmt.Sprintf("truncate g%d before=%d", groupID, model.getNextOffset(model.getLastIndex())))
}

// appendInterleaved commits 100 kB to group 2 and keptBytes to group 3, commitCount times.
func (n *testNode) appendInterleaved(commitCount, keptBytes int) {
	for range commitCount {
		n.appendRecord(2, 100_000)
		n.appendRecord(3, keptBytes)
		n.runCommand("commit")
	}
}

// fillDisk leaves freeBytes and no ballast, as if another program had taken the ballast's space too.
func (n *testNode) fillDisk(freeBytes int64) {
	_ = n.fs.Remove(dataDirectory + "/ballast")
	require.NoError(n.t, n.fs.SetFaults(faultfs.Faults{FreeBytes: &freeBytes}))
}

func (n *testNode) countFiles(suffix string) (count int) {
	names, err := n.fs.List(dataDirectory + "/" + DirectoryName)
	require.NoError(n.t, err)
	for _, name := range names {
		if strings.HasPrefix(name, disk.SegmentPrefix) && strings.HasSuffix(name, suffix) {
			count++
		}
	}
	return count
}

// The truncation is durable, so its space must come back although the next commit waits for space.
func TestTruncationUnblocksACommitOnAFullDisk(t *testing.T) {
	runOnSegments(t, func(t *testing.T, n *testNode) {
		n.appendInterleaved(35, 1)
		n.truncateAll(2)
		n.truncateAll(3)
		n.runCommand("commit")
		n.fillDisk(0)
		n.writer = NewWriter(n.store)
		n.appendRecord(2, 900_000)
		time.Sleep(30 * time.Second)
		require.Zero(t, n.writer.GetQueuedBytes(), "the commit still waits for space")
		n.runCommand("commit")
		n.requireConsistent()
	})
}

func TestRewriteThatDoesNotFitReturnsItsSpace(t *testing.T) {
	runOnSegments(t, func(t *testing.T, n *testNode) {
		n.appendInterleaved(20, 10_000)
		n.truncateAll(2)
		n.runScript("commit\ncheckpoint")
		n.fillDisk(50_000)
		require.Error(t, n.store.CompactSegments(t.Context()))
		require.Zero(t, n.countFiles(".data"), "the incomplete copy holds the last free blocks")
		require.NoError(t, n.fs.SetFaults(faultfs.Faults{}))
		n.runCommand("compact")
		n.requireConsistent()
	})
}

// A recount keeps its view while it reads side files, which can take minutes.
func TestOpenViewKeepsOnlyTheSegmentsThatItCanReach(t *testing.T) {
	runOnSegments(t, func(t *testing.T, n *testNode) {
		n.appendInterleaved(5, 10)
		expectedCount := len(n.models[2].entries)
		view, err := n.store.segments.OpenView(2, 0)
		require.NoError(t, err)
		defer view.Close()
		for range 20 {
			n.appendInterleaved(10, 10)
			n.truncateAll(2)
			n.truncateAll(3)
			n.runScript("commit\ncheckpoint")
		}
		require.Less(t, n.countFiles(".log"), 10)
		visitedCount := 0
		require.NoError(t, view.Visit(0, 1000, func(uint64, []byte) (bool, error) { visitedCount++; return true, nil }))
		require.Equal(t, expectedCount, visitedCount)
	})
}

// Checkpoints bound the index in memory and the replay, so they cannot wait for all removals (I8).
func TestSlowRemovalsDoNotStopCheckpoints(t *testing.T) {
	runOnSegments(t, func(t *testing.T, n *testNode) {
		n.appendInterleaved(400, 1)
		n.truncateAll(2)
		n.truncateAll(3)
		n.runCommand("commit")
		rule := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRemove}, PathPattern: disk.SegmentPrefix + "*", Delay: time.Second}
		require.NoError(t, n.fs.SetFaults(faultfs.Faults{Rules: []faultfs.Rule{rule}}))
		time.Sleep(10 * time.Second)
		firstIndex := n.models[2].getLastIndex() + 1
		n.appendInterleaved(50, 1)
		time.Sleep(10 * time.Second)
		view, err := n.store.segments.OpenView(2, firstIndex)
		require.NoError(t, err)
		defer view.Close()
		require.True(t, view.IncludesDB(), "no checkpoint has indexed entry %d", firstIndex)
	})
}
