package main

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestCreationRefusesAnExistingGroupWithFewerReplicas(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{NodeCount: 5})
	sh.run("group", "create", "three")
	sh.requireFailure(`group "three" exists with 3 replicas, not 5.*group set three --replicas 5`, "group", "create", "three", "five", "--replicas=5")
	require.Len(t, sh.getGroupStatus("three").Replicas, 3)
	require.Len(t, sh.getGroupStatus("five").Replicas, 5)
	require.NotContains(t, sh.run("group", "create", "five", "--replicas=5")+sh.run("group", "create", "three", "five"), "keeps")
	require.Contains(t, sh.run("group", "create", "five", "--replicas=3"), "keeps its 5 replicas")
	sh.run("group", "set", "three", "--replicas=5")
	sh.run("group", "create", "three", "--replicas=5")
}

func TestCommandsOnManyGroups(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{NodeCount: 5})
	requireGroups := func(expected ...string) {
		t.Helper()
		require.Equal(t, expected, slices.Sorted(maps.Keys(sh.listGroupIDs())))
	}
	sh.run("group", "create", "a.1", "a.2", "a.3", "ab", "b", "c")
	sh.run("import", "five", writeFile(t, t.TempDir(), "file", "data"), "--create", "--replicas=5")
	require.Len(t, sh.getGroupStatus("five").Replicas, 5)

	require.Len(t, runJSONLines[api.GroupStatus](sh, "group", "set", "--prefix=a.", "--max-bytes=1000"), 3)
	require.Len(t, runJSONLines[api.GroupStatus](sh, "group", "set", "b", "c", "b", "--max-bytes=2000", "--replicas=5"), 2)
	sh.requireFailure(`"typo" does not exist`, "group", "set", "ab", "typo", "--max-bytes=3000")
	for name, maxBytes := range map[string]uint64{"a.1": 1000, "a.2": 1000, "a.3": 1000, "ab": 0, "b": 2000, "c": 2000} {
		require.Equal(t, maxBytes, sh.getGroupStatus(name).Retention.GetMaxBytes(), name)
	}
	waitUntil(t, "group c has 5 replicas", func() bool { return len(sh.getGroupStatus("c").Replicas) == 5 })

	sh.requireFailure(`nothing was deleted.*--count 3`, "group", "delete", "--prefix=a.", "--force")
	sh.requireFailure(`nothing was deleted.*--count 4`, "group", "delete", "--prefix=a", "--count=3")
	sh.requireFailure(`no group name has the prefix "z"`, "group", "delete", "--prefix=z", "--count=0")
	sh.requireFailure(`"typo" does not exist`, "group", "delete", "b", "typo")
	exported := sh
	exported.environment = []string{"SIDELOG_PREFIX=a.", "SIDELOG_COUNT=3"}
	exported.requireFailure(`either NAME... or --prefix`, "group", "delete")
	exported.requireFailure(`nothing was deleted`, "group", "delete", "--prefix=a.")
	exported.run("group", "delete", "b", "c")
	requireGroups("a.1", "a.2", "a.3", "ab", "five")

	sh.withInput("unread").run("append", "a.1")
	sh.run("cursor", "set", "a.1", "reader", "0")
	sh.requireFailure(`1 of 3 groups failed:\ngroup a.1: .*reader`, "group", "delete", "--prefix=a.", "--count=3")
	requireGroups("a.1", "ab", "five")
	sh.run("group", "delete", "--prefix=a.", "--count=1", "--force")
	requireGroups("ab", "five")
}
