package node

import (
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// I15: the snapshot has more keys than a full store fetches, and its base is beyond the follower's log.
func TestExhaustedFollowerRecoversByATruncationBeyondItsLog(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		const missedKeyCount = 3000
		g, follower := c.createGroup(), c.nodes[2]
		follower.options.MaxDiskBytes = 16 << 20
		follower.restart()
		keyCount, data := 0, generateData(1, mediumRecordBytes)
		for ; follower.files.GetSpaceLevel() != disk.SpaceExhausted; keyCount++ {
			g.appendWithOptions(data, &api.AppendOptions{IdempotencyKey: strconv.Itoa(keyCount)})
			time.Sleep(10 * time.Millisecond)
		}
		g.appendKeys(keyCount, missedKeyCount)
		g.truncateAll()
		g.waitUntilCaughtUp(follower)
		waitUntil(t, "the follower has space", func() bool { return follower.files.GetSpaceLevel() == disk.SpaceOK })
		require.Equal(t, keyCount+missedKeyCount, g.countStoredKeys(follower))
		c.requireCleanStop()
	})
}

// On a full disk the WAL and the MANIFEST of the previous process stay the only durable copies.
func TestFailedSyncThenStartOnAFullDiskThenPowerLoss(t *testing.T) {
	t.Parallel()
	for name, pathPattern := range map[string]string{"WAL": "db/0*.log", "MANIFEST": "MANIFEST-*"} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				g, n := c.createGroup(), c.nodes[2]
				storeID, data := n.StoreID(), generateData(1, inlineRecordBytes)
				g.appendRecords(data)
				g.requireRecordsOnAll(0, data)
				n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationSync}, PathPattern: pathPattern, Error: faultfs.EIO}}})
				g.appendRecords(data)
				time.Sleep(time.Second)
				if name == "MANIFEST" {
					_ = n.store.Compact(n.ctx) // It fails.
				} else {
					_ = n.store.WriteCheckpoint(n.ctx) // It fails.
				}
				require.Error(t, n.Err())
				_ = n.Close() // The node has failed.
				n.stop()

				keepTablesInMemory := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationCreate}, PathPattern: "*.dbtmp", Error: faultfs.EIO}
				n.setFaults(faultfs.Faults{FreeBytes: new(int64(1 << 20)), Rules: []faultfs.Rule{keepTablesInMemory}})
				n.open()
				time.Sleep(time.Second)
				n.crashNode()
				n.start()
				require.Equal(t, storeID, n.StoreID())
				g.requireRecords(n, 0, data, data)
			})
		})
	}
}

// I15: a start applies the entries after the last checkpoint again.
func TestStartWritesNoStoredKeyAgain(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		g.appendKeys(0, 200) // Fewer entries than cause a checkpoint.
		g.waitUntilCaughtUp(n)
		time.Sleep(pollInterval)
		n.stop()
		var writtenBytes atomic.Int64
		n.faults.SetObserver(func(event faultfs.Event) {
			// A transaction without keys is one page.
			if event.Operation == faultfs.OperationWrite && strings.Contains(event.Path, disk.SegmentPrefix) && event.SizeBytes > 8<<10 {
				writtenBytes.Add(event.SizeBytes)
			}
		})
		n.open()
		g.moveLeader(n)
		require.Zero(t, writtenBytes.Load())
		require.EqualValues(t, 200, g.appendKeys(0, 201))
		require.EqualValues(t, 201, g.appendKeys(0, 201))
	})
}
