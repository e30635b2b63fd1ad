package recovery

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestRecoverGroupCopiesToAnotherNodeIfTheSurvivorHasADamagedTable(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "g")
	sh.WithInput("record").Run("append", "g", "--key", "key")
	clitest.WaitForReplicas(t, sh, "g")
	survivor := cluster.Nodes[0]
	require.NoError(t, survivor.Stop())
	clitest.ReplaceWithEmptyNodes(t, cluster.Nodes[1:]...)
	devtest.StartNodes(t, survivor) // Pebble writes a table, and the start caches its blocks.
	sh.Via(survivor).Run("recover", "meta", "--accept-data-loss")
	paths := clitest.ListFiles(t, survivor.Directory, "db/*.sst")
	require.NotEmpty(t, paths)
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if os.IsNotExist(err) {
			continue // A compaction has replaced it.
		}
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("DAMAGED!"), 16)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}

	sh.Run("recover", "group", "g", "--accept-data-loss")
	clitest.RequireSameBytes(t, "record", sh.Run("read", "g", "--raw"))
	requireOtherRecipient(t, cluster, survivor)
}

func requireOtherRecipient(t *testing.T, cluster *devcluster.Cluster, survivor *devcluster.Node) {
	t.Helper()
	var logs string
	for _, node := range cluster.Nodes {
		logs += clitest.ReadFile(t, node.LogPath)
	}
	require.True(t, strings.Contains(logs, " recipient=") && !strings.Contains(logs, " recipient="+survivor.Address), "the survivor has made the copy")
}
