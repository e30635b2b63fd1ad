package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

func TestNewStreamStartsAtPositionZero(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendWithOptions(nil, &api.AppendOptions{IdempotencyKey: "stream:1"})
		_, err := g.tryAppend(nil, makeStreamOptions(1))
		requireCode(t, api.Code_CODE_KEY_CONFLICT, err)
		require.Nil(t, g.getStreamEnd())
		g.appendWithOptions(nil, makeStreamOptions(0))
		g.appendWithOptions(nil, makeStreamOptions(1))
	})
}

func TestBatchThatOvertakesItsPredecessorIsNoStreamConflict(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		tryBatch := func(position, minSequence uint64) error {
			options := makeStreamOptions(position)
			options.Producer = &api.Producer{Id: 9, Sequence: position + 1, MinSequence: minSequence, PreviousSequence: position}
			_, err := g.tryAppend(nil, options)
			return err
		}
		requireCode(t, api.Code_CODE_OUT_OF_ORDER, tryBatch(1, 1))
		require.NoError(t, tryBatch(0, 1))
		requireCode(t, api.Code_CODE_OUT_OF_ORDER, tryBatch(2, 1))
		// The producer has given up the predecessor.
		requireCode(t, api.Code_CODE_KEY_CONFLICT, tryBatch(2, 3))
	})
}

func TestDeposedLeaderDeniesNoSequence(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		c.isolateNode(c.nodes[0])
		responses := make(chan *api.AppendResponse, 1)
		c.nodes[0].Append(&api.AppendRequest{
			GroupId: g.id, Records: []*api.NewRecord{{}},
			Options: &api.AppendOptions{Producer: &api.Producer{Id: 9, Sequence: 2, MinSequence: 1, PreviousSequence: 1}},
		}, func(response *api.AppendResponse) { responses <- response })
		require.Contains(t, []api.Code{api.Code_CODE_NOT_LEADER, api.Code_CODE_UNAVAILABLE}, (<-responses).Error.GetCode())
	})
}

func TestFollowerThatCatchesUpDeniesNoSnapshot(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, follower := c.createGroup(), c.nodes[2]
		g.appendRecords([]byte("a"), []byte("b"))
		g.requireRecords(follower, 0, []byte("a"), []byte("b"))
		follower.stop()
		g.appendWithOptions([]byte("state"), &api.AppendOptions{SnapshotCoversBefore: new(uint64(2))})
		g.truncateBefore(2)
		c.network.SetDelay(20 * time.Millisecond)
		follower.start()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
			require.True(t, time.Now().Before(deadline))
			if status, err := g.getStatus(follower, api.Consistency_CONSISTENCY_FOLLOWER); err == nil && status.FirstOffset > 0 {
				require.NotNil(t, status.Snapshot)
			}
			if _, err := g.readRecord(follower, 0, api.Consistency_CONSISTENCY_FOLLOWER); api.GetCode(err) == api.Code_CODE_TRUNCATED {
				require.NotNil(t, api.AsError(err).Snapshot)
				return
			}
		}
	})
}

func TestCommandBeforeADeletionReportsNoSeal(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		target, views := replica.Target{GroupID: g.id}, make(chan *replica.View, 1)
		c.nodes[0].workers.getWorker(g.id).post(task{run: func(set *replica.Set) {
			request := &api.CommandRequest{Command: &api.CommandRequest_SetCursor{SetCursor: &api.SetCursor{Name: "reader"}}}
			set.Execute(&replica.Command{Target: target, Request: request, Done: func(view *replica.View, _ *api.Error) { views <- view }})
			set.Execute(&replica.Command{Target: target, Delete: true, Done: func(*replica.View, *api.Error) {}})
		}})
		view := <-views
		require.False(t, view != nil && view.Sealed)
	})
}

func TestFollowerThatCatchesUpReportsNoCursorPastItsEnd(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, follower := c.createGroup(), c.nodes[2]
		follower.stop()
		g.appendRecords([]byte("a"))
		g.appendRecords([]byte("b"))
		require.NoError(t, g.tryUpload(g.getLeader()))
		status, err := g.getLeader().Execute(t.Context(), &api.CommandRequest{
			GroupId: g.id, Command: &api.CommandRequest_SetCursor{SetCursor: &api.SetCursor{Name: "reader", Offset: 3}},
		})
		require.NoError(t, err)
		g.truncateBefore(1)
		c.network.SetDelay(20 * time.Millisecond)
		follower.start()
		follower.setDiskFault(faultfs.OperationWrite, "side/*", "EIO")
		time.Sleep(10 * time.Second)

		data, err := g.readRecord(follower, 1, api.Consistency_CONSISTENCY_FOLLOWER)
		require.NoError(t, err)
		require.Equal(t, "b", string(data))
		_, err = g.getStatus(follower, api.Consistency_CONSISTENCY_FOLLOWER)
		require.Equal(t, api.Code_CODE_UNAVAILABLE, api.GetCode(err))
		require.Equal(t, g.id, follower.FindRoute(status.Group).GetGroupId())

		follower.setFaults(faultfs.Faults{})
		waitUntil(t, "the follower has a status", func() bool {
			status, err := g.getStatus(follower, api.Consistency_CONSISTENCY_FOLLOWER)
			return err == nil && status.NextOffset == 3
		})
	})
}
