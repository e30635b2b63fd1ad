package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// sweepTime exceeds the period in which every replica saves its applied state.
const sweepTime = 11 * time.Second

// runDamageTest is runCluster, and then requires that no node has failed or replaced its store (I13).
func runDamageTest(t *testing.T, test func(*testing.T, *testCluster)) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		test(t, c)
		for _, n := range c.nodes {
			require.NoError(t, n.Err())
			require.Empty(t, n.FormerStoreIDs())
		}
		c.requireCleanStop()
	})
}

// makeRecord returns a record whose bytes occur nowhere else in a store.
func (g testGroup) makeRecord(offset int) []byte {
	return fmt.Appendf(nil, "<record %d of group %d>", offset, g.id)
}

// appendEntries appends the offsets in [first, end) as one entry each.
func (g testGroup) appendEntries(first, end int) (records [][]byte) {
	for offset := first; offset < end; offset++ {
		records = append(records, g.makeRecord(offset))
	}
	g.appendRecords(records...)
	return records
}

// createAppliedGroup returns a group whose replicas have applied its records durably.
func (c *testCluster) createAppliedGroup(recordCount int) (testGroup, [][]byte) {
	g := c.createGroup()
	records := g.appendEntries(0, recordCount)
	time.Sleep(sweepTime)
	return g, records
}

// damageEntries alters the entries that hold records, behind the part of the segment log that a start replays.
func (n *testNode) damageEntries(records ...[]byte) {
	require.NoError(n.cluster.t, n.store.WriteCheckpoint(n.ctx))
	for _, data := range records {
		require.NoError(n.cluster.t, faultfs.FlipBitInMarker(n.baseFS, n.options.Directory+"/db", data))
	}
}

func (g testGroup) getSummary(n *testNode) *pb.ReplicaSummary {
	summary, err := n.GetReplica(g.t.Context(), g.id)
	require.NoError(g.t, err)
	return summary
}

func (g testGroup) countDamagedEntries(n *testNode) uint64 {
	check, err := n.CheckReplica(g.t.Context(), g.id, 0, 0)
	require.NoError(g.t, err)
	return check.DamagedCount
}

func (n *testNode) waitForRepairs(expectedCount uint64) {
	n.cluster.t.Helper()
	waitUntil(n.cluster.t, fmt.Sprintf("%s has repaired %d entries", n.options.Address, expectedCount), func() bool {
		status := n.GetStatus()
		return status.RepairedEntryCount >= expectedCount && status.DamagedEntryCount == 0
	})
}

// requirePages reads expected from firstOffset on, without a retry.
func (g testGroup) requirePages(n *testNode, consistency api.Consistency, firstOffset uint64, expected [][]byte) {
	g.t.Helper()
	var actual [][]byte
	for len(actual) < len(expected) {
		page, err := n.Read(g.t.Context(), &api.ReadRequest{GroupId: g.id, FromOffset: firstOffset + uint64(len(actual)), Consistency: consistency})
		require.NoError(g.t, err)
		require.NotEmpty(g.t, page.Records)
		for _, record := range page.Records {
			actual = append(actual, record.Data)
		}
	}
	require.Equal(g.t, expected, actual)
}

// replaceDisk restarts the node as a new store, and returns the ID of the former one.
func (n *testNode) replaceDisk() (formerID uint64) {
	formerID, version := n.StoreID(), n.GetClusterVersion()
	n.stop()
	n.baseFS = vfs.NewMem()
	n.start()
	n.cluster.joinNodesAtVersion(version)
	return formerID
}

// addLearner makes the group's first membership change.
func (g testGroup) addLearner(n *testNode) {
	_, err := g.getLeader().ChangeMembership(g.t.Context(), g.id, &pb.MembershipChange{StoreId: n.StoreID(), DescriptorIndex: 1})
	require.NoError(g.t, err)
}

func TestDamagedEntriesAreReadFromAnotherReplicaAndRepaired(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, records := c.createAppliedGroup(10)
		c.nodes[0].damageEntries(records[0], records[4], records[5], records[9])
		c.nodes[1].damageEntries(records[4], records[7])
		c.nodes[2].damageEntries(records[5])
		data, err := g.readRecord(c.nodes[2], 5, api.Consistency_CONSISTENCY_FOLLOWER)
		require.NoError(t, err)
		require.Equal(t, records[5], data)
		g.requirePages(c.nodes[0], api.Consistency_CONSISTENCY_LEADER, 0, records)
		g.requirePages(c.nodes[1], api.Consistency_CONSISTENCY_FOLLOWER, 0, records)
		for index, expectedCount := range []uint64{4, 2, 1} {
			c.nodes[index].waitForRepairs(expectedCount)
		}
	})
}

