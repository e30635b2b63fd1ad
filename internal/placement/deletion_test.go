package placement_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/rpc"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// interruptDeletion creates group "g" and leaves it as after a deletion that has ended with its seal in flight.
// sendSeal delivers that seal to the group's leader, and returns the result.
func (h *harness) interruptDeletion(c *client.Client) (group *client.Group, sendSeal func() *api.Error) {
	group, err := c.CreateGroup(h.ctx, "g", 3)
	require.NoError(h.t, err)
	_, err = group.Append(h.ctx, []byte("unread"))
	require.NoError(h.t, err)
	_, err = group.SetCursor(h.ctx, "c", 0)
	require.NoError(h.t, err)
	routes, err := h.connect(h.Nodes[0]).ResolveGroups(h.ctx, &api.ResolveGroupsRequest{})
	require.NoError(h.t, err)
	require.Equal(h.t, api.Code_CODE_FORCE_REQUIRED, api.GetCode(group.Delete(h.ctx, false)))
	cluster, err := c.GetClusterStatus(h.ctx)
	require.NoError(h.t, err)
	seal := &metapb.Action{Kind: metapb.Action_KIND_MARK_DELETED, GroupId: group.ID(), Force: true, CatalogVersion: routes.CatalogVersion}
	return group, func() (failure *api.Error) {
		h.waitUntil(func(t *assert.CollectT) {
			for _, node := range cluster.Nodes {
				response, err := metapb.NewPeerClient(dial(h.t, node.Address)).RunActions(h.ctx, &metapb.RunActionsRequest{
					Recipient: &metapb.Recipient{ClusterId: cluster.ClusterId, StoreId: node.StoreId}, Actions: []*metapb.Action{seal},
				})
				require.NoError(t, err)
				if failure = response.Results[0].Error; failure == nil || failure.Superseded {
					return
				}
			}
			require.Fail(t, "no node leads the group")
		})
		return failure
	}
}

func TestCreationSupersedesSealInFlight(t *testing.T) {
	h := startHarness(t, devcluster.Config{NodeCount: 3})
	c := devtest.NewClient(t, client.Config{Addresses: h.Addresses()})
	group, sendSeal := h.interruptDeletion(c)
	require.NoError(t, h.findMetaLeader().Restart(h.ctx))
	created, err := c.CreateGroup(h.ctx, "g", 3)
	require.NoError(t, err)
	require.Equal(t, group.ID(), created.ID())
	require.Equal(t, api.Code_CODE_CONFLICT, sendSeal().GetCode())
	require.NoError(t, group.Delete(h.ctx, true))
}

func TestCreationReplacesGroupSealedByInterruptedDeletion(t *testing.T) {
	h := startHarness(t, devcluster.Config{NodeCount: 3})
	c := devtest.NewClient(t, client.Config{Addresses: h.Addresses()})
	group, sendSeal := h.interruptDeletion(c)
	require.Nil(t, sendSeal())
	created, err := c.CreateGroup(h.ctx, "g", 3)
	require.NoError(t, err)
	require.NotEqual(t, group.ID(), created.ID())
	_, err = created.Append(h.ctx, []byte("new"))
	require.NoError(t, err)
}

func TestCreationOfAnExistingGroupSupersedesNoResize(t *testing.T) {
	h := startHarness(t, devcluster.Config{NodeCount: 5})
	cluster := h.connect(h.Nodes[0])
	creation := &api.CreateGroupsRequest{Groups: []string{"g"}}
	h.waitUntil(func(check *assert.CollectT) {
		_, err := cluster.CreateGroups(h.ctx, creation)
		require.NoError(check, err)
		routes, err := cluster.ResolveGroups(h.ctx, &api.ResolveGroupsRequest{})
		require.NoError(check, err)
		_, err = cluster.CreateGroups(h.ctx, creation)
		require.NoError(check, err)
		_, err = cluster.SetReplicaCount(rpc.WithCatalogVersion(h.ctx, routes.CatalogVersion), &api.SetReplicaCountRequest{Group: "g", ReplicaCount: 5})
		require.NoError(check, err)
	})
}

