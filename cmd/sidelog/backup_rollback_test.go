package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func rollBackAfterBackup(t *testing.T) (_ shell, directory string) {
	sh, cluster := startCluster(t, devcluster.Config{})
	return sh, rollBackCluster(sh, cluster, "lost-1")
}

// rollBackCluster saves the groups lost-1 and lost-2 and a record of filledName, and returns all nodes to copies from before their creation.
func rollBackCluster(sh shell, cluster *devcluster.Cluster, filledName string) (directory string) {
	t := sh.t
	directory = t.TempDir()
	sh.run("group", "create", "kept")
	require.NoError(t, cluster.Stop())
	for _, node := range cluster.Nodes {
		require.NoError(t, node.SaveCopy())
	}
	devtest.StartNodes(t, cluster.Nodes...)
	sh.run("group", "create", "lost-1")
	sh.run("group", "create", "lost-2")
	sh.withInput("saved").run("append", filledName)
	sh.run("backup", directory)
	require.NoError(t, cluster.Stop())
	for _, node := range cluster.Nodes {
		require.NoError(t, node.RestoreCopy(devcluster.RestoreByRename))
	}
	devtest.StartNodes(t, cluster.Nodes...)
	return directory
}

func TestBackupKeepsGroupsThatARollbackHasLost(t *testing.T) {
	t.Parallel()
	sh, directory := rollBackAfterBackup(t)
	sh.run("group", "create", "takes-the-id")
	sh.requireFailure("2 failed: lost-1 lost-2", "backup", directory)
	sh.run("group", "delete", "takes-the-id")
	sh.requireFailure("2 failed: lost-1 lost-2", "backup", directory)
	sh.run("generation", "prune", directory, "--keep-last", "1")
	sh.run("restore", directory, "lost-1")
	require.Equal(t, "saved\n", sh.run("read", "lost-1"))
	sh.run("backup", directory, "--accept-replaced")
	sh.run("backup", directory)
}

// A restore needs the deletion of the group that has taken the name, and a scheduled backup may run in between.
func TestBackupKeepsAGroupWhoseReplacementIsDeleted(t *testing.T) {
	t.Parallel()
	sh, directory := rollBackAfterBackup(t)
	sh.run("group", "create", "lost-1")
	sh.withInput("other").run("append", "lost-1")
	sh.requireFailure("restore that one", "backup", directory)
	sh.run("group", "delete", "lost-1")
	sh.requireFailure("2 failed: lost-1 lost-2", "backup", directory)
	sh.run("generation", "prune", directory, "--keep-last", "1")
	sh.run("restore", directory, "lost-1")
	require.Equal(t, "saved\n", sh.run("read", "lost-1"))
}

func TestBackupRefusesATruncatedGroupWithTheIDOfALostOne(t *testing.T) {
	t.Parallel()
	sh, directory := rollBackAfterBackup(t)
	sh.requireFailure("2 failed: lost-1 lost-2", "backup", directory)
	createTruncatedReplacement(sh)
	sh.requireFailure("restore that one", "backup", directory, "lost-1")
	sh.run("generation", "prune", directory, "--keep-last", "1")
	sh.run("group", "delete", "lost-1")
	sh.run("restore", directory, "lost-1")
	require.Equal(t, "saved\n", sh.run("read", "lost-1"))
	sh.run("truncate", "lost-1", "--before", "1")
	sh.run("backup", directory, "lost-1")
}

func TestBackupRefusesAGroupWithTheIDOfALostOneWhoseCopyIsUnreadable(t *testing.T) {
	t.Parallel()
	sh, directory := rollBackAfterBackup(t)
	sh.requireFailure("2 failed: lost-1 lost-2", "backup", directory)
	sh.run("group", "create", "lost-1")
	sh.withInput("other").run("append", "lost-1")
	paths := listFiles(t, directory, "*/*/*.records")
	require.Len(t, paths, 1)
	require.NoError(t, os.Remove(paths[0]))
	sh.requireFailure("restore that one", "backup", directory, "lost-1")
}

// createTruncatedReplacement gives the name and the ID of lost-1 to a group that has none of the saved offsets.
func createTruncatedReplacement(sh shell) {
	sh.run("group", "create", "lost-1")
	sh.withInput("other").run("append", "lost-1")
	sh.run("truncate", "lost-1", "--before", "1")
}

