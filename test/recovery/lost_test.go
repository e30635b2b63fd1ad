package recovery

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// zeroFiles overwrites the node's files that match patterns with zeros.
func zeroFiles(t *testing.T, node *devcluster.Node, patterns ...string) {
	t.Helper()
	for _, pattern := range patterns {
		paths := clitest.ListFiles(t, node.Directory, pattern)
		require.NotEmpty(t, paths, pattern)
		for _, path := range paths {
			require.NoError(t, os.WriteFile(path, make([]byte, len(clitest.ReadFile(t, path))), 0o644))
		}
	}
}

func countLostStores(t *testing.T, nodes ...*devcluster.Node) (count int) {
	for _, node := range nodes {
		count += len(clitest.ListFiles(t, node.Directory, "lost-*"))
	}
	return count
}

func TestRecoverMergesTheLostStoresOfAllNodes(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	nodes, payload := cluster.Nodes, clitest.GenerateData(1, clitest.SideloadedBytes)
	sh.Run("group", "create", "whole", "holed", "empty", "deleted")
	for index := range 4 {
		sh.WithInput(fmt.Sprint("whole-record-", index)).Run("append", "whole")
		sh.WithInput(fmt.Sprint("holed-record-", index)).Run("append", "holed", "--key", fmt.Sprint(index))
	}
	sh.WithInput(payload).Run("append", "whole", "--key", "large")
	sh.Run("truncate", "whole", "--before", "1")
	sh.Run("cursor", "set", "whole", "reader", "3")
	sh.Run("group", "fence", "whole", "--epoch", "7")
	sh.Run("group", "delete", "deleted")
	sh.Run("cert", "revoke", "--serial", "abcdef")
	clitest.WaitForReplicas(t, sh, "whole")
	clitest.WaitForReplicas(t, sh, "holed")
	before := sh.GetGroupStatus("whole")
	devtest.KillNodes(t, nodes...)
	devtest.StartNodes(t, nodes...) // Pebble writes a table.
	devtest.KillNodes(t, nodes...)

	// No node has all records of "whole", or both chunks of its payload.
	for index, node := range nodes {
		clitest.DamageText(t, node, "db/segment-*", fmt.Sprint("whole-record-", index+1))
		clitest.DamageText(t, node, "db/segment-*", "holed-record-1")
		clitest.DamageText(t, node, "side/*", payload[index%2<<20:][:32])
	}
	zeroFiles(t, nodes[0], "db/MANIFEST-*")
	zeroFiles(t, nodes[1], "db/*.sst")
	zeroFiles(t, nodes[2], "db/MANIFEST-*", "db/*.sst", "db/0*.log")
	devtest.StartNodes(t, nodes...)
	// One node loses its store a second time.
	devtest.KillNodes(t, nodes[0])
	zeroFiles(t, nodes[0], "db/MANIFEST-*")
	devtest.StartNodes(t, nodes[0])
	require.Equal(t, 4, countLostStores(t, nodes...))

	sh.Run("recover", "meta", "--accept-data-loss")
	require.Len(t, sh.ListGroupIDs(), 3)
	time.Sleep(7 * time.Second) // Longer than the meta leader waits before its first discard.
	require.GreaterOrEqual(t, countLostStores(t, nodes...), 3)
	require.Contains(t, sh.Run("cert", "list-revoked"), "abcdef")
	preview, _, _ := sh.TryRun("recover", "group", "holed")
	require.Contains(t, preview, "no intact copy exists of offsets [1, 2), so it needs --fill-lost or --before-offset 1")
	sh.RequireFailure("recover group holed: .*the record at offset 1 is damaged", "recover", "group", "--all", "--accept-data-loss")
	result := clitest.RunJSON[api.RecoverGroupResponse](sh, "recover", "group", "--all", "--accept-data-loss", "--fill-lost")
	require.Equal(t, "holed [1, 2)", result.Group+" "+api.FormatOffsetRanges(result.LostOffsets))

	clitest.WaitUntil(t, "the lost stores are removed", func() bool {
		return countLostStores(t, nodes...) == 0 && clitest.CountSideFiles(t, cluster) == len(nodes)
	})
	require.Empty(t, clitest.ListFiles(t, nodes[1].Directory, "salvage"))
	sh.WaitForVerify()
	after := sh.GetGroupStatus("whole")
	*after.SettingVersion += replica.ComputeVersionBase(before.GroupId) - replica.ComputeVersionBase(after.GroupId)
	after.GroupId, after.Leader, after.Replicas, after.Term = before.GroupId, before.Leader, before.Replicas, before.Term
	require.Equal(t, before.String(), after.String())
	clitest.RequireSameBytes(t, "whole-record-1whole-record-2whole-record-3"+payload, sh.Run("read", "whole", "--raw"))
	require.True(t, clitest.RunJSON[api.AppendResponse](sh.WithInput(payload), "append", "whole", "--key", "large", "--epoch", "7").Duplicate)
	for index := range 4 {
		sh.WithInput(fmt.Sprint("holed-record-", index)).Run("append", "holed", "--key", fmt.Sprint(index))
	}
	require.Equal(t, "holed-record-0\n\nholed-record-2\nholed-record-3\nholed-record-1\n", sh.Run("read", "holed"))
	sh.WithInput("first").Run("append", "empty", "--expected-offset", "0")
}