func TestReadDoesNotDependOnTheRepairWrite(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, records := c.createAppliedGroup(3)
		n := c.nodes[0]
		n.damageEntries(records[1])
		n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationCreate}, PathPattern: "*.data", Stall: true}}})
		for range 2 {
			g.requirePages(n, api.Consistency_CONSISTENCY_LEADER, 0, records)
			time.Sleep(time.Second)
		}
		summaries, err := n.ListReplicas(t.Context())
		require.NoError(t, err)
		require.Equal(t, []uint64{1, 1}, []uint64{n.GetStatus().DamagedEntryCount, summaries[0].DamagedFileCount})
		n.setFaults(faultfs.Faults{})
		n.waitForRepairs(1)
	})
}

func TestScrubRepairsUnreadEntry(t *testing.T) {
	runDamageTest(t, func(_ *testing.T, c *testCluster) {
		_, records := c.createAppliedGroup(3)
		c.nodes[1].damageEntries(records[1])
		time.Sleep(mainStoreScrubInterval / 2)
		c.nodes[1].waitForRepairs(1)
	})
}

func TestRebuildFromADamagedLeader(t *testing.T) {
	runDamageTest(t, func(_ *testing.T, c *testCluster) {
		g, records := c.createAppliedGroup(5)
		c.nodes[0].damageEntries(records[1])
		c.nodes[1].damageEntries(records[3])
		g.replaceMember(c.nodes[2].replaceDisk(), c.nodes[2])
		g.requireRecordsOnAll(0, records...)
		c.nodes[1].waitForRepairs(1)
	})
}

func TestUnreadableSegmentOfManyGroupsIsRepaired(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restart=", isRestarted), func(t *testing.T) {
			runDamageTest(t, func(t *testing.T, c *testCluster) {
				const recordCount = 3
				groups, n := c.createGroups(12), c.nodes[0]
				records := map[uint64][][]byte{}
				for _, g := range groups {
					records[g.id] = g.appendEntries(0, recordCount)
				}
				// This group needs several responses.
				records[groups[0].id] = append(records[groups[0].id], groups[0].appendEntries(recordCount, entryResponseBytes/minEntryCostBytes+20)...)
				time.Sleep(sweepTime)
				n.compactMainStore()
				names, err := n.baseFS.List("/data/db")
				require.NoError(t, err)
				var faults faultfs.Faults
				for _, name := range names {
					if strings.HasPrefix(name, disk.SegmentPrefix) && strings.HasSuffix(name, ".data") {
						faults.Rules = append(faults.Rules, faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: name, Error: faultfs.EIO})
					}
				}
				require.NotEmpty(t, faults.Rules)
				if isRestarted {
					n.stop()
				}
				if n.setFaults(faults); isRestarted {
					n.open()
				}
				// One failed read must lead to the repair of all groups.
				groups[1].requireRecords(n, 0, records[groups[1].id][0])
				waitUntil(t, "the segment is freed", func() bool { return n.measureMainStoreFiles(faults.Rules[0].PathPattern) == 0 })
				for _, g := range groups {
					require.Zero(t, g.countDamagedEntries(n))
					g.moveLeader(n)
					g.requirePages(n, api.Consistency_CONSISTENCY_LEADER, 0, records[g.id])
				}
			})
		})
	}
}

func TestAppliedEntryWithoutAnIntactCopyFailsOnlyItsOwnReads(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, records := c.createAppliedGroup(4)
		for _, n := range c.nodes {
			n.damageEntries(records[1], records[3])
		}
		c.stopNodes()
		c.startNodes()
		records = append(records, g.appendEntries(4, 6)...)
		for _, n := range c.nodes {
			g.waitUntilCaughtUp(n)
			for offset, expected := range records {
				if data, err := g.readRecord(n, uint64(offset), api.Consistency_CONSISTENCY_FOLLOWER); offset == 1 || offset == 3 {
					requireCode(t, api.Code_CODE_DAMAGED, err)
					require.Empty(t, data)
				} else {
					require.NoError(t, err)
					require.Equal(t, expected, data)
				}
			}
			require.EqualValues(t, 2, n.GetStatus().DamagedEntryCount)
		}
		g.setRetention(&api.Retention{MaxAgeMs: 1000})
		for _, n := range c.nodes {
			n.waitForRepairs(0)
		}
		require.GreaterOrEqual(t, g.getFirstOffset(), uint64(4))
	})
}

func TestTruncationInsideADamagedEntryStartsItsRepair(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		require.Nil(t, (<-g.startAppend(c.nodes[0], g.makeRecord(0), g.makeRecord(1))).Error)
		g.appendEntries(2, 3)
		c.nodes[0].damageEntries(g.makeRecord(0))
		g.truncateBefore(1)
		g.requireRecordsOnAll(1, g.makeRecord(1), g.makeRecord(2))
		time.Sleep(damagedReadDelay)
		require.EqualValues(t, 1, c.nodes[0].GetStatus().RepairedEntryCount)
	})
}

