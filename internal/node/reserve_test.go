package node

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/testing/knownbug"
	"github.com/milvale/sidelog/internal/testing/slow"
)

func withTinyReserve(n *testNode) { n.options.MaxDiskBytes = 4 << 20 }

// repeatFence returns the error of the first of maxCount fences that fails.
func (g testGroup) repeatFence(maxCount int) (err error) {
	for ; err == nil && maxCount > 0; maxCount-- {
		err = g.executeAtLeader(&api.CommandRequest{Command: &api.CommandRequest_Fence{Fence: &api.Fence{}}})
	}
	return err
}

// executeAtLeader follows a change of the leader, as a client does.
func (g testGroup) executeAtLeader(request *api.CommandRequest) error {
	ctx, cancel := context.WithTimeout(g.t.Context(), 30*time.Second)
	defer cancel()
	request.GroupId = g.id
	for index := 0; ; index++ {
		_, err := g.nodes[index%len(g.nodes)].Execute(ctx, request)
		if code := api.GetCode(err); ctx.Err() != nil || (code != api.Code_CODE_UNAVAILABLE && code != api.Code_CODE_NOT_LEADER) {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// I15: fences free nothing, so they must leave the reserve to a truncation.
func TestTruncationCommitsAfterManyFencesAtZeroFreeBytes(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendRecords(generateData(1, 100_000))
		for _, n := range c.nodes {
			n.setFaults(faultfs.Faults{FreeBytes: new(int64(0))})
			defer n.setFaults(faultfs.Faults{})
		}
		fenceErr := g.repeatFence(20_000)
		require.NoError(t, g.executeAtLeader(&api.CommandRequest{Command: &api.CommandRequest_Truncate{Truncate: &api.Truncate{BeforeOffset: 1}}}))
		requireCode(t, api.Code_CODE_DISK_FULL, fenceErr)
	}, withTinyReserve)
}

func TestOnlyCursorMovesThatFreeSpaceUseTheLastReserve(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.setRetention(&api.Retention{TruncateConsumed: true})
		g.appendRecords(repeatRecord(100, 1000)...)
		g.setCursor("slow", 0)
		g.setCursor("fast", 50)
		for _, n := range c.nodes {
			n.setFaults(faultfs.Faults{FreeBytes: new(int64(0))})
			defer n.setFaults(faultfs.Faults{})
		}
		requireCode(t, api.Code_CODE_DISK_FULL, g.repeatFence(20_000))
		time.Sleep(time.Second) // The leadership may be moving to a node that has not learned its peers' space levels yet.
		moveCursor := func(name string, offset uint64) error {
			return g.executeAtLeader(&api.CommandRequest{Command: &api.CommandRequest_SetCursor{SetCursor: &api.SetCursor{Name: name, Offset: offset}}})
		}
		requireCode(t, api.Code_CODE_DISK_FULL, moveCursor("fast", 100))
		requireCode(t, api.Code_CODE_DISK_FULL, moveCursor("new", 100))
		requireCode(t, api.Code_CODE_DISK_FULL, moveCursor("slow", 1))
		require.NoError(t, moveCursor("slow", 40))
		waitUntil(t, "the consumed records are truncated", func() bool { return g.getFirstOffset() == 40 })
		for _, n := range c.nodes {
			n.setFaults(faultfs.Faults{})
		}
		waitUntil(t, "a fence is accepted", func() bool { return g.repeatFence(1) == nil })
	}, withTinyReserve)
}

func TestFullFollowerTruncatesAfterManyFences(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, follower, record := c.createGroup(), c.nodes[2], generateData(1, 100_000)
		g.appendRecords(record)
		g.requireRecordsOnAll(0, record)
		follower.setFaults(faultfs.Faults{FreeBytes: new(int64(0))})
		defer follower.setFaults(faultfs.Faults{})
		require.NoError(t, g.repeatFence(1500))
		require.Zero(t, follower.writer.GetStallDuration(), "a commit waits for space")
		g.truncateBefore(1)
		waitUntil(t, "the follower has truncated", func() bool {
			summary, err := follower.GetReplica(t.Context(), g.id)
			return err == nil && summary.FirstOffset == 1 && follower.writer.GetQueuedBytes() == 0
		})
	}, withTinyReserve)
}

