package server

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/devcluster"
	"github.com/milvale/sidelog/internal/testing/devcluster/devtest"
)

func TestGroupIsDeletedAlthoughItsLeaderCannotReachTheMetaLeader(t *testing.T) {
	t.Parallel()
	requireDeletionAcrossCutLink(t, &proxiedNetwork{t: t})
}

func TestGroupIsDeletedAlthoughTheMetaLeaderCannotReachItsLeader(t *testing.T) {
	t.Parallel()
	requireDeletionAcrossCutLink(t, &proxiedNetwork{t: t, isOneWay: true})
}

func requireDeletionAcrossCutLink(t *testing.T, network *proxiedNetwork) {
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{ConfigureNode: network.addProxy})
	cluster := api.NewClusterClient(c.dial(c.Nodes[0].Address))
	status, err := cluster.GetClusterStatus(t.Context(), &api.GetClusterStatusRequest{})
	require.NoError(t, err)
	metaLeader := c.Nodes[slices.IndexFunc(c.Nodes, func(node *devcluster.Node) bool { return node.Advertise == status.MetaLeader })]
	cutNode := c.leader
	if cutNode == metaLeader {
		cutNode = c.follower
	}
	waitUntil(t, func(check *assert.CollectT) {
		_, err := cluster.MoveLeader(t.Context(), &api.MoveLeaderRequest{Group: "g", ToAddress: cutNode.Advertise})
		require.NoError(check, err)
	})
	network.cutNodes.Store(&[2]*devcluster.Node{metaLeader, cutNode})
	cluster = api.NewClusterClient(c.dial(metaLeader.Address))
	waitUntil(t, func(check *assert.CollectT) {
		if _, err := cluster.DeleteGroup(t.Context(), &api.DeleteGroupRequest{Group: "g"}); api.GetCode(err) != api.Code_CODE_GROUP_NOT_FOUND {
			require.NoError(check, err)
		}
	})
	require.True(t, network.hasBlocked.Load(), "the cut blocked no connection")
}

// Two nodes can be a group's majority, so their drains do not give the group a leader that reports.
func TestAllNodesReportAlthoughTwoLinksOfTheMetaLeaderAreCut(t *testing.T) {
	t.Parallel()
	network := &proxiedNetwork{t: t}
	nodes := slices.Clone(devtest.StartCluster(t, devcluster.Config{NodeCount: 5, ConfigureNode: network.addProxy}).Nodes)
	cluster := api.NewClusterClient(testCaller{t: t}.dial(nodes[0].Address))
	waitUntil(t, func(check *assert.CollectT) {
		_, err := cluster.RecoverMeta(t.Context(), &api.RecoverMetaRequest{})
		require.ErrorContains(check, err, "needs no recovery: 5 of its 5 voters")
	})
	before, err := cluster.GetClusterStatus(t.Context(), &api.GetClusterStatusRequest{})
	require.NoError(t, err)
	metaIndex := slices.IndexFunc(nodes, func(node *devcluster.Node) bool { return node.Advertise == before.MetaLeader })
	nodes[0], nodes[metaIndex] = nodes[metaIndex], nodes[0]
	network.otherCutNodes = &[2]*devcluster.Node{nodes[0], nodes[1]}
	network.cutNodes.Store(&[2]*devcluster.Node{nodes[0], nodes[2]})
	cluster = api.NewClusterClient(testCaller{t: t}.dial(nodes[3].Address))
	waitUntil(t, func(check *assert.CollectT) {
		status, err := cluster.GetClusterStatus(t.Context(), &api.GetClusterStatusRequest{})
		require.NoError(check, err)
		require.Contains(check, []string{nodes[3].Advertise, nodes[4].Advertise}, status.MetaLeader)
		for _, node := range status.Nodes {
			require.True(check, node.Live, node.Address)
		}
	})
}
