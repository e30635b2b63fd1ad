package node

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/faultfs"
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
			require.NoError(n.cluster.t, n.baseFS.Remove(n.options.Directory+"/side/"+name))
			removedCount++
		}
	}
	return removedCount
}

func TestNodeSurvivesARepairBacklogAheadOfAFileMissingAtItsLink(t *testing.T) {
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
		// At 400 KiB/s a chunk delays the heartbeats beyond their timeout, so no repair finishes.
		for _, peer := range c.listOthers(follower) {
			c.network.SetBandwidth(peer.options.Address, 0)
		}
		waitUntil(t, "the file is repaired", func() bool { return len(follower.files.ListDamaged()) == 0 })
		g.requireRecords(follower, 0, data)
		c.requireCleanStop()
	})
}

func TestFileMissingAtItsLinkCountsForNoMajority(t *testing.T) {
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
			<-committed
			g.requireRecords(follower, 0, data)
			c.requireCleanStop()
		})
	}
}

func TestCrashBeforeTheRepairOfAFileMissingAtItsLink(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, follower, data := c.createGroup(), c.nodes[2], generateData(1, payloadBytes)
		commit := g.stageWithMissingFile(c.nodes[0], follower, data)
		stalledReads := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: "side/*", Stall: true}
		for _, peer := range c.listOthers(follower) {
			peer.setFaults(faultfs.Faults{Rules: []faultfs.Rule{stalledReads}})
		}
		require.NoError(t, commit())
		g.waitUntilCaughtUp(follower)
		follower.stopOnCrashImage()
		follower.start()
		require.Len(t, follower.files.ListDamaged(), 1)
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
				// No replica that holds the entry can campaign. A restart drops it, because it is not stored.
				if n != leader && hasFollowerCopies {
					n.restart()
				}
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
