package reboot_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

type nodeList struct {
	Nodes []struct {
		Address, Zone, Host string
		LeaderCount         int `json:"leader_count"`
	}
}

func TestZonesRebootInTurnUnderMaintenance(t *testing.T) {
	devtest.RunInParallel(t)
	c := startZonedCluster(t, 6, "--dead-after", "4s")
	for zone := range zoneCount {
		reserved := clitest.RunJSON[nodeList](c.Shell, "maintenance", "begin", "--zone", getZoneName(zone), "--ttl", "1h", "--wait")
		require.Len(t, reserved.Nodes, 2)
		for _, node := range reserved.Nodes {
			require.Equal(t, getZoneName(zone), node.Zone)
			require.Zero(t, node.LeaderCount)
		}
		c.RequireFailure("would lose its majority", "maintenance", "begin", "--zone", getZoneName(zone+1), "--ttl", "1h")
		c.RequireFailure("is under maintenance", "node", "safe-to-stop", c.nodes[zone+1].Advertise)
		status, _, _ := c.TryRun("status")
		require.Contains(t, status, "2 nodes under maintenance")

		stopNodes(t, c.listZone(zone)...)
		c.appendToAllGroups()
		startAfterReboot(t, c.listZone(zone)...)
		require.Len(t, clitest.RunJSON[nodeList](c.Shell, "maintenance", "list").Nodes, 2)
		c.Run("maintenance", "end", "--zone", getZoneName(zone))
	}
	require.Empty(t, clitest.RunJSON[nodeList](c.Shell, "maintenance", "list").Nodes)
	c.requireAllRecords()
}

func TestOnlyOneOfConcurrentReservationsSucceeds(t *testing.T) {
	devtest.RunInParallel(t)
	c := startZonedCluster(t, 3)
	for _, node := range c.nodes {
		c.Run("node", "safe-to-stop", node.Advertise, "--wait")
	}
	results := make(chan string, len(c.nodes))
	for _, node := range c.nodes {
		go func() {
			_, stderr, _ := c.TryRun("maintenance", "begin", node.Advertise, "--ttl", "1h")
			results <- stderr
		}()
	}
	var refusals []string
	for range c.nodes {
		if stderr := <-results; stderr != "" {
			refusals = append(refusals, stderr)
		}
	}
	require.Len(t, refusals, 2)
	require.Len(t, clitest.RunJSON[nodeList](c.Shell, "maintenance", "list").Nodes, 1)
}

func TestMaintenanceWaitsForAnotherReservationAndForADownNode(t *testing.T) {
	devtest.RunInParallel(t)
	c := startZonedCluster(t, 3)
	c.Run("maintenance", "begin", "--host", "machine0", "--ttl", "1h", "--wait")
	waiting, _ := c.Start("maintenance", "begin", "--host", "machine1", "--ttl", "1h", "--wait")
	devtest.KillNodes(t, c.nodes[0])
	c.Run("maintenance", "end", c.nodes[0].Advertise)
	c.RequireFailure("not safe to stop.*is unreachable", "maintenance", "begin", "--host", "machine1", "--ttl", "1h")
	require.False(t, waiting.HasExited())
	devtest.StartNodes(t, c.nodes[0])
	require.NoError(t, clitest.WaitForExit(t, waiting))
	require.Contains(t, c.Run("node", "list"), "maintenance")

	// A repeated command replaces the deadline. It fails if that passes before it has confirmed the handover.
	clitest.WaitUntil(t, "the TTL ends", func() bool {
		_, _, _ = c.TryRun("maintenance", "begin", "--host", "machine1", "--ttl", "1s")
		time.Sleep(2 * time.Second)
		return !strings.Contains(c.Run("maintenance", "list"), "machine1")
	})

	command := c.NewCommand("maintenance", "end", c.nodes[1].Advertise)
	command.Env = append(command.Env, "SIDELOG_ZONE=zone0", "SIDELOG_HOST=machine0")
	require.NoError(t, command.Run(), "the environment selects no nodes")

	for cause, args := range map[string][]string{
		"expected either node addresses, or a zone or host": {"--zone", "zone0", c.nodes[0].Advertise, "--ttl", "1m"},
		"expected either":         {"--ttl", "1m"},
		`no node has zone "z9"`:   {"--zone", "z9", "--ttl", "1m", "--wait"},
		"no node has the address": {"127.0.0.1:1", "--ttl", "1m"},
		"expected at least 1s":    {"--zone", "zone0", "--ttl", "0s"},
		"expected at most 24h":    {"--zone", "zone0", "--ttl", "25h"},
	} {
		c.RequireFailure(cause, append([]string{"maintenance", "begin"}, args...)...)
	}
}
