package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestRecoverGroupCopiesToAnotherNodeIfTheSurvivorHasADamagedTable(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	sh.run("group", "create", "g")
	sh.withInput("record").run("append", "g", "--key", "key")
	waitForReplicas(t, sh, "g")
	survivor := cluster.Nodes[0]
	require.NoError(t, survivor.Stop())
	replaceWithEmptyNodes(t, cluster.Nodes[1:]...)
	devtest.StartNodes(t, survivor) // Pebble writes a table, and the start caches its blocks.
	sh.via(survivor).run("recover", "meta", "--accept-data-loss")
	paths := listFiles(t, survivor.Directory, "db/*.sst")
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

	sh.run("recover", "group", "g", "--accept-data-loss")
	requireSameBytes(t, "record", sh.run("read", "g", "--raw"))
	requireOtherRecipient(t, cluster, survivor)
}

func requireOtherRecipient(t *testing.T, cluster *devcluster.Cluster, survivor *devcluster.Node) {
	t.Helper()
	var logs string
	for _, node := range cluster.Nodes {
		logs += readFile(t, node.LogPath)
	}
	require.True(t, strings.Contains(logs, " recipient=") && !strings.Contains(logs, " recipient="+survivor.Address), "the survivor has made the copy")
}
