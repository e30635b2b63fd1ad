package main

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestLastIntactSideFileIsTakenFromALostStore(t *testing.T) {
	t.Parallel()
	checkLastIntactFileInLostStore(t, false, false)
}

// The group can add no learner before its lagging voter has the file.
func TestLastIntactSideFileIsTakenFromALostStoreWithoutAQuorum(t *testing.T) {
	t.Parallel()
	for name, isMoved := range map[string]bool{"same address": false, "new address": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkLastIntactFileInLostStore(t, true, isMoved)
		})
	}
}

func checkLastIntactFileInLostStore(t *testing.T, hasLaggingVoter, isMoved bool) {
	sh, cluster := startCluster(t, devcluster.Config{})
	holders, payload := cluster.Nodes, generateData(1, sideloadedBytes)
	sh.run("group", "create", "g")
	sh.waitForVerify()
	if hasLaggingVoter {
		require.NoError(t, holders[2].Stop())
		holders = holders[:2]
	}
	sh.withInput(payload).run("append", "g")
	for _, node := range holders {
		waitUntil(t, "the replica has applied the record", func() bool { return getReplicaStatus(t, node.Address, "g").GetNextOffset() == 1 })
	}
	devtest.KillNodes(t, holders[0])
	zeroFiles(t, holders[0], "db/MANIFEST-*")
	for _, node := range holders[1:] {
		damageText(t, node, "side/*.payload", payload[:32])
	}
	if isMoved {
		holders[0].SetAddress(devtest.ReserveAddresses(t, 1)[0])
	}
	devtest.StartNodes(t, slices.Concat(holders[:1], cluster.Nodes[len(holders):])...)
	waitUntil(t, "the lost store is rebuilt", func() bool { return countLostStores(t, cluster.Nodes...) == 0 })
	sh.waitForVerify()
	requireSameBytes(t, payload, sh.run("read", "g", "--raw"))
}

// The survivor's new store is fenced without being a member, so it gets no tombstone.
func TestFenceEndsWhenALaterCatalogListsTheGroup(t *testing.T) {
	t.Parallel()
	sh, cluster := startFiveNodes(t)
	sh.run("group", "create", "g")
	sh.withInput("record").run("append", "g")
	waitForReplicas(t, sh, "g")
	voters := findReplicaNodes(sh, cluster, "g")
	others := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *devcluster.Node) bool { return slices.Contains(voters, node) })
	devtest.KillNodes(t, voters...)
	zeroFiles(t, voters[0], "db/MANIFEST-*")
	devtest.StartNodes(t, voters[0])
	sh.addresses = []string{voters[0].Address}
	for range 2 {
		devtest.KillNodes(t, others...)
		for _, node := range others {
			require.NoError(t, node.Wipe())
		}
		devtest.StartNodes(t, others...)
		sh.run("recover", "meta", "--accept-data-loss")
		sh.run("recover", "group", "--all", "--accept-data-loss")
		waitUntil(t, "the lost store is removed", func() bool { return countLostStores(t, voters[0]) == 0 })
	}
	devtest.StartNodes(t, voters[1:]...)
	waitUntil(t, "the former group is listed", func() bool { return sh.countLiveNodes() == 5 && len(sh.listGroupIDs()) == 2 })
	sh.run("group", "set", "g.displaced-2", "--replicas", "5")
	waitUntil(t, "the survivor has a replica", func() bool { return getReplicaStatus(t, voters[0].Address, "g.displaced-2").GetNextOffset() == 1 })
}

func TestRecoveryBeforeOffsetKeepsTheLaterSettings(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	sh.run("group", "create", "g")
	sh.run("group", "set", "g", "--truncate-consumed")
	sh.run("cursor", "set", "g", "slow", "0")
	sh.withInput("0\n1\n").run("append", "g", "--lines")
	sh.run("cursor", "set", "g", "reader", "2")
	sh.withInput("2").run("append", "g")
	sh.run("group", "set", "g", "--keep-all")
	sh.run("cursor", "set", "g", "reader", "1", "--rewind")
	sh.run("cursor", "set", "g", "slow", "3")
	sh.run("group", "fence", "g", "--epoch", "7")
	sh.run("group", "seal", "g", "--epoch", "7")
	waitUntil(t, "the survivor has the seal", func() bool { return getReplicaStatus(t, cluster.Nodes[0].Address, "g").GetSealed() })
	// A lost store has only the state of its last checkpoint.
	devtest.KillNodes(t, cluster.Nodes...)
	for _, node := range cluster.Nodes {
		zeroFiles(t, node, "db/MANIFEST-*")
	}
	devtest.StartNodes(t, cluster.Nodes...)
	sh.run("recover", "meta", "--accept-data-loss")
	sh.run("recover", "group", "g", "--before-offset", "2", "--accept-data-loss")
	status, offsets := sh.getGroupStatus("g"), map[string]uint64{}
	for _, cursor := range status.Cursors {
		offsets[cursor.Name] = cursor.Offset
	}
	require.Equal(t, []any{false, map[string]uint64{"reader": 1, "slow": 2}, uint64(7), true}, []any{status.Retention.GetTruncateConsumed(), offsets, status.Epoch, status.Sealed})
	require.Equal(t, "0\n1\n", sh.run("read", "g"))
	sh.waitForVerify()
}
