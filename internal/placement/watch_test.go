package placement_test

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// watcher applies the messages of one WatchRoutes call.
type watcher struct {
	mu         sync.Mutex
	routes     map[string]*api.Route
	isCurrent  bool
	resetCount int
	err        error
}

func (h *harness) startWatcher(options client.WatchOptions) *watcher {
	w, c := &watcher{}, devtest.NewClient(h.t, client.Config{Addresses: h.Addresses()})
	go func() {
		for changes, err := range c.WatchRoutes(h.ctx, options) {
			w.mu.Lock()
			if w.isCurrent, w.err = changes.GetIsCurrent(), err; changes.GetIsReset() {
				w.routes, w.resetCount = map[string]*api.Route{}, w.resetCount+1
			}
			for _, route := range changes.GetRemoved() {
				delete(w.routes, route.Group)
			}
			for _, route := range changes.GetRoutes() {
				w.routes[route.Group] = route
			}
			w.mu.Unlock()
		}
	}()
	return w
}

// waitForWatcher waits until w is current and passes check.
func (h *harness) waitForWatcher(w *watcher, check func(*assert.CollectT)) {
	h.t.Helper()
	h.waitUntil(func(t *assert.CollectT) {
		w.mu.Lock()
		defer w.mu.Unlock()
		require.NoError(t, w.err)
		require.True(t, w.isCurrent)
		check(t)
	})
}

func TestWatchFollowsAGroupThroughChangesAndFailures(t *testing.T) {
	h := startHarness(t, devcluster.Config{NodeCount: 4})
	via := h.connect(h.Nodes[0])
	h.createGroups(via, 3, "other")
	h.createGroupOn(via, "db.1", h.Nodes[:3]...)
	group := h.openGroup("db.1")
	all, onNode := h.startWatcher(client.WatchOptions{Prefix: "db."}), h.startWatcher(client.WatchOptions{Prefix: "db.", NodeAddress: h.Nodes[2].Address})
	waitForStatus := func(w *watcher) {
		t.Helper()
		h.waitForWatcher(w, func(t *assert.CollectT) {
			status, err := group.GetStatus(h.ctx, client.ReadOptions{})
			require.NoError(t, err)
			require.Len(t, w.routes, 1)
			route := w.routes["db.1"]
			require.Equal(t, []any{status.GroupId, status.Leader, status.Term, status.Epoch}, []any{route.GroupId, route.Leader, route.Term, route.Epoch})
			require.ElementsMatch(t, status.Replicas, route.Replicas)
			require.Empty(t, route.Learners)
		})
	}
	waitForStatus(onNode)
	_, err := group.Fence(h.ctx, 7)
	require.NoError(t, err)
	waitForStatus(onNode)

	h.createGroupOn(via, "db.1", h.Nodes[0], h.Nodes[1], h.Nodes[3])
	h.waitForWatcher(onNode, func(t *assert.CollectT) { require.Empty(t, onNode.routes) })
	waitForStatus(all)

	// Each node fails once: the watch's own, the group's leader and the meta leader.
	for index, node := range h.Nodes {
		if index%2 == 0 {
			require.NoError(t, node.Kill())
		} else {
			require.NoError(t, node.Stop())
		}
		_, err = group.Fence(h.ctx, 0)
		require.NoError(t, err)
		waitForStatus(all)
		require.NoError(t, node.Restart(h.ctx))
	}
	require.NoError(t, group.Delete(h.ctx, false))
	h.waitForWatcher(all, func(t *assert.CollectT) {
		require.Empty(t, all.routes)
		require.Greater(t, all.resetCount, 1)
	})
}

