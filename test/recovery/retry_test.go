package recovery

import (
	"context"
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

// lossyRecoveryProxy forwards the calls of `recover group`, and loses the response of a successful recovery.
type lossyRecoveryProxy struct {
	api.UnimplementedClusterServer
	node api.ClusterClient
}

func (p lossyRecoveryProxy) GetNodeStatus(ctx context.Context, request *api.GetNodeStatusRequest) (*api.NodeStatus, error) {
	return p.node.GetNodeStatus(ctx, request)
}

func (p lossyRecoveryProxy) ListGroups(ctx context.Context, request *api.ListGroupsRequest) (*api.Routes, error) {
	return p.node.ListGroups(ctx, request)
}

func (p lossyRecoveryProxy) RecoverGroup(ctx context.Context, request *api.RecoverGroupRequest) (*api.RecoverGroupResponse, error) {
	if _, err := p.node.RecoverGroup(ctx, request); err != nil {
		return nil, err
	}
	return nil, api.Unknownf(api.Code_CODE_UNAVAILABLE, "the response was lost")
}

func TestRecoverGroupSucceedsDespiteALostResponse(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := recoverMetaOnReplacementNode(t)
	connection := devtest.Dial(t, cluster.Nodes[0].Address)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	api.RegisterClusterServer(server, lossyRecoveryProxy{node: api.NewClusterClient(connection)})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	output := sh.Run("recover", "group", "g", "--accept-data-loss", "--addr", listener.Addr().String())
	require.Contains(t, output, fmt.Sprintf("(ID 2) now has ID %d; the response was lost", sh.ListGroupIDs()["g"]))
	require.Equal(t, "1\n", sh.WithInput("later").Run("append", "g"))
}
