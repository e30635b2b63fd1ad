package main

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
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// damageText flips a bit in every occurrence of text in the node's files that match pattern.
func damageText(t *testing.T, node *devcluster.Node, pattern, text string) {
	t.Helper()
	damagedCount := 0
	for _, path := range listFiles(t, node.Directory, pattern) {
		if content := readFile(t, path); strings.Contains(content, text) {
			damagedCount++
			require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(content, text, string([]byte{text[0] ^ 1})+text[1:])), 0o644))
		}
	}
	require.NotZero(t, damagedCount, "%s has no %.40q in %s", node.Directory, text, pattern)
}

// zeroFiles overwrites the node's files that match patterns with zeros.
func zeroFiles(t *testing.T, node *devcluster.Node, patterns ...string) {
	t.Helper()
	for _, pattern := range patterns {
		paths := listFiles(t, node.Directory, pattern)
		require.NotEmpty(t, paths, pattern)
		for _, path := range paths {
			require.NoError(t, os.WriteFile(path, make([]byte, len(readFile(t, path))), 0o644))
		}
	}
}

func countLostStores(t *testing.T, nodes ...*devcluster.Node) (count int) {
	for _, node := range nodes {
		count += len(listFiles(t, node.Directory, "lost-*"))
	}
	return count
}

