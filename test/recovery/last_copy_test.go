package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestLastIntactSideFileIsTakenFromALostStore(t *testing.T) {
	devtest.RunInParallel(t)
	checkLastIntactFileInLostStore(t, false, false)
}

// The group can add no learner before its lagging voter has the file.
func TestLastIntactSideFileIsTakenFromALostStoreWithoutAQuorum(t *testing.T) {
	devtest.RunInParallel(t)
	for name, isMoved := range map[string]bool{"same address": false, "new address": true} {
		t.Run(name, func(t *testing.T) {
			devtest.RunInParallel(t)
			checkLastIntactFileInLostStore(t, true, isMoved)
		})
	}
}

func checkLastIntactFileInLostStore(t *testing.T, hasLaggingVoter, isMoved bool) {
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	holders, payload := cluster.Nodes, clitest.GenerateData(1, clitest.SideloadedBytes)
	sh.Run("group", "create", "g")
	sh.WaitForVerify()
	if hasLaggingVoter {
		require.NoError(t, holders[2].Stop())
		holders = holders[:2]
	}
	sh.WithInput(payload).Run("append", "g")
	for _, node := range holders {
		clitest.WaitUntil(t, "the replica has applied the record", func() bool { return clitest.GetReplicaStatus(t, node.Address, "g").GetNextOffset() == 1 })
	}
	devtest.KillNodes(t, holders[0])
	zeroFiles(t, holders[0], "db/MANIFEST-*")
	for _, node := range holders[1:] {
		clitest.DamageText(t, node, "side/*.payload", payload[:32])
	}
	if isMoved {
		holders[0].SetAddress(devtest.ReserveAddresses(t, 1)[0])
	}
	devtest.StartNodes(t, slices.Concat(holders[:1], cluster.Nodes[len(holders):])...)
	clitest.WaitUntil(t, "the lost store is rebuilt", func() bool { return countLostStores(t, cluster.Nodes...) == 0 })
	sh.WaitForVerify()
	clitest.RequireSameBytes(t, payload, sh.Run("read", "g", "--raw"))
}

// The survivor's new store is fenced without being a member, so it gets no tombstone.
func TestFenceEndsWhenALaterCatalogListsTheGroup(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartFiveNodes(t)
	sh.Run("group", "create", "g")
	sh.WithInput("record").Run("append", "g")
	clitest.WaitForReplicas(t, sh, "g")
	voters := clitest.FindReplicaNodes(sh, cluster, "g")
	others := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *devcluster.Node) bool { return slices.Contains(voters, node) })
	devtest.KillNodes(t, voters...)
	zeroFiles(t, voters[0], "db/MANIFEST-*")
	devtest.StartNodes(t, voters[0])
	sh.Addresses = []string{voters[0].Address}
	for range 2 {
		devtest.KillNodes(t, others...)
		for _, node := range others {
			require.NoError(t, node.Wipe())
		}
		devtest.StartNodes(t, others...)
		sh.Run("recover", "meta", "--accept-data-loss")
		sh.Run("recover", "group", "--all", "--accept-data-loss")
		clitest.WaitUntil(t, "the lost store is removed", func() bool { return countLostStores(t, voters[0]) == 0 })
	}
	devtest.StartNodes(t, voters[1:]...)
	clitest.WaitUntil(t, "the former group is listed", func() bool { return sh.CountLiveNodes() == 5 && len(sh.ListGroupIDs()) == 2 })
	sh.Run("group", "set", "g.displaced-2", "--replicas", "5")
	clitest.WaitUntil(t, "the survivor has a replica", func() bool {
		return clitest.GetReplicaStatus(t, voters[0].Address, "g.displaced-2").GetNextOffset() == 1
	})
}

func TestRecoveryBeforeOffsetKeepsTheLaterSettings(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "g")
	sh.Run("group", "set", "g", "--truncate-consumed")
	sh.Run("cursor", "set", "g", "slow", "0")
	sh.WithInput("0\n1\n").Run("append", "g", "--lines")
	sh.Run("cursor", "set", "g", "reader", "2")
	sh.WithInput("2").Run("append", "g")
	sh.Run("group", "set", "g", "--keep-all")
	sh.Run("cursor", "set", "g", "reader", "1", "--rewind")
	sh.Run("cursor", "set", "g", "slow", "3")
	sh.Run("group", "fence", "g", "--epoch", "7")
	sh.Run("group", "seal", "g", "--epoch", "7")
	clitest.WaitUntil(t, "the survivor has the seal", func() bool { return clitest.GetReplicaStatus(t, cluster.Nodes[0].Address, "g").GetSealed() })
	// A lost store has only the state of its last checkpoint.
	devtest.KillNodes(t, cluster.Nodes...)
	for _, node := range cluster.Nodes {
		zeroFiles(t, node, "db/MANIFEST-*")
	}
	devtest.StartNodes(t, cluster.Nodes...)
	sh.Run("recover", "meta", "--accept-data-loss")
	sh.Run("recover", "group", "g", "--before-offset", "2", "--accept-data-loss")
	status, offsets := sh.GetGroupStatus("g"), map[string]uint64{}
	for _, cursor := range status.Cursors {
		offsets[cursor.Name] = cursor.Offset
	}
	require.Equal(t, []any{false, map[string]uint64{"reader": 1, "slow": 2}, uint64(7), true}, []any{status.Retention.GetTruncateConsumed(), offsets, status.Epoch, status.Sealed})
	require.Equal(t, "0\n1\n", sh.Run("read", "g"))
	sh.WaitForVerify()
}