func TestBackupRemembersALostGroup(t *testing.T) {
	t.Parallel()
	for name, reportLoss := range map[string]func(sh shell, directory string){
		"after a run that does not select it": func(sh shell, directory string) {
			sh.requireFailure("2 failed: lost-1 lost-2", "backup", directory)
			sh.run("backup", directory, "kept")
		},
		"after a run that adds no generation": func(sh shell, directory string) {
			sh.requireFailure("no generation was added", "backup", directory, "--prefix", "lost-")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sh, directory := rollBackAfterBackup(t)
			reportLoss(sh, directory)
			sh.run("generation", "prune", directory, "--keep-last", "1")
			for range 2 {
				sh.run("group", "create", "takes-the-id")
				sh.run("group", "delete", "takes-the-id")
			}
			sh.requireFailure("2 failed: lost-1 lost-2", "backup", directory)
			sh.run("generation", "prune", directory, "--keep-last", "1")
			sh.run("restore", directory, "lost-1")
			require.Equal(t, "saved\n", sh.run("read", "lost-1"))

			// After a new copy or --accept-replaced, the deletion of a group of that name is an ordinary one.
			sh.requireFailure("1 failed: lost-2", "backup", directory)
			sh.run("group", "delete", "lost-1")
			sh.requireFailure("1 failed: lost-2", "backup", directory)
			sh.run("backup", directory, "--accept-replaced")
			sh.run("group", "create", "lost-2")
			sh.run("backup", directory)
			sh.run("group", "delete", "lost-2")
			sh.run("backup", directory)
		})
	}
}

func TestBackupAfterARollbackAndTheDeletionOfAReusedID(t *testing.T) {
	t.Parallel()
	sh, directory := rollBackAfterBackup(t)
	sh.run("group", "create", "takes-the-id")
	sh.run("group", "delete", "takes-the-id")
	sh.requireFailure("2 failed: lost-1 lost-2", "backup", directory)
	require.Contains(t, sh.run("generation", "list", directory, "--generation", "2"), "lost-1")
}

func TestBackupAfterARollbackAndTheTruncationOfAReusedID(t *testing.T) {
	t.Parallel()
	sh, directory := rollBackAfterBackup(t)
	createTruncatedReplacement(sh)
	sh.requireFailure("restore that one", "backup", directory, "lost-1")
}

func TestBackupAfterARollbackAtVersion3(t *testing.T) {
	t.Parallel()
	for name, reuseID := range map[string]func(shell){
		"truncated": createTruncatedReplacement,
		"deleted": func(sh shell) {
			sh.run("group", "create", "takes-the-id")
			sh.run("group", "delete", "takes-the-id")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			binary := devtest.BuildRelease(t, devtest.ThirdRelease)
			sh, cluster := startCluster(t, devcluster.Config{Binary: binary})
			sh.binary = binary
			directory := rollBackCluster(sh, cluster, "lost-1")
			reuseID(sh)
			sh.run("group", "create", "lost-2")
			devtest.UpgradeStopped(t, cluster)
			sh.binary = ""
			_, stderr, err := sh.tryRun("backup", directory)
			require.NoError(t, err, stderr)
			for range 2 {
				sh.run("backup", directory)
				require.Contains(t, sh.run("generation", "prune", directory, "--keep-last", "1"), "generations [1] keep their unconfirmed copies")
			}
			require.Contains(t, stderr, "1 groups, such as lost-1; their copies stay in generation 1")
			sh.run("restore", directory, "lost-1", "--generation", "1", "--as", "copy")
			require.Equal(t, "saved\n", sh.run("read", "copy"))
			require.Contains(t, sh.run("generation", "prune", directory, "--keep-last", "1", "--accept-replaced"), "removed generations [1]")
		})
	}
}

func TestBackupAfterARollbackAndTheTruncationOfReusedOffsets(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	directory := rollBackCluster(sh, cluster, "kept")
	sh.withInput("other").run("append", "kept")
	sh.run("truncate", "kept", "--before", "1")
	sh.requireFailure("restore that one", "backup", directory, "kept")
}

func TestBackupLeavesOutGroupsThatALaterMetaLeaderHasDeleted(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	directory := t.TempDir()
	for _, name := range []string{"deleted-1", "deleted-2"} {
		sh.run("group", "create", name)
		sh.run("backup", directory)
		require.NoError(t, cluster.Stop())
		devtest.StartNodes(t, cluster.Nodes...)
	}
	sh.run("group", "create", "kept")
	sh.run("group", "delete", "deleted-1")
	sh.run("group", "delete", "deleted-2")
	sh.run("backup", directory)
	require.NotContains(t, sh.run("generation", "list", directory, "--generation", "3"), "deleted-")
}
