package placement_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// createGroupOn creates a group whose voters are exactly the first three of nodes.
func (h *harness) createGroupOn(via api.ClusterClient, name string, nodes ...*devcluster.Node) *api.Route {
	h.createGroups(via, 3, name)
	addresses := []string{nodes[0].Address, nodes[1].Address, nodes[2].Address}
	h.waitUntil(func(t *assert.CollectT) {
		replicas := h.resolve(via, name).Replicas
		from := slices.IndexFunc(replicas, func(address string) bool { return !slices.Contains(addresses, address) })
		to := slices.IndexFunc(addresses, func(address string) bool { return !slices.Contains(replicas, address) })
		if from >= 0 && to >= 0 {
			_, _ = via.MoveReplica(h.ctx, &api.MoveReplicaRequest{Group: name, FromAddress: replicas[from], ToAddress: addresses[to]})
		}
		require.ElementsMatch(t, addresses, replicas)
	})
	return h.resolve(via, name)
}

// listMetaVoters waits until the meta group has five voters, and returns their nodes.
func (h *harness) listMetaVoters() (voters []*devcluster.Node) {
	h.waitUntil(func(t *assert.CollectT) {
		voters = nil
		for _, node := range h.Nodes {
			identity, err := metapb.NewPeerClient(dial(h.t, node.Address)).Probe(h.ctx, &metapb.ProbeRequest{IsRecovery: true})
			require.NoError(t, err)
			if catalog.IsVoter(identity.MetaReplica.GetGroup(), identity.StoreId) {
				voters = append(voters, node)
			}
		}
		require.Len(t, voters, 5)
	})
	return voters
}

func TestOutdatedCatalogDoesNotDenyARecreatedGroup(t *testing.T) {
	h := startHarness(t, devcluster.Config{NodeCount: 6})
	voters := h.listMetaVoters()
	outsider := h.Nodes[slices.IndexFunc(h.Nodes, func(node *devcluster.Node) bool { return !slices.Contains(voters, node) })]
	entry, via := voters[0], h.connect(outsider)
	deleted := h.createGroupOn(via, "a", outsider, voters[1], voters[2])
	h.waitUntil(func(t *assert.CollectT) {
		identity, err := metapb.NewPeerClient(dial(h.t, entry.Address)).Probe(h.ctx, &metapb.ProbeRequest{})
		require.NoError(t, err)
		routes, err := metapb.NewPeerClient(dial(h.t, entry.Address)).ResolveLocally(h.ctx, &metapb.ResolveLocallyRequest{ClusterId: identity.ClusterId, Groups: []string{"a"}})
		require.NoError(t, err)
		require.ElementsMatch(t, deleted.Replicas, routes.Routes[0].Replicas)
	})
	require.NoError(t, entry.Stop())
	require.NoError(t, h.openGroup("a").Delete(h.ctx, false))
	current := h.createGroupOn(via, "a", outsider, voters[1], voters[2])
	for _, node := range voters[1:] {
		require.NoError(t, node.Kill())
	}
	require.NoError(t, entry.Restart(h.ctx))

	log := api.NewLogClient(dial(t, entry.Address))
	for _, groupID := range []uint64{0, current.GroupId} {
		_, err := log.GetGroup(h.ctx, &api.GetGroupRequest{Group: "a", GroupId: groupID})
		require.Equal(t, api.Code_CODE_UNAVAILABLE, api.GetCode(err), "group ID %d: %v", groupID, err)
	}
}
