package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devtest"
)

func TestRecoveryThatLosesACursorTruncatesNothingUntilTheRetentionIsSetAgain(t *testing.T) {
	t.Parallel()
	sh, cluster := startFiveNodes(t)
	sh.run("group", "create", "g")
	sh.withInput("first\nsecond\n").run("append", "g", "--lines")
	sh.run("group", "set", "g", "--truncate-consumed")
	waitForReplicas(t, sh, "g")
	sh.waitForVerify()
	nodes := findReplicaNodes(sh, cluster, "g")
	require.NoError(t, nodes[2].Stop())
	sh.run("cursor", "set", "g", "slow", "1")
	devtest.KillNodes(t, nodes[:2]...)
	devtest.StartNodes(t, nodes[2])
	sh.markLost(nodes[:2]...)
	_, stderr, err := sh.tryRun("recover", "group", "g", "--accept-data-loss")
	require.NoError(t, err, stderr)
	require.Contains(t, stderr, "truncates nothing until")

	sh.run("cursor", "set", "g", "fast", "2")
	output := waitForOverview(t, nodes[2], "status names the group", func(o *overviewOutput) bool { return o.findFinding("retention-suspended") != nil })
	require.Equal(t, []string{"g"}, output.findFinding("retention-suspended").Groups)
	require.Contains(t, sh.run("group", "set", "g", "--replicas", "3"), "suspended by a recovery")
	require.Equal(t, "first\nsecond\n", sh.run("read", "g"))

	backupDirectory := t.TempDir()
	sh.run("backup", backupDirectory)
	sh.run("restore", backupDirectory) // The recovered group matches its own copy.
	_, stderr, err = sh.tryRun("restore", backupDirectory, "--as", "copy", "--allow-drop")
	require.NoError(t, err, stderr)
	require.Contains(t, sh.run("group", "set", "copy", "--replicas", "3"), "keep all")
	require.Contains(t, stderr, "a recovery had suspended its retention {truncate_consumed:")

	sh.run("cursor", "set", "g", "slow", "1")
	require.NotContains(t, sh.run("group", "set", "g", "--truncate-consumed"), "suspended")
	waitUntil(t, "the consumed record is truncated", func() bool { return sh.getGroupStatus("g").FirstOffset == 1 })
}
