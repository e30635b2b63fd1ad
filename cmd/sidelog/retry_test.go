package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestFollowNamesALostMajority(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	sh.run("group", "create", "events")
	sh.withInput("first").run("append", "events")
	follower := sh.newCommand("read", "events", "--follow")
	readLog := collectOutput(t, follower)
	follower.Stdout = follower.Stderr
	sh.startProcess(follower)
	waitUntil(t, "the first record is printed", func() bool { return strings.Contains(readLog(), "first") })
	for _, node := range cluster.Nodes[1:] {
		require.NoError(t, node.Kill())
	}
	waitUntil(t, "the cause is printed", func() bool { return strings.Contains(readLog(), "has no leader") })
}
