package backup

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// loseAllGroups removes every main store, and recovers an empty catalog.
func loseAllGroups(sh clitest.Shell, cluster *devcluster.Cluster) {
	devtest.KillNodes(sh.T, cluster.Nodes...)
	for _, node := range cluster.Nodes {
		require.NoError(sh.T, os.RemoveAll(clitest.ListFiles(sh.T, node.Directory, "db")[0]))
	}
	devtest.StartNodes(sh.T, cluster.Nodes...)
	sh.Run("recover", "meta", "--accept-data-loss")
}

func TestRestoreBringsBackTheDefaultRetentionAfterMetaRecovery(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	directory := t.TempDir()
	sh.Run("retention", "set", "--max-age", "100h")
	sh.Run("group", "create", "g")
	sh.Run("backup", directory)
	loseAllGroups(sh, cluster)
	sh.Run("restore", directory)
	clitest.WaitUntil(t, "the group has the saved default", func() bool { return sh.GetGroupStatus("g").Retention.GetMaxAgeMs() > 0 })
}

func TestBackupKeepsRecordsThatARecoveryHasLost(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	directory, survivor := t.TempDir(), cluster.Nodes[0]
	names := []string{"first", "middle"}
	for _, name := range names {
		sh.Run("group", "create", name)
		for _, position := range []string{"first", "middle", "last"} {
			sh.WithInput(name+"-record-"+position).Run("append", name)
		}
		clitest.WaitForReplicas(t, sh, name)
	}
	sh.Run("backup", directory)
	require.NoError(t, survivor.Stop())
	clitest.DamageText(t, survivor, "db/segment-*", "middle-record-middle")
	clitest.DamageText(t, survivor, "db/segment-*", "first-record-first")
	clitest.ReplaceWithEmptyNodes(t, cluster.Nodes[1:]...)
	devtest.StartNodes(t, survivor)
	sh.Run("recover", "meta", "--accept-data-loss")
	sh.Run("recover", "group", "--all", "--accept-data-loss", "--fill-lost")

	for _, name := range names {
		sh.RequireFailure("may lack its records", "backup", directory, name)
	}
}

func TestBackupTellsReusedOffsetsFromTruncatedRecords(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	directory := t.TempDir()
	for _, name := range []string{"intact", "shortened"} {
		sh.Run("group", "create", name)
		sh.WithInput("replicated").Run("append", name)
		clitest.WaitForReplicas(t, sh, name)
	}
	require.NoError(t, cluster.Nodes[0].Stop())
	sh.WithInput("lost").Run("append", "shortened")
	sh.Run("backup", directory)
	clitest.ReplaceWithEmptyNodes(t, cluster.Nodes[1:]...)
	devtest.StartNodes(t, cluster.Nodes[0])
	sh.Run("recover", "meta", "--accept-data-loss")
	sh.Run("recover", "group", "--all", "--accept-data-loss")
	for _, name := range []string{"intact", "shortened"} {
		sh.WithInput("new").Run("append", name)
		sh.Run("truncate", name, "--before", "2")
	}

	sh.RequireFailure("may lack its records", "backup", directory, "shortened")
	sh.Run("backup", directory, "intact")
}

func TestBackupRefusesARecoveredGroupThatTruncatedOverwrittenRecords(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	directory := t.TempDir()
	sh.Run("group", "create", "g")
	sh.WithInput("replicated").Run("append", "g")
	clitest.WaitForReplicas(t, sh, "g")
	group, err := devtest.NewClient(t, client.Config{Addresses: cluster.Addresses()}).OpenGroup(t.Context(), "g")
	require.NoError(t, err)
	deposed := cluster.FindNode(sh.GetGroupStatus("g").Leader)
	others := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *devcluster.Node) bool { return node == deposed })
	require.NoError(t, errors.Join(others[0].Pause(), others[1].Pause()))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = group.Append(ctx, []byte("overwritten"))
	require.Error(t, err)
	devtest.KillNodes(t, cluster.Nodes...)
	devtest.StartNodes(t, others...)
	sh.WithInput("saved").Run("append", "g")
	sh.Run("backup", directory)
	clitest.ReplaceWithEmptyNodes(t, others...)
	devtest.StartNodes(t, deposed)
	sh.Run("recover", "meta", "--accept-data-loss")
	sh.Run("recover", "group", "--all", "--accept-data-loss")
	sh.WithInput("new").Run("append", "g")
	sh.Run("truncate", "g", "--before", "2")

	sh.RequireFailure("may lack its records", "backup", directory, "g")
}

func TestBackupKeepsAGroupThatARecoveredMetaGroupDoesNotList(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	directory := t.TempDir()
	sh.Run("group", "create", "deleted", "lost", "unneeded")
	sh.WithInput("saved").Run("append", "lost")
	sh.Run("backup", directory)
	loseAllGroups(sh, cluster)
	sh.Run("restore", directory, "deleted")

	sh.RequireFailure("2 failed: lost unneeded", "backup", directory)
	sh.Run("generation", "prune", directory, "--keep-last", "1")
	sh.Run("restore", directory, "lost")
	require.Equal(t, "saved\n", sh.Run("read", "lost"))

	sh.Run("backup", directory, "--accept-replaced")
	sh.Run("group", "delete", "deleted")
	sh.Run("backup", directory)
	require.NotRegexp(t, "deleted|unneeded", sh.Run("generation", "list", directory, "--generation", "4"))
}

