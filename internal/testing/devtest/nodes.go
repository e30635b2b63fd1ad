package devtest

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// NewClient returns a client that is closed when the test ends.
func NewClient(t testing.TB, config client.Config) *client.Client {
	t.Helper()
	connected, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, connected.Close()) })
	return connected
}

// Dial returns a connection for generated stubs that is closed when the test ends. It has no TLS unless options add it.
func Dial(t testing.TB, address string, options ...grpc.DialOption) *grpc.ClientConn {
	t.Helper()
	defaults := []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy()}
	connection, err := grpc.NewClient("passthrough:///"+address, append(defaults, options...)...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// StartNodes starts all nodes before it waits until each is ready, because readiness may need a majority.
func StartNodes(t testing.TB, nodes ...*devcluster.Node) {
	t.Helper()
	for _, node := range nodes {
		require.NoError(t, node.StartProcess())
	}
	for _, node := range nodes {
		require.NoError(t, node.WaitUntilReady(t.Context()))
	}
}

// KillNodes fails if one of nodes has exited by itself.
func KillNodes(t testing.TB, nodes ...*devcluster.Node) {
	t.Helper()
	for _, node := range nodes {
		require.NoError(t, node.CheckRunning())
		require.NoError(t, node.Kill())
	}
}
