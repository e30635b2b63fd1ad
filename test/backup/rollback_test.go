package backup

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func rollBackAfterBackup(t *testing.T) (_ clitest.Shell, directory string) {
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	return sh, rollBackCluster(sh, cluster, "lost-1")
}

// rollBackCluster saves the groups lost-1 and lost-2 and a record of filledName, and returns all nodes to copies from before their creation.
func rollBackCluster(sh clitest.Shell, cluster *devcluster.Cluster, filledName string) (directory string) {
	t := sh.T
	directory = t.TempDir()
	sh.Run("group", "create", "kept")
	require.NoError(t, cluster.Stop())
	for _, node := range cluster.Nodes {
		require.NoError(t, node.SaveCopy())
	}
	devtest.StartNodes(t, cluster.Nodes...)
	sh.Run("group", "create", "lost-1")
	sh.Run("group", "create", "lost-2")
	sh.WithInput("saved").Run("append", filledName)
	sh.Run("backup", directory)
	require.NoError(t, cluster.Stop())
	for _, node := range cluster.Nodes {
		require.NoError(t, node.RestoreCopy(devcluster.RestoreByRename))
	}
	devtest.StartNodes(t, cluster.Nodes...)
	return directory
}

func TestBackupKeepsGroupsThatARollbackHasLost(t *testing.T) {
	devtest.RunInParallel(t)
	sh, directory := rollBackAfterBackup(t)
	sh.Run("group", "create", "takes-the-id")
	sh.RequireFailure("2 failed: lost-1 lost-2", "backup", directory)
	sh.Run("group", "delete", "takes-the-id")
	sh.RequireFailure("2 failed: lost-1 lost-2", "backup", directory)
	sh.Run("generation", "prune", directory, "--keep-last", "1")
	sh.Run("restore", directory, "lost-1")
	require.Equal(t, "saved\n", sh.Run("read", "lost-1"))
	sh.Run("backup", directory, "--accept-replaced")
	sh.Run("backup", directory)
}

// A restore needs the deletion of the group that has taken the name, and a scheduled backup may run in between.
func TestBackupKeepsAGroupWhoseReplacementIsDeleted(t *testing.T) {
	devtest.RunInParallel(t)
	sh, directory := rollBackAfterBackup(t)
	sh.Run("group", "create", "lost-1")
	sh.WithInput("other").Run("append", "lost-1")
	sh.RequireFailure("restore that one", "backup", directory)
	sh.Run("group", "delete", "lost-1")
	sh.RequireFailure("2 failed: lost-1 lost-2", "backup", directory)
	sh.Run("generation", "prune", directory, "--keep-last", "1")
	sh.Run("restore", directory, "lost-1")
	require.Equal(t, "saved\n", sh.Run("read", "lost-1"))
}

func TestBackupRefusesATruncatedGroupWithTheIDOfALostOne(t *testing.T) {
	devtest.RunInParallel(t)
	sh, directory := rollBackAfterBackup(t)
	sh.RequireFailure("2 failed: lost-1 lost-2", "backup", directory)
	createTruncatedReplacement(sh)
	sh.RequireFailure("restore that one", "backup", directory, "lost-1")
	sh.Run("generation", "prune", directory, "--keep-last", "1")
	sh.Run("group", "delete", "lost-1")
	sh.Run("restore", directory, "lost-1")
	require.Equal(t, "saved\n", sh.Run("read", "lost-1"))
	sh.Run("truncate", "lost-1", "--before", "1")
	sh.Run("backup", directory, "lost-1")
}

func TestBackupRefusesAGroupWithTheIDOfALostOneWhoseCopyIsUnreadable(t *testing.T) {
	devtest.RunInParallel(t)
	sh, directory := rollBackAfterBackup(t)
	sh.RequireFailure("2 failed: lost-1 lost-2", "backup", directory)
	sh.Run("group", "create", "lost-1")
	sh.WithInput("other").Run("append", "lost-1")
	paths := clitest.ListFiles(t, directory, "*/*/*.pack")
	require.Len(t, paths, 1)
	require.NoError(t, os.Remove(paths[0]))
	sh.RequireFailure("restore that one", "backup", directory, "lost-1")
}

// createTruncatedReplacement gives the name and the ID of lost-1 to a group that has none of the saved offsets.
func createTruncatedReplacement(sh clitest.Shell) {
	sh.Run("group", "create", "lost-1")
	sh.WithInput("other").Run("append", "lost-1")
	sh.Run("truncate", "lost-1", "--before", "1")
}

