package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

func TestRecoveryThatLosesACursorTruncatesNothingUntilTheRetentionIsSetAgain(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartFiveNodes(t)
	sh.Run("group", "create", "g")
	sh.WithInput("first\nsecond\n").Run("append", "g", "--lines")
	sh.Run("group", "set", "g", "--truncate-consumed")
	clitest.WaitForReplicas(t, sh, "g")
	sh.WaitForVerify()
	nodes := clitest.FindReplicaNodes(sh, cluster, "g")
	require.NoError(t, nodes[2].Stop())
	sh.Run("cursor", "set", "g", "slow", "1")
	devtest.KillNodes(t, nodes[:2]...)
	devtest.StartNodes(t, nodes[2])
	sh.MarkLost(nodes[:2]...)
	_, stderr, err := sh.TryRun("recover", "group", "g", "--accept-data-loss")
	require.NoError(t, err, stderr)
	require.Contains(t, stderr, "truncates nothing until")

	sh.Run("cursor", "set", "g", "fast", "2")
	output := clitest.WaitForOverview(t, nodes[2], "status names the group", func(o *clitest.OverviewOutput) bool { return o.FindFinding("retention-suspended") != nil })
	require.Equal(t, []string{"g"}, output.FindFinding("retention-suspended").Groups)
	require.Contains(t, sh.Run("group", "set", "g", "--replicas", "3"), "suspended by a recovery")
	require.Equal(t, "first\nsecond\n", sh.Run("read", "g"))

	backupDirectory := t.TempDir()
	sh.Run("backup", backupDirectory)
	sh.Run("restore", backupDirectory) // The recovered group matches its own copy.
	_, stderr, err = sh.TryRun("restore", backupDirectory, "--as", "copy", "--allow-drop")
	require.NoError(t, err, stderr)
	require.Contains(t, sh.Run("group", "set", "copy", "--replicas", "3"), "keep all")
	require.Contains(t, stderr, "a recovery had suspended its retention {truncate_consumed:")

	sh.Run("cursor", "set", "g", "slow", "1")
	require.NotContains(t, sh.Run("group", "set", "g", "--truncate-consumed"), "suspended")
	clitest.WaitUntil(t, "the consumed record is truncated", func() bool { return sh.GetGroupStatus("g").FirstOffset == 1 })
}
