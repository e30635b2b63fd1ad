package placement_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestGroupLifeCycleThroughEveryNode(t *testing.T) {
	h := startHarness(t, devcluster.Config{NodeCount: 6})
	previousID := uint64(catalog.MetaGroupID)
	for _, node := range h.Nodes {
		via := h.connect(node)
		route := h.createGroups(via, 5, "events")[0]
		require.Greater(t, route.GroupId, previousID)
		require.Len(t, route.Replicas, 5)
		require.Equal(t, route.GroupId, h.createGroups(via, 3, "events")[0].GroupId)
		require.Equal(t, route.GroupId, h.resolve(h.connect(h.pickOther(node)), "events").GroupId)

		log := api.NewLogClient(dial(t, route.Leader))
		appended, err := log.Append(h.ctx, &api.AppendRequest{Group: "events", Records: []*api.NewRecord{{Data: []byte("x")}}})
		require.NoError(t, err, "a new group is writable at once")
		require.Zero(t, appended.Offset)

		_, err = via.DeleteGroup(h.ctx, &api.DeleteGroupRequest{Group: "events", GroupId: previousID})
		require.Equal(t, api.Code_CODE_GROUP_NOT_FOUND, api.GetCode(err), "an earlier ID must not match")
		_, err = via.DeleteGroup(h.ctx, &api.DeleteGroupRequest{Group: "events"})
		require.NoError(t, err)
		require.Equal(t, api.Code_CODE_GROUP_NOT_FOUND, h.resolve(via, "events").Error.GetCode())
		previousID = route.GroupId
	}
	h.waitUntilVerified(h.connect(h.Nodes[5]), 0)
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	h := startHarness(t, devcluster.Config{})
	via := h.connect(h.Nodes[1])
	routes, err := via.CreateGroups(h.ctx, &api.CreateGroupsRequest{Groups: []string{"good", catalog.MetaGroupName, "a/b", "good"}})
	require.NoError(t, err)
	require.Nil(t, routes.Routes[0].Error)
	require.Equal(t, api.Code_CODE_INVALID_ARGUMENT, routes.Routes[1].Error.GetCode())
	require.Equal(t, api.Code_CODE_INVALID_ARGUMENT, routes.Routes[2].Error.GetCode())
	require.Equal(t, routes.Routes[0].GroupId, routes.Routes[3].GroupId)

	routes, err = via.CreateGroups(h.ctx, &api.CreateGroupsRequest{Groups: []string{"five"}, ReplicaCount: 5})
	require.NoError(t, err)
	require.Contains(t, routes.Routes[0].Error.GetMessage(), "3 nodes")
	_, err = via.CreateGroups(h.ctx, &api.CreateGroupsRequest{Groups: []string{"four"}, ReplicaCount: 4})
	require.Equal(t, api.Code_CODE_INVALID_ARGUMENT, api.GetCode(err))
	_, err = via.DeleteGroup(h.ctx, &api.DeleteGroupRequest{GroupId: catalog.MetaGroupID, Force: true})
	require.Error(t, err)
	h.waitUntilVerified(via, 3)
}

func TestDeletionRespectsCursors(t *testing.T) {
	h := startHarness(t, devcluster.Config{})
	via := h.connect(h.Nodes[0])
	log := api.NewLogClient(dial(t, h.createGroups(via, 3, "g")[0].Leader))
	_, err := log.Append(h.ctx, &api.AppendRequest{Group: "g", Records: []*api.NewRecord{{Data: []byte("x")}}})
	require.NoError(t, err)
	_, err = log.Execute(h.ctx, &api.CommandRequest{Group: "g", Command: &api.CommandRequest_SetCursor{SetCursor: &api.SetCursor{Name: "reader"}}})
	require.NoError(t, err)

	_, err = via.DeleteGroup(h.ctx, &api.DeleteGroupRequest{Group: "g"})
	require.Equal(t, api.Code_CODE_FORCE_REQUIRED, api.GetCode(err))
	require.Nil(t, h.resolve(via, "g").Error)
	_, err = via.DeleteGroup(h.ctx, &api.DeleteGroupRequest{Group: "g", Force: true})
	require.NoError(t, err)
}

