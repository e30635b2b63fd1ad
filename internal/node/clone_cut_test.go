package node

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

func (g testGroup) cloneBefore(n *testNode, beforeOffset uint64) testGroup {
	g.t.Helper()
	descriptor := catalog.NewDescriptor(cloneGroupID, "clone", []uint64{n.StoreID()})
	report, err := n.CloneReplica(g.t.Context(), &pb.CloneRequest{SourceGroupId: g.id, Group: descriptor, BeforeOffset: &beforeOffset})
	require.NoError(g.t, err)
	require.Equal(g.t, beforeOffset, report.NextOffset)
	return testGroup{g.testCluster, cloneGroupID}
}

func TestCloneKeepsTheRecordsOfABatchBelowBeforeOffset(t *testing.T) {
	for _, isApplied := range []bool{true, false} {
		for _, options := range []*api.AppendOptions{{IdempotencyKey: "key"}, makeStreamOptions(0)} {
			runCluster(t, func(t *testing.T, c *testCluster) {
				g := c.createGroup()
				g.appendWithOptions([]byte("whole"), &api.AppendOptions{IdempotencyKey: "whole"})
				survivor := g.getLeader()
				if !isApplied {
					c.isolateNode(survivor)
				}
				records := []*api.NewRecord{{Data: []byte("a")}, {Data: []byte("bb")}, {Data: []byte("dropped")}}
				survivor.Append(&api.AppendRequest{GroupId: g.id, Records: records, Options: options}, func(*api.AppendResponse) {})
				time.Sleep(time.Second)
				if isApplied {
					g.setCursor("reader", 4)
				}

				clone := g.cloneBefore(survivor, 3)
				survivor.restart()
				clone.requireRecords(survivor, 0, []byte("whole"), []byte("a"), []byte("bb"))
				_, status := clone.findLeader()
				require.Equal(t, []uint64{3, 8}, []uint64{status.NextOffset, status.LogSizeBytes})
				for _, cursor := range status.Cursors {
					require.EqualValues(t, 3, cursor.Offset)
				}
				require.True(t, clone.hasKey("whole"))
				require.False(t, clone.hasKey("key"), "a retry of the batch is no duplicate")
				if options.Stream != nil {
					require.True(t, clone.getStreamEnd().LostEnd)
					require.EqualValues(t, 2, clone.getStreamEnd().EndPosition)
				}
			})
		}
	}
}

func TestCloneKeepsTheLastSnapshotBelowBeforeOffset(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendRecords([]byte("record"))
		for coversBefore := range uint64(3) {
			g.appendWithOptions([]byte("snapshot"), &api.AppendOptions{SnapshotCoversBefore: new(coversBefore + 1)})
		}
		_, status := g.cloneBefore(g.getLeader(), 3).findLeader()
		require.Equal(t, []uint64{2, 2}, []uint64{status.Snapshot.GetOffset(), status.Snapshot.GetCoversBefore()})
	})
}

func TestCloneForgetsARestoreThatFinishedAfterItsState(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.executeCommand(&api.CommandRequest{Command: &api.CommandRequest_Restore{Restore: &api.Restore{Id: make([]byte, 16)}}})
		survivor := g.getLeader()
		c.isolateNode(survivor)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := survivor.Execute(ctx, &api.CommandRequest{GroupId: g.id, Command: &api.CommandRequest_Restore{Restore: &api.Restore{Id: make([]byte, 16), Finish: true}}})
		require.Error(t, err)

		clone, _, err := g.cloneReplica(survivor)
		require.NoError(t, err)
		_, status := clone.findLeader()
		require.Nil(t, status.Restore)
	})
}