func TestUnsettledDeletionBlocksNoOtherCreation(t *testing.T) {
	h := startHarness(t, devcluster.Config{NodeCount: 5})
	group, _ := h.interruptDeletion(devtest.NewClient(t, client.Config{Addresses: h.Addresses()}))
	h.listMetaVoters()
	replicas := group.GetRoute().Replicas
	devtest.KillNodes(t, h.FindNode(replicas[0]), h.FindNode(replicas[1]))
	cluster := h.connect(h.FindNode(replicas[2]))
	h.waitUntil(func(check *assert.CollectT) {
		routes, err := cluster.CreateGroups(h.ctx, &api.CreateGroupsRequest{Groups: []string{"g", "other"}})
		require.NoError(check, err)
		require.Equal(check, api.Code_CODE_UNAVAILABLE, routes.Routes[0].Error.GetCode())
		require.Nil(check, routes.Routes[1].Error)
	})
}

func TestNodeAppliesNoHTTPDeletionAfterALaterCreation(t *testing.T) {
	require.Nil(t, delayHTTPRequest(t, http.MethodDelete, func(*client.Group) error { return nil }).Error)
}

func TestNodeAppliesNoHTTPCreationAfterALaterDeletion(t *testing.T) {
	route := delayHTTPRequest(t, http.MethodPut, func(group *client.Group) error { return group.Delete(t.Context(), false) })
	require.Equal(t, api.Code_CODE_GROUP_NOT_FOUND, route.Error.GetCode())
}

// delayHTTPRequest pauses a node that has read a request for group "g", until after another creation and changeGroup. It returns the final route.
func delayHTTPRequest(t *testing.T, method string, changeGroup func(*client.Group) error) *api.Route {
	h := startHarness(t, devcluster.Config{NodeCount: 3})
	leader := h.findMetaLeader()
	receiver, groupID := h.pickOther(leader), h.createGroups(h.connect(leader), 3, "g")[0].GroupId
	others := slices.DeleteFunc(slices.Clone(h.Nodes), func(node *devcluster.Node) bool { return node == receiver })
	require.NoError(t, errors.Join(others[0].Pause(), others[1].Pause()))
	request, err := http.NewRequestWithContext(h.ctx, method, fmt.Sprintf("http://%s/v1/groups/g?group_id=%d", receiver.Address, groupID), nil)
	require.NoError(t, err)
	statusCodes := make(chan int, 1)
	go func() {
		defer close(statusCodes)
		if response, err := http.DefaultClient.Do(request); err == nil {
			statusCodes <- response.StatusCode
			_ = response.Body.Close()
		}
	}()
	h.waitUntil(func(check *assert.CollectT) {
		request, err := http.NewRequestWithContext(h.ctx, http.MethodGet, "http://"+receiver.Address+"/debug/pprof/goroutine?debug=1", nil)
		require.NoError(check, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(check, err)
		stacks, err := io.ReadAll(response.Body)
		require.NoError(check, errors.Join(err, response.Body.Close()))
		require.Contains(check, string(stacks), "(*Service).ResolveGroups", "the node does not wait for a catalog version")
	})
	require.NoError(t, errors.Join(receiver.Pause(), others[0].Resume(), others[1].Resume()))
	group, err := devtest.NewClient(t, client.Config{Addresses: []string{leader.Address}}).CreateGroup(h.ctx, "g", 3)
	require.NoError(t, err)
	require.NoError(t, errors.Join(changeGroup(group), receiver.Resume()))

	require.Contains(t, []int{http.StatusConflict, http.StatusServiceUnavailable, http.StatusGatewayTimeout}, <-statusCodes)
	return h.resolve(h.connect(leader), "g")
}