func TestRecoverMergesTheLostStoresOfAllNodes(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	nodes, payload := cluster.Nodes, generateData(1, sideloadedBytes)
	sh.run("group", "create", "whole", "holed", "empty", "deleted")
	for index := range 4 {
		sh.withInput(fmt.Sprint("whole-record-", index)).run("append", "whole")
		sh.withInput(fmt.Sprint("holed-record-", index)).run("append", "holed", "--key", fmt.Sprint(index))
	}
	sh.withInput(payload).run("append", "whole", "--key", "large")
	sh.run("truncate", "whole", "--before", "1")
	sh.run("cursor", "set", "whole", "reader", "3")
	sh.run("group", "fence", "whole", "--epoch", "7")
	sh.run("group", "delete", "deleted")
	sh.run("cert", "revoke", "--serial", "abcdef")
	waitForReplicas(t, sh, "whole")
	waitForReplicas(t, sh, "holed")
	before := sh.getGroupStatus("whole")
	devtest.KillNodes(t, nodes...)
	devtest.StartNodes(t, nodes...) // Pebble writes a table.
	devtest.KillNodes(t, nodes...)

	// No node has all records of "whole", or both chunks of its payload.
	for index, node := range nodes {
		damageText(t, node, "db/segment-*", fmt.Sprint("whole-record-", index+1))
		damageText(t, node, "db/segment-*", "holed-record-1")
		damageText(t, node, "side/*", payload[index%2<<20:][:32])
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

	sh.run("recover", "meta", "--accept-data-loss")
	require.Len(t, sh.listGroupIDs(), 3)
	time.Sleep(7 * time.Second) // Longer than the meta leader waits before its first discard.
	require.GreaterOrEqual(t, countLostStores(t, nodes...), 3)
	require.Contains(t, sh.run("cert", "list-revoked"), "abcdef")
	preview, _, _ := sh.tryRun("recover", "group", "holed")
	require.Contains(t, preview, "no intact copy exists of offsets [1, 2), so it needs --fill-lost or --before-offset 1")
	sh.requireFailure("recover group holed: .*the record at offset 1 is damaged", "recover", "group", "--all", "--accept-data-loss")
	result := runJSON[api.RecoverGroupResponse](sh, "recover", "group", "--all", "--accept-data-loss", "--fill-lost")
	require.Equal(t, "holed [1, 2)", result.Group+" "+api.FormatOffsetRanges(result.LostOffsets))

	waitUntil(t, "the lost stores are removed", func() bool { return countLostStores(t, nodes...) == 0 && countSideFiles(t, cluster) == len(nodes) })
	require.Empty(t, listFiles(t, nodes[1].Directory, "salvage"))
	sh.waitForVerify()
	after := sh.getGroupStatus("whole")
	*after.SettingVersion += replica.ComputeVersionBase(before.GroupId) - replica.ComputeVersionBase(after.GroupId)
	after.GroupId, after.Leader, after.Replicas, after.Term = before.GroupId, before.Leader, before.Replicas, before.Term
	require.Equal(t, before.String(), after.String())
	requireSameBytes(t, "whole-record-1whole-record-2whole-record-3"+payload, sh.run("read", "whole", "--raw"))
	require.True(t, runJSON[api.AppendResponse](sh.withInput(payload), "append", "whole", "--key", "large", "--epoch", "7").Duplicate)
	for index := range 4 {
		sh.withInput(fmt.Sprint("holed-record-", index)).run("append", "holed", "--key", fmt.Sprint(index))
	}
	require.Equal(t, "holed-record-0\n\nholed-record-2\nholed-record-3\nholed-record-1\n", sh.run("read", "holed"))
	sh.withInput("first").run("append", "empty", "--expected-offset", "0")
}

func TestLostStoreThatReturnsAfterMetaRecoveryIsListed(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	sh.run("group", "create", "g")
	sh.run("group", "create", "damaged-name")
	sh.withInput("kept").run("append", "damaged-name")
	waitForReplicas(t, sh, "damaged-name")
	payload := generateData(1, sideloadedBytes)
	sh.withInput(payload).run("append", "g")
	waitForReplicas(t, sh, "g")
	devtest.KillNodes(t, cluster.Nodes...)
	returning, replaced := cluster.Nodes[0], cluster.Nodes[1:]
	zeroFiles(t, returning, "db/MANIFEST-*", "db/0*.log")
	damageText(t, returning, "db/segment-*", "damaged-name")
	for _, node := range replaced {
		for _, path := range slices.Concat(listFiles(t, node.Directory, "db"), listFiles(t, node.Directory, "side")) {
			require.NoError(t, os.RemoveAll(path))
		}
	}
	devtest.StartNodes(t, replaced...)
	sh.run("recover", "meta", "--accept-data-loss")
	require.Empty(t, sh.listGroupIDs())
	time.Sleep(5 * time.Second) // From now on the meta leader answers a first report with discards.
	devtest.StartNodes(t, returning)
	waitUntil(t, "the groups are listed", func() bool { return len(sh.listGroupIDs()) == 2 })
	sh.run("recover", "group", "--all", "--accept-data-loss")
	require.Equal(t, "kept\n", sh.run("read", "unnamed-3"))
	requireSameBytes(t, payload, sh.run("read", "g", "--raw"))
}

func TestRecoverGroupThatStoppedAtEntryWithoutIntactCopy(t *testing.T) {
	t.Parallel()
	sh, cluster, _ := startStoppedGroups(t, devcluster.Config{}, func(sh shell) {
		sh.run("group", "create", "middle", "last", "healthy")
		for name, count := range map[string]int{"middle": 1, "last": 2, "healthy": 3} {
			for index := range count {
				sh.withInput(fmt.Sprint(name, "-record-", index)).run("append", name)
			}
			waitForReplicas(t, sh, name)
		}
	}, damagedTail{"last", 2, []string{"last-record-2"}}, damagedTail{"middle", 1, []string{"middle-record-1", "middle-record-2"}})
	devtest.KillNodes(t, cluster.Nodes...)
	stdout, stderr, err := sh.tryRun("fsck", "--dir", cluster.Nodes[0].Directory)
	require.Error(t, err)
	require.Regexp(t, `damaged in group 2 +entries \d+ to \d+\ndamaged in group 3 +entries`, stdout, stderr)
	devtest.StartNodes(t, cluster.Nodes...)
	waitUntil(t, "both groups have stopped", func() bool {
		preview, _, _ := sh.tryRun("recover", "group", "--all")
		return strings.Count(preview, "would keep") == 2
	})
	require.Len(t, runJSONLines[api.RecoverGroupResponse](sh, "recover", "group", "--all", "--accept-data-loss", "--fill-lost"), 2)
	require.Equal(t, "middle-record-0\n\nmiddle-record-2\n", sh.run("read", "middle"))
	sh.withInput("next").run("append", "last", "--expected-offset", "2")
	require.Equal(t, "last-record-0\nlast-record-1\nnext\n", sh.run("read", "last"))
	sh.waitForVerify()
}

func TestBackupContinuesRecoveredGroupsWithoutCommonRecord(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	directory := t.TempDir()
	fillGroup := func(name, lines, truncatedBefore string) {
		sh.run("group", "create", name)
		sh.withInput(lines).run("append", name, "--lines")
		sh.run("truncate", name, "--before", truncatedBefore)
		waitForReplicas(t, sh, name)
	}
	fillGroup("empty", "0\n1\n", "2")
	fillGroup("truncated", "0\n1\n", "1")
	sh.run("backup", directory)
	fillGroup("truncated", "2\n3\n", "3")
	devtest.KillNodes(t, cluster.Nodes[1:]...)
	for _, node := range cluster.Nodes[1:] {
		require.NoError(t, node.Wipe())
	}
	devtest.StartNodes(t, cluster.Nodes[1:]...)
	sh.run("recover", "meta", "--accept-data-loss")
	sh.run("recover", "group", "--all", "--accept-data-loss")
	sh.run("backup", directory)

	sh.run("group", "delete", "truncated")
	fillGroup("truncated", "0\n1\n2\n3\n4\n5\n", "5")
	sh.requireFailure("holds a backup of another group", "backup", directory)
}

func TestSecondMetaRecoveryFromLostStoresKeepsTheGroupsOfTheFirst(t *testing.T) {
	t.Parallel()
	sh, cluster := recoverMetaOnReplacementNode(t)
	sh.run("recover", "group", "g", "--accept-data-loss")
	waitForReplicas(t, sh, "g")
	generation := catalog.GetGeneration(sh.listGroupIDs()["g"])
	devtest.KillNodes(t, cluster.Nodes...)
	for _, node := range cluster.Nodes {
		zeroFiles(t, node, "db/MANIFEST-*")
	}
	devtest.StartNodes(t, cluster.Nodes...)

	require.Greater(t, runJSON[api.RecoverMetaResponse](sh, "recover", "meta", "--accept-data-loss").Generation, generation)
	sh.run("recover", "group", "--all", "--accept-data-loss")
	require.Equal(t, "kept\n", sh.run("read", "g"))
}

func TestMetaRecoveryFromOneLostStoreMarksTheWipedStoresAsLost(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	sh.run("group", "create", "g")
	waitForReplicas(t, sh, "g")
	devtest.KillNodes(t, cluster.Nodes[0])
	zeroFiles(t, cluster.Nodes[0], "db/MANIFEST-*")
	replaceWithEmptyNodes(t, cluster.Nodes[1:]...)
	devtest.StartNodes(t, cluster.Nodes[0])
	sh.via(cluster.Nodes[0]).run("recover", "meta", "--accept-data-loss")
	sh.run("recover", "group", "--all", "--accept-data-loss")
	sh.waitForVerify()
}

func TestRecoverGroupCopiesToAnotherNodeIfTheSurvivorLacksSpace(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	sh.run("group", "create", "g")
	lines := strings.Repeat(strings.Repeat("x", 100<<10)+"\n", 400)
	sh.withInput(lines).run("append", "g", "--lines")
	waitForReplicas(t, sh, "g")
	survivor := cluster.Nodes[0]
	require.NoError(t, survivor.Stop())
	replaceWithEmptyNodes(t, cluster.Nodes[1:]...)
	const maxDiskBytes = 80 << 20
	survivor.Command = append(survivor.Command, "--max-disk", fmt.Sprint(maxDiskBytes))
	devtest.StartNodes(t, survivor)
	sh.via(survivor).run("recover", "meta", "--accept-data-loss")

	sh.run("recover", "group", "g", "--accept-data-loss")
	requireSameBytes(t, lines, sh.run("read", "g"))
	requireOtherRecipient(t, cluster, survivor)
}
