package placement_test

import (
	"context"
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// unreportedPeer stands for a node that has started, and whose first report has not arrived.
type unreportedPeer struct {
	metapb.UnimplementedPeerServer
	identity *metapb.Identity
}

func (p unreportedPeer) Probe(context.Context, *metapb.ProbeRequest) (*metapb.Identity, error) {
	return p.identity, nil
}

func TestForcedDeletionNeedsASealWhileALostVoterAnswers(t *testing.T) {
	t.Parallel()
	for _, version := range []uint32{pb.MinClusterVersion - 1, pb.MaxClusterVersion} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { testForcedDeletionBesideLostVoters(t, version) })
	}
}

func testForcedDeletionBesideLostVoters(t *testing.T, clusterVersion uint32) {
	h := startHarness(t, devcluster.Config{NodeCount: 5})
	route := h.createGroups(h.connect(h.Nodes[0]), 3, "g")[0]
	via := h.connect(h.FindNode(route.Replicas[2]))
	status := h.waitForStatus(via, func(check *assert.CollectT, status *api.ClusterStatus) {
		var replicaCount uint64
		for _, node := range status.Nodes {
			replicaCount += node.ReplicaCount
		}
		require.EqualValues(check, 5+3, replicaCount)
	})
	h.waitUntilVerified(via, 3)
	for _, address := range route.Replicas[:2] {
		require.NoError(t, h.FindNode(address).Kill())
	}
	var peers []*grpc.Server
	for _, address := range route.Replicas[:2] {
		h.waitUntil(func(check *assert.CollectT) {
			_, err := via.SetNodeState(h.ctx, &api.SetNodeStateRequest{Address: address, State: api.NodeState_NODE_STATE_LOST})
			require.NoError(check, err)
		})
		listener, err := net.Listen("tcp", address)
		require.NoError(t, err)
		peer := grpc.NewServer()
		defer peer.Stop()
		identity := &metapb.Identity{ClusterId: status.ClusterId, StoreId: findNodeStatus(t, status, h.FindNode(address)).StoreId, Address: address, ClusterVersion: clusterVersion}
		metapb.RegisterPeerServer(peer, unreportedPeer{identity: identity})
		go func() { _ = peer.Serve(listener) }()
		peers = append(peers, peer)
	}

	request := &api.DeleteGroupRequest{Group: "g", Force: true}
	_, err := via.DeleteGroup(h.ctx, request)
	require.ErrorContains(t, err, "was marked as lost, but answers")
	for _, peer := range peers {
		peer.Stop()
	}
	_, err = via.DeleteGroup(h.ctx, request)
	require.NoError(t, err)
}