func TestBackupAcceptsATruncatedGroupAfterTwoCompleteRecoveries(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	directory := t.TempDir()
	sh.Run("group", "create", "g")
	sh.WithInput("saved").Run("append", "g")
	sh.Run("backup", directory)
	for range 2 {
		clitest.WaitForReplicas(t, sh, "g")
		clitest.WaitUntil(t, "the meta group has 3 voters", func() bool {
			_, stderr, _ := sh.TryRun("recover", "meta")
			return strings.Contains(stderr, "3 of its 3 voters")
		})
		clitest.ReplaceWithEmptyNodes(t, cluster.Nodes[1:]...)
		sh.Run("recover", "meta", "--accept-data-loss")
		sh.Run("recover", "group", "--all", "--accept-data-loss")
	}
	require.Equal(t, "saved\n", sh.Run("read", "g"))
	sh.Run("truncate", "g", "--before", "1")
	sh.Run("backup", directory)
}

func TestBackupAcceptsATruncatedGroupThatWasRecoveredFromADeposedLeader(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	directory := t.TempDir()
	sh.Run("group", "create", "g")
	sh.WithInput("saved").Run("append", "g")
	clitest.WaitForReplicas(t, sh, "g")
	deposed := cluster.FindNode(sh.GetGroupStatus("g").Leader)
	others := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *devcluster.Node) bool { return node == deposed })
	// The leader must sync this record, and is killed before it stores the commit index.
	require.NoError(t, others[0].Pause())
	sh.WithInput("last").Run("append", "g", "--addr", deposed.Address)
	devtest.KillNodes(t, deposed)
	require.NoError(t, others[0].Resume())
	sh.Run("backup", directory)
	clitest.ReplaceWithEmptyNodes(t, others...)
	devtest.StartNodes(t, deposed)
	sh.Run("recover", "meta", "--accept-data-loss")
	sh.Run("recover", "group", "--all", "--accept-data-loss")
	require.Equal(t, "saved\nlast\n", sh.Run("read", "g"))
	sh.Run("truncate", "g", "--before", "2")
	sh.Run("backup", directory)
}

func TestBackupAcceptsGroupsThatChangedAroundARecovery(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	directory := t.TempDir()
	sh.Run("group", "create", "deleted", "restored")
	sh.WithInput("saved").Run("append", "deleted")
	sh.WithInput("saved").Run("append", "restored")
	sh.Run("truncate", "restored", "--before", "1")
	sh.Run("backup", directory)
	sh.Run("group", "delete", "restored")
	sh.Run("restore", directory, "restored")
	clitest.WaitForReplicas(t, sh, "deleted")
	clitest.WaitForReplicas(t, sh, "restored")
	sh.WaitForVerify()
	clitest.ReplaceWithEmptyNodes(t, cluster.Nodes[1:]...)
	sh.Run("recover", "meta", "--accept-data-loss")
	sh.Run("recover", "group", "--all", "--accept-data-loss")
	sh.Run("group", "delete", "deleted")

	sh.Run("backup", directory)
	require.NotContains(t, sh.Run("generation", "list", directory, "--generation", "2"), "deleted")
	sh.Run("generation", "prune", directory, "--keep-last", "1")
	sh.Run("restore", directory, "deleted", "--generation", "1")
	require.Equal(t, "saved\n", sh.Run("read", "deleted"))
}

// A scheduled backup and prune can run between any two steps of the manual's procedure.
func TestPruneKeepsTheCopyOfALostGroupThatWasDeletedForItsRestore(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartFiveNodes(t)
	directory := t.TempDir()
	sh.Run("group", "create", "lost", "deleted")
	sh.WithInput("record").Run("append", "lost")
	sh.WithInput("record").Run("append", "deleted")
	sh.Run("backup", directory)
	sh.Run("group", "delete", "deleted", "--force")
	lostNodes := clitest.FindReplicaNodes(sh, cluster, "lost")[:2]
	devtest.KillNodes(t, lostNodes...)
	sh = sh.Via(clitest.ListRunningNodes(cluster)...)
	sh.MarkLost(lostNodes...)
	sh.Run("group", "create", "other")
	sh.Run("group", "delete", "lost", "--force")

	for range 2 {
		_, stderr, err := sh.TryRun("backup", directory)
		assert.Error(t, err)
		assert.Regexp(t, "lost.*deleted after the loss of its majority.*restore it, or pass --accept-replaced", stderr)
		assert.NotContains(t, stderr, "group deleted")
		sh.Run("generation", "prune", directory, "--keep-last", "1")
	}
	sh.Run("restore", directory, "lost")
	require.Equal(t, "record\n", sh.Run("read", "lost"))
	sh.Run("backup", directory)
}
