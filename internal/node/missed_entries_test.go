package node

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/knownbug"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// takeFreeBytes acts as another program that takes all free space.
func takeFreeBytes(nodes ...*testNode) {
	for _, n := range nodes {
		n.setFaults(faultfs.Faults{FreeBytes: new(int64(0))})
	}
}

// createGroupWithRecord returns a group whose replicas all hold one record.
func (c *testCluster) createGroupWithRecord(sizeBytes int) testGroup {
	g := c.createGroup()
	g.appendRecords(generateData(1, sizeBytes))
	g.requireRecordsOnAll(0, generateData(1, sizeBytes))
	return g
}

func (g testGroup) getStoredNextOffset(n *testNode) uint64 {
	return g.getSummary(n).LastNextOffset
}

// quorumFaults each make a majority need the last node.
var quorumFaults = map[string]func(*testCluster){
	"follower stops": func(c *testCluster) { c.nodes[1].stop() },
	"leader stops":   func(c *testCluster) { c.nodes[0].stop() },
	"link is cut":    func(c *testCluster) { c.network.Partition("node0", "node1") },
}

// FUL-2, FUL-4.
func TestTruncationCommitsWithAFullFollowerThatMissedAnAppend(t *testing.T) {
	t.Parallel()
	for name, injectFault := range quorumFaults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				g, follower := c.createGroupWithRecord(1000), c.nodes[2]
				takeFreeBytes(follower)
				time.Sleep(5 * time.Second)
				g.appendRecords([]byte("record"))
				time.Sleep(10 * time.Second)
				require.EqualValues(t, 1, g.getStoredNextOffset(follower), "the follower used its reserve although no quorum needed it")
				injectFault(c)
				require.NoError(t, g.tryTruncation(1))
				require.EqualValues(t, 1, g.getFirstOffset())
			}, withTinyReserve)
		})
	}
}

func TestFullFollowerStoresMissedRecordsInItsFreeReserve(t *testing.T) {
	t.Parallel()
	sideloaded := [][]byte{generateData(2, api.SideloadThresholdBytes), []byte("inline"), generateData(3, api.SideloadThresholdBytes)}
	for name, test := range map[string]struct {
		level   disk.SpaceLevel
		records [][]byte
	}{
		"side files while writes are refused": {disk.SpaceWritesRefused, sideloaded},
		"side files while exhausted":          {disk.SpaceExhausted, sideloaded},
		"several pieces":                      {disk.SpaceExhausted, repeatRecord(6, 100_000)},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				g, follower := c.createGroupWithRecord(1000), c.nodes[2]
				follower.useCapUpToLevel(test.level)
				g.appendRecords(test.records...)
				time.Sleep(10 * time.Second)
				require.EqualValues(t, 1, g.getStoredNextOffset(follower))
				c.nodes[1].stop()
				g.requireRecords(follower, 1, test.records...)
				require.NoError(t, g.tryTruncation(1))
			}, withSmallMemTables)
		})
	}
}

// Each of these backlogs would fit, and their sum exceeds all ballasts.
func TestGroupsShareTheRoomForMissedEntries(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		current, follower := c.createGroupWithRecord(100_000), c.nodes[2]
		var groups []testGroup
		for range 60 {
			groups = append(groups, c.createGroup())
		}
		takeFreeBytes(follower)
		time.Sleep(5 * time.Second)
		for _, g := range groups {
			g.appendRecords(generateData(1, 10_000))
		}
		c.nodes[1].stop()
		time.Sleep(20 * time.Second)
		require.Zero(t, follower.writer.GetStallDuration(), "a commit waits for space")
		var storedCount uint64
		for _, g := range groups {
			storedCount += g.getStoredNextOffset(follower)
		}
		require.EqualValues(t, 1, storedCount, "the room is a quarter of a start ballast of 64 KiB")
		require.NoError(t, current.tryTruncation(1))
	}, withTinyReserve)
}

