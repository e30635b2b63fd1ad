package node

import (
	"archive/zip"
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement"
	"github.com/milvale/sidelog/internal/transport/memnet"
)

// fixturePath holds the data directories of a cluster of format 1, which every later release must open.
// The first release wrote it, and it is never regenerated.
const fixturePath = "testdata/format1.zip"

var (
	fixturePayload = bytes.Repeat([]byte("sideloaded record "), 60_000)
	// fixtureRecords are the records of the group "events" from offset 2 on.
	fixtureRecords = [][]byte{[]byte("third of a batch"), fixturePayload, {}, []byte("state"), []byte("in the WAL")}
)

func newFixtureCluster(t *testing.T, root string) *testCluster {
	return newCluster(t, func(n *testNode) { n.baseFS, n.options.Directory = vfs.Default, filepath.Join(root, n.options.Address) })
}

// startPlacement runs placement on every node, and returns the first node's service.
func (c *testCluster) startPlacement() (first *placement.Service, stop func()) {
	network, join := memnet.New(), []string{"node0", "node1", "node2"}
	var stops []func()
	for _, n := range c.nodes {
		address := n.options.Address
		service, err := placement.Start(placement.Config{
			Node: n.Node, Address: address, Join: join, Logger: n.options.Logger,
			DialOptions: []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(network.NewDialer(address))},
		})
		require.NoError(c.t, err)
		listener, err := network.Listen(address)
		require.NoError(c.t, err)
		server := grpc.NewServer()
		service.Register(server)
		go func() { _ = server.Serve(listener) }() // Stop ends it.
		if stops = append(stops, server.Stop, service.Close); first == nil {
			first = service
		}
	}
	_, err := first.Init(c.t.Context(), &api.InitRequest{})
	require.NoError(c.t, err)
	return first, func() {
		for _, stop := range stops {
			stop()
		}
	}
}

func appendBatch(g testGroup, request *api.AppendRequest) *api.AppendResponse {
	request.GroupId = g.id
	responses := make(chan *api.AppendResponse, 1)
	g.getLeader().Append(request, func(response *api.AppendResponse) { responses <- response })
	response := <-responses
	require.Nil(g.t, response.Error)
	return response
}

func makeFixtureBatch() *api.AppendRequest {
	return &api.AppendRequest{
		Records: []*api.NewRecord{{Data: []byte("second of a batch")}, {Data: fixtureRecords[0], Metadata: []byte("metadata")}},
		Options: &api.AppendOptions{Producer: &api.Producer{Id: 9, Sequence: 1}},
	}
}

func TestFormat1Fixture(t *testing.T) {
	archive, err := zip.OpenReader(fixturePath)
	require.NoError(t, err)
	defer archive.Close()
	root := t.TempDir()
	require.NoError(t, os.CopyFS(root, archive))
	c := newFixtureCluster(t, root)
	c.requireCleanStop()
	c.startNodes()
	cluster, stopPlacement := c.startPlacement()
	defer stopPlacement()
	checkFixtureGroups(t, c)
	checkFixtureCatalog(t.Context(), t, cluster)
	for _, n := range c.nodes {
		require.Empty(t, n.FormerStoreIDs())
	}
}

func checkFixtureGroups(t *testing.T, c *testCluster) {
	events, sealed := testGroup{c, 2}, testGroup{c, 3}
	events.requireRecordsOnAll(2, fixtureRecords...)
	leader, status := events.findLeader()
	status.Leader, status.Replicas, status.Term = "", nil, 0
	expected := &api.GroupStatus{
		Group: "events", GroupId: 2, FirstOffset: 2, NextOffset: 7, InlineBytes: 39, SideBytes: 1_080_000, LogSizeBytes: 1_080_039, SideFileCount: 1,
		Epoch: 5, Cursors: []*api.Cursor{{Name: "reader", Offset: 4}}, Snapshot: &api.Snapshot{Offset: 5, CoversBefore: 3}, Retention: &api.Retention{MaxBytes: 1 << 25},
	}
	require.Equal(t, expected.String(), status.String())
	page, err := leader.Read(t.Context(), &api.ReadRequest{Group: "events", FromOffset: 2})
	require.NoError(t, err)
	require.Equal(t, "metadata", string(page.Records[0].Metadata))
	require.True(t, appendBatch(events, makeFixtureBatch()).Duplicate)
	for key, offset := range map[string]uint64{"truncated": 0, "payload": 3} {
		response := events.appendWithOptions(fixturePayload, &api.AppendOptions{IdempotencyKey: key})
		require.True(t, response.Duplicate)
		require.Equal(t, offset, response.Offset)
	}
	require.Equal(t, uint64(7), events.appendWithOptions(fixturePayload, &api.AppendOptions{Epoch: 5}).Offset)

	sealed.requireRecordsOnAll(0, []byte("last"))
	_, err = sealed.tryAppend([]byte("refused"), nil)
	requireCode(t, api.Code_CODE_SEALED, err)
}

func checkFixtureCatalog(ctx context.Context, t *testing.T, cluster *placement.Service) {
	routes, err := cluster.CreateGroups(ctx, &api.CreateGroupsRequest{Groups: []string{"events", "sealed", "deleted"}})
	require.NoError(t, err)
	for index, expectedID := range []uint64{2, 3, 5} {
		require.Equal(t, expectedID, routes.Routes[index].GroupId)
	}
	status, err := cluster.GetClusterStatus(ctx, &api.GetClusterStatusRequest{})
	require.NoError(t, err)
	require.Len(t, status.Nodes, 3)
	require.Equal(t, uint64(1<<30), status.DefaultRetention.MaxBytes)
}
