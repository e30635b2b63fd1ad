package main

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
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// replaceWithEmptyNodes restarts the nodes without their data.
func replaceWithEmptyNodes(t *testing.T, nodes ...*devcluster.Node) {
	t.Helper()
	devtest.KillNodes(t, nodes...)
	for _, node := range nodes {
		require.NoError(t, node.Wipe())
	}
	devtest.StartNodes(t, nodes...)
}

// loseAllGroups removes every main store, and recovers an empty catalog.
func loseAllGroups(sh shell, cluster *devcluster.Cluster) {
	devtest.KillNodes(sh.t, cluster.Nodes...)
	for _, node := range cluster.Nodes {
		require.NoError(sh.t, os.RemoveAll(listFiles(sh.t, node.Directory, "db")[0]))
	}
	devtest.StartNodes(sh.t, cluster.Nodes...)
	sh.run("recover", "meta", "--accept-data-loss")
}

func TestRestoreBringsBackTheDefaultRetentionAfterMetaRecovery(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	directory := t.TempDir()
	sh.run("retention", "set", "--max-age", "100h")
	sh.run("group", "create", "g")
	sh.run("backup", directory)
	loseAllGroups(sh, cluster)
	sh.run("restore", directory)
	waitUntil(t, "the group has the saved default", func() bool { return sh.getGroupStatus("g").Retention.GetMaxAgeMs() > 0 })
}

func TestBackupKeepsRecordsThatARecoveryHasLost(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	directory, survivor := t.TempDir(), cluster.Nodes[0]
	names := []string{"first", "middle"}
	for _, name := range names {
		sh.run("group", "create", name)
		for _, position := range []string{"first", "middle", "last"} {
			sh.withInput(name+"-record-"+position).run("append", name)
		}
		waitForReplicas(t, sh, name)
	}
	sh.run("backup", directory)
	require.NoError(t, survivor.Stop())
	damageText(t, survivor, "db/segment-*", "middle-record-middle")
	damageText(t, survivor, "db/segment-*", "first-record-first")
	replaceWithEmptyNodes(t, cluster.Nodes[1:]...)
	devtest.StartNodes(t, survivor)
	sh.run("recover", "meta", "--accept-data-loss")
	sh.run("recover", "group", "--all", "--accept-data-loss", "--fill-lost")

	for _, name := range names {
		sh.requireFailure("may lack its records", "backup", directory, name)
	}
}

func TestBackupTellsReusedOffsetsFromTruncatedRecords(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	directory := t.TempDir()
	for _, name := range []string{"intact", "shortened"} {
		sh.run("group", "create", name)
		sh.withInput("replicated").run("append", name)
		waitForReplicas(t, sh, name)
	}
	require.NoError(t, cluster.Nodes[0].Stop())
	sh.withInput("lost").run("append", "shortened")
	sh.run("backup", directory)
	replaceWithEmptyNodes(t, cluster.Nodes[1:]...)
	devtest.StartNodes(t, cluster.Nodes[0])
	sh.run("recover", "meta", "--accept-data-loss")
	sh.run("recover", "group", "--all", "--accept-data-loss")
	for _, name := range []string{"intact", "shortened"} {
		sh.withInput("new").run("append", name)
		sh.run("truncate", name, "--before", "2")
	}

	sh.requireFailure("may lack its records", "backup", directory, "shortened")
	sh.run("backup", directory, "intact")
}

func TestBackupRefusesARecoveredGroupThatTruncatedOverwrittenRecords(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	directory := t.TempDir()
	sh.run("group", "create", "g")
	sh.withInput("replicated").run("append", "g")
	waitForReplicas(t, sh, "g")
	group, err := devtest.NewClient(t, client.Config{Addresses: cluster.Addresses()}).OpenGroup(t.Context(), "g")
	require.NoError(t, err)
	deposed := cluster.FindNode(sh.getGroupStatus("g").Leader)
	others := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *devcluster.Node) bool { return node == deposed })
	require.NoError(t, errors.Join(others[0].Pause(), others[1].Pause()))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = group.Append(ctx, []byte("overwritten"))
	require.Error(t, err)
	devtest.KillNodes(t, cluster.Nodes...)
	devtest.StartNodes(t, others...)
	sh.withInput("saved").run("append", "g")
	sh.run("backup", directory)
	replaceWithEmptyNodes(t, others...)
	devtest.StartNodes(t, deposed)
	sh.run("recover", "meta", "--accept-data-loss")
	sh.run("recover", "group", "--all", "--accept-data-loss")
	sh.withInput("new").run("append", "g")
	sh.run("truncate", "g", "--before", "2")

	sh.requireFailure("may lack its records", "backup", directory, "g")
}