func TestLostStoreThatReturnsAfterMetaRecoveryIsListed(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "g")
	sh.Run("group", "create", "damaged-name")
	sh.WithInput("kept").Run("append", "damaged-name")
	clitest.WaitForReplicas(t, sh, "damaged-name")
	payload := clitest.GenerateData(1, clitest.SideloadedBytes)
	sh.WithInput(payload).Run("append", "g")
	clitest.WaitForReplicas(t, sh, "g")
	devtest.KillNodes(t, cluster.Nodes...)
	returning, replaced := cluster.Nodes[0], cluster.Nodes[1:]
	zeroFiles(t, returning, "db/MANIFEST-*", "db/0*.log")
	clitest.DamageText(t, returning, "db/segment-*", "damaged-name")
	for _, node := range replaced {
		for _, path := range slices.Concat(clitest.ListFiles(t, node.Directory, "db"), clitest.ListFiles(t, node.Directory, "side")) {
			require.NoError(t, os.RemoveAll(path))
		}
	}
	devtest.StartNodes(t, replaced...)
	sh.Run("recover", "meta", "--accept-data-loss")
	require.Empty(t, sh.ListGroupIDs())
	time.Sleep(5 * time.Second) // From now on the meta leader answers a first report with discards.
	devtest.StartNodes(t, returning)
	clitest.WaitUntil(t, "the groups are listed", func() bool { return len(sh.ListGroupIDs()) == 2 })
	sh.Run("recover", "group", "--all", "--accept-data-loss")
	require.Equal(t, "kept\n", sh.Run("read", "unnamed-3"))
	clitest.RequireSameBytes(t, payload, sh.Run("read", "g", "--raw"))
}

func TestRecoverGroupThatStoppedAtEntryWithoutIntactCopy(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster, _ := startStoppedGroups(t, devcluster.Config{}, func(sh clitest.Shell) {
		sh.Run("group", "create", "middle", "last", "healthy")
		for name, count := range map[string]int{"middle": 1, "last": 2, "healthy": 3} {
			for index := range count {
				sh.WithInput(fmt.Sprint(name, "-record-", index)).Run("append", name)
			}
			clitest.WaitForReplicas(t, sh, name)
		}
	}, damagedTail{"last", 2, []string{"last-record-2"}}, damagedTail{"middle", 1, []string{"middle-record-1", "middle-record-2"}})
	devtest.KillNodes(t, cluster.Nodes...)
	stdout, stderr, err := sh.TryRun("fsck", "--dir", cluster.Nodes[0].Directory)
	require.Error(t, err)
	require.Regexp(t, `damaged in group 2 +entries \d+ to \d+\ndamaged in group 3 +entries`, stdout, stderr)
	devtest.StartNodes(t, cluster.Nodes...)
	clitest.WaitUntil(t, "both groups have stopped", func() bool {
		preview, _, _ := sh.TryRun("recover", "group", "--all")
		return strings.Count(preview, "would keep") == 2
	})
	require.Len(t, clitest.RunJSONLines[api.RecoverGroupResponse](sh, "recover", "group", "--all", "--accept-data-loss", "--fill-lost"), 2)
	require.Equal(t, "middle-record-0\n\nmiddle-record-2\n", sh.Run("read", "middle"))
	sh.WithInput("next").Run("append", "last", "--expected-offset", "2")
	require.Equal(t, "last-record-0\nlast-record-1\nnext\n", sh.Run("read", "last"))
	sh.WaitForVerify()
}

