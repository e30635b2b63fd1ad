package reboot_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// stopUntilRecorded repeats a stop that has left no record, as when a starved node finds two of its peers unreachable.
func stopUntilRecorded(t *testing.T, nodes ...*devcluster.Node) {
	countRecords := func() (count int) {
		for _, node := range nodes {
			count += strings.Count(clitest.ReadFile(t, node.LogPath), "recorded the clean stop")
		}
		return count
	}
	clitest.WaitUntil(t, "each node has recorded its stop", func() bool {
		expectedCount := countRecords() + len(nodes)
		if stopNodes(t, nodes...); countRecords() == expectedCount {
			return true
		}
		devtest.StartNodes(t, nodes...)
		for _, node := range nodes {
			require.NoError(t, node.WaitUntilCaughtUp(t.Context()))
		}
		return false
	})
}

// With two nodes in each zone, the dead node and the rebooted zone are a majority of most groups, and often of the meta group.
func TestGroupsServeIfANodeDiesDuringAnotherZonesReboot(t *testing.T) {
	devtest.RunInParallel(t)
	c := startZonedCluster(t, 6)
	// Groups of five make all nodes peers.
	c.Run("group", "create", "wide0", "wide1", "wide2", "wide3", "wide4", "wide5", "--replicas", "5")
	c.Run("maintenance", "begin", "--zone", getZoneName(0), "--ttl", "1h", "--wait")
	stopUntilRecorded(t, c.listZone(0)...)
	devtest.KillNodes(t, c.nodes[1])
	startAfterReboot(t, c.listZone(0)...)
	c.appendToAllGroups()
	c.requireAllRecords()
}