func TestBackupKeepsAGroupThatARecoveredMetaGroupDoesNotList(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	directory := t.TempDir()
	sh.run("group", "create", "deleted", "lost", "unneeded")
	sh.withInput("saved").run("append", "lost")
	sh.run("backup", directory)
	loseAllGroups(sh, cluster)
	sh.run("restore", directory, "deleted")

	sh.requireFailure("2 failed: lost unneeded", "backup", directory)
	sh.run("generation", "prune", directory, "--keep-last", "1")
	sh.run("restore", directory, "lost")
	require.Equal(t, "saved\n", sh.run("read", "lost"))

	sh.run("backup", directory, "--accept-replaced")
	sh.run("group", "delete", "deleted")
	sh.run("backup", directory)
	require.NotRegexp(t, "deleted|unneeded", sh.run("generation", "list", directory, "--generation", "4"))
}

func TestBackupAcceptsATruncatedGroupAfterTwoCompleteRecoveries(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	directory := t.TempDir()
	sh.run("group", "create", "g")
	sh.withInput("saved").run("append", "g")
	sh.run("backup", directory)
	for range 2 {
		waitForReplicas(t, sh, "g")
		waitUntil(t, "the meta group has 3 voters", func() bool {
			_, stderr, _ := sh.tryRun("recover", "meta")
			return strings.Contains(stderr, "3 of its 3 voters")
		})
		replaceWithEmptyNodes(t, cluster.Nodes[1:]...)
		sh.run("recover", "meta", "--accept-data-loss")
		sh.run("recover", "group", "--all", "--accept-data-loss")
	}
	require.Equal(t, "saved\n", sh.run("read", "g"))
	sh.run("truncate", "g", "--before", "1")
	sh.run("backup", directory)
}

func TestBackupAcceptsATruncatedGroupThatWasRecoveredFromADeposedLeader(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	directory := t.TempDir()
	sh.run("group", "create", "g")
	sh.withInput("saved").run("append", "g")
	waitForReplicas(t, sh, "g")
	deposed := cluster.FindNode(sh.getGroupStatus("g").Leader)
	others := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *devcluster.Node) bool { return node == deposed })
	// The leader must sync this record, and is killed before it stores the commit index.
	require.NoError(t, others[0].Pause())
	sh.withInput("last").run("append", "g", "--addr", deposed.Address)
	devtest.KillNodes(t, deposed)
	require.NoError(t, others[0].Resume())
	sh.run("backup", directory)
	replaceWithEmptyNodes(t, others...)
	devtest.StartNodes(t, deposed)
	sh.run("recover", "meta", "--accept-data-loss")
	sh.run("recover", "group", "--all", "--accept-data-loss")
	require.Equal(t, "saved\nlast\n", sh.run("read", "g"))
	sh.run("truncate", "g", "--before", "2")
	sh.run("backup", directory)
}

func TestBackupAcceptsGroupsThatChangedAroundARecovery(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	directory := t.TempDir()
	sh.run("group", "create", "deleted", "restored")
	sh.withInput("saved").run("append", "deleted")
	sh.withInput("saved").run("append", "restored")
	sh.run("truncate", "restored", "--before", "1")
	sh.run("backup", directory)
	sh.run("group", "delete", "restored")
	sh.run("restore", directory, "restored")
	waitForReplicas(t, sh, "deleted")
	waitForReplicas(t, sh, "restored")
	sh.waitForVerify()
	replaceWithEmptyNodes(t, cluster.Nodes[1:]...)
	sh.run("recover", "meta", "--accept-data-loss")
	sh.run("recover", "group", "--all", "--accept-data-loss")
	sh.run("group", "delete", "deleted")

	sh.run("backup", directory)
	require.NotContains(t, sh.run("generation", "list", directory, "--generation", "2"), "deleted")
	sh.run("generation", "prune", directory, "--keep-last", "1")
	sh.run("restore", directory, "deleted", "--generation", "1")
	require.Equal(t, "saved\n", sh.run("read", "deleted"))
}

// A scheduled backup and prune can run between any two steps of the manual's procedure.
func TestPruneKeepsTheCopyOfALostGroupThatWasDeletedForItsRestore(t *testing.T) {
	t.Parallel()
	sh, cluster := startFiveNodes(t)
	directory := t.TempDir()
	sh.run("group", "create", "lost", "deleted")
	sh.withInput("record").run("append", "lost")
	sh.withInput("record").run("append", "deleted")
	sh.run("backup", directory)
	sh.run("group", "delete", "deleted", "--force")
	lostNodes := findReplicaNodes(sh, cluster, "lost")[:2]
	devtest.KillNodes(t, lostNodes...)
	sh = sh.via(listRunningNodes(cluster)...)
	sh.markLost(lostNodes...)
	sh.run("group", "create", "other")
	sh.run("group", "delete", "lost", "--force")

	for range 2 {
		_, stderr, err := sh.tryRun("backup", directory)
		assert.Error(t, err)
		assert.Regexp(t, "lost.*deleted after the loss of its majority.*restore it, or pass --accept-replaced", stderr)
		assert.NotContains(t, stderr, "group deleted")
		sh.run("generation", "prune", directory, "--keep-last", "1")
	}
	sh.run("restore", directory, "lost")
	require.Equal(t, "record\n", sh.run("read", "lost"))
	sh.run("backup", directory)
}
