package node

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// stageWithMissingFile stages data on leader, and removes the staged file of follower.
func (g testGroup) stageWithMissingFile(leader, follower *testNode, data []byte) (commit func() error) {
	upload := stageUpload(g.t, leader, &api.UploadHeader{GroupId: g.id}, data)
	time.Sleep(time.Second)
	require.Equal(g.t, 1, follower.removeSideFiles(".staged"))
	return func() error {
		defer upload.Close()
		_, err := upload.Commit(g.t.Context(), nil)
		return err
	}
}

func (n *testNode) removeSideFiles(suffix string) (removedCount int) {
	for _, name := range n.listSideFiles() {
		if strings.HasSuffix(name, suffix) {
			require.NoError(n.cluster.t, n.baseFS.Remove(n.getPath("side/"+name)))
			removedCount++
		}
	}
	return removedCount
}

func TestNodeSurvivesARepairBacklogAheadOfAFileMissingAtItsLink(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		const backlogCount = 32
		backlog, g, follower, data := c.createGroup(), c.createGroup(), c.nodes[2], generateData(0, payloadBytes)
		for index := range byte(backlogCount) {
			backlog.appendRecords(generateData(index+1, payloadBytes))
		}
		backlog.waitUntilCaughtUp(follower)
		commit := g.stageWithMissingFile(c.nodes[0], follower, data)
		require.Equal(t, backlogCount, follower.removeSideFiles(".payload"))
		slowReads := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: fmt.Sprintf("side/g%d-*", backlog.id), Delay: 5 * time.Second}
		for _, peer := range c.listOthers(follower) {
			peer.setFaults(faultfs.Faults{Rules: []faultfs.Rule{slowReads}})
		}
		_, err := follower.CheckReplica(t.Context(), backlog.id, 0, 0)
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.NoError(t, commit())
		time.Sleep(35 * time.Second)
		require.NoError(t, follower.Err())
		require.NotEmpty(t, follower.files.ListDamaged(), "the backlog must last 35 s")
		waitUntil(t, "the backlog is repaired", func() bool { return len(follower.files.ListDamaged()) == 0 })
		g.requireRecords(follower, 0, data)
		c.requireCleanStop()
	})
}

func TestNodeSurvivesTheTruncationOfAFileMissingAtItsLink(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, follower := c.createGroup(), c.nodes[2]
		commit := g.stageWithMissingFile(c.nodes[0], follower, generateData(1, payloadBytes))
		// The truncation commits before the follower receives the entry.
		c.network.SetHostDelay(follower.options.Address, 300*time.Millisecond)
		require.NoError(t, commit())
		g.truncateBefore(1)
		time.Sleep(time.Minute)
		require.NoError(t, follower.Err())
		require.Empty(t, follower.files.ListDamaged())
		c.waitForSideFiles(0)
		g.appendRecords([]byte("next"))
		g.requireRecordsOnAll(1, []byte("next"))
		c.requireCleanStop()
	})
}

func TestNodeSurvivesASlowRepairOfAFileMissingAtItsLink(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, follower := c.createGroup(), c.nodes[2]
		data := generateData(1, 20<<20)
		commit := g.stageWithMissingFile(c.nodes[0], follower, data)
		for _, peer := range c.listOthers(follower) {
			c.network.SetBandwidth(peer.options.Address, 400<<10)
		}
		require.NoError(t, commit())
		time.Sleep(35 * time.Second)
		require.NoError(t, follower.Err())
		require.NotEmpty(t, follower.files.ListDamaged(), "the repair must last 35 s")
		// memnet has no congestion control, so at 400 KiB/s a chunk delays the heartbeats beyond their timeout, and no repair finishes.
		for _, peer := range c.listOthers(follower) {
			c.network.SetBandwidth(peer.options.Address, 0)
		}
		waitUntil(t, "the file is repaired", func() bool { return len(follower.files.ListDamaged()) == 0 })
		g.requireRecords(follower, 0, data)
		c.requireCleanStop()
	})
}

