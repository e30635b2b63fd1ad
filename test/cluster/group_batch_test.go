package cluster

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestCreationRefusesAnExistingGroupWithFewerReplicas(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{NodeCount: 5})
	sh.Run("group", "create", "three")
	sh.RequireFailure(`group "three" exists with 3 replicas, not 5.*group set three --replicas 5`, "group", "create", "three", "five", "--replicas=5")
	require.Len(t, sh.GetGroupStatus("three").Replicas, 3)
	require.Len(t, sh.GetGroupStatus("five").Replicas, 5)
	require.NotContains(t, sh.Run("group", "create", "five", "--replicas=5")+sh.Run("group", "create", "three", "five"), "keeps")
	require.Contains(t, sh.Run("group", "create", "five", "--replicas=3"), "keeps its 5 replicas")
	sh.Run("group", "set", "three", "--replicas=5")
	sh.Run("group", "create", "three", "--replicas=5")
}

func TestCommandsOnManyGroups(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{NodeCount: 5})
	requireGroups := func(expected ...string) {
		t.Helper()
		require.Equal(t, expected, slices.Sorted(maps.Keys(sh.ListGroupIDs())))
	}
	sh.Run("group", "create", "a.1", "a.2", "a.3", "ab", "b", "c")
	sh.Run("import", "five", clitest.WriteFile(t, t.TempDir(), "file", "data"), "--create", "--replicas=5")
	require.Len(t, sh.GetGroupStatus("five").Replicas, 5)

	require.Len(t, clitest.RunJSONLines[api.GroupStatus](sh, "group", "set", "--prefix=a.", "--max-bytes=1000"), 3)
	require.Len(t, clitest.RunJSONLines[api.GroupStatus](sh, "group", "set", "b", "c", "b", "--max-bytes=2000", "--replicas=5"), 2)
	sh.RequireFailure(`"typo" does not exist`, "group", "set", "ab", "typo", "--max-bytes=3000")
	for name, maxBytes := range map[string]uint64{"a.1": 1000, "a.2": 1000, "a.3": 1000, "ab": 0, "b": 2000, "c": 2000} {
		require.Equal(t, maxBytes, sh.GetGroupStatus(name).Retention.GetMaxBytes(), name)
	}
	clitest.WaitUntil(t, "group c has 5 replicas", func() bool { return len(sh.GetGroupStatus("c").Replicas) == 5 })

	sh.RequireFailure(`nothing was deleted.*--count 3`, "group", "delete", "--prefix=a.", "--force")
	sh.RequireFailure(`nothing was deleted.*--count 4`, "group", "delete", "--prefix=a", "--count=3")
	sh.RequireFailure(`no group name has the prefix "z"`, "group", "delete", "--prefix=z", "--count=0")
	sh.RequireFailure(`"typo" does not exist`, "group", "delete", "b", "typo")
	exported := sh
	exported.Environment = []string{"SIDELOG_PREFIX=a.", "SIDELOG_COUNT=3"}
	exported.RequireFailure(`either NAME... or --prefix`, "group", "delete")
	exported.RequireFailure(`nothing was deleted`, "group", "delete", "--prefix=a.")
	exported.Run("group", "delete", "b", "c")
	requireGroups("a.1", "a.2", "a.3", "ab", "five")

	sh.WithInput("unread").Run("append", "a.1")
	sh.Run("cursor", "set", "a.1", "reader", "0")
	sh.RequireFailure(`1 of 3 groups failed:\ngroup a.1: .*reader`, "group", "delete", "--prefix=a.", "--count=3")
	requireGroups("a.1", "ab", "five")
	sh.Run("group", "delete", "--prefix=a.", "--count=1", "--force")
	requireGroups("ab", "five")
}