func TestFullFollowerStoresDeferredCommandsOnceTheQuorumNeedsIt(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, follower := c.createGroup(), c.nodes[2]
		g.appendRecords(generateData(1, 1000))
		g.requireRecordsOnAll(0, generateData(1, 1000))
		follower.setFaults(faultfs.Faults{FreeBytes: new(int64(0))})
		defer follower.setFaults(faultfs.Faults{})
		require.NoError(t, g.repeatFence(1500))
		require.Equal(t, disk.SpaceReserveLow, follower.files.GetSpaceLevel())
		c.nodes[1].stop()
		require.NoError(t, g.executeAtLeader(&api.CommandRequest{Command: &api.CommandRequest_Truncate{Truncate: &api.Truncate{BeforeOffset: 1}}}))
	}, withTinyReserve)
}

// Virtual time stands still while the fences commit, so no ping tells the leader of its followers' levels.
func TestFencesBeforeTheNextPingLeaveTheReserveOfANeededFollower(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, follower := c.createGroup(), c.nodes[2]
		g.appendRecords(generateData(1, 100_000))
		c.nodes[1].stop()
		time.Sleep(5 * time.Second)
		defer follower.setFaults(faultfs.Faults{})
		var err error
		for err == nil {
			takeFreeBytes(follower)
			err = g.repeatFence(1)
		}
		requireCode(t, api.Code_CODE_DISK_FULL, err)
		require.NoError(t, g.tryTruncation(1))
		require.Zero(t, follower.writer.GetStallDuration(), "a commit waits for space")
	}, withTinyReserve)
}

// Without the file, each save of the positions is a commit, which takes a block of the reserve.
func TestFirstStartCreatesThePeerPositionFile(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		require.Positive(t, c.nodes[0].measureMainStoreFiles(logstore.PeerPositionFileName))
	})
}

func TestLeaderWithALowReserveHandsOverToAFollowerThatRefusesWrites(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		fillToLevel(disk.SpaceWritesRefused, c.nodes...)
		leader := g.getLeader()
		leader.setFaults(faultfs.Faults{FreeBytes: new(int64(0))})
		defer leader.setFaults(faultfs.Faults{})
		for leader.files.GetSpaceLevel() < disk.SpaceReserveLow {
			require.NoError(t, g.repeatFence(1))
		}
		require.NoError(t, g.repeatFence(10))
	}, withTinyReserve)
}

func TestCursorPassesASideFileOnTheLastReserve(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.setRetention(&api.Retention{TruncateConsumed: true})
		g.appendRecords(generateData(1, api.SideloadThresholdBytes))
		g.appendRecords(repeatRecord(1000, 1)...)
		g.setCursor("reader", 0)
		time.Sleep(time.Second)
		for _, n := range c.nodes {
			n.setFaults(faultfs.Faults{FreeBytes: new(int64(0))})
			defer n.setFaults(faultfs.Faults{})
		}
		requireCode(t, api.Code_CODE_DISK_FULL, g.repeatFence(20_000))
		require.NoError(t, g.executeAtLeader(&api.CommandRequest{Command: &api.CommandRequest_SetCursor{SetCursor: &api.SetCursor{Name: "reader", Offset: 1}}}))
	}, withTinyReserve)
}

func fillToLevel(level disk.SpaceLevel, nodes ...*testNode) {
	for freeBytes := int64(1 << 30); nodes[0].files.GetSpaceLevel() < level; freeBytes = freeBytes * 7 / 8 {
		for _, n := range nodes {
			n.setFaults(faultfs.Faults{FreeBytes: new(freeBytes)})
		}
		time.Sleep(2 * time.Second)
	}
	require.Equal(nodes[0].cluster.t, level, nodes[0].files.GetSpaceLevel())
}

func TestExhaustedMetaLeaderHandsOverToAFollowerThatRefusesWrites(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.nextGroupID = replica.MetaGroupID
		g := c.createGroup()
		fillToLevel(disk.SpaceWritesRefused, c.nodes...)
		fillToLevel(disk.SpaceExhausted, g.getLeader())
		waitUntil(t, "the meta group accepts an append", func() bool {
			_, err := g.tryAppend([]byte("change"), nil)
			return err == nil
		})
	}, withTinyReserve)
}

func (g testGroup) tryTruncation(beforeOffset uint64) error {
	return g.executeAtLeader(&api.CommandRequest{Command: &api.CommandRequest_Truncate{Truncate: &api.Truncate{BeforeOffset: beforeOffset}}})
}

