package node

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func (g testGroup) getLastKeyPage(t *testing.T) *api.ListKeysResponse {
	page, err := g.getLeader().ListKeys(t.Context(), &api.ListKeysRequest{GroupId: g.id})
	require.NoError(t, err)
	return page
}

func TestLeaderHistoryHasOneRangeForEachTermThatIssuesOffsets(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		require.Nil(t, g.getLastKeyPage(t).LeaderHistory)
		others := c.listOthers(g.getLeader())
		g.appendRecords([]byte("first"))
		g.appendRecords([]byte("a"))
		g.appendRecords([]byte("b"))
		g.moveLeader(others[0])
		g.truncateBefore(3)
		require.Equal(t, []uint64{0}, g.getLastKeyPage(t).LeaderHistory.GetFirstOffsets())
		g.moveLeader(others[1])
		require.NoError(t, g.trySkip(10))
		expected := g.getLastKeyPage(t).LeaderHistory
		require.Equal(t, []uint64{0, 3}, expected.FirstOffsets)

		c.stopNodes()
		c.startNodes()
		require.Equal(t, expected.Tokens, g.getLastKeyPage(t).LeaderHistory.GetTokens())
	})
}

func TestCloneDescribesARestoreThatItHasNotApplied(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		survivor, restoreID := g.getLeader(), api.ComputeDigest(nil)
		c.isolateNode(survivor)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := survivor.Execute(ctx, &api.CommandRequest{GroupId: g.id, Command: &api.CommandRequest_Restore{Restore: &api.Restore{Id: restoreID}}})
		require.Error(t, err)
		clone, _, err := g.cloneReplica(survivor)
		require.NoError(t, err)
		require.Equal(t, restoreID, clone.getLastKeyPage(t).KeptLogs[0].RestoreId)
	})
}

func TestCloneDescribesARestoreWhoseEntriesAreTruncated(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, restoreID := c.createGroup(), api.ComputeDigest(nil)
		for _, isLast := range []bool{false, true} {
			g.executeCommand(&api.CommandRequest{Command: &api.CommandRequest_Restore{Restore: &api.Restore{Id: restoreID, Finish: isLast}}})
		}
		g.appendRecords([]byte("truncated"))
		g.truncateBefore(1)
		survivor := g.getLeader()
		c.isolateNode(survivor)
		clone, _, err := g.cloneReplica(survivor)
		require.NoError(t, err)
		require.Equal(t, restoreID, clone.getLastKeyPage(t).KeptLogs[0].RestoreId)
	})
}
