package placement_test

import (
	"bytes"
	"os/exec"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/node"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// startServe starts one process. Its output may be read once it has exited.
func startServe(t *testing.T, directory, address string, join []string) (*devcluster.Process, *bytes.Buffer) {
	command := exec.Command(devtest.GetBinary(t), "serve", "--dir", directory, "--listen", address, "--join", strings.Join(join, ","))
	output := &bytes.Buffer{}
	command.Stderr = output
	process, err := devcluster.StartProcess(command)
	require.NoError(t, err)
	t.Cleanup(func() {
		assert.NoError(t, process.Kill())
		if t.Failed() {
			t.Logf("%s:\n%s", address, output)
		}
	})
	return process, output
}

// startEmptyNodes returns a client of each node once that answers.
func startEmptyNodes(t *testing.T, addresses, join []string) (clients []api.ClusterClient) {
	for _, address := range addresses {
		startServe(t, t.TempDir(), address, join)
	}
	for _, address := range addresses {
		clients = append(clients, waitUntilServing(t, address))
	}
	return clients
}

func waitUntilServing(t *testing.T, address string) api.ClusterClient {
	via, ctx := api.NewClusterClient(dial(t, address)), newContext(t)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_, err := via.GetNodeStatus(ctx, &api.GetNodeStatusRequest{})
		require.NoError(t, err)
	}, testTimeout, pollInterval)
	return via
}

func waitForLiveNodes(t *testing.T, via api.ClusterClient, expectedCount int) {
	ctx := newContext(t)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		status, err := via.GetClusterStatus(ctx, &api.GetClusterStatusRequest{})
		require.NoError(t, err)
		require.Len(t, status.Nodes, expectedCount)
		for _, node := range status.Nodes {
			require.True(t, node.Live)
		}
	}, testTimeout/2, pollInterval)
}

func TestConcurrentInitsFoundOneCluster(t *testing.T) {
	t.Parallel()
	ctx, addresses := newContext(t), devtest.ReserveAddresses(t, 6)
	clients := startEmptyNodes(t, addresses, addresses)
	responses := make([]*api.InitResponse, 2*len(clients))
	var calls errgroup.Group
	for i := range responses {
		calls.Go(func() (err error) {
			responses[i], err = clients[i/2].Init(ctx, &api.InitRequest{})
			return err
		})
	}
	require.NoError(t, calls.Wait())
	createdCount := 0
	for _, response := range responses {
		require.Equal(t, responses[0].ClusterId, response.ClusterId)
		if response.Created {
			createdCount++
		}
	}
	require.Equal(t, 1, createdCount)
	waitForLiveNodes(t, clients[5], 6)
}

func TestInitNeedsThreeNodes(t *testing.T) {
	t.Parallel()
	ctx, addresses := newContext(t), devtest.ReserveAddresses(t, 3)
	via := startEmptyNodes(t, addresses[:2], addresses)[0]
	_, err := via.CreateGroups(ctx, &api.CreateGroupsRequest{Groups: []string{"early"}})
	require.ErrorContains(t, err, "sidelog init")
	_, err = via.Init(ctx, &api.InitRequest{})
	require.ErrorContains(t, err, "init needs 3 reachable nodes")
	require.ErrorContains(t, err, addresses[2])

	startEmptyNodes(t, addresses[2:], addresses)
	response, err := via.Init(ctx, &api.InitRequest{})
	require.NoError(t, err)
	require.True(t, response.Created)
}

// The last node is left as by a crash right after Init's first durable write.
func TestInterruptedInitCompletesByItself(t *testing.T) {
	t.Parallel()
	addresses := devtest.ReserveAddresses(t, 3)
	var directories []string
	var storeIDs []uint64
	var founder *node.Node
	for _, address := range addresses {
		if founder != nil {
			require.NoError(t, founder.Close())
		}
		directories = append(directories, t.TempDir())
		var err error
		founder, err = node.Open(node.Config{Directory: directories[len(directories)-1], Address: address, FS: vfs.Default})
		require.NoError(t, err)
		storeIDs = append(storeIDs, founder.StoreID())
	}
	require.NoError(t, founder.SetAddresses(map[uint64]string{storeIDs[0]: addresses[0], storeIDs[1]: addresses[1]}))
	config := catalog.NewDescriptor(catalog.MetaGroupID, catalog.MetaGroupName, storeIDs)
	require.NoError(t, founder.CreateReplicas(t.Context(), []*pb.Descriptor{config}))
	require.NoError(t, founder.Close())

	for i, address := range addresses {
		startServe(t, directories[i], address, addresses)
	}
	waitForLiveNodes(t, waitUntilServing(t, addresses[0]), 3)
}

func TestInitOnEmptyNodeJoinsTheExistingCluster(t *testing.T) {
	h := startHarness(t, devcluster.Config{})
	existing, err := h.connect(h.Nodes[0]).Init(h.ctx, &api.InitRequest{})
	require.NoError(t, err)
	require.False(t, existing.Created)

	addresses := devtest.ReserveAddresses(t, 3)
	via := startEmptyNodes(t, addresses, append(addresses, h.Nodes[1].Address))[0]
	joined, err := via.Init(h.ctx, &api.InitRequest{})
	require.NoError(t, err)
	require.False(t, joined.Created)
	require.Equal(t, existing.ClusterId, joined.ClusterId)
	waitForLiveNodes(t, via, 6)
}

func TestDirectoryOfAnotherClusterIsFatal(t *testing.T) {
	h := startHarness(t, devcluster.Config{})
	other := devtest.StartCluster(t, devcluster.Config{})
	require.NoError(t, other.Nodes[0].Kill())
	process, output := startServe(t, other.Nodes[0].Directory, devtest.ReserveAddresses(t, 1)[0], h.Addresses())
	select {
	case <-process.Exited():
	case <-h.ctx.Done():
		t.Fatal("the node keeps running")
	}
	require.Error(t, process.Wait())
	require.Contains(t, output.String(), "belongs to another cluster")
	waitForLiveNodes(t, h.connect(h.Nodes[0]), 3)
}

func TestRestartNeedsNoJoinAddress(t *testing.T) {
	h := startHarness(t, devcluster.Config{NodeCount: 7})
	moved := h.Nodes[6]
	h.createGroups(h.connect(moved), 3, buildNames("g", 20)...)
	require.NoError(t, moved.Kill())
	addresses := devtest.ReserveAddresses(t, 2)
	startServe(t, moved.Directory, addresses[0], addresses[1:])
	via := waitUntilServing(t, addresses[0])
	waitForLiveNodes(t, via, 7)
	h.waitUntilVerified(via, 60)
}