// I7: after a restart, only the saved positions show that a peer was rolled back.
func TestStoreWithALowReserveSavesItsPeersPositions(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, follower, peerID := c.createGroup(), c.nodes[2], c.nodes[0].StoreID()
		follower.setFaults(faultfs.Faults{FreeBytes: new(int64(0))})
		require.NoError(t, g.repeatFence(1500))
		time.Sleep(time.Second)
		require.Equal(t, disk.SpaceReserveLow, follower.files.GetSpaceLevel())
		require.NoError(t, g.repeatFence(1))
		time.Sleep(time.Second)
		expected := follower.store.GetLastSeenPeerPosition(peerID)
		time.Sleep(time.Second)
		follower.crashNode()
		c.stopNodes()
		follower.start()
		require.GreaterOrEqual(t, follower.store.GetLastSeenPeerPosition(peerID).SyncCount, expected.SyncCount)
	}, withTinyReserve)
}

// FUL-4. Each fence changes the positions that the follower has seen from its peers.
func TestSavesOfPeerPositionsLeaveTheReserve(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, follower := c.createGroup(), c.nodes[2]
		g.spendReserve(follower)
		time.Sleep(2 * sweepTime)
		expectedBytes := follower.measureMainStoreFiles("*")
		for range 500 {
			require.NoError(t, g.repeatFence(1))
			time.Sleep(200 * time.Millisecond)
			takeFreeBytes(follower)
		}
		require.LessOrEqual(t, follower.measureMainStoreFiles("*"), expectedBytes)
		require.Zero(t, follower.writer.GetStallDuration(), "a commit waits for space")
	}, withTinyReserve)
}

// FUL-4.
func TestTruncationCommitsAfterManySmallTruncations(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		const smallRecordCount = 5000
		g := c.createGroup()
		for range smallRecordCount / 1000 {
			g.appendRecords(repeatRecord(1000, 1)...)
		}
		g.appendRecords(generateData(1, 100_000))
		for _, n := range c.nodes {
			defer n.setFaults(faultfs.Faults{})
		}
		time.Sleep(2 * time.Second) // The nodes create their ballasts.
		var err error
		for offset := uint64(1); offset < smallRecordCount && err == nil; offset++ {
			takeFreeBytes(c.nodes...)
			err = g.tryTruncation(offset)
		}
		require.NoError(t, g.tryTruncation(smallRecordCount+1))
		require.Error(t, err, "the tiny truncations have not reached the reserve")
	}, withTinyReserve)
}

func TestAppendRightAfterTheTruncationThatFreesAFullCluster(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, record := c.createGroup(), generateData(1, 100_000)
		var err error
		for api.GetCode(err) != api.Code_CODE_DISK_FULL {
			_, err = g.tryAppend(record, nil)
			time.Sleep(time.Second)
		}
		_, status := g.findLeader()
		g.truncateBefore(status.NextOffset)
		_, err = g.tryAppend(record, nil)
		waitUntil(t, "the record is accepted", func() bool { _, err := g.tryAppend(record, nil); return err == nil })
		knownbug.ExpectFailure(t, "Right after a truncation, an append can still get disk_full", err)
	}, withTinyReserve)
}

// FUL-4. A follower learns of a truncation from its entry, from a heartbeat, or from a snapshot.
func TestFullFollowerAppliesSmallTruncations(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, follower := c.createGroup(), c.nodes[2]
		g.appendRecords(repeatRecord(3, 100)...)
		g.waitUntilCaughtUp(follower)
		c.createGroup().spendReserve(follower)
		for _, beforeOffset := range []uint64{1, 2, 5} {
			g.truncateBefore(beforeOffset)
			time.Sleep(10 * time.Second)
			require.Equal(t, disk.SpaceReserveLow, follower.files.GetSpaceLevel())
			require.Equal(t, beforeOffset, g.getSummary(follower).FirstOffset)
			g.appendRecords([]byte("record"))
		}
	}, withTinyReserve)
}

// FUL-4: the records of a full disk may all be in small groups.
func TestSmallTruncationUsesTheLastReserve(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendRecords(repeatRecord(10, 100)...)
		c.createGroup().spendReserve(c.nodes...)
		require.NoError(t, g.tryTruncation(4))
	}, withTinyReserve)
}

