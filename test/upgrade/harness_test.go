// Package upgrade tests, on real processes, the upgrade from each earlier release.
package upgrade

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

const sideloadedBytes = 300_000

func TestMain(m *testing.M) { devtest.Main(m) }

// startRelease starts three nodes of the commit release. The commands of current are this release's, those of released the cluster's.
func startRelease(t *testing.T, release string) (current, released clitest.Shell, cluster *devcluster.Cluster) {
	binary := devtest.BuildRelease(t, release)
	current, cluster = clitest.StartCluster(t, devcluster.Config{Binary: binary})
	released = current
	released.Binary = binary
	return current, released, cluster
}

// waitForClusterVersion waits until version is active on every node of sh.
func waitForClusterVersion(sh clitest.Shell, version uint32) {
	sh.T.Helper()
	for _, address := range sh.Addresses {
		stub := api.NewClusterClient(devtest.Dial(sh.T, address))
		clitest.WaitUntil(sh.T, fmt.Sprintf("%s is at cluster version %d", address, version), func() bool {
			status, err := stub.GetNodeStatus(sh.T.Context(), &api.GetNodeStatusRequest{})
			return err == nil && status.ClusterVersion == version
		})
	}
}

// requireHealthy requires nodeCount live nodes at cluster version, and that a creation and `verify` succeed.
func requireHealthy(sh clitest.Shell, version uint32, nodeCount int) {
	t := sh.T
	t.Helper()
	c := devtest.NewClient(t, client.Config{Addresses: sh.Addresses})
	clitest.WaitUntil(t, "all nodes are live", func() bool {
		status, err := c.GetClusterStatus(t.Context())
		return err == nil && status.ClusterVersion == version && len(status.Nodes) == nodeCount &&
			!slices.ContainsFunc(status.Nodes, func(node *api.NodeStatus) bool { return !node.Live })
	})
	sh.Run("group", "create", "probe")
	sh.WithInput("record").Run("append", "probe")
	sh.Run("group", "delete", "probe", "--force")
	sh.Run("verify")
}

// requireRefusedStart runs the command of the stopped node with binary, and requires that it fails and changes no file.
func requireRefusedStart(t *testing.T, node *devcluster.Node, binary, causePattern string) {
	t.Helper()
	digests := hashFiles(t, node.Directory)
	clitest.Shell{T: t, Binary: binary}.RequireFailure(causePattern, node.Command[1:]...)
	require.Equal(t, digests, hashFiles(t, node.Directory))
}

func hashFiles(t *testing.T, directory string) map[string][sha256.Size]byte {
	digests := map[string][sha256.Size]byte{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			digests[path] = sha256.Sum256([]byte(clitest.ReadFile(t, path)))
		}
		return err
	}))
	return digests
}
