package client_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestConsumers(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	f.run("FenceSealAndTail", testFenceSealAndTail)
	f.run("CursorsAndSnapshots", testCursorsAndSnapshots)
	f.run("ManyGroups", testSubscriptionManyGroups)
	f.run("RepeatedAdd", testSubscriptionRepeatedAdd)
	f.run("Administration", testAdministration)
}

func testFenceSealAndTail(t *testing.T, f *fixture) {
	group := f.createGroup()
	f.append(group, "a")
	status, err := group.Fence(f.ctx, 0)
	require.NoError(t, err)
	_, err = group.Append(f.ctx, []byte("fenced"))
	requireRefused(t, err, api.Code_CODE_FENCED)
	var tailed []string
	for record, err := range group.Tail(f.ctx, 0) {
		require.NoError(t, err)
		if tailed = append(tailed, string(record.Data)); record.Offset == 0 {
			f.append(group, "b", client.WithEpoch(status.Epoch))
		} else {
			_, err = group.Seal(f.ctx, status.Epoch)
			require.NoError(t, err)
		}
	}
	require.Equal(t, []string{"a", "b"}, tailed)
}

func testCursorsAndSnapshots(t *testing.T, f *fixture) {
	group := f.createGroup()
	f.append(group, "a")
	f.append(group, "b")
	snapshot := f.append(group, "a+b", client.AsSnapshot(2))
	status, err := group.SetCursorAtSnapshot(f.ctx, "reader")
	require.NoError(t, err)
	require.EqualValues(t, 2, status.Cursors[0].Offset)
	status, err = group.SetCursor(f.ctx, "reader", 1)
	require.NoError(t, err)
	require.EqualValues(t, 2, status.Cursors[0].Offset)
	_, err = group.RewindCursor(f.ctx, "reader", 1)
	require.NoError(t, err)
	_, err = group.Truncate(f.ctx, 2, false)
	requireRefused(t, err, api.Code_CODE_FORCE_REQUIRED)
	_, err = group.DeleteCursor(f.ctx, "reader")
	require.NoError(t, err)
	_, err = group.Truncate(f.ctx, 2, false)
	require.NoError(t, err)

	for _, err = range group.Tail(f.ctx, 0) {
		break
	}
	requireRefused(t, err, api.Code_CODE_TRUNCATED)
	require.EqualValues(t, 2, api.AsError(err).FirstOffset)
	require.Equal(t, snapshot.Offset, api.AsError(err).Snapshot.GetOffset())
}

func testSubscriptionManyGroups(t *testing.T, f *fixture) {
	groups := f.createGroups(1000)
	subscription := f.client.Subscribe()
	defer subscription.Close()
	for _, group := range groups {
		subscription.Add(group, 0)
		startAppend(f.ctx, group, group.Name())
	}
	seen := make(map[*client.Group]bool)
	for range groups {
		event, err := subscription.Receive(f.ctx)
		require.NoError(t, err)
		require.NoError(t, event.Err)
		require.Equal(t, event.Group.Name(), string(event.Page.Records[0].Data))
		seen[event.Group] = true
	}
	require.Len(t, seen, len(groups))

	require.NoError(t, groups[0].Delete(f.ctx, false))
	event, err := subscription.Receive(f.ctx)
	require.NoError(t, err)
	require.True(t, event.IsLast)
	require.Same(t, groups[0], event.Group)
	subscription.Close()
	_, err = subscription.Receive(f.ctx)
	require.ErrorIs(t, err, client.ErrClosed)
}

func testSubscriptionRepeatedAdd(t *testing.T, f *fixture) {
	groups := f.createGroups(2)
	for range 10 {
		f.append(groups[0], "x")
		f.append(groups[1], "x")
	}
	subscription := f.client.Subscribe()
	defer subscription.Close()
	for _, fromOffset := range []uint64{3, 0, 9, 5, 5} {
		subscription.Add(groups[1], 0)
		subscription.Add(groups[0], 7)
		subscription.Add(groups[0], fromOffset)
		subscription.Remove(groups[1])
		event, err := subscription.Receive(f.ctx)
		require.NoError(t, err)
		require.Same(t, groups[0], event.Group)
		require.Equal(t, fromOffset, event.Page.Records[0].Offset)
	}
}

func testAdministration(t *testing.T, f *fixture) {
	groups := f.createGroups(3)
	initialized, err := f.client.Init(f.ctx)
	require.NoError(t, err)
	require.False(t, initialized.Created)
	cluster, err := f.client.GetClusterStatus(f.ctx)
	require.NoError(t, err)
	require.Len(t, cluster.Nodes, 3)
	node, err := f.client.GetNodeStatus(f.ctx, f.cluster.Nodes[1].Address)
	require.NoError(t, err)
	require.Equal(t, initialized.ClusterId, node.ClusterId)

	const prefix = "TestConsumers.Administration"
	routes, err := f.client.ListGroups(f.ctx, prefix)
	require.NoError(t, err)
	require.Len(t, routes, len(groups))
	for _, group := range groups {
		f.append(group, "x")
	}
	report, err := f.client.Verify(f.ctx, prefix)
	require.NoError(t, err)
	require.EqualValues(t, len(groups), report.GroupCount)
	require.Zero(t, report.ErrorCount, report.Errors)
}

func TestSubscriptionSharesNodes(t *testing.T) {
	const nodeCount = 9
	f := startFixture(t, devcluster.Config{NodeCount: nodeCount})
	var names []string
	leaders := map[string]bool{}
	for _, group := range f.createGroups(10 * nodeCount) {
		f.append(group, group.Name())
		names, leaders[group.GetRoute().Leader] = append(names, group.Name()), true
	}
	var streamCount atomic.Int64
	countStreams := func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string,
		streamer grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		streamCount.Add(1)
		return streamer(ctx, description, connection, method, options...)
	}
	c := f.newClient(client.Config{DialOptions: []grpc.DialOption{grpc.WithStreamInterceptor(countStreams)}})
	groups, err := c.OpenGroups(f.ctx, names)
	require.NoError(t, err)
	subscription := c.Subscribe()
	defer subscription.Close()
	for _, group := range groups {
		subscription.Add(group, 0)
	}
	for range groups {
		event, err := subscription.Receive(f.ctx)
		require.NoError(t, err)
		require.NoError(t, event.Err)
		require.Equal(t, event.Group.Name(), string(event.Page.Records[0].Data))
	}
	// Any 7 of 9 nodes hold a replica of every group.
	require.Greater(t, len(leaders), nodeCount-2)
	require.LessOrEqual(t, streamCount.Load(), int64(nodeCount-2))
}
