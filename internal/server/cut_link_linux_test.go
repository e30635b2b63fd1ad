package server

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/testing/knownbug"
	"github.com/milvale/sidelog/internal/tools/devcluster"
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

// startFiveMetaVoters returns the nodes of a new cluster, the meta leader first.
func startFiveMetaVoters(t *testing.T, network *proxiedNetwork) []*devcluster.Node {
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
	return nodes
}

// Two nodes can be a group's majority, so their drains do not give the group a leader that reports.
func TestAllNodesReportAlthoughTwoLinksOfTheMetaLeaderAreCut(t *testing.T) {
	t.Parallel()
	network := &proxiedNetwork{t: t}
	nodes := startFiveMetaVoters(t, network)
	network.otherCutNodes = []*[2]*devcluster.Node{{nodes[0], nodes[1]}}
	network.cutNodes.Store(&[2]*devcluster.Node{nodes[0], nodes[2]})
	cluster := api.NewClusterClient(testCaller{t: t}.dial(nodes[3].Address))
	waitUntil(t, func(check *assert.CollectT) {
		status, err := cluster.GetClusterStatus(t.Context(), &api.GetClusterStatusRequest{})
		require.NoError(check, err)
		require.Contains(check, []string{nodes[3].Advertise, nodes[4].Advertise}, status.MetaLeader)
		for _, node := range status.Nodes {
			require.True(check, node.Live, node.Address)
		}
	})
}

// One group has its majority on the dead node and the cut one, so no meta leader can confirm the settings. Its wait
// begins again after each change of the meta leader, and must end before the command's timeout.
func TestJobCommandNamesADeadNodeWhileALinkIsCut(t *testing.T) {
	t.Parallel()
	network := &proxiedNetwork{t: t}
	nodes := startFiveMetaVoters(t, network)
	cluster := api.NewClusterClient(testCaller{t: t}.dial(nodes[0].Address))
	members, others := splitByMembership(nodes[1:], createGroupOn(t, cluster, nodes[0]))
	devtest.KillNodes(t, members[0])
	network.cutNodes.Store(&[2]*devcluster.Node{nodes[0], members[1]})
	clitest.WaitUntil(t, "the error names the dead node", func() bool {
		_, stderr, _ := clitest.Shell{T: t}.Via(others...).TryRun("job", "cancel", "night", "--timeout", "10s")
		return regexp.MustCompile("are stored, but .*" + members[0].Advertise).MatchString(stderr)
	})
}

// createGroupOn creates groups until one has a replica on node.
func createGroupOn(t *testing.T, cluster api.ClusterClient, node *devcluster.Node) (route *api.Route) {
	for index := 0; !slices.Contains(route.GetReplicas(), node.Advertise); index++ {
		var err error
		route, err = getSingleRoute(cluster.CreateGroups(t.Context(), &api.CreateGroupsRequest{Groups: []string{fmt.Sprint("g", index)}}))
		require.NoError(t, err)
	}
	return route
}

func splitByMembership(nodes []*devcluster.Node, route *api.Route) (members, others []*devcluster.Node) {
	for _, node := range nodes {
		if slices.Contains(route.Replicas, node.Advertise) {
			members = append(members, node)
		} else {
			others = append(others, node)
		}
	}
	return members, others
}

// In a ring, no node reaches more nodes than the meta leader. The group works on the two that it misses.
func TestGroupIsDeletedInARingOfNodes(t *testing.T) {
	t.Parallel()
	network, c := &proxiedNetwork{t: t}, testCaller{t: t}
	nodes := startFiveMetaVoters(t, network)
	cluster := api.NewClusterClient(c.dial(nodes[0].Address))
	route := createGroupOn(t, cluster, nodes[0])
	members, others := splitByMembership(nodes[1:], route)
	for _, node := range members {
		waitUntil(t, func(check *assert.CollectT) {
			_, err := c.dialLog(node).GetGroup(withDirectRouting(t.Context()), &api.GetGroupRequest{Group: route.Group, Consistency: api.Consistency_CONSISTENCY_FOLLOWER})
			require.NoError(check, err)
		})
	}
	network.otherCutNodes = []*[2]*devcluster.Node{{nodes[0], members[0]}, {others[0], members[1]}, {others[1], members[0]}, {others[0], others[1]}}
	network.cutNodes.Store(&[2]*devcluster.Node{nodes[0], members[1]})
	var status *api.ClusterStatus
	waitUntil(t, func(check *assert.CollectT) {
		require.Equal(check, http.StatusOK, c.send("POST", members[0].Address, "/v1/groups/"+route.Group+"/records", nil).StatusCode)
		var err error
		status, err = cluster.GetClusterStatus(t.Context(), &api.GetClusterStatusRequest{})
		require.NoError(check, err)
		require.Len(check, slices.DeleteFunc(status.Nodes, (*api.NodeStatus).GetLive), len(members))
	})
	var violation error
	if status.UnavailableGroupCount > 0 {
		violation = fmt.Errorf("status counts %d unavailable groups", status.UnavailableGroupCount)
	}
	knownbug.ExpectFailure(t, "A working group counts as unavailable if no meta leader can reach its majority", violation)
	waitUntil(t, func(check *assert.CollectT) {
		if _, err := cluster.DeleteGroup(t.Context(), &api.DeleteGroupRequest{Group: route.Group}); api.GetCode(err) != api.Code_CODE_GROUP_NOT_FOUND {
			require.NoError(check, err)
		}
	})
}