func TestRebuildWaitsAtAnEntryWithoutAnIntactCopyUntilItIsTruncated(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, records := c.createAppliedGroup(3)
		learner := c.nodes[2]
		learner.replaceDisk()
		for _, n := range c.nodes[:2] {
			n.damageEntries(records[1])
		}
		g.addLearner(learner)
		time.Sleep(30 * time.Second)
		require.EqualValues(t, 1, g.getSummary(learner).NextOffset)
		require.EqualValues(t, 2, c.nodes[0].GetStatus().TransferCount+c.nodes[1].GetStatus().TransferCount, "each voter tries once to supply the entry")
		records = append(records, g.appendEntries(3, 4)...)
		g.truncateBefore(2)
		g.requireRecordsOnAll(2, records[2:]...)
	})
}

var stallRepairWrites = faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationCreate}, PathPattern: "*.data", Stall: true}}}

func TestLeaderWithAnUnrepairedEntryLetsAnotherFillANewMember(t *testing.T) {
	runDamageTest(t, func(_ *testing.T, c *testCluster) {
		g, records := c.createAppliedGroup(3)
		c.nodes[0].damageEntries(records[1])
		c.nodes[0].setFaults(stallRepairWrites)
		g.replaceMember(c.nodes[2].replaceDisk(), c.nodes[2])
		g.requireRecords(c.nodes[2], 0, records...)
		c.nodes[0].setFaults(faultfs.Faults{})
		c.nodes[0].waitForRepairs(1)
	})
}

// The checkpoints of formats 1 and 2 lack the applied position.
func TestReplicaWithoutItsAppliedTotalsAppendsOnlyAfterTheRepair(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		g, records := c.createAppliedGroup(2)
		n := c.nodes[0]
		n.damageEntries(records[1])
		n.stop()
		n.editStoredLogs(func(stored logstore.StoredReplica) {
			stored.Checkpoint.Applied = nil
			stored.Log.SaveCheckpoint(stored.Checkpoint)
		})
		n.faults = faultfs.New(n.baseFS, 1)
		n.setFaults(stallRepairWrites)
		n.open()
		records = append(records, g.appendEntries(2, 3)...)
		time.Sleep(time.Second)
		status := n.GetStatus()
		require.Equal(t, []uint64{1, 0, 1}, []uint64{status.DamagedEntryCount, status.RepairedEntryCount, status.HaltedReplicaCount})
		require.NotZero(t, g.getSummary(n).LeaderStoreId, "the replica refuses the new entry, but follows its leader")
		n.setFaults(faultfs.Faults{})
		n.waitForRepairs(1)
		g.requireRecordsOnAll(0, records...)
	})
}

// editStoredLogs commits the changes of edit to each log of a stopped node.
func (n *testNode) editStoredLogs(edit func(logstore.StoredReplica)) {
	t := n.cluster.t
	files, err := sidestore.Open(sidestore.Config{FS: n.baseFS, Directory: n.options.Directory})
	require.NoError(t, err)
	defer files.Close()
	store, err := logstore.Open(logstore.Config{FS: n.baseFS, Directory: n.options.Directory, Files: files, BootID: identity.NewRandomID(), Logger: n.options.Logger})
	require.NoError(t, err)
	defer store.Close()
	contents, err := store.Recover()
	require.NoError(t, err)
	for _, stored := range contents.Replicas {
		edit(stored)
		require.NoError(t, store.Commit(stored.Log.TakeWrite()))
	}
}

func TestChecksAfterAStoreScanFindDamageAndAgreeWithOthers(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		damaged, records := c.createAppliedGroup(3)
		intact, _ := c.createAppliedGroup(3)
		n := c.nodes[0]
		n.damageEntries(records[1])
		checkReplica, err := n.ScanStore(t.Context())
		require.NoError(t, err)
		check, err := checkReplica(t.Context(), damaged.id, 0, 0)
		require.NoError(t, err)
		require.EqualValues(t, 1, check.DamagedCount)

		summary := intact.getSummary(n)
		check, err = checkReplica(t.Context(), intact.id, summary.FirstIndex, summary.AppliedIndex)
		require.NoError(t, err)
		expected, err := c.nodes[1].CheckReplica(t.Context(), intact.id, summary.FirstIndex, summary.AppliedIndex)
		require.NoError(t, err)
		require.True(t, check.HasLogChecksum && expected.EqualVT(check), "%v differs from %v", check, expected)
		n.waitForRepairs(1)
	})
}