func TestConcurrentCreationSpreadsLeadersAndListsInPages(t *testing.T) {
	h := startHarness(t, devcluster.Config{NodeCount: 4})
	via, names := h.connect(h.Nodes[3]), buildNames("g", 6000)
	var calls errgroup.Group
	calls.SetLimit(200)
	for _, name := range names {
		calls.Go(func() error {
			routes, err := via.CreateGroups(h.ctx, &api.CreateGroupsRequest{Groups: []string{name}})
			if err == nil && routes.Routes[0].Error != nil {
				return routes.Routes[0].Error
			}
			return err
		})
	}
	require.NoError(t, calls.Wait())

	var listed []string
	leaderCounts := map[string]int{}
	for request := (&api.ListGroupsRequest{}); request.After != "" || listed == nil; {
		page, err := via.ListGroups(h.ctx, request)
		require.NoError(t, err)
		for _, route := range page.Routes {
			listed = append(listed, route.Group)
			leaderCounts[route.Leader]++
		}
		request.After = page.NextPage
	}
	require.Equal(t, names, listed)
	for _, address := range h.Addresses() {
		require.InEpsilon(t, 1500, leaderCounts[address], 0.1)
	}
	h.waitUntilVerified(via, 18000)
}

func TestNodeThatWasDownCatchesUpWithCreationAndDeletion(t *testing.T) {
	h := startHarness(t, devcluster.Config{})
	down := h.findMetaLeader()
	via := h.connect(h.pickOther(down))
	h.createGroups(via, 3, "old", "recreated")
	require.NoError(t, down.Kill())
	h.waitForStatus(via, func(t *assert.CollectT, status *api.ClusterStatus) {
		require.EqualValues(t, 2, status.UnderReplicatedGroupCount)
	})
	for _, name := range []string{"old", "recreated"} {
		_, err := via.DeleteGroup(h.ctx, &api.DeleteGroupRequest{Group: name})
		require.NoError(t, err)
	}
	routes := h.createGroups(via, 3, "recreated", "new")

	require.NoError(t, down.Restart(h.ctx))
	h.waitUntilVerified(via, 6)
	require.Equal(t, routes[0].GroupId, h.resolve(h.connect(down), "recreated").GroupId)
}

func TestNamesResolveWithoutMetaQuorum(t *testing.T) {
	h := startHarness(t, devcluster.Config{NodeCount: 4})
	names := buildNames("g", 20)
	routes := h.createGroups(h.connect(h.Nodes[0]), 3, names...)
	h.waitUntilVerified(h.connect(h.Nodes[0]), 60)
	// Of the founders, only the first stays.
	require.NoError(t, h.Nodes[1].Kill())
	require.NoError(t, h.Nodes[2].Kill())
	require.NoError(t, h.Nodes[3].Kill())
	require.NoError(t, h.Nodes[0].Restart(h.ctx))

	via := h.connect(h.Nodes[0])
	h.waitUntil(func(t *assert.CollectT) {
		resolved, err := via.ResolveGroups(h.ctx, &api.ResolveGroupsRequest{Groups: names})
		require.NoError(t, err)
		for i, route := range resolved.Routes {
			require.Equal(t, routes[i].GroupId, route.GroupId)
			require.ElementsMatch(t, routes[i].Replicas, route.Replicas)
		}
	})
	require.Equal(t, api.Code_CODE_UNAVAILABLE, h.resolve(via, "unknown").Error.GetCode())
	_, err := via.CreateGroups(h.ctx, &api.CreateGroupsRequest{Groups: []string{"unknown"}})
	require.Equal(t, api.Code_CODE_UNAVAILABLE, api.GetCode(err))
}

