package node

import (
	"bytes"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
)

func TestFirstImportSurvivesPowerLossOfAllNodes(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(8) {
		runCluster(t, func(t *testing.T, c *testCluster) {
			g, data := c.createGroup(), generateData(1, payloadBytes)
			_, err := c.nodes[0].AppendFrom(t.Context(), &api.UploadHeader{GroupId: g.id}, bytes.NewReader(data))
			require.NoError(t, err)
			// The images are taken in turn, so no message may pass between two of them.
			var images []vfs.FS
			for _, n := range c.nodes {
				c.isolateNode(n)
			}
			for _, n := range c.nodes {
				images = append(images, n.takeCrashImage(seed))
			}
			c.stopNodes()
			c.network.Heal()
			for index, n := range c.nodes {
				n.baseFS = images[index]
			}
			c.startNodes()
			g.requireRecordsOnAll(0, data)
			c.requireCleanStop()
		})
	}
}

func TestTruncationFreesSpaceWithoutFurtherTraffic(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		const inlineCount, inlineBytes = 80, 200 << 10
		g := c.createGroup()
		g.appendRecords(generateData(1, payloadBytes))
		for seed := range byte(inlineCount) {
			g.appendRecords(generateData(seed, inlineBytes))
		}
		for _, n := range c.nodes {
			require.NoError(t, n.store.Compact(t.Context()))
		}
		require.Greater(t, c.nodes[0].measureEntryFileBytes(), int64(inlineCount*inlineBytes))
		g.truncateBefore(1 + inlineCount)
		c.waitForSideFiles(0)
		for _, n := range c.nodes {
			waitUntil(t, "the main store has shrunk", func() bool { return n.measureEntryFileBytes() < 1<<20 })
		}
	})
}

func measureHeapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle empties sync.Pool.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestStalledFollowerCostsBoundedMemory(t *testing.T) {
	slow.SkipIfShort(t)
	runCluster(t, func(t *testing.T, c *testCluster) {
		const groupCount, warmUpCount, recordCount, recordBytes = 8, 2, 4, 4 << 20
		var groups []testGroup
		for range groupCount {
			groups = append(groups, c.createGroup())
		}
		stalled, records := c.nodes[2], repeatRecord(recordCount, recordBytes)
		stalled.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationWrite}, PathPattern: "side/*", Stall: true}}})
		importAndMeasureHeap := func(records [][]byte) int64 {
			for _, g := range groups {
				g.appendRecords(records...)
			}
			c.network.ResetHost(stalled.options.Address) // Frees the network's own buffers, which have no limit.
			return measureHeapBytes()
		}
		// The warm-up fills the chunk pools.
		initialBytes := importAndMeasureHeap(records[:warmUpCount])
		require.Less(t, importAndMeasureHeap(records[warmUpCount:])-initialBytes, int64(groupCount*(recordCount-warmUpCount)*recordBytes/2))
		require.Zero(t, stalled.GetStatus().SideFileCount)
		stalled.setFaults(faultfs.Faults{})
		for _, g := range groups {
			g.requireRecords(stalled, 0, records...)
		}
	}, withRealDirectory)
}

func TestIsolatedLeaderServesNoStaleRead(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, former := c.createGroup(), c.nodes[0]
		g.appendRecords([]byte("first"))
		c.isolateNode(former)
		pages := make(chan *api.ReadResponse, 2)
		startRead := func() {
			go func() {
				page, _ := former.Read(t.Context(), &api.ReadRequest{GroupId: g.id}) // nil after an error
				pages <- page
			}()
		}
		startRead()
		g.appendRecords([]byte("second"))
		startRead()
		time.Sleep(pollInterval)
		// Healing delivers the heartbeat responses that the partition held back.
		c.network.Heal()
		require.Nil(t, <-pages)
		require.Nil(t, <-pages)
		g.requireRecords(former, 0, []byte("first"), []byte("second"))
	})
}

// fillGroup appends until the disks refuse, and returns the number of records.
func (g testGroup) fillGroup(data []byte) (recordCount uint64) {
	g.t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; {
		require.True(g.t, time.Now().Before(deadline) && recordCount < 1000, "the disks did not fill")
		switch _, err := g.tryAppend(data, nil); api.GetCode(err) {
		case api.Code_CODE_UNSPECIFIED:
			recordCount++
		case api.Code_CODE_DISK_FULL:
			require.Regexp(g.t, "node[0-2]", err.Error())
			return recordCount
		default:
			require.Equal(g.t, api.Outcome_OUTCOME_REFUSED, api.AsError(err).Outcome, "error: %v", err)
			time.Sleep(pollInterval)
		}
	}
}

// checkFullDiskRecovery fills the disks with imports, calls takeRemainingSpace, restarts and truncates.
func checkFullDiskRecovery(t *testing.T, c *testCluster, takeRemainingSpace func(*testNode)) {
	g, data := c.createGroup(), generateData(1, 4<<20)
	recordCount := g.fillGroup(data)
	require.NotZero(t, recordCount)
	g.appendRecords([]byte("small"))
	g.requireRecordsOnAll(recordCount, []byte("small"))
	for _, n := range c.nodes {
		takeRemainingSpace(n)
	}
	c.stopNodes()
	c.startNodes()
	g.requireRecordsOnAll(recordCount-1, data)
	g.setCursor("reader", recordCount)
	g.truncateBefore(recordCount)
	c.waitForSideFiles(0)
	waitUntil(t, "an import is accepted", func() bool { _, err := g.tryAppend(data, nil); return err == nil })
	g.requireRecordsOnAll(recordCount+1, data)
	c.requireCleanStop()
}

func TestRestartAndTruncateAtDiskLimit(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		checkFullDiskRecovery(t, c, func(n *testNode) { n.options.MaxDiskBytes = int64(n.GetStatus().DiskUsedBytes) })
	}, func(n *testNode) { n.options.MaxDiskBytes = 64 << 20 })
}

func TestDiskFilledByAnotherProgram(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, data := c.createGroup(), generateData(1, 4<<20)
		g.appendRecords(data, data, data, data)
		g.requireRecordsOnAll(3, data)
		for _, n := range c.nodes {
			n.setFaults(faultfs.Faults{FreeBytes: new(int64(0))})
			waitUntil(t, "the node refuses writes", func() bool { return n.GetStatus().Space == "exhausted" })
		}
		time.Sleep(time.Second) // The peers learn the level from a ping.
		require.Zero(t, g.fillGroup([]byte("small")))
		g.truncateBefore(4)
		c.waitForSideFiles(0)
		for _, n := range c.nodes {
			n.setFaults(faultfs.Faults{})
		}
		waitUntil(t, "an append is accepted", func() bool { _, err := g.tryAppend([]byte("small"), nil); return err == nil })
		g.requireRecordsOnAll(4, []byte("small"))
	})
}
