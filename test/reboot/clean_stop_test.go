package reboot_test

import (
	"testing"

	"github.com/milvale/sidelog/internal/testing/devtest"
)

// With two nodes in each zone, the dead node and the rebooted zone are a majority of most groups, and often of the meta group.
func TestGroupsServeIfANodeDiesDuringAnotherZonesReboot(t *testing.T) {
	devtest.RunInParallel(t)
	c := startZonedCluster(t, 6)
	// Groups of five make all nodes peers.
	c.Run("group", "create", "wide0", "wide1", "wide2", "wide3", "wide4", "wide5", "--replicas", "5")
	c.Run("maintenance", "begin", "--zone", getZoneName(0), "--ttl", "1h", "--wait")
	stopNodes(t, c.listZone(0)...)
	devtest.KillNodes(t, c.nodes[1])
	startAfterReboot(t, c.listZone(0)...)
	c.appendToAllGroups()
	c.requireAllRecords()
}