func TestFileMissingAtItsLinkCountsForNoMajority(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for _, hasCrash := range []bool{false, true} {
		runCluster(t, func(t *testing.T, c *testCluster) {
			g, other, leader, follower, data := c.createGroup(), c.createGroup(), c.nodes[0], c.nodes[2], generateData(1, payloadBytes)
			c.nodes[1].stop()
			commit := g.stageWithMissingFile(leader, follower, data)
			stalledReads := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: fmt.Sprintf("side/g%d-*", g.id), Stall: true}
			leader.setFaults(faultfs.Faults{Rules: []faultfs.Rule{stalledReads}})
			committed := make(chan error, 1)
			go func() { committed <- commit() }()
			time.Sleep(time.Minute)
			require.NoError(t, follower.Err())
			_, status := g.findLeader()
			require.Zero(t, status.NextOffset, "the record has committed with one copy")
			other.appendRecords(data)
			other.requireRecords(follower, 0, data)
			if hasCrash {
				follower.stopOnCrashImage()
				report, err := Fsck(follower.baseFS, follower.options.Directory)
				require.NoError(t, err)
				require.Empty(t, report.Errors)
				follower.start()
			}
			leader.setFaults(faultfs.Faults{})
			t.Logf("the commit, whose outcome may be unknown, returned %v", <-committed)
			g.requireRecords(follower, 0, data)
			c.requireCleanStop()
		})
	}
}

// crashAfterCommitWithMissingFile commits data without the file of follower, and crashes follower. The peers' reads of side files stay stalled.
func crashAfterCommitWithMissingFile(c *testCluster, follower *testNode, data []byte) testGroup {
	g := c.createGroup()
	commit := g.stageWithMissingFile(c.nodes[0], follower, data)
	stalledReads := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: "side/*", Stall: true}
	for _, peer := range c.listOthers(follower) {
		peer.setFaults(faultfs.Faults{Rules: []faultfs.Rule{stalledReads}})
	}
	require.NoError(c.t, commit())
	g.waitUntilCaughtUp(follower)
	follower.stopOnCrashImage()
	return g
}

func TestCrashBeforeTheRepairOfAFileMissingAtItsLink(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		follower, data := c.nodes[2], generateData(1, payloadBytes)
		g := crashAfterCommitWithMissingFile(c, follower, data)
		follower.start()
		require.Len(t, follower.files.ListDamaged(), 1)
		check, err := follower.CheckReplica(t.Context(), g.id, 0, 0)
		require.NoError(t, err)
		require.EqualValues(t, 1, check.DanglingCount)
		for _, peer := range c.listOthers(follower) {
			peer.setFaults(faultfs.Faults{})
		}
		waitUntil(t, "the file is repaired", func() bool { return len(follower.files.ListDamaged()) == 0 })
		g.requireRecordsOnAll(0, data)
		c.waitForSideFiles(1)
		c.requireCleanStop()
	})
}

