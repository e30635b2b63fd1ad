package node

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/knownbug"
	"github.com/milvale/sidelog/internal/testing/slow"
)

const inlineRecordBytes = 128 << 10

// fillWAL appends inline records while no flush can succeed, so that all stay in the WALs.
func (g testGroup) fillWAL(recordCount int) (records [][]byte) {
	for _, n := range g.nodes {
		n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationCreate}, PathPattern: "*.sst", Error: faultfs.EIO}}})
	}
	// A follower that lags would commit large batches, which take whole memtables and stall it early.
	status, err := g.getStatus(g.getLeader(), api.Consistency_CONSISTENCY_FOLLOWER)
	require.NoError(g.t, err)
	for seed := range recordCount {
		records = append(records, generateData(byte(seed), inlineRecordBytes))
		g.appendRecords(records[seed])
		g.requireRecordsOnAll(status.NextOffset+uint64(seed), records[seed])
	}
	return records
}

// crashNode leaves a crash image without a ballast.
func (n *testNode) crashNode() {
	require.NoError(n.cluster.t, n.faults.PowerLoss())
	_ = n.Close() // It has lost power.
	n.stop()
	require.NoError(n.cluster.t, n.baseFS.RemoveAll(n.options.Directory+"/ballast"))
}

// openInTime fails the test if the start hangs, and then calls freeSpace to end it.
func (n *testNode) openInTime(freeSpace func()) {
	timer := time.AfterFunc(waitTimeout, freeSpace)
	n.open()
	require.True(n.cluster.t, timer.Stop(), "%s did not start on a full disk", n.options.Address)
}

func (n *testNode) startWithFreeBytes(freeBytes int64) {
	n.faults = faultfs.New(n.baseFS, 1)
	n.setFaults(faultfs.Faults{FreeBytes: &freeBytes})
	n.openInTime(func() { n.setFaults(faultfs.Faults{}) })
}

// measureWALBytes includes the segments of commits.
func (n *testNode) measureWALBytes() int64 { return n.measureMainStoreFiles("*.log") }

func (n *testNode) measureSegmentBytes() int64 {
	return n.measureMainStoreFiles(disk.SegmentPrefix + "*")
}

func (n *testNode) measureEntryFileBytes() int64 {
	return n.store.GetTableBytes() + n.measureSegmentBytes()
}

func (n *testNode) measureMainStoreFiles(pattern string) (sizeBytes int64) {
	names, err := n.baseFS.List(n.options.Directory + "/db")
	require.NoError(n.cluster.t, err)
	for _, name := range names {
		isMatch, _ := path.Match(pattern, name)
		if info, err := n.baseFS.Stat(n.options.Directory + "/db/" + name); err == nil && isMatch {
			sizeBytes += info.Size()
		}
	}
	return sizeBytes
}

// compactMainStore moves every entry out of the files that a commit writes.
func (n *testNode) compactMainStore() {
	require.NoError(n.cluster.t, n.store.CompactSegments(n.cluster.t.Context()))
	require.NoError(n.cluster.t, n.store.Compact(n.cluster.t.Context()))
}

// withSmallMemTables gives memtables of 2 MiB. The flush backlog of 4 of them stalls the writes.
func withSmallMemTables(n *testNode) { n.options.MaxDiskBytes = 128 << 20 }

func TestStartAndTruncateWithLargestWALAtEachFreeSpace(t *testing.T) {
	slow.SkipIfShort(t)
	skipLargeDataInRaceBuild(t)
	const recordCount = 50
	for _, freeBytes := range []int64{0, 1 << 20, 6 << 20, 16 << 20} {
		runCluster(t, func(t *testing.T, c *testCluster) {
			g := c.createGroup()
			records := g.fillWAL(recordCount)
			g.appendRecords([]byte("last"))
			g.requireRecordsOnAll(recordCount, []byte("last"))
			for _, n := range c.nodes {
				n.crashNode()
				require.Greater(t, n.measureWALBytes(), int64(recordCount*inlineRecordBytes))
			}
			for _, n := range c.nodes {
				n.startWithFreeBytes(freeBytes)
			}
			g.requireRecordsOnAll(0, records...)
			g.truncateBefore(recordCount)
			for _, n := range c.nodes {
				waitUntil(t, "the WALs are removed", func() bool { return n.measureWALBytes() < 2<<20 })
			}
			c.requireCleanStop()
			c.startNodes()
			g.requireRecordsOnAll(recordCount, []byte("last"))
			require.Equal(t, uint64(recordCount), g.getFirstOffset())
		}, withSmallMemTables)
	}
}

