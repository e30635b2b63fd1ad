package promises

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// TestPromisesHoldWhenAddressesAndDirectoriesChange runs beside a second cluster
// with groups of the same names and IDs, to which no client writes.
func TestPromisesHoldWhenAddressesAndDirectoriesChange(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) {
		r, foreign := startRun(t, seed, chooseNodeCount(seed)), startRun(t, seed, 3)
		clusterID, err := r.client.GetClusterID(r.ctx)
		require.NoError(t, err)
		r.clusterID = fmt.Sprintf("%016x", clusterID)
		var foreignGroups []*client.Group
		for _, name := range []string{"plain", "wide", "limited", "fenced", "consumed", "ring"} {
			foreignGroups = append(foreignGroups, foreign.createGroup(name, 3, &api.Retention{}))
		}
		r.checkAppendPath([]fault{
			{"address takeover", func(c *testClient, nodes []*devcluster.Node) { c.takeOverAddress(nodes[0], foreign, foreignGroups) }},
			{"restore with new files", func(c *testClient, nodes []*devcluster.Node) {
				c.restoreOverDirectory(nodes, devcluster.RestoreByMirror)
			}},
			{"restore into the existing files", func(c *testClient, nodes []*devcluster.Node) {
				c.restoreOverDirectory(nodes, devcluster.RestoreByMirrorInPlace)
			}},
			{"removal of a running node's directory", (*testClient).removeDirectory},
		})
		operator := foreign.newTestClient()
		foreign.sealGroups(operator, foreignGroups)
		for _, group := range foreignGroups {
			operator.archiveLog(foreign.ctx, group)
		}
		routes, err := foreign.client.ListGroups(foreign.ctx, "")
		require.NoError(t, err)
		require.Len(t, routes, len(foreignGroups))
		foreign.checkHistory()
	})
}

// takeOverAddress runs the leader of all foreign groups at the address of a killed node.
func (c *testClient) takeOverAddress(victim *devcluster.Node, foreign *run, foreignGroups []*client.Group) {
	intruder := foreign.cluster.Nodes[0]
	ownAddress := intruder.Address
	foreign.moveLeaderships(intruder, foreignGroups)
	devtest.KillNodes(foreign.t, intruder)
	devtest.KillNodes(c.t, victim)
	intruder.SetAddress(victim.Address)
	devtest.StartNodes(foreign.t, intruder)
	c.runLoad(6 * time.Second)
	devtest.KillNodes(foreign.t, intruder)
	intruder.SetAddress(ownAddress)
	devtest.StartNodes(foreign.t, intruder)
	// The meta leader accepts a store's new address only once the former one has been silent for the liveness timeout.
	foreign.waitUntil("the intruder is live at its own address", func() error {
		status, err := foreign.client.GetClusterStatus(foreign.ctx)
		for _, node := range status.GetNodes() {
			if node.Address == ownAddress && node.Live {
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("no live node has the address %s", ownAddress))
	})
	devtest.StartNodes(c.t, victim)
}

func (c *testClient) restoreOverDirectory(nodes []*devcluster.Node, method devcluster.RestoreMethod) {
	c.waitUntil("every replica is healthy", c.verifyCluster)
	c.restoreCopy(nodes, method)
}

// removeDirectory requires that the node stops by itself.
func (c *testClient) removeDirectory(nodes []*devcluster.Node) {
	node := nodes[0]
	c.waitUntil("every replica is healthy", c.verifyCluster)
	storeID := c.getStoreID(node)
	c.waitUntil("the directory is removed", func() error { return os.RemoveAll(node.Directory) })
	require.NoError(c.t, node.WaitForExit(c.ctx, convergenceTimeout), "after the removal of its directory")
	require.NoError(c.t, node.Wipe())
	devtest.StartNodes(c.t, node)
	c.waitForReplacement(node, storeID)
}