func TestEntryIsOverwrittenIfEveryCopyIsMissingAtItsLink(t *testing.T) {
	t.Parallel()
	for _, hasFollowerCopies := range []bool{false, true} {
		runCluster(t, func(t *testing.T, c *testCluster) {
			g, leader := c.createGroup(), c.nodes[0]
			upload := stageUpload(t, leader, &api.UploadHeader{GroupId: g.id}, generateData(1, payloadBytes))
			time.Sleep(time.Second)
			for _, n := range c.nodes {
				if n == leader || hasFollowerCopies {
					require.Equal(t, 1, n.removeSideFiles(".staged"))
				} else {
					n.restart()
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := upload.Commit(ctx, nil)
			require.Error(t, err)
			upload.Close()
			for _, n := range c.nodes {
				require.NoError(t, n.Err())
			}
			g.appendRecords([]byte("next"))
			g.requireRecordsOnAll(0, []byte("next"))
			c.requireCleanStop()
		})
	}
}

func TestCloneFailsIfAFileIsMissingAtItsLink(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, data := createGroupWithPayload(c)
		survivor := c.nodes[0]
		c.isolateNode(survivor)
		slowRenames := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRename}, PathPattern: "side/*", Delay: 20 * time.Second}
		survivor.setFaults(faultfs.Faults{Rules: []faultfs.Rule{slowRenames}})
		result := make(chan error, 1)
		go func() {
			_, _, err := g.cloneReplica(survivor)
			result <- err
		}()
		waitUntil(t, "the clone has a staged file", func() bool { return survivor.removeSideFiles(".staged") > 0 })
		require.ErrorContains(t, <-result, "a side file was missing at its link")
		waitUntil(t, "the clone is removed", func() bool { return len(survivor.files.ListDamaged()) == 0 })
		require.NoError(t, survivor.Err())
		g.requireRecords(survivor, 0, data)
		c.requireCleanStop()
	})
}

// createBlockedGroup stops node 1, commits the record "saved", blocks node 2 on the missing file of data, and stops the leader, node 0.
func createBlockedGroup(c *testCluster, data []byte) testGroup {
	g, leader, blocked := c.createGroup(), c.nodes[0], c.nodes[2]
	c.nodes[1].stop()
	g.appendRecords([]byte("saved"))
	commit := g.stageWithMissingFile(leader, blocked, data)
	stalledReads := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: "side/*", Stall: true}
	leader.setFaults(faultfs.Faults{Rules: []faultfs.Rule{stalledReads}})
	committed := make(chan error, 1)
	go func() { committed <- commit() }()
	time.Sleep(time.Second)
	require.Len(c.t, blocked.files.ListDamaged(), 1)
	c.isolateNode(leader)
	leader.setFaults(faultfs.Faults{})
	time.Sleep(100 * time.Millisecond)
	leader.stop()
	require.Error(c.t, <-committed)
	return g
}

func TestReplicaBlockedOnAMissingFileAllowsAFailover(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := createBlockedGroup(c, generateData(1, payloadBytes))
		c.nodes[1].start()
		g.appendRecords([]byte("next"))
		require.Empty(t, c.nodes[2].files.ListDamaged())
		c.network.Heal()
		c.nodes[0].start()
		g.requireRecordsOnAll(0, []byte("saved"), []byte("next"))
		c.waitForSideFiles(0)
		c.requireCleanStop()
	})
}

func TestReplicaStoresADroppedEntryAgainIfItsLeaderReturns(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		data := generateData(1, payloadBytes)
		g := createBlockedGroup(c, data)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err := c.nodes[2].ReadCopy(ctx, &pb.SourceRequest{GroupId: g.id})
		require.NoError(t, err)
		require.Empty(t, c.nodes[2].files.ListDamaged())
		c.network.Heal()
		c.nodes[0].start()
		g.requireRecords(c.nodes[2], 0, []byte("saved"), data)
		c.nodes[1].start()
		c.waitForSideFiles(1)
		g.requireRecordsOnAll(0, []byte("saved"), data)
		c.requireCleanStop()
	})
}

func TestCloneOfAReplicaBlockedOnAMissingFileKeepsItsStoredRecords(t *testing.T) {
	t.Parallel()
	for _, isRetired := range []bool{false, true} {
		runCluster(t, func(t *testing.T, c *testCluster) {
			g, blocked := createBlockedGroup(c, generateData(1, payloadBytes)), c.nodes[2]
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			if isRetired {
				require.NoError(t, blocked.RetireReplica(ctx, g.id))
			}
			preview, err := blocked.CloneReplica(ctx, &pb.CloneRequest{SourceGroupId: g.id})
			require.NoError(t, err)
			require.EqualValues(t, 1, preview.NextOffset)
			require.Empty(t, preview.LostOffsets)
			require.Zero(t, preview.LostEntryCount)
			clone, _, err := g.cloneReplica(blocked)
			require.NoError(t, err)
			clone.requireRecords(blocked, 0, []byte("saved"))
			c.requireCleanStop()
		})
	}
}

