package node

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
)

const (
	// reclaimTimeout is how long after a truncation the dropped bytes may stay on the disk.
	reclaimTimeout    = 30 * time.Second
	mediumRecordBytes = 128 << 10
)

// runOnSmallDisks passes test the first node of a cluster.
func runOnSmallDisks(t *testing.T, maxDiskBytes int64, test func(*testing.T, *testNode)) {
	skipLargeDataInRaceBuild(t)
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		test(t, c.nodes[0])
		c.requireCleanStop()
	}, func(n *testNode) { n.options.MaxDiskBytes = maxDiskBytes })
}

func (c *testCluster) createGroups(count int) (groups []testGroup) {
	for range count {
		groups = append(groups, c.createGroup())
	}
	return groups
}

// appendSmallRecords writes 20 records a second, so that the node is never idle.
func (g testGroup) appendSmallRecords(duration time.Duration) {
	for range duration / pollInterval {
		g.appendRecords([]byte("small"))
		time.Sleep(pollInterval)
	}
}

// The records of all groups are interleaved, so that no file holds only dropped ones.
func TestTruncatedBytesAreFreedUnderLightTraffic(t *testing.T) {
	slow.SkipIfShort(t)
	// The bound of 256 MiB shrinks with a disk below 2 GiB.
	const maxDiskBytes, maxUnreclaimedBytes = 256 << 20, 32 << 20
	runOnSmallDisks(t, maxDiskBytes, func(t *testing.T, n *testNode) {
		const groupCount, recordCount = 16, 30
		groups, data := n.cluster.createGroups(groupCount), generateData(1, mediumRecordBytes)
		for range recordCount {
			for _, g := range groups {
				g.appendRecords(data)
			}
		}
		for _, g := range groups[1:] {
			g.truncateBefore(recordCount)
		}
		groups[0].appendSmallRecords(reclaimTimeout)
		require.LessOrEqual(t, n.measureMainStoreFiles("*"), int64(recordCount*mediumRecordBytes+maxUnreclaimedBytes))
		groups[0].requireRecords(n, 0, data, data)
	})
}

func TestTruncatedBytesAreFreedAfterARestart(t *testing.T) {
	slow.SkipIfShort(t)
	const maxDiskBytes = 96 << 20
	runOnSmallDisks(t, maxDiskBytes, func(t *testing.T, n *testNode) {
		const recordCount = 120
		groups, data := n.cluster.createGroups(3), generateData(1, mediumRecordBytes)
		for range recordCount {
			groups[1].appendRecords(data)
			groups[2].appendRecords(data)
		}
		groups[1].truncateBefore(recordCount)
		groups[2].truncateBefore(recordCount)
		n.restart()
		groups[0].appendSmallRecords(reclaimTimeout)
		require.Less(t, n.measureMainStoreFiles("*"), int64(maxDiskBytes/4))
	})
}

// Twice the disk's size passes through logs that keep almost half of it.
func TestTruncatedBytesDoNotFillTheDisk(t *testing.T) {
	slow.SkipIfShort(t)
	const maxDiskBytes = 48 << 20
	runOnSmallDisks(t, maxDiskBytes, func(t *testing.T, n *testNode) {
		groups, data := n.cluster.createGroups(9), generateData(1, mediumRecordBytes)
		keptBytes := uint64(maxDiskBytes / 18)
		for _, g := range groups[1:] {
			g.setRetention(&api.Retention{MaxBytes: keptBytes, DropOldest: true})
		}
		for range 2 * maxDiskBytes / (8 * mediumRecordBytes) {
			for _, g := range groups[1:] {
				g.appendRecords(data)
			}
			groups[0].appendRecords([]byte("small"))
			time.Sleep(time.Second)
			require.Equal(t, disk.SpaceOK, n.files.GetSpaceLevel())
			require.Less(t, n.measureMainStoreFiles("*"), int64(maxDiskBytes*3/4))
		}
		payload := generateData(2, payloadBytes)
		groups[0].requireRecordsOnAll(groups[0].appendWithOptions(payload, nil).Offset, payload)
	})
}

// Cursors are saved in checkpoints, which every truncation overwrites. Keys outlive their records.
func TestOverwrittenAndDeletedRowsAreFreed(t *testing.T) {
	slow.SkipIfShort(t)
	const maxDiskBytes = 48 << 20
	runOnSmallDisks(t, maxDiskBytes, func(t *testing.T, n *testNode) {
		groups := n.cluster.createGroups(2)
		for cursor := range byte(200) {
			groups[1].setCursor(fmt.Sprintf("%x", generateData(cursor, 60)), 0)
		}
		for offset := range uint64(1500) {
			groups[1].appendWithOptions(bytes.Repeat([]byte{1}, 8), &api.AppendOptions{IdempotencyKey: fmt.Sprint(offset)})
			groups[1].executeCommand(&api.CommandRequest{Command: &api.CommandRequest_Truncate{Truncate: &api.Truncate{BeforeOffset: offset + 1, Force: true}}})
			time.Sleep(5 * time.Millisecond)
			require.Less(t, n.measureMainStoreFiles("*"), int64(maxDiskBytes/2))
		}
		groups[0].appendSmallRecords(reclaimTimeout)
		require.Less(t, n.measureMainStoreFiles("*"), int64(maxDiskBytes/4))
	})
}

func TestInputOfAFinishedCompactionIsNotUsedSpace(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[0]
		g.appendKeys(0, snapshotKeyCount)
		n.compactMainStore()
		n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationRemove}, PathPattern: "*.sst", Stall: true}}})
		for round := range 8 {
			g.appendKeys(snapshotKeyCount+round, 1)
			n.compactMainStore()
		}
		obsoleteBytes := n.measureMainStoreFiles("*.sst") - n.store.GetTableBytes()
		require.Less(t, n.store.GetDiskUsageBytes(), n.measureMainStoreFiles("*")-obsoleteBytes/2)
	})
}
