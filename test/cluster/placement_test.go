package cluster

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
	"github.com/milvale/sidelog/internal/wakeup"
)

func limitFirstDisk(index int, _ string) (options devcluster.NodeOptions, _ error) {
	if index == 0 {
		options.ExtraArgs = []string{"--max-disk", "64MiB"}
	}
	return options, nil
}

func TestImportsSucceedBesideASmallDisk(t *testing.T) {
	devtest.RunInParallel(t)
	s, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 3, ConfigureNode: limitFirstDisk})
	var names []string
	var manifest strings.Builder
	path := clitest.WriteFile(t, t.TempDir(), "part.sst", clitest.GenerateData(1, 2<<20))
	for i := range 40 {
		names = append(names, fmt.Sprint("g", i))
		fmt.Fprintln(&manifest, names[i], path)
	}
	// The small node holds every group, because the other three join later.
	s.Run(append([]string{"group", "create"}, names...)...)
	c := devtest.NewClient(t, client.Config{Addresses: cluster.Addresses()})
	getSmallStatus := func() *api.NodeStatus {
		status, err := c.GetNodeStatus(t.Context(), cluster.Nodes[0].Address)
		require.NoError(t, err)
		return status
	}
	require.EqualValues(t, len(names)+1, getSmallStatus().ReplicaCount)
	for range 3 {
		_, err := cluster.AddNode(t.Context())
		require.NoError(t, err)
	}
	// The record must not fit into the reserve for catch-up either, or the node would soon report imports-refused.
	s.Run("import", "g0", "--timeout", "30s", clitest.WriteFile(t, t.TempDir(), "large.sst", clitest.GenerateData(2, 56<<20)))
	clitest.WaitUntil(t, "status shows the refusal", func() bool { return getSmallStatus().Space == api.SpaceLargeImportsRefused })
	waitForMetric(t, cluster.Nodes[0], `space_level{level="large-imports-refused"} 1`)
	s.Run("import", "--timeout", "30s", "--manifest", clitest.WriteFile(t, t.TempDir(), "manifest", manifest.String()))
	clitest.WaitUntil(t, "the replicas have left the small node", func() bool {
		status := getSmallStatus()
		return status.ReplicaCount <= 4 && status.SideBytes <= 6<<20
	})
	clitest.WaitUntil(t, "verify passes", func() bool {
		_, _, err := s.TryRun("verify")
		return err == nil
	})
}

func TestMoveLeaderAndReplica(t *testing.T) {
	devtest.RunInParallel(t)
	s, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 4})
	replicas := clitest.RunJSON[api.Route](s, "group", "create", "g").Replicas
	outsider := slices.DeleteFunc(cluster.Addresses(), func(address string) bool { return slices.Contains(replicas, address) })[0]
	data := clitest.GenerateData(1, clitest.SideloadedBytes)
	s.WithInput(data).Run("append", "g")
	for _, address := range replicas {
		s.Run("group", "move-leader", "g", address)
		require.Equal(t, address, s.GetGroupStatus("g").Leader)
	}
	s.RequireFailure("has no replica", "group", "move-leader", "g", outsider)
	s.RequireFailure("does not exist", "group", "move-leader", "missing", outsider)
	s.RequireFailure("already has a replica", "group", "move-replica", "g", replicas[0], replicas[1])
	for range 2 {
		require.Contains(t, s.Run("group", "move-replica", "g", replicas[2], outsider, "--wait"), "has moved")
	}
	s.Run("group", "move-leader", "g", outsider)
	require.ElementsMatch(t, []string{replicas[0], replicas[1], outsider}, s.GetGroupStatus("g").Replicas)
	require.True(t, strings.HasPrefix(s.Run("read", "g", "--from", "0"), data))
	var logs string
	for _, node := range cluster.Nodes {
		logs += clitest.ReadFile(t, node.LogPath)
	}
	require.Contains(t, logs, "operation=MoveLeader")
	require.Contains(t, logs, "operation=MoveReplica")
}

// The node's latest report usually precedes the move, and so counts no leadership.
func TestDrainWaitsForAnUnreportedLeadership(t *testing.T) {
	devtest.RunInParallel(t)
	s, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 3})
	status := clitest.RunJSON[map[string]any](s, "status")
	address := slices.DeleteFunc(cluster.Addresses(), func(address string) bool { return address == (*status)["meta_leader"] })[0]
	s.Run("group", "create", "g")
	s.Run("group", "move-leader", "g", address)
	s.Run("node", "drain", address)
	require.NotEqual(t, address, s.GetGroupStatus("g").Leader)
}

func TestHotLeadersSpread(t *testing.T) {
	devtest.RunInParallel(t)
	_, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 3})
	c := devtest.NewClient(t, client.Config{Addresses: cluster.Addresses()})
	groups, err := c.CreateGroups(t.Context(), strings.Fields("a b c d e f g h i"), 3)
	require.NoError(t, err)
	// A node that is not live at the creation gets no leadership, but some node has three.
	groupsByLeader := map[string][]*client.Group{}
	for _, group := range groups {
		status, err := group.GetStatus(t.Context(), client.ReadOptions{})
		require.NoError(t, err)
		if groupsByLeader[status.Leader] = append(groupsByLeader[status.Leader], group); len(groupsByLeader[status.Leader]) == 3 {
			groups = groupsByLeader[status.Leader]
			break
		}
	}
	require.Len(t, groups, 3)

	var writers sync.WaitGroup
	defer writers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	records := slices.Repeat([]*api.NewRecord{{Data: []byte("x")}}, 500)
	for _, group := range groups {
		writers.Go(func() {
			for wakeup.Sleep(ctx, 100*time.Millisecond) {
				_, err := group.AppendBatch(t.Context(), records)
				assert.NoError(t, err)
			}
		})
	}
	clitest.WaitUntil(t, "each node leads one hot group", func() bool {
		leaders := map[string]bool{}
		for _, group := range groups {
			status, err := group.GetStatus(ctx, client.ReadOptions{})
			require.NoError(t, err)
			leaders[status.Leader] = true
		}
		return len(leaders) == len(groups)
	})
}