func TestBackupRemembersALostGroup(t *testing.T) {
	devtest.RunInParallel(t)
	for name, reportLoss := range map[string]func(sh clitest.Shell, directory string){
		"after a run that does not select it": func(sh clitest.Shell, directory string) {
			sh.RequireFailure("2 failed: lost-1 lost-2", "backup", directory)
			sh.Run("backup", directory, "kept")
		},
		"after a run that adds no generation": func(sh clitest.Shell, directory string) {
			sh.RequireFailure("no generation was added", "backup", directory, "--prefix", "lost-")
		},
	} {
		t.Run(name, func(t *testing.T) {
			devtest.RunInParallel(t)
			sh, directory := rollBackAfterBackup(t)
			reportLoss(sh, directory)
			sh.Run("generation", "prune", directory, "--keep-last", "1")
			for range 2 {
				sh.Run("group", "create", "takes-the-id")
				sh.Run("group", "delete", "takes-the-id")
			}
			sh.RequireFailure("2 failed: lost-1 lost-2", "backup", directory)
			sh.Run("generation", "prune", directory, "--keep-last", "1")
			sh.Run("restore", directory, "lost-1")
			require.Equal(t, "saved\n", sh.Run("read", "lost-1"))

			// After a new copy or --accept-replaced, the deletion of a group of that name is an ordinary one.
			sh.RequireFailure("1 failed: lost-2", "backup", directory)
			sh.Run("group", "delete", "lost-1")
			sh.RequireFailure("1 failed: lost-2", "backup", directory)
			sh.Run("backup", directory, "--accept-replaced")
			sh.Run("group", "create", "lost-2")
			sh.Run("backup", directory)
			sh.Run("group", "delete", "lost-2")
			sh.Run("backup", directory)
		})
	}
}

func TestBackupAfterARollbackAndTheDeletionOfAReusedID(t *testing.T) {
	devtest.RunInParallel(t)
	sh, directory := rollBackAfterBackup(t)
	sh.Run("group", "create", "takes-the-id")
	sh.Run("group", "delete", "takes-the-id")
	sh.RequireFailure("2 failed: lost-1 lost-2", "backup", directory)
	require.Contains(t, sh.Run("generation", "list", directory, "--generation", "2"), "lost-1")
}

func TestBackupAfterARollbackAndTheTruncationOfAReusedID(t *testing.T) {
	devtest.RunInParallel(t)
	sh, directory := rollBackAfterBackup(t)
	createTruncatedReplacement(sh)
	sh.RequireFailure("restore that one", "backup", directory, "lost-1")
}

func TestBackupAfterARollbackAtVersion3(t *testing.T) {
	devtest.RunInParallel(t)
	for name, reuseID := range map[string]func(clitest.Shell){
		"truncated": createTruncatedReplacement,
		"deleted": func(sh clitest.Shell) {
			sh.Run("group", "create", "takes-the-id")
			sh.Run("group", "delete", "takes-the-id")
		},
	} {
		t.Run(name, func(t *testing.T) {
			devtest.RunInParallel(t)
			binary := devtest.BuildRelease(t, devtest.ThirdRelease)
			sh, cluster := clitest.StartCluster(t, devcluster.Config{Binary: binary})
			sh.Binary = binary
			directory := rollBackCluster(sh, cluster, "lost-1")
			reuseID(sh)
			sh.Run("group", "create", "lost-2")
			devtest.UpgradeStopped(t, cluster)
			sh.Binary = ""
			_, stderr, err := sh.TryRun("backup", directory)
			require.NoError(t, err, stderr)
			for range 2 {
				sh.Run("backup", directory)
				require.Contains(t, sh.Run("generation", "prune", directory, "--keep-last", "1"), "generations [1] keep their unconfirmed copies")
			}
			require.Contains(t, stderr, "1 groups, such as lost-1; their copies stay in generation 1")
			sh.Run("restore", directory, "lost-1", "--generation", "1", "--as", "copy")
			require.Equal(t, "saved\n", sh.Run("read", "copy"))
			require.Contains(t, sh.Run("generation", "prune", directory, "--keep-last", "1", "--accept-replaced"), "removed generations [1]")
		})
	}
}

func TestBackupAfterARollbackAndTheTruncationOfReusedOffsets(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	directory := rollBackCluster(sh, cluster, "kept")
	sh.WithInput("other").Run("append", "kept")
	sh.Run("truncate", "kept", "--before", "1")
	sh.RequireFailure("restore that one", "backup", directory, "kept")
}

func TestBackupLeavesOutGroupsThatALaterMetaLeaderHasDeleted(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	directory := t.TempDir()
	for _, name := range []string{"deleted-1", "deleted-2"} {
		sh.Run("group", "create", name)
		sh.Run("backup", directory)
		require.NoError(t, cluster.Stop())
		devtest.StartNodes(t, cluster.Nodes...)
	}
	sh.Run("group", "create", "kept")
	sh.Run("group", "delete", "deleted-1")
	sh.Run("group", "delete", "deleted-2")
	sh.Run("backup", directory)
	require.NotContains(t, sh.Run("generation", "list", directory, "--generation", "3"), "deleted-")
}