// The node takes records, rotates WALs and compacts in memory, and then moves its tables to the disk.
func TestPowerLossAtEveryOperationOfAStartOnAFullDisk(t *testing.T) {
	slow.SkipIfShort(t)
	skipLargeDataInRaceBuild(t)
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		storeID := n.StoreID()
		g.appendRecords([]byte("in a table"))
		n.compactMainStore()
		records := append([][]byte{[]byte("in a table")}, g.fillWAL(4)...)
		g.requireRecordsOnAll(0, records...)
		n.crashNode()
		logs, err := wal.Scan(wal.Dir{FS: n.baseFS, Dirname: n.options.Directory + "/db"})
		require.NoError(t, err)
		hasReplayedWAL := func() bool {
			_, err := n.baseFS.Stat(fmt.Sprintf("%s/db/%s.log", n.options.Directory, logs[len(logs)-1].Num))
			return err == nil
		}

		type crash struct {
			image       vfs.FS
			recordCount int
		}
		var mutex sync.Mutex
		var crashes []crash
		savedCount := len(records)
		n.faults = faultfs.New(n.baseFS, 1)
		// Tables without entries are small enough for the start ballast.
		keepTablesInMemory := []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationCreate}, PathPattern: "*.dbtmp", Error: faultfs.EIO}}
		n.setFaults(faultfs.Faults{FreeBytes: new(int64(0)), Rules: keepTablesInMemory})
		n.faults.SetObserver(func(event faultfs.Event) {
			mutex.Lock()
			defer mutex.Unlock()
			if event.Operation != faultfs.OperationWrite && strings.Contains(event.Path, "/db") {
				crashes = append(crashes, crash{n.takeCrashImage(uint64(len(crashes))), savedCount})
			}
		})
		n.openInTime(func() { n.setFaults(faultfs.Faults{}) })
		// This rule keeps the tables in memory while there is room for records.
		n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationRename}, PathPattern: "*.dbtmp", Error: faultfs.EIO, SkipCount: 1}}})
		time.Sleep(1500 * time.Millisecond)
		n.setFaults(faultfs.Faults{Rules: keepTablesInMemory})
		c.nodes[1].stop()
		c.nodes[0].setFaults(faultfs.Faults{})
		appendAndCompact := func() {
			records = append(records, generateData(byte(len(records)), 1000))
			g.appendRecords(records[len(records)-1])
			mutex.Lock()
			savedCount++
			mutex.Unlock()
			n.compactMainStore()
		}
		for range 3 {
			appendAndCompact()
		}
		require.Greater(t, n.measureWALBytes()+n.measureSegmentBytes(), int64(4*inlineRecordBytes))
		require.True(t, hasReplayedWAL())
		n.setFaults(faultfs.Faults{})
		waitUntil(t, "the WALs are removed", func() bool {
			return n.measureWALBytes() < 4*inlineRecordBytes && !hasReplayedWAL()
		})
		appendAndCompact()
		n.faults.SetObserver(nil)
		c.stopNodes()

		for _, crash := range slices.Concat(crashes, []crash{{n.baseFS, len(records)}}) {
			n.baseFS = crash.image
			n.start()
			require.Equal(t, storeID, n.StoreID())
			summary, err := n.GetReplica(t.Context(), g.id)
			require.NoError(t, err)
			require.GreaterOrEqual(t, summary.LastNextOffset, uint64(crash.recordCount))
			n.stop()
			report, err := Fsck(n.baseFS, n.options.Directory)
			require.NoError(t, err)
			require.Empty(t, report.Errors)
		}
	})
}

