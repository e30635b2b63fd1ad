package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestBackupCommandsOfThePreviousRelease(t *testing.T) {
	devtest.RunInParallel(t)
	current, cluster := clitest.StartCluster(t, devcluster.Config{})
	previous, logClient := current, devtest.NewClient(t, client.Config{Addresses: cluster.Addresses()})
	previous.Binary = devtest.BuildRelease(t, devtest.FourthRelease)
	waitForClusterVersion(current, pb.MaxClusterVersion)
	current.Run("group", "create", "g")
	current.WithInput("truncated").Run("append", "g")
	current.WithInput("saved").Run("append", "g")
	current.Run("truncate", "g", "--before", "1")
	group, err := logClient.OpenGroup(t.Context(), "g")
	require.NoError(t, err)
	_, err = group.SetCursor(t.Context(), "reader", 2)
	require.NoError(t, err)

	t.Run("backup", func(t *testing.T) {
		previous, directory := previous, t.TempDir()
		previous.T = t
		previous.Run("backup", directory)
		previous.Run("backup", directory)
		previous.Run("generation", "verify", directory)
	})
	directory := t.TempDir()
	previous.Run("backup", directory)
	previous.Run("restore", directory, "--as", "previous-copy")
	current.Run("backup", directory, "g")
	previous.RequireFailure("a later release wrote it", "restore", directory, "--as", "copy")
	previous.RequireFailure("nothing was removed", "generation", "prune", directory, "--keep-last", "1")
	current.Run("generation", "prune", directory, "--keep-last", "1")
	require.Empty(t, clitest.ListFiles(t, directory, "*/*/*.records"), "the files that a pack has replaced")
	current.Run("restore", directory, "--as", "copy")
	for _, name := range []string{"previous-copy", "copy"} {
		require.Equal(t, "saved\n", current.Run("read", name))
		require.EqualValues(t, 2, current.GetGroupStatus(name).Cursors[0].Offset)
	}
}

func TestPreviousReleaseRestoresABackupOfItsClusterVersion(t *testing.T) {
	devtest.RunInParallel(t)
	current, previous, _ := startRelease(t, devtest.FourthRelease)
	directory := t.TempDir()
	previous.Run("group", "create", "g")
	previous.WithInput("saved").Run("append", "g")
	current.Run("backup", directory)
	previous.Run("restore", directory, "--as", "copy")
	require.Equal(t, "saved\n", previous.Run("read", "copy"))
}

func TestBackupAndRestoreRefuseAClusterBelowVersion4(t *testing.T) {
	devtest.RunInParallel(t)
	sh, released, _ := startRelease(t, devtest.ThirdRelease)
	directory := t.TempDir()
	released.Run("group", "create", "g")
	released.Run("backup", directory)
	sh.RequireFailure("use the command of the cluster's release", "backup", directory)
	sh.RequireFailure("use the command of the cluster's release", "restore", directory, "--as", "copy")
}

func TestBackupConfirmsTheDeletionOfAGroupFromBeforeTheUpgrade(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{Binary: devtest.BuildRelease(t, devtest.ThirdRelease)})
	directory := t.TempDir()
	sh.Run("group", "create", "deleted", "kept")
	sh.WithInput("saved").Run("append", "deleted")
	devtest.UpgradeStopped(t, cluster)
	waitForClusterVersion(sh, pb.MaxClusterVersion)
	sh.Run("backup", directory)
	sh.Run("group", "delete", "deleted")
	sh.Run("backup", directory)
	require.Contains(t, sh.Run("generation", "prune", directory, "--keep-last", "1"), "removed generations [1]")
}