// spendReserve fills the disks of nodes, and sends fences until a majority of them has a low reserve.
func (g testGroup) spendReserve(nodes ...*testNode) {
	time.Sleep(2 * time.Second) // The nodes create their files.
	for lowCount := 0; lowCount <= len(nodes)/2; {
		takeFreeBytes(nodes...)
		_ = g.repeatFence(1) // The last one may be refused.
		lowCount = len(slices.DeleteFunc(slices.Clone(nodes), func(n *testNode) bool { return n.files.GetSpaceLevel() < disk.SpaceReserveLow }))
	}
	time.Sleep(time.Second)
}

// Each start of a peer makes the follower save its new boot ID.
func TestRestartsOfAPeerLeaveTheReserve(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		follower := c.nodes[2]
		c.createGroup().spendReserve(follower)
		time.Sleep(20 * time.Second)
		expectedBytes := follower.measureSegmentBytes()
		c.nodes[1].restart()
		time.Sleep(time.Second)
		require.Equal(t, expectedBytes, follower.measureSegmentBytes())
		peerID, bootID := c.nodes[1].StoreID(), c.nodes[1].store.GetSyncPosition().BootID
		follower.crashNode()
		c.stopNodes()
		follower.start()
		require.Equal(t, bootID, follower.store.GetLastSeenPeerPosition(peerID).BootID)
	}, withTinyReserve)
}

// I7: the error may be temporary, and the file may hold the only evidence of a rollback.
func TestStartFailsWhileThePeerPositionsAreUnreadable(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		n, storeID := c.nodes[2], c.nodes[2].StoreID()
		time.Sleep(time.Second)
		n.stop()
		n.setDiskFault(faultfs.OperationRead, logstore.PeerPositionFileName, "EIO")
		require.ErrorContains(t, n.tryOpen(), logstore.PeerPositionFileName)
		n.start()
		require.Equal(t, storeID, n.StoreID())
	})
}

// The reported level keeps leaderships away from such a store, although statfs shows free space.
func TestPeersSeeAStoreOverItsQuotaAsRefusingImports(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, impaired := c.createGroup(), c.nodes[0]
		requireReportedLevel := func(expected disk.SpaceLevel) {
			time.Sleep(5 * time.Second)
			for _, n := range c.nodes {
				require.Equal(t, expected, disk.SpaceLevel(n.transport.GetPeer(impaired.StoreID()).Space), n.options.Address)
			}
		}
		impaired.setDiskFault(faultfs.OperationWrite, "side/*", "ENOSPC")
		require.Error(t, g.tryUpload(impaired))
		requireReportedLevel(disk.SpaceImportsRefused)
		require.Equal(t, disk.SpaceOK, impaired.files.GetSpaceLevel())
		impaired.setFaults(faultfs.Faults{})
		requireReportedLevel(disk.SpaceOK)
	})
}

// restartWithoutPeerPositionFile gives the state of a node that has activated cluster version 4 on a full disk.
func (n *testNode) restartWithoutPeerPositionFile() {
	time.Sleep(2 * time.Second) // The node creates its files.
	n.crashNode()
	require.NoError(n.cluster.t, n.baseFS.Remove(n.options.Directory+"/db/"+logstore.PeerPositionFileName))
	n.startWithFreeBytes(0)
	takeFreeBytes(n)
	n.files.GetAccount().RequestPoll()
}

func TestCreationOfThePeerPositionFileLeavesASmallReserve(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.nodes[2].restartWithoutPeerPositionFile()
		time.Sleep(500 * time.Millisecond)
		require.Zero(t, c.nodes[2].measureMainStoreFiles(logstore.PeerPositionFileName))
	}, withTinyReserve)
}

// FUL-4.
func TestDiskThatFillsBeforeTheReserveFilesExist(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, follower := c.createGroup(), c.nodes[2]
		follower.restartWithoutPeerPositionFile()
		var violation error
		for count := 0; count < 10_000 && violation == nil; count++ {
			require.NoError(t, g.repeatFence(1))
			time.Sleep(200 * time.Millisecond)
			takeFreeBytes(follower)
			if duration := follower.writer.GetStallDuration(); duration > 5*time.Second {
				violation = fmt.Errorf("after %d fences, a commit has waited %s for space", count, duration)
			}
		}
		knownbug.ExpectFailure(t, "A node that is upgraded from format 3 or earlier on a full disk can stop its commits", violation)
	}, withTinyReserve)
}
