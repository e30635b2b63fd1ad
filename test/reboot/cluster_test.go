// Package reboot_test restarts zones and hosts of a cluster of real processes.
package reboot_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestMain(m *testing.M) { devtest.Main(m) }

const (
	zoneCount  = 3
	groupCount = 12
)

// zonedCluster has node i in zone i % zoneCount, and groups that hold one record per appendToAllGroups.
type zonedCluster struct {
	clitest.Shell
	nodes       []*devcluster.Node
	recordCount int
}

func getZoneName(index int) string  { return fmt.Sprint("zone", index%zoneCount) }
func getGroupName(index int) string { return fmt.Sprint("group", index) }

func startZonedCluster(t *testing.T, nodeCount int, serveArgs ...string) *zonedCluster {
	shell, cluster := clitest.StartCluster(t, devcluster.Config{
		NodeCount: nodeCount, ExtraArgs: serveArgs,
		ConfigureNode: func(index int, _ string) (devcluster.NodeOptions, error) {
			return devcluster.NodeOptions{ExtraArgs: []string{"--zone", getZoneName(index), "--host", fmt.Sprint("machine", index)}}, nil
		},
	})
	c := &zonedCluster{Shell: shell, nodes: cluster.Nodes}
	clitest.WaitUntil(t, "the latest cluster version is active", func() bool {
		status := c.getStatus()
		return status.ClusterVersion == pb.MaxClusterVersion &&
			!slices.ContainsFunc(status.Nodes, func(node *api.NodeStatus) bool { return node.ClusterVersion != pb.MaxClusterVersion })
	})
	args := []string{"group", "create"}
	for index := range groupCount {
		args = append(args, getGroupName(index))
	}
	c.Run(args...)
	c.appendToAllGroups()
	return c
}

func (c *zonedCluster) getStatus() *api.ClusterStatus {
	addresses := []string{}
	for _, node := range c.nodes {
		addresses = append(addresses, node.Address)
	}
	status, err := devtest.NewClient(c.T, client.Config{Addresses: addresses}).GetClusterStatus(c.T.Context())
	require.NoError(c.T, err)
	return status
}

func (c *zonedCluster) listZone(zone int) []*devcluster.Node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *devcluster.Node) bool { return node.Index%zoneCount != zone })
}

func (c *zonedCluster) appendToAllGroups() {
	for index := range groupCount {
		c.WithInput(fmt.Sprint(c.recordCount)).Run("append", getGroupName(index))
	}
	c.recordCount++
}

func (c *zonedCluster) requireAllRecords() {
	var expected string
	for offset := range c.recordCount {
		expected += fmt.Sprintln(offset)
	}
	for index := range groupCount {
		require.Equal(c.T, expected, c.Run("read", getGroupName(index), "--from", "0"))
	}
}

// stopNodes sends SIGTERM to all nodes at once.
func stopNodes(t *testing.T, nodes ...*devcluster.Node) {
	var stops errgroup.Group
	for _, node := range nodes {
		stops.Go(node.Stop)
	}
	require.NoError(t, stops.Wait())
}

// startAfterReboot starts nodes whose volumes seem to have been mounted again.
func startAfterReboot(t *testing.T, nodes ...*devcluster.Node) {
	for _, node := range nodes {
		node.SimulateReboot()
	}
	devtest.StartNodes(t, nodes...)
}