func TestReadCopyTimesOutOnAStalledWrite(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, follower := c.createGroup(), c.nodes[2]
		stalledRenames := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRename}, PathPattern: "side/*", Stall: true}
		follower.setFaults(faultfs.Faults{Rules: []faultfs.Rule{stalledRenames}})
		defer follower.setFaults(faultfs.Faults{})
		g.appendRecords(generateData(1, payloadBytes))
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err := follower.ReadCopy(ctx, &pb.SourceRequest{GroupId: g.id})
		require.ErrorContains(t, err, "has not completed the pending writes")
	})
}

func TestBlockedEntryDoesNotConfirmARolledBackReplica(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, data := c.createGroup(), generateData(1, payloadBytes)
		holder, lagging, rolledBack := c.nodes[0], c.nodes[1], c.nodes[2]
		lagging.stop()
		time.Sleep(15 * time.Second)
		image := rolledBack.takeCrashImage(1)
		// The acknowledgement arrives after the holder's last write, so the holder saves neither its sync position nor the commit index.
		rolledBack.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationRename}, Delay: time.Millisecond}}})
		g.appendRecords(data)
		holder.stopOnCrashImage()
		rolledBack.stop()
		rolledBack.baseFS = image
		rolledBack.startAfterReboot()
		lagging.start()
		time.Sleep(4 * time.Second)
		lagging.stop()

		slowRenames := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRename}, PathPattern: "side/*", Delay: time.Second}
		rolledBack.setFaults(faultfs.Faults{Rules: []faultfs.Rule{slowRenames}})
		holder.start()
		waitUntil(t, "the payload is staged", func() bool { return len(rolledBack.listSideFiles()) > 0 })
		time.Sleep(500 * time.Millisecond)
		require.Equal(t, 1, rolledBack.removeSideFiles(".staged"))
		holder.stop()
		lagging.start()
		time.Sleep(15 * time.Second)
		g.requireNoLeader(lagging, rolledBack)
		holder.start()
		g.requireRecordsOnAll(0, data)
	})
}

func TestCheckCountsAFileMissingAtItsLink(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, other, leader, follower := c.createGroup(), c.createGroup(), c.nodes[0], c.nodes[2]
		c.nodes[1].stop()
		commit := g.stageWithMissingFile(leader, follower, generateData(1, payloadBytes))
		stalledReads := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: fmt.Sprintf("side/g%d-*", g.id), Stall: true}
		leader.setFaults(faultfs.Faults{Rules: []faultfs.Rule{stalledReads}})
		committed := make(chan error, 1)
		go func() { committed <- commit() }()
		time.Sleep(time.Second)
		check, err := follower.CheckReplica(t.Context(), g.id, 0, 0)
		otherCheck, otherErr := follower.CheckReplica(t.Context(), other.id, 0, 0)
		leader.setFaults(faultfs.Faults{})
		t.Logf("the commit, whose outcome may be unknown, returned %v", <-committed)
		require.NoError(t, err)
		require.EqualValues(t, 1, check.DanglingCount)
		require.Zero(t, check.DamagedCount+check.DriftBytes)
		require.Len(t, check.Errors, 1)
		require.NoError(t, otherErr)
		require.Empty(t, otherCheck.Errors)
		waitUntil(t, "the file is repaired", func() bool { return len(follower.files.ListDamaged()) == 0 })
		check, err = follower.CheckReplica(t.Context(), g.id, 0, 0)
		require.NoError(t, err)
		require.Empty(t, check.Errors)
	})
}