func TestWatcherConvergesOnTheListing(t *testing.T) {
	h := startHarness(t, devcluster.Config{NodeCount: 5})
	c, w := devtest.NewClient(t, client.Config{Addresses: h.Addresses()}), h.startWatcher(client.WatchOptions{})
	h.createGroups(h.connect(h.Nodes[0]), 3, "minority", "a", "b", "c", "d", "e", "f")
	waitForListing := func(hasLeader bool) (minority *api.Route) {
		t.Helper()
		h.waitForWatcher(w, func(t *assert.CollectT) {
			routes, err := c.ListGroups(h.ctx, "")
			require.NoError(t, err)
			require.Len(t, w.routes, len(routes))
			for _, route := range routes {
				require.True(t, route.EqualVT(w.routes[route.Group]), "listed %v, watched %v", route, w.routes[route.Group])
			}
			minority = w.routes["minority"]
			require.Equal(t, hasLeader, minority.Leader != "")
		})
		return minority
	}
	h.listMetaVoters()

	// No replica reports another leader after the death of the leader and of one follower.
	route := waitForListing(true)
	followerAddress := route.Replicas[(slices.Index(route.Replicas, route.Leader)+1)%3]
	for _, node := range h.Nodes {
		if node.Address == route.Leader || node.Address == followerAddress {
			require.NoError(t, node.Kill())
		}
	}
	waitForListing(false)
}

func TestNodeNeverAnswersFromAnOutdatedRoute(t *testing.T) {
	h := startHarness(t, devcluster.Config{NodeCount: 3})
	var clusters []api.ClusterClient
	for _, node := range h.Nodes {
		clusters = append(clusters, h.connect(node))
	}
	// A stale route says that it may be outdated, and a starved machine can cause one.
	requireGroupID := func(expectedID uint64) {
		for _, via := range slices.Concat(clusters, clusters) {
			var route *api.Route
			h.waitUntil(func(t *assert.CollectT) {
				route = h.resolve(via, "a")
				require.False(t, route.Stale || route.Error.GetCode() == api.Code_CODE_UNAVAILABLE)
			})
			require.Equal(t, expectedID, route.GroupId, "%v", route)
		}
	}
	for round := range 6 {
		via := clusters[round%len(clusters)]
		requireGroupID(h.createGroups(via, 3, "a")[0].GroupId)
		_, err := via.DeleteGroup(h.ctx, &api.DeleteGroupRequest{Group: "a"})
		require.NoError(t, err)
		if round%2 == 0 {
			requireGroupID(0)
		}
	}
}

func TestWatchCommandPrintsEventsAndContinuesFromAVersion(t *testing.T) {
	t.Parallel()
	shell, _ := clitest.StartCluster(t, devcluster.Config{NodeCount: 3})
	shell.Run("group", "create", "db.1", "other")
	process, lines := shell.Start("group", "watch", "--prefix", "db.")
	readUntil := func(pattern string) (line string) {
		for expression := regexp.MustCompile(pattern); !expression.MatchString(line); {
			line = clitest.ReadLine(t, lines)
			require.NotContains(t, line, "other")
		}
		return line
	}
	require.Equal(t, "reset", clitest.ReadLine(t, lines))
	shell.Run("group", "fence", "db.1")
	readUntil(`^route db\.1 id=\d+ leader=\S+:\d+ term=[1-9]\d* epoch=1 voters=\S+,\S+,\S+ learners=-$`)
	version := strings.TrimPrefix(readUntil(`^current version=`), "current version=")
	require.NoError(t, process.Signal(os.Interrupt))
	require.NoError(t, clitest.WaitForExit(t, process))

	shell.Run("group", "delete", "db.1")
	_, lines = shell.Start("group", "watch", "--prefix", "db.", "--from-version", version, "--json")
	// A starved machine can change the meta leader.
	require.Regexp(t, `^\{"event":"removed","group":"db\.1","group_id":\d+\}$|^\{"event":"reset"\}$`, clitest.ReadLine(t, lines))
	shell.RequireFailure("invalid version", "group", "watch", "--from-version", "7")
	shell.RequireFailure(`no node advertises the address "unknown:1"`, "group", "watch", "--node", "unknown:1")
}
