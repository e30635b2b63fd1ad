// Package devtest runs real sidelog processes from tests.
//
//	func TestMain(m *testing.M) { devtest.Main(m) }
//
//	func TestSomething(t *testing.T) {
//		cluster := devtest.StartCluster(t, devcluster.Config{NodeCount: 3})
//	}
package devtest

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/slow"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// buildOnce is set by Main, which owns the directory of the binary.
var buildOnce func() (string, error)

// BuildBinary builds cmd/sidelog into directory and returns the binary's path.
// The working directory must be inside the module.
func BuildBinary(directory string) (string, error) {
	binary := filepath.Join(directory, "sidelog")
	command := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "github.com/milvale/sidelog/cmd/sidelog")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", binary, err, output)
	}
	return binary, nil
}

// Main runs the tests of a package that uses GetBinary or StartCluster, removes
// the binary and exits.
func Main(m *testing.M) {
	directory, err := os.MkdirTemp("", "sidelog-binary-")
	if err != nil {
		fmt.Fprintln(os.Stderr, "create the directory of the test binary:", err)
		os.Exit(1)
	}
	buildOnce = sync.OnceValues(func() (string, error) { return BuildBinary(directory) })
	exitCode := m.Run()
	_ = os.RemoveAll(directory)
	os.Exit(exitCode)
}

// GetBinary returns the path of the sidelog binary, which the first call builds. With -short it skips the test.
func GetBinary(t testing.TB) string {
	t.Helper()
	slow.SkipIfShort(t)
	require.NotNil(t, buildOnce, "TestMain must call devtest.Main")
	binary, err := buildOnce()
	require.NoError(t, err)
	return binary
}

// StartCluster starts a cluster that is killed when the test ends. By default it
// has 3 nodes in a temporary directory. A failed test prints the nodes' logs, and a panic in one fails it.
func StartCluster(t testing.TB, config devcluster.Config) *devcluster.Cluster {
	t.Helper()
	isCurrentBinary := config.Binary == ""
	if isCurrentBinary {
		config.Binary = GetBinary(t)
	}
	if config.Directory == "" {
		config.Directory = t.TempDir()
	}
	if config.NodeCount == 0 {
		config.NodeCount = 3
	}
	config.KeepsPorts = true
	cluster, err := devcluster.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() {
		cluster.Kill()
		cluster.ReleasePorts()
		for _, node := range cluster.Nodes {
			if err := node.CheckLog(); isCurrentBinary && err != nil && !errors.Is(err, fs.ErrNotExist) {
				t.Error(err)
			}
		}
		if t.Failed() {
			for _, node := range cluster.Nodes {
				t.Logf("log of node %d (%s):\n%s", node.Index, node.Address, node.ReadLogTail())
			}
		}
	})
	return cluster
}

// SkipUnlessCI ends a test whose prerequisite is missing. If the variable CI is set, the test fails.
func SkipUnlessCI(t testing.TB, format string, args ...any) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf(format, args...)
	}
	t.Skipf(format, args...)
}

// ReserveAddresses returns count addresses without a listener, which stay reserved until the test ends.
func ReserveAddresses(t testing.TB, count int) (addresses []string) {
	for range count {
		reservation, err := devcluster.ReservePort(0)
		require.NoError(t, err)
		t.Cleanup(reservation.Release)
		addresses = append(addresses, reservation.Address)
	}
	return addresses
}

// MountVolume returns the mount point of a new, sparse file system of type fileSystem, such as "xfs", on a loop device.
func MountVolume(t testing.TB, fileSystem string, mkfsArgs ...string) (mountPoint string) {
	t.Helper()
	image, mountPoint := filepath.Join(t.TempDir(), "image"), t.TempDir()
	// XFS needs 300 MiB.
	const script = `truncate -s 320M "$1" && "mkfs.$3" -q $4 "$1" && mount -o loop "$1" "$2"`
	if output, err := exec.Command("sh", "-c", script, "sh", image, mountPoint, fileSystem, strings.Join(mkfsArgs, " ")).CombinedOutput(); err != nil {
		SkipUnlessCI(t, "cannot mount an image of %s: %v: %s", fileSystem, err, output)
	}
	t.Cleanup(func() { require.NoError(t, exec.Command("umount", "--lazy", mountPoint).Run()) })
	return mountPoint
}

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