// FUL-4.
func TestTruncationCommitsWithAFullFollowerThatMissedMoreThanItsReserve(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		large, small, follower := c.createGroupWithRecord(1000), c.createGroupWithRecord(1000), c.nodes[2]
		takeFreeBytes(follower)
		time.Sleep(5 * time.Second)
		large.appendRecords(repeatRecord(60, 10_000)...)
		small.appendRecords(generateData(1, 10_000))
		c.nodes[1].stop()
		violation := large.tryTruncation(61)
		require.NoError(t, small.tryTruncation(1))
		follower.setFaults(faultfs.Faults{})
		require.NoError(t, large.tryTruncation(61))
		knownbug.ExpectFailure(t, "A full follower that has missed more than its reserve holds cannot complete a majority", violation)
	}, withTinyReserve)
}

func TestRoomForMissedEntriesReturnsWithFreeSpace(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, follower := c.createGroup(), c.nodes[2]
		for offset := range uint64(3) {
			follower.files.GetAccount().AddSideBytes(follower.options.MaxDiskBytes)
			time.Sleep(5 * time.Second)
			g.appendRecords(generateData(1, 10_000))
			c.nodes[1].stop()
			require.NoError(t, g.tryTruncation(offset+1))
			c.nodes[1].start()
			follower.files.GetAccount().AddSideBytes(-follower.options.MaxDiskBytes)
		}
	}, withTinyReserve)
}

func TestLongBacklogLeavesRoomForAShortOne(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, follower := c.createGroup(), c.nodes[2]
		follower.useCapUpToLevel(disk.SpaceExhausted)
		g.appendRecords(repeatRecord(40, 100_000)...)
		c.nodes[1].stop()
		time.Sleep(time.Minute)
		require.Less(t, g.getStoredNextOffset(follower), uint64(40))
		require.True(t, follower.files.GetAccount().HasQuorumReserve(300_000, 0), "less than one piece of three records is left")
	}, withSmallMemTables)
}

// useCapUpToLevel accounts bytes that stand for other groups.
func (n *testNode) useCapUpToLevel(level disk.SpaceLevel) {
	for n.files.GetSpaceLevel() < level {
		n.files.GetAccount().AddSideBytes(64 << 10)
	}
	time.Sleep(time.Second)
}

func TestDeferredCommandsAboveTheReserveStallNoOtherGroup(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		current, fenced, follower := c.createGroupWithRecord(100_000), c.createGroup(), c.nodes[2]
		fenced.spendReserve(follower)
		require.NoError(t, fenced.repeatFence(5000))
		takeFreeBytes(follower)
		c.nodes[1].stop()
		time.Sleep(20 * time.Second)
		require.Zero(t, follower.writer.GetStallDuration(), "a commit waits for space")
		require.NoError(t, current.tryTruncation(1))
	}, withTinyReserve)
}

// FUL-4. These entries are larger than the fences of the test above. The sum of the backlogs exceeds all ballasts.
func TestDeferredCursorMovesStallNoOtherGroup(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	t.Run("each backlog fits", func(t *testing.T) {
		require.True(t, runTruncationsBesideDeferredCursorMoves(t, 120), "the follower stored no backlog")
	})
	if !isRaceBuild { // It would take a minute.
		t.Run("300 moves", func(t *testing.T) { runTruncationsBesideDeferredCursorMoves(t, 300) })
	}
}

// runTruncationsBesideDeferredCursorMoves reports whether the follower stored the backlog of any group while it was full.
func runTruncationsBesideDeferredCursorMoves(t *testing.T, moveCount int) (hasStoredBacklog bool) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		current, groups, follower := c.createGroupWithRecord(100_000), c.createGroups(16), c.nodes[2]
		defer follower.setFaults(faultfs.Faults{})
		for _, g := range groups {
			g.appendRecords(repeatRecord(moveCount, 1)...)
		}
		c.createGroup().spendReserve(follower)
		for _, g := range groups {
			for offset := range uint64(moveCount) {
				g.setCursor(strings.Repeat("c", 100), offset)
				takeFreeBytes(follower)
			}
		}
		time.Sleep(2 * time.Second) // The follower polls its free space.
		c.nodes[1].stop()
		time.Sleep(20 * time.Second)
		require.Zero(t, follower.writer.GetStallDuration(), "a commit waits for space")
		require.NoError(t, current.tryTruncation(1))
		isCaughtUp := func(g testGroup) bool { return g.getSummary(follower).LastIndex == g.getSummary(c.nodes[0]).LastIndex }
		hasStoredBacklog = slices.ContainsFunc(groups, isCaughtUp)
		follower.setFaults(faultfs.Faults{})
		for _, g := range append(groups, current) {
			require.NoError(t, g.tryTruncation(1), "group %d, after space has returned", g.id)
		}
	}, withTinyReserve)
	return hasStoredBacklog
}

