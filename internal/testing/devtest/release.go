package devtest

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/slow"
	"github.com/milvale/sidelog/internal/tools/devcluster"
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
	slow.SkipIfShort(t)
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

// UpgradeStopped stops every node cleanly, and then starts them with this release.
func UpgradeStopped(t testing.TB, cluster *devcluster.Cluster) {
	t.Helper()
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Stop())
		node.Command[0] = GetBinary(t)
	}
	StartNodes(t, cluster.Nodes...)
}