func TestPowerLossBetweenShorteningAndUnlinkOfATable(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		storeID, records := n.StoreID(), g.fillWAL(40)
		n.setFaults(faultfs.Faults{})
		g.requireRecords(n, 0, records...)
		n.compactMainStore()

		var mutex sync.Mutex
		var images []vfs.FS
		isShortened := map[string]bool{}
		n.faults.SetObserver(func(event faultfs.Event) {
			mutex.Lock()
			defer mutex.Unlock()
			if event.Operation == faultfs.OperationTruncate {
				isShortened[event.Path] = true
			} else if event.Operation == faultfs.OperationRemove && isShortened[event.Path] {
				for seed := range uint64(4) {
					images = append(images, n.takeCrashImage(seed))
				}
			}
		})
		g.truncateBefore(1)
		waitUntil(t, "a shortened table is about to be unlinked", func() bool {
			n.compactMainStore()
			mutex.Lock()
			defer mutex.Unlock()
			return len(images) > 0
		})
		n.faults.SetObserver(nil)
		c.stopNodes()
		for _, n.baseFS = range images {
			n.start()
			require.Equal(t, storeID, n.StoreID())
			g.requireRecords(n, 1, records[1:]...)
			c.requireCleanStop()
		}
	})
}

// Each skipCount fails the copy of another file, and one of them that of the MANIFEST's marker.
func TestFailedCopyOfTablesInMemoryIsRepeated(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		for skipCount := range 8 {
			n.crashNode()
			n.faults = faultfs.New(n.baseFS, 1)
			rule := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationCreate}, PathPattern: "*.dbtmp", Error: faultfs.ENOSPC}
			n.setFaults(faultfs.Faults{FreeBytes: new(int64(0)), Rules: []faultfs.Rule{rule}})
			n.openInTime(func() { n.setFaults(faultfs.Faults{}) })
			rule.SkipCount, rule.Count = skipCount, 1
			n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{rule}})
			time.Sleep(3 * time.Second)
			g.appendRecords([]byte("record"))
			g.requireRecordsOnAll(uint64(skipCount), []byte("record"))
		}
	}, withSmallMemTables)
}

// Commits can use the start ballast only while the tables are in memory.
func TestStartOnANearlyFullDiskKeepsAReserveForCommits(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.createGroup()
		n := c.nodes[2]
		time.Sleep(2 * time.Second) // The node creates its ballasts.
		n.crashNode()
		logs, err := wal.Scan(wal.Dir{FS: n.baseFS, Dirname: n.options.Directory + "/db"})
		require.NoError(t, err)
		hasFile := func(name string) bool {
			info, err := n.baseFS.Stat(n.options.Directory + "/" + name)
			return err == nil && info.Size() > 0
		}
		replayedWAL := fmt.Sprintf("db/%s.log", logs[len(logs)-1].Num)
		n.startWithFreeBytes(128 << 10)
		time.Sleep(2 * time.Second)
		require.True(t, hasFile(replayedWAL), "the tables moved to a disk without room for the ballast")
		n.setFaults(faultfs.Faults{})
		waitUntil(t, "the tables and the ballast are on the disk", func() bool { return !hasFile(replayedWAL) && hasFile("ballast") })
	}, withSmallMemTables)
}

func TestRewriteAfterAStartOnAFullDiskLeavesTheStartBallast(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.createGroup()
		n := c.nodes[2]
		time.Sleep(2 * time.Second) // The node creates its ballasts.
		n.crashNode()
		n.startWithFreeBytes(0)
		defer n.setFaults(faultfs.Faults{})
		hasStartBallast := func() bool {
			info, err := n.baseFS.Stat(n.options.Directory + "/ballast.start")
			return err == nil && info.Size() > 0
		}
		require.True(t, hasStartBallast())
		// These bytes stand for the rewrites whose freed space another program has taken.
		survivors, err := n.files.MainStoreFS().Create(n.options.Directory+"/db/"+disk.SegmentPrefix+"99999999.data", disk.SurvivorCategory)
		require.NoError(t, err)
		defer survivors.Close()
		for err == nil {
			_, err = survivors.Write(make([]byte, 64<<10))
		}
		require.True(t, disk.IsFull(err), "error: %v", err)
		require.True(t, hasStartBallast(), "rewrites have spent all of ballast.start")
	}, withSmallMemTables)
}