// FUL-2, FUL-4.
func TestFullFollowerFetchesSnapshotKeysThatItsQuorumNeeds(t *testing.T) {
	t.Parallel()
	for name, injectFault := range quorumFaults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				g, follower := c.createGroupWithMissedKeys(1200), c.nodes[2]
				account := follower.files.GetAccount()
				follower.reduceQuorumReserveBelow(1 << 20)
				injectFault(c)
				require.NoError(t, g.tryTruncation(1200))
				require.False(t, account.HasQuorumReserve(512<<10, 0), "the keys were not charged")
			}, withSmallMemTables)
		})
	}
}

func TestFullFollowerRefusesSnapshotKeysAboveItsQuorumReserve(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, follower := c.createGroupWithMissedKeys(1200), c.nodes[2]
		follower.files.GetAccount().ChargeQuorumReserve(follower.options.MaxDiskBytes)
		c.nodes[1].stop()
		time.Sleep(20 * time.Second)
		require.Zero(t, g.countStoredKeys(follower))
	}, withSmallMemTables)
}

// createGroupWithMissedKeys exhausts the last node, which then needs a snapshot with keyCount keys.
func (c *testCluster) createGroupWithMissedKeys(keyCount int) testGroup {
	g, follower := c.createGroup(), c.nodes[2]
	follower.useCapUpToLevel(disk.SpaceExhausted)
	follower.files.GetAccount().AddSideBytes(512 << 10)
	g.appendKeys(0, keyCount)
	g.truncateBefore(uint64(keyCount) - 1)
	time.Sleep(10 * time.Second)
	require.Zero(c.t, g.countStoredKeys(follower), "the follower used its reserve although no quorum needed it")
	return g
}

// runWithTwoFullFollowers runs test on groupCount groups of five replicas, whose last two nodes are exhausted.
func runWithTwoFullFollowers(t *testing.T, groupCount int, test func(*testing.T, *testCluster, []testGroup)) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOfSize(t, 5)
		for _, n := range c.nodes {
			n.options.MaxDiskBytes = 2 << 30
		}
		c.startNodes()
		c.joinNodes()
		var groups []testGroup
		for range groupCount {
			groups = append(groups, c.createGroupOn(c.nodes))
		}
		for _, follower := range c.nodes[3:] {
			follower.useCapUpToLevel(disk.SpaceExhausted)
		}
		test(t, c, groups)
	})
}

// FUL-4. The backlog exceeds the leader's window of unacknowledged bytes, so the followers receive no uncommitted entry.
func TestTwoFullFollowersOfFiveCompleteAMajority(t *testing.T) {
	t.Parallel()
	runWithTwoFullFollowers(t, 1, func(t *testing.T, c *testCluster, groups []testGroup) {
		for range 120 {
			groups[0].appendRecords(generateData(1, 100_000))
		}
		c.nodes[1].stop()
		require.NoError(t, groups[0].tryTruncation(119))
	})
}

// FUL-4.
func TestTwoFullFollowersOfFiveShareTheBacklogs(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkTruncationsOnTwoFullFollowers(t))
}

// checkTruncationsOnTwoFullFollowers truncates six groups. The quorum reserve of each follower holds the backlogs of four.
func checkTruncationsOnTwoFullFollowers(t *testing.T) (violation error) {
	runWithTwoFullFollowers(t, 6, func(_ *testing.T, c *testCluster, groups []testGroup) {
		for _, follower := range c.nodes[3:] {
			follower.files.GetAccount().AddSideBytes(follower.options.MaxDiskBytes) // The room is a quarter of a start ballast of 512 KiB.
		}
		for _, g := range groups {
			g.appendRecords([]byte("record"), generateData(1, 25_000))
		}
		time.Sleep(10 * time.Second)
		c.nodes[1].stop()
		time.Sleep(20 * time.Second)
		for _, g := range groups {
			if g.getStoredNextOffset(c.nodes[3])+g.getStoredNextOffset(c.nodes[4]) != 0 {
				violation = fmt.Errorf("a full follower stored the backlog of idle group %d", g.id)
				return
			}
		}
		for _, g := range groups {
			if violation = g.tryTruncation(1); violation != nil {
				return
			}
		}
	})
	return violation
}