func TestBackupContinuesRecoveredGroupsWithoutCommonRecord(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	directory := t.TempDir()
	fillGroup := func(name, lines, truncatedBefore string) {
		sh.Run("group", "create", name)
		sh.WithInput(lines).Run("append", name, "--lines")
		sh.Run("truncate", name, "--before", truncatedBefore)
		clitest.WaitForReplicas(t, sh, name)
	}
	fillGroup("empty", "0\n1\n", "2")
	fillGroup("truncated", "0\n1\n", "1")
	sh.Run("backup", directory)
	fillGroup("truncated", "2\n3\n", "3")
	devtest.KillNodes(t, cluster.Nodes[1:]...)
	for _, node := range cluster.Nodes[1:] {
		require.NoError(t, node.Wipe())
	}
	devtest.StartNodes(t, cluster.Nodes[1:]...)
	sh.Run("recover", "meta", "--accept-data-loss")
	sh.Run("recover", "group", "--all", "--accept-data-loss")
	sh.Run("backup", directory)

	sh.Run("group", "delete", "truncated")
	fillGroup("truncated", "0\n1\n2\n3\n4\n5\n", "5")
	sh.RequireFailure("holds a backup of another group", "backup", directory)
}

func TestSecondMetaRecoveryFromLostStoresKeepsTheGroupsOfTheFirst(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := recoverMetaOnReplacementNode(t)
	sh.Run("recover", "group", "g", "--accept-data-loss")
	clitest.WaitForReplicas(t, sh, "g")
	generation := catalog.GetGeneration(sh.ListGroupIDs()["g"])
	devtest.KillNodes(t, cluster.Nodes...)
	for _, node := range cluster.Nodes {
		zeroFiles(t, node, "db/MANIFEST-*")
	}
	devtest.StartNodes(t, cluster.Nodes...)

	require.Greater(t, clitest.RunJSON[api.RecoverMetaResponse](sh, "recover", "meta", "--accept-data-loss").Generation, generation)
	sh.Run("recover", "group", "--all", "--accept-data-loss")
	require.Equal(t, "kept\n", sh.Run("read", "g"))
}

func TestMetaRecoveryFromOneLostStoreMarksTheWipedStoresAsLost(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "g")
	clitest.WaitForReplicas(t, sh, "g")
	devtest.KillNodes(t, cluster.Nodes[0])
	zeroFiles(t, cluster.Nodes[0], "db/MANIFEST-*")
	clitest.ReplaceWithEmptyNodes(t, cluster.Nodes[1:]...)
	devtest.StartNodes(t, cluster.Nodes[0])
	sh.Via(cluster.Nodes[0]).Run("recover", "meta", "--accept-data-loss")
	sh.Run("recover", "group", "--all", "--accept-data-loss")
	sh.WaitForVerify()
}

func TestRecoverGroupCopiesToAnotherNodeIfTheSurvivorLacksSpace(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "g")
	lines := strings.Repeat(strings.Repeat("x", 100<<10)+"\n", 400)
	sh.WithInput(lines).Run("append", "g", "--lines")
	clitest.WaitForReplicas(t, sh, "g")
	survivor := cluster.Nodes[0]
	require.NoError(t, survivor.Stop())
	clitest.ReplaceWithEmptyNodes(t, cluster.Nodes[1:]...)
	const maxDiskBytes = 80 << 20
	survivor.Command = append(survivor.Command, "--max-disk", fmt.Sprint(maxDiskBytes))
	devtest.StartNodes(t, survivor)
	sh.Via(survivor).Run("recover", "meta", "--accept-data-loss")

	sh.Run("recover", "group", "g", "--accept-data-loss")
	clitest.RequireSameBytes(t, lines, sh.Run("read", "g"))
	requireOtherRecipient(t, cluster, survivor)
}
