package placement_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestMetaRecoveriesWithOneGenerationKeepTheirGroupsWhenTheyMeet(t *testing.T) {
	h := startHarness(t, devcluster.Config{})
	founders := slices.Clone(h.Nodes)
	status := h.waitForStatus(h.connect(founders[0]), func(t *assert.CollectT, status *api.ClusterStatus) { require.Len(t, status.Nodes, 3) })
	var storeIDs []uint64
	for _, node := range status.Nodes {
		storeIDs = append(storeIDs, node.StoreId)
	}
	slices.Sort(storeIDs)
	devtest.KillNodes(t, founders...)

	names, sides, groupIDs := []string{"left", "right"}, [2][]*devcluster.Node{}, [2]uint64{}
	for side, node := range founders[:2] {
		devtest.StartNodes(t, node)
		// After so high a generation, the step is the store's position, without a random part.
		latest := 10_000 - uint64(slices.Index(storeIDs, findNodeStatus(t, status, node).StoreId))
		_, err := metapb.NewPeerClient(dial(t, node.Address)).Probe(h.ctx, &metapb.ProbeRequest{ClusterId: status.ClusterId, MetaGeneration: latest})
		require.NoError(t, err)
		_, err = h.connect(node).RecoverMeta(h.ctx, &api.RecoverMetaRequest{AcceptDataLoss: true})
		require.NoError(t, err)
		for range 2 {
			added, err := h.AddNode(h.ctx)
			require.NoError(t, err)
			sides[side] = append(sides[side], added)
			h.waitForStatus(h.connect(node), func(t *assert.CollectT, status *api.ClusterStatus) {
				require.True(t, findNodeStatus(t, status, added).Live)
			})
		}
		sides[side], groupIDs[side] = append(sides[side], node), h.createGroups(h.connect(node), 3, names[side])[0].GroupId
		devtest.KillNodes(t, sides[side]...)
	}
	require.Equal(t, catalog.GetGeneration(groupIDs[0]), catalog.GetGeneration(groupIDs[1]))

	// This node finds no leader of its own side.
	returning := sides[1][0]
	devtest.StartNodes(t, append(sides[0], returning)...)
	isLive := func(node *api.NodeStatus) bool { return node.Address == returning.Address && node.Live }
	status = h.waitForStatus(h.connect(founders[0]), func(t *assert.CollectT, status *api.ClusterStatus) {
		log, err := os.ReadFile(returning.LogPath)
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(status.Nodes, isLive) || strings.Contains(string(log), "cannot report to the meta leader"))
	})
	require.False(t, slices.ContainsFunc(status.Nodes, isLive), "the node reports to the catalog of the other recovery")

	devtest.StartNodes(t, sides[1][1:]...)
	for side, name := range names {
		h.waitUntil(func(t *assert.CollectT) {
			routes, err := h.connect(founders[side]).ListGroups(h.ctx, &api.ListGroupsRequest{})
			require.NoError(t, err)
			require.Len(t, routes.Routes, 1)
			require.Equal(t, name, routes.Routes[0].Group)
			require.True(t, slices.Contains(sides[side], h.FindNode(routes.Routes[0].Leader)))
		})
	}

	// A further recovery joins the sides.
	all := slices.Concat(sides[:]...)
	devtest.KillNodes(t, all...)
	devtest.StartNodes(t, all[0])
	h.waitUntil(func(t *assert.CollectT) {
		_, err := h.connect(all[0]).RecoverMeta(h.ctx, &api.RecoverMetaRequest{AcceptDataLoss: true})
		require.NoError(t, err)
	})
	devtest.StartNodes(t, all[1:]...)
	h.waitUntil(func(t *assert.CollectT) {
		routes, err := h.connect(all[0]).ListGroups(h.ctx, &api.ListGroupsRequest{})
		require.NoError(t, err)
		require.Len(t, routes.Routes, len(names))
		for side, route := range routes.Routes {
			require.Equal(t, groupIDs[side], route.GroupId)
			require.NotEmpty(t, route.Leader)
		}
	})
}