func (n *testNode) reduceQuorumReserveBelow(limitBytes int64) {
	for account := n.files.GetAccount(); account.HasQuorumReserve(limitBytes, 0); {
		account.ChargeQuorumReserve(64 << 10)
	}
}

func TestFullFollowerRefusesTheSnapshotKeysOfALargeState(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkSnapshotKeysOfALargeState(t))
}

func checkSnapshotKeysOfALargeState(t *testing.T) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, withSmallMemTables)
		c.startNodes()
		c.joinNodes()
		g, follower := c.createGroup(), c.nodes[2]
		g.appendRecords([]byte("record"))
		follower.useCapUpToLevel(disk.SpaceExhausted)
		follower.files.GetAccount().AddSideBytes(512 << 10)
		g.appendKeys(0, 1200)
		for index := range 200 {
			g.setCursor(fmt.Sprint(strings.Repeat("c", 100), index), 1200)
		}
		g.truncateBefore(1199)
		time.Sleep(10 * time.Second)
		if keyCount := g.countStoredKeys(follower); keyCount != 0 {
			violation = fmt.Errorf("the follower stored %d keys although no quorum needed it", keyCount)
		}
		c.nodes[1].stop()
		require.NoError(t, g.tryTruncation(1200))
	})
	return violation
}

func TestFullFollowerResumesAnInterruptedFetchOfSnapshotKeys(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, follower := c.createGroupWithMissedKeys(1200), c.nodes[2]
		account := follower.files.GetAccount()
		follower.reduceQuorumReserveBelow(1 << 20)
		c.network.SetDelay(20 * time.Millisecond)
		c.nodes[1].stop()
		for deadline := time.Now().Add(time.Minute); account.HasQuorumReserve(512<<10, 0); time.Sleep(time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "the fetch does not start")
		}
		c.nodes[0].restart()
		time.Sleep(20 * time.Second)
		require.NoError(t, g.tryTruncation(1200))
	}, withSmallMemTables)
}

// The snapshot's state is ahead of its base, so its fetch brings the keys of the 500 retained entries too. The quorum
// room holds all 1,600 keys once, and not those 500 twice. No flush of the default memtable enlarges it meanwhile.
func TestFullFollowerIsNotChargedAgainForTheKeysOfItsSnapshot(t *testing.T) {
	t.Parallel()
	const truncatedCount, retainedCount = 1100, 500
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, follower := c.createGroupWithMissedKeys(truncatedCount), c.nodes[2]
		g.appendKeys(truncatedCount, retainedCount)
		follower.reduceQuorumReserveBelow(1 << 20)
		c.nodes[1].stop()
		require.NoError(t, g.tryTruncation(truncatedCount+retainedCount))
		require.EqualValues(t, truncatedCount+retainedCount, g.countStoredKeys(follower))
	}, func(n *testNode) { n.options.MaxDiskBytes = 2 << 30 })
}

// FUL-2, FUL-4.
func TestTwoFullFollowersOfFiveCatchUpAfterEachFault(t *testing.T) {
	t.Parallel()
	for name, injectFault := range quorumFaults {
		t.Run(name, func(t *testing.T) {
			runWithTwoFullFollowers(t, 2, func(t *testing.T, c *testCluster, groups []testGroup) {
				keyed, large := groups[0], groups[1]
				keyed.appendKeys(0, 1200)
				keyed.truncateBefore(1199)
				for range 10 {
					large.appendRecords(generateData(1, 100_000))
				}
				time.Sleep(10 * time.Second)
				injectFault(c)
				require.NoError(t, keyed.tryTruncation(1200))
				require.NoError(t, large.tryTruncation(1))
			})
		})
	}
}
