package devtest

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devcluster"
)

// The commits that released cluster versions 1 to 4.
const (
	FirstRelease  = "99022a9"
	SecondRelease = "e5d310c"
	ThirdRelease  = "9e0eb49"
	FourthRelease = "a8ff57eb"
)

// BuildRelease builds the sidelog binary of a commit from the repository's history.
func BuildRelease(t testing.TB, commit string) string {
	t.Helper()
	if err := exec.Command("git", "cat-file", "-e", commit).Run(); err != nil {
		SkipUnlessCI(t, "the checkout lacks commit %s: %v", commit, err)
	}
	directory := t.TempDir()
	binary := filepath.Join(directory, "sidelog")
	// -trimpath lets the build cache serve every run, although the directory differs.
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$2" && go build -C "$2" -trimpath -buildvcs=false -o "$3" ./cmd/sidelog`
	output, err := exec.Command("sh", "-c", script, "sh", commit, directory, binary).CombinedOutput()
	require.NoError(t, err, "build commit %s: %s", commit, output)
	return binary
}

// StartVersion3Cluster returns three nodes of this release at cluster version 3.
// A stopped fourth node of ThirdRelease, which is not in Nodes, keeps the version from rising.
func StartVersion3Cluster(t testing.TB) *devcluster.Cluster {
	t.Helper()
	cluster := StartCluster(t, devcluster.Config{Binary: BuildRelease(t, ThirdRelease), NodeCount: 3})
	stopped, err := cluster.AddNode(t.Context())
	require.NoError(t, err)
	require.NoError(t, stopped.Stop())
	allNodes := cluster.Nodes
	t.Cleanup(func() { cluster.Nodes = allNodes }) // The cleanup of StartCluster covers the stopped node too.
	cluster.Nodes = allNodes[:3:3]
	for _, node := range cluster.Nodes {
		node.Command[0] = GetBinary(t)
		require.NoError(t, node.Restart(t.Context()))
	}
	status, err := NewClient(t, client.Config{Addresses: cluster.Addresses()}).GetClusterStatus(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 3, status.ClusterVersion)
	return cluster
}
