package devcluster_test

import (
	"net"
	"net/netip"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestMain(m *testing.M) { devtest.Main(m) }

func TestReservePortIsExclusiveUntilReleased(t *testing.T) {
	reservation, err := devcluster.ReservePort(0)
	require.NoError(t, err)
	defer reservation.Release()
	listener, err := net.Listen("tcp", reservation.Address)
	require.NoError(t, err, "the reservation must not block its owner's listener")
	port := listener.Addr().(*net.TCPAddr).Port
	require.NoError(t, listener.Close())
	require.Less(t, port, 32768)

	_, err = devcluster.ReservePort(port)
	require.ErrorContains(t, err, "reserve port "+strconv.Itoa(port))
}

func TestStoppedTestClusterKeepsItsPorts(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Config{})
	require.NoError(t, cluster.Stop())
	_, err := devcluster.ReservePort(int(netip.MustParseAddrPort(cluster.Nodes[0].Address).Port()))
	require.ErrorContains(t, err, "it is in use")
}

func TestStartReportsTheLogOfAFailedNode(t *testing.T) {
	t.Parallel()
	_, err := devcluster.Start(t.Context(), devcluster.Config{
		Binary: devtest.GetBinary(t), Directory: t.TempDir(), NodeCount: 3, ExtraArgs: []string{"--no-such-flag"},
	})
	require.ErrorContains(t, err, "unknown flag: --no-such-flag")
}

func TestNodeLifeCycle(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Config{
		FaultLayer: true,
		ConfigureNode: func(index int, _ string) (devcluster.NodeOptions, error) {
			return devcluster.NodeOptions{ExtraArgs: []string{"--zone", "zone" + strconv.Itoa(index)}}, nil
		},
	})
	node, err := cluster.AddNode(t.Context())
	require.NoError(t, err)
	require.Contains(t, node.Command, "zone3")
	require.Same(t, node, cluster.FindNode(cluster.Addresses()[3]))

	for _, endProcess := range []func() error{node.Kill, node.Stop, func() error { return node.PowerLoss(t.Context()) }} {
		formerPID := node.PID()
		require.NoError(t, endProcess())
		require.False(t, node.IsRunning())
		require.NoError(t, node.Restart(t.Context()))
		require.NotEqual(t, formerPID, node.PID())
	}

	require.NoError(t, node.Pause())
	require.NoError(t, cluster.Stop(), "a paused node must stop too")
	for _, node := range cluster.Nodes {
		require.False(t, node.IsRunning())
	}
}