func TestCatalogSurvivesCompaction(t *testing.T) {
	// Enough long names make the snapshot a sideloaded record.
	for name, groupCount := range map[string]int{"inline": 10, "sideloaded": 15000} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && groupCount > 10 {
				t.Skip("creates many groups")
			}
			h := startHarness(t, devcluster.Config{})
			leader := h.findMetaLeader()
			via, peer := h.connect(leader), metapb.NewPeerClient(dial(t, leader.Address))
			names := buildNames(strings.Repeat("n", 123), groupCount)
			routes := h.createGroups(via, 3, names...)
			identity, err := peer.Probe(h.ctx, &metapb.ProbeRequest{})
			require.NoError(t, err)
			list := &metapb.ListReplicasRequest{Recipient: &metapb.Recipient{ClusterId: identity.ClusterId, StoreId: identity.StoreId}, Prefix: catalog.MetaGroupName}
			// The number of changes bounds the wait for a compaction. Each step has its own timeout, so the disk's speed does not.
			const changesPerStep = 200
			maxChangeCount := 1024 + groupCount*400/1024 + changesPerStep // The threshold of compactLog, and one step.
			for firstIndex, changeCount := uint64(0), 0; firstIndex < 100; changeCount += changesPerStep {
				require.Less(t, changeCount, maxChangeCount, "the meta group's log was not compacted")
				h.ctx = newContext(t)
				for range changesPerStep {
					_, err := via.SetDefaultRetention(h.ctx, &api.Retention{MaxBytes: 1})
					require.NoError(t, err, "the default retention must not apply to the meta group")
				}
				meta, err := peer.ListReplicas(h.ctx, list)
				require.NoError(t, err)
				firstIndex = meta.Replicas[0].FirstIndex
			}

			h.ctx = newContext(t)
			for _, node := range h.Nodes {
				require.NoError(t, node.Restart(h.ctx))
			}
			via = h.connect(leader)
			status := h.waitForStatus(via, func(t *assert.CollectT, status *api.ClusterStatus) {
				require.EqualValues(t, groupCount, status.GroupCount)
			})
			require.EqualValues(t, 1, status.DefaultRetention.MaxBytes)
			require.Equal(t, routes[3].GroupId, h.resolve(via, names[3]).GroupId)
			require.Greater(t, h.createGroups(via, 3, "later")[0].GroupId, uint64(groupCount+1))
		})
	}
}

func TestDefaultRetentionReachesEveryNode(t *testing.T) {
	h := startHarness(t, devcluster.Config{NodeCount: 4})
	via := h.connect(h.Nodes[3])
	routes := h.createGroups(via, 3, buildNames("g", 12)...)
	_, err := via.SetDefaultRetention(h.ctx, &api.Retention{MaxBytes: 10})
	require.NoError(t, err)
	for _, route := range routes {
		log := api.NewLogClient(dial(t, route.Leader))
		h.waitUntil(func(collect *assert.CollectT) {
			_, err := log.Append(h.ctx, &api.AppendRequest{Group: route.Group, Records: []*api.NewRecord{{Data: make([]byte, 100)}}})
			assert.Error(t, err, "a node applies the former default")
			if leader := api.AsError(err).GetLeaderAddress(); leader != "" {
				log = api.NewLogClient(dial(t, leader))
			}
			require.Equal(collect, api.Code_CODE_RETENTION_LIMIT, api.GetCode(err))
		})
	}
}

func TestVerifyFindsDamageOrphansAndUnreachableReplicas(t *testing.T) {
	h := startHarness(t, devcluster.Config{})
	via := h.connect(h.Nodes[0])
	h.createGroups(via, 3, "a", "b")
	payload := bytes.Repeat([]byte("payload!"), 1<<17)
	_, err := h.openGroup("a").Append(h.ctx, payload)
	require.NoError(t, err)
	h.waitUntil(func(t *assert.CollectT) {
		report, err := via.Verify(h.ctx, &api.VerifyRequest{Prefix: "a"})
		require.NoError(t, err)
		require.Equal(t, []uint64{1, 3, 3, 0}, []uint64{report.GroupCount, report.ReplicaCount, report.SideFileCount, report.ErrorCount})
	})

	sideDirectory := filepath.Join(h.Nodes[1].Directory, "side")
	paths, err := filepath.Glob(filepath.Join(sideDirectory, "*.payload"))
	require.NoError(t, err)
	payload[7] = '?'
	require.NoError(t, os.WriteFile(paths[0], payload, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(sideDirectory, "g99-i5-t2.payload"), payload, 0o600))
	report, err := via.Verify(h.ctx, &api.VerifyRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 1, report.OrphanCount)
	require.EqualValues(t, 1, report.DamagedCount)

	require.NoError(t, h.Nodes[1].Kill())
	h.waitUntil(func(t *assert.CollectT) {
		report, err := via.Verify(h.ctx, &api.VerifyRequest{Prefix: "b"})
		require.NoError(t, err)
		require.EqualValues(t, 1, report.UnreachableReplicaCount)
		require.NotZero(t, report.ErrorCount)
	})
}