// panicInOverwrite halts the replica on n halfway through an append of a later term, which replaces and commits its last entry.
func (g testGroup) panicInOverwrite(n *testNode) {
	last := g.describeReplica(n)
	sender, index, term := last.Group.Members[0], last.LastIndex, last.Term+1
	envelope := &replica.Envelope{
		GroupID: g.id, Kind: raftgroup.KindAppend, From: sender.ReplicaId, To: last.ReplicaId, Term: term, Index: index - 1, LogTerm: last.LastTerm, Commit: index + 1,
		Entries: []logstore.RaftEntry{{Index: index, Term: term}, {Index: index + 1, Term: term, Data: []byte{0xff}}},
	}
	n.workers.getWorker(g.id).post(task{run: func(set *replica.Set) { set.Receive(sender.StoreId, envelope) }})
	waitUntil(g.t, "the replica halts", func() bool { return strings.Contains(g.describeReplica(n).HaltCause, "decode entry") })
}

func TestReplicaThatPanicsWhileBlockedAllowsAFailover(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, blocked := createBlockedGroup(c, generateData(1, payloadBytes)), c.nodes[2]
		blockedIndex := g.describeReplica(blocked).LastIndex
		g.panicInOverwrite(blocked)
		time.Sleep(5 * time.Second)
		require.Empty(t, blocked.files.ListDamaged())
		require.Equal(t, blockedIndex-1, g.describeReplica(blocked).LastIndex)
		c.nodes[1].start()
		time.Sleep(2 * time.Minute) // Only the halted replica has the record "saved", so it must resume and lead.
		g.appendRecords([]byte("next"))
		c.network.Heal()
		c.nodes[0].start()
		g.requireRecordsOnAll(0, []byte("saved"), []byte("next"))
		c.waitForSideFiles(0)
		c.requireCleanStop()
	})
}

func TestWriteThatBlocksAfterAPanicIsDropped(t *testing.T) {
	t.Parallel()
	for _, isRetired := range []bool{false, true} {
		runCluster(t, func(t *testing.T, c *testCluster) {
			g, follower := c.createGroup(), c.nodes[2]
			commit := g.stageWithMissingFile(c.nodes[0], follower, generateData(1, payloadBytes))
			for _, n := range c.nodes {
				n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationRename}, PathPattern: "side/*", Stall: true}}})
			}
			committed := make(chan error, 1)
			go func() { committed <- commit() }()
			time.Sleep(50 * time.Millisecond)
			g.panicInOverwrite(follower)
			for _, peer := range c.listOthers(follower) {
				peer.setFaults(faultfs.Faults{})
			}
			require.NoError(t, <-committed)
			g.truncateBefore(1)
			time.Sleep(time.Second)
			follower.setFaults(faultfs.Faults{})
			if isRetired {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				require.NoError(t, follower.RetireReplica(ctx, g.id))
			} else {
				time.Sleep(2 * time.Minute)
				require.Empty(t, g.describeReplica(follower).HaltCause)
				g.appendRecords([]byte("next"))
				g.requireRecordsOnAll(1, []byte("next"))
			}
			require.Empty(t, follower.files.ListDamaged())
			c.requireCleanStop()
		})
	}
}

func TestCrashThatLosesTheCommitIndexOfAMissingFileLosesNoRecord(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		follower, data := c.nodes[2], generateData(1, payloadBytes)
		g := crashAfterCommitWithMissingFile(c, follower, data)
		for _, peer := range c.listOthers(follower) {
			peer.setFaults(faultfs.Faults{})
			peer.stopOnCrashImage()
		}
		follower.start()
		time.Sleep(time.Minute)
		require.Len(t, follower.files.ListDamaged(), 1)
		require.Less(t, g.describeReplica(follower).AppliedIndex, follower.files.ListDamaged()[0].Name.Index, "the stored commit index must precede the entry")
		c.nodes[1].start()
		g.appendRecords([]byte("next"))
		g.requireRecords(follower, 0, data, []byte("next"))
		c.nodes[0].start()
		g.requireRecordsOnAll(0, data, []byte("next"))
		c.requireCleanStop()
	})
}
