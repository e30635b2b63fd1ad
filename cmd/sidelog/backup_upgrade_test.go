package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/testing/devcluster"
	"github.com/milvale/sidelog/internal/testing/devcluster/devtest"
)

func TestBackupCommandsOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	current, cluster := startCluster(t, devcluster.Config{})
	previous, logClient := current, devtest.NewClient(t, client.Config{Addresses: cluster.Addresses()})
	previous.binary = devtest.BuildRelease(t, devtest.ThirdRelease)
	waitUntil(t, "cluster version 4 is active", func() bool {
		status, err := logClient.GetClusterStatus(t.Context())
		return err == nil && status.ClusterVersion >= pb.ClusterVersion4
	})
	current.run("group", "create", "g")
	current.withInput("truncated").run("append", "g")
	current.withInput("saved").run("append", "g")
	current.run("truncate", "g", "--before", "1")
	group, err := logClient.OpenGroup(t.Context(), "g")
	require.NoError(t, err)
	_, err = group.SetCursor(t.Context(), "reader", 2)
	require.NoError(t, err)

	t.Run("backup", func(t *testing.T) {
		previous, directory := previous, t.TempDir()
		previous.t = t
		previous.run("backup", directory)
		previous.run("backup", directory)
		previous.run("generation", "verify", directory)
	})
	directory := t.TempDir()
	current.run("backup", directory)
	previous.run("restore", directory, "--as", "copy")
	require.Equal(t, "saved\n", current.run("read", "copy"))
	require.EqualValues(t, 2, current.getGroupStatus("copy").Cursors[0].Offset)
}

func TestBackupTakesNoProofOfADeletionFromThePreviousRelease(t *testing.T) {
	t.Parallel()
	oldBinary, directory := devtest.BuildRelease(t, devtest.ThirdRelease), t.TempDir()
	current, cluster := startCluster(t, devcluster.Config{Binary: oldBinary})
	previous := current
	previous.binary = oldBinary
	current.run("group", "create", "lost")
	current.withInput("saved").run("append", "lost")
	current.run("backup", directory)
	loseAllGroups(previous, cluster)
	current.run("group", "create", "new")

	current.requireFailure("earlier release", "backup", directory)
	current.run("generation", "prune", directory, "--keep-last", "1")
	require.Contains(t, current.run("generation", "list", directory, "--generation", "2"), "lost")
}

func TestBackupConfirmsTheDeletionOfAGroupFromBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{Binary: devtest.BuildRelease(t, devtest.ThirdRelease)})
	directory, logClient := t.TempDir(), devtest.NewClient(t, client.Config{Addresses: cluster.Addresses()})
	sh.run("group", "create", "deleted", "kept")
	sh.withInput("saved").run("append", "deleted")
	for _, node := range cluster.Nodes {
		node.Command[0] = devtest.GetBinary(t)
		require.NoError(t, node.Restart(t.Context()))
	}
	group, err := logClient.OpenGroup(t.Context(), "deleted")
	require.NoError(t, err)
	waitUntil(t, "the group's leader knows of cluster version 4", func() bool {
		page, err := group.ListKeys(t.Context(), 0)
		return err == nil && page.IssuerToken != nil
	})
	sh.run("backup", directory)
	sh.run("group", "delete", "deleted")
	sh.run("backup", directory)
	require.Contains(t, sh.run("generation", "prune", directory, "--keep-last", "1"), "removed generations [1]")
}