func TestCommitsLeaveAReserveToTheNextStart(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.createGroup()
		n := c.nodes[2]
		time.Sleep(2 * time.Second) // The node creates its ballasts.
		for index := range 3 {
			n.crashNode()
			n.startWithFreeBytes(0)
			// These bytes stand for commits.
			file, err := n.files.MainStoreFS().Create(fmt.Sprint(n.options.Directory, "/commits", index), disk.SlotCategory)
			require.NoError(t, err)
			n.files.StopWaitingForSpace()
			for err == nil {
				_, err = file.Write(make([]byte, 16))
			}
			require.True(t, disk.IsFull(err), "error: %v", err)
			require.NoError(t, file.Close())
		}
		n.crashNode()
		n.startWithFreeBytes(0)
		n.setFaults(faultfs.Faults{})
	}, withSmallMemTables)
}

// restartWithoutAnySpace returns the error of that start. The rule stands for another program that takes the blocks which the start has freed.
func (n *testNode) restartWithoutAnySpace() error {
	t, config := n.cluster.t, n.config
	n.crashNode()
	for _, name := range []string{"start", "rewrite", "compaction"} {
		require.NoError(t, n.baseFS.RemoveAll(n.options.Directory+"/ballast."+name))
	}
	faults := faultfs.New(n.baseFS, 1)
	rule := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationCreate}, PathPattern: disk.SegmentPrefix + "*", Error: faultfs.ENOSPC}
	require.NoError(t, faults.SetFaults(faultfs.Faults{FreeBytes: new(int64(0)), Rules: []faultfs.Rule{rule}}))
	defer time.AfterFunc(waitTimeout, func() { _ = faults.SetFaults(faultfs.Faults{}) }).Stop()
	config.FS = faults
	started, err := Open(config)
	if err == nil {
		require.NoError(t, started.Close())
	}
	return err
}

// FUL-6.
func TestStartAfterAllBallastsAreSpent(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.createGroup()
		knownbug.ExpectFailure(t, "A node cannot start on a full disk once its ballast files are spent", c.nodes[2].restartWithoutAnySpace())
	}, withSmallMemTables)
}

// A crash during a rewrite leaves ballast.rewrite as a segment that no row locates. On XFS, Pebble needs its blocks to create a WAL.
func TestStartReclaimsABorrowedBallast(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const borrowedName = "db/" + disk.SegmentPrefix + "00000099.data"
		g, n := c.createGroupWithRecord(100_000), c.nodes[2]
		storeID := n.StoreID()
		time.Sleep(2 * time.Second) // The node creates its ballasts.
		n.crashNode()
		require.NoError(t, n.baseFS.Rename(n.options.Directory+"/ballast.rewrite", n.options.Directory+"/"+borrowedName))
		var earlyWALCount atomic.Int32
		n.faults = faultfs.New(n.baseFS, 1)
		n.faults.SetObserver(func(event faultfs.Event) {
			if _, err := n.baseFS.Stat(n.options.Directory + "/" + borrowedName); err == nil && event.Operation == faultfs.OperationCreate && path.Ext(event.Path) == ".log" {
				earlyWALCount.Add(1)
			}
		})
		takeFreeBytes(n)
		n.openInTime(func() { n.setFaults(faultfs.Faults{}) })
		require.Zero(t, earlyWALCount.Load(), "a WAL was created before the ballast was reclaimed")
		require.Equal(t, storeID, n.StoreID())
		g.requireRecords(n, 0, generateData(1, 100_000))
	}, withSmallMemTables)
}

func TestStartWithoutAnySpaceFailsAndKeepsTheStore(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, n := c.createGroup(), c.nodes[2]
		g.appendRecords([]byte("record"))
		g.requireRecordsOnAll(0, []byte("record"))
		storeID := n.StoreID()
		require.ErrorContains(t, n.restartWithoutAnySpace(), "free some space")
		n.start()
		require.Equal(t, storeID, n.StoreID())
		g.requireRecords(n, 0, []byte("record"))
	}, withSmallMemTables)
}
