package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devcluster"
	"github.com/milvale/sidelog/internal/testing/devcluster/devtest"
)

func TestDefaultRetentionAppliesUnderAMetaLeaderOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{Binary: devtest.BuildRelease(t, devtest.ThirdRelease)})
	sh.run("retention", "set", "--max-bytes", "1000", "--drop-oldest")
	sh.run("group", "create", "g")
	status, err := devtest.NewClient(t, client.Config{Addresses: cluster.Addresses()}).GetClusterStatus(t.Context())
	require.NoError(t, err)
	metaLeader := cluster.FindNode(status.MetaLeader)
	upgraded := cluster.Nodes[(metaLeader.Index+1)%len(cluster.Nodes)]
	upgraded.Command[0] = devtest.GetBinary(t)
	require.NoError(t, upgraded.Restart(t.Context()))
	waitUntil(t, "the upgraded node leads", func() bool {
		_, _, err := sh.tryRun("group", "move-leader", "g", upgraded.Address)
		return err == nil
	})
	for range 3 {
		sh.withInput(strings.Repeat("x", 600)).run("append", "g")
	}
	waitUntil(t, "the retention has truncated", func() bool { return sh.getGroupStatus("g").FirstOffset == 2 })
}
