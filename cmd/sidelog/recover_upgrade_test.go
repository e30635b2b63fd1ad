package main

import (
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devcluster"
	"github.com/milvale/sidelog/internal/testing/devcluster/devtest"
)

func TestRecoverGroupRequiresTheEndOfAnUpgrade(t *testing.T) {
	t.Parallel()
	sh, cluster := startFiveNodesWith(t, devcluster.Config{Binary: devtest.BuildRelease(t, devtest.ThirdRelease)})
	sh.run("group", "create", "g")
	waitForReplicas(t, sh, "g")
	lost := findReplicaNodes(sh, cluster, "g")[1:]
	remaining := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *devcluster.Node) bool { return slices.Contains(lost, node) })
	unrelated, err := cluster.AddNode(t.Context())
	require.NoError(t, err)
	devtest.KillNodes(t, unrelated, lost[0], lost[1])
	formerID := sh.listGroupIDs()["g"]
	sh.requireFailure("the meta leader runs an earlier release", "recover", "group", "g", "--accept-data-loss")
	require.Equal(t, formerID, sh.listGroupIDs()["g"])
	for _, node := range remaining {
		require.NoError(t, node.Stop())
		node.Command[0] = devtest.GetBinary(t)
		require.NoError(t, node.StartProcess())
	}
	for _, node := range remaining {
		require.NoError(t, node.WaitUntilReady(t.Context()))
	}
	sh.markLost(lost...)

	sh.requireFailure("needs cluster version 4.*mark-lost "+regexp.QuoteMeta(unrelated.Address), "recover", "group", "g", "--accept-data-loss")
	sh.markLost(unrelated)
	sh.run("recover", "group", "g", "--accept-data-loss")
	sh.waitForMaxClusterVersion()
	sh.withInput("record").run("append", "g")
}
