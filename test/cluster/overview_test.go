package cluster

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/overview"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestOverviewNamesUnavailableGroupsWithoutAMetaQuorum(t *testing.T) {
	devtest.RunInParallel(t)
	s, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 5})
	names := []string{"a", "b", "c", "d", "e", "f", "g", "h", "i", "j"}
	s.Run(append([]string{"group", "create"}, names...)...)
	for _, name := range names {
		s.WithInput(clitest.GenerateData(1, clitest.SideloadedBytes)).Run("append", name)
	}
	dead, survivors := cluster.Nodes[:3], cluster.Nodes[3:]
	clitest.WaitForOverview(t, survivors[0], "the cluster is healthy", func(o *clitest.OverviewOutput) bool { return o.Overview.Verdict == "healthy" })

	// The paused leader is the only node that a finding may call down.
	leader := cluster.FindNode(clitest.RunJSON[clitest.OverviewOutput](s, "status").MetaLeader)
	observer := s.FindMetaFollower(cluster)
	require.NoError(t, leader.Pause())
	clitest.WaitForOverview(t, observer, "the paused meta leader is down", func(o *clitest.OverviewOutput) bool {
		require.Nil(t, o.FindFinding("meta-unavailable"))
		require.NotEqual(t, "healthy", o.Overview.Verdict)
		return o.FindFinding("nodes-down").GetMessage() == "1 node down: "+leader.Address+"."
	})
	require.NoError(t, leader.Resume())
	waitForStatusText(s, "(0 under-replicated", "meta group healthy")

	var expected []string
	for _, name := range names {
		replicas := s.GetGroupStatus(name).Replicas
		if !slices.Contains(replicas, survivors[0].Address) || !slices.Contains(replicas, survivors[1].Address) {
			expected = append(expected, name)
		}
	}
	require.NotEmpty(t, expected)
	devtest.KillNodes(t, dead...)
	for _, node := range survivors {
		output := clitest.WaitForOverview(t, node, fmt.Sprintf("exactly %q are unavailable", expected), func(o *clitest.OverviewOutput) bool {
			var actual []string
			for _, group := range o.UnhealthyGroups {
				if group.Unavailable {
					actual = append(actual, group.Group)
				}
			}
			return o.MetaLeader == "" && slices.Equal(expected, actual)
		})
		require.Equal(t, []any{"critical", len(names), len(expected)}, []any{output.Overview.Verdict, output.GroupCount, output.UnavailableCount})
		require.Contains(t, output.FindFinding("groups-unavailable").NextStep, dead[0].Address)
		require.Len(t, output.Nodes, len(cluster.Nodes))
		waitForMetric(t, node, fmt.Sprint("unavailable_groups ", len(expected)))
		waitForMetric(t, node, "meta_group_available 0")
		page := clitest.FetchText(t, node, "/")
		require.Contains(t, page, fmt.Sprintf(`id="unavailable-count" class="bad">%d<`, len(expected)))
		require.Equal(t, len(survivors), strings.Count(page, " free\n"), "only live nodes show their space")
	}
	via := clitest.Shell{T: t, Addresses: []string{survivors[0].Address}}
	group := clitest.RunJSON[api.GroupOverview](via, "status", expected[0])
	require.Equal(t, "unavailable", group.Health)
	require.Len(t, group.Replicas, 3)
	require.Contains(t, clitest.FetchText(t, survivors[1], "/?group="+expected[0]), `<section id="verdict" class="unavailable">`)
}

func TestOverviewOfAnOutageCountsEachRefusalOnceAndShowsNoUnknownAsZero(t *testing.T) {
	devtest.RunInParallel(t)
	s, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 5})
	s.Run("group", "create", "g")
	s.Run("retention", "set", "--max-age=100h")
	s.WithInput("x").Run("append", "g")
	s.Run("cursor", "set", "g", "reader", "0")
	replicas := s.GetGroupStatus("g").Replicas
	others := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *devcluster.Node) bool { return slices.Contains(replicas, node.Address) })
	sendAppends := func(node *devcluster.Node, offset uint64, expected api.Code) {
		var calls sync.WaitGroup
		calls.Go(func() {
			request := &api.AppendRequest{Group: "g", Records: []*api.NewRecord{{}}, Options: &api.AppendOptions{ExpectedOffset: &offset}}
			_, err := api.NewLogClient(devtest.Dial(t, node.Address)).Append(metadata.AppendToOutgoingContext(t.Context(), api.RoutingKey, api.RoutingForward), request)
			assert.Equal(t, expected, api.GetCode(err))
		})
		for _, sizeBytes := range []int{1, clitest.SideloadedBytes} {
			calls.Go(func() {
				response, err := http.Post(fmt.Sprintf("http://%s/v1/groups/g/records?expected_offset=%d", node.Address, offset), "", strings.NewReader(clitest.GenerateData(1, sizeBytes)))
				if assert.NoError(t, err) {
					defer response.Body.Close()
					body, _ := io.ReadAll(response.Body)
					assert.Contains(t, string(body), expected.Label())
				}
			})
		}
		calls.Wait()
	}
	waitForFailures := func(expected string) {
		clitest.WaitForOverview(t, others[0], "the failed writes are "+expected, func(o *clitest.OverviewOutput) bool {
			return overview.FormatFailures(o.Overview.GetTraffic().GetFailedWrites()) == expected
		})
	}
	sendAppends(others[0], 9, api.Code_CODE_OFFSET_MISMATCH)
	waitForFailures("3 offset_mismatch")
	waitForMetric(t, others[0], `failed_writes_total{code="offset_mismatch"} 3`)

	// A follower repeats its own attempt until the request's timeout.
	devtest.KillNodes(t, cluster.FindNode(replicas[0]), cluster.FindNode(replicas[1]))
	survivor := cluster.FindNode(replicas[2])
	clitest.WaitUntil(t, "the survivor does not lead the group", func() bool {
		status := clitest.FetchText(t, survivor, "/v1/groups/g?consistency=follower")
		return strings.Contains(status, `"next_offset"`) && !strings.Contains(status, fmt.Sprintf(`"leader":%q`, survivor.Address))
	})
	sendAppends(survivor, 1, api.Code_CODE_UNAVAILABLE)
	waitForMetric(t, survivor, `failed_writes_total{code="unavailable"} 3`)
	waitForMetric(t, survivor, `failed_writes_total{code="not_leader"} 0`)

	devtest.KillNodes(t, survivor)
	sendAppends(others[1], 1, api.Code_CODE_UNAVAILABLE)
	waitForMetric(t, others[1], `failed_writes_total{code="unavailable"} 3`)
	o := clitest.WaitForOverview(t, others[0], "the meta group is unavailable", func(o *clitest.OverviewOutput) bool { return o.FindFinding("meta-unavailable") != nil }).Overview
	require.Equal(t, []any{uint64(3), true, true}, []any{o.OmittedNodeCount, o.OmitsGroups, o.OmitsGroupCounts})
	via := clitest.Shell{T: t, Addresses: []string{others[0].Address}}
	text, _, _ := via.TryRun("status")
	page := clitest.FetchText(t, others[0], "/")
	for _, output := range []string{text, page} {
		require.Contains(t, output, "none found; unknown for unreachable groups")
		require.Contains(t, output, "; unknown for 3 unreachable nodes")
		require.Contains(t, output, "perhaps more without a reachable replica")
	}
	require.Regexp(t, `default retention +unknown`, text)
	require.Contains(t, page, "Consumer lag, records</dt><dd>unknown")
	require.NotContains(t, page, `<dd class="good">`)
	waitForMetric(t, others[0], "down_nodes 3")
	require.NotRegexp(t, `\nsidelog_(cursor_max_lag_[a-z]+|passed_cursors|catch_up_bytes|unavailable_groups) 0\n`, clitest.FetchText(t, others[0], "/metrics"))
}

func TestOverviewShowsTrafficConsumersAndDeadNodes(t *testing.T) {
	devtest.RunInParallel(t)
	s, cluster := clitest.StartCluster(t, devcluster.Config{})
	node := cluster.Nodes[0]
	s.Run("group", "create", "files", "events", "capped")
	s.WithInput(clitest.GenerateData(1, clitest.SideloadedBytes)).Run("append", "files")
	s.Run("cursor", "set", "events", "indexer", "0")
	s.WithInput(strings.Repeat("0123456789\n", 100)).Run("append", "events", "--lines")
	s.Run("cursor", "set", "events", "indexer", "30")
	s.Run("group", "set", "capped", "--max-bytes", "1KiB")
	s.WithInput(clitest.GenerateData(1, 2000)).RequireFailure("retention limit", "append", "capped")

	o := clitest.WaitForOverview(t, node, "the refusal is reported", func(o *clitest.OverviewOutput) bool { return o.FindFinding("writes-failed") != nil }).Overview
	require.True(t, slices.ContainsFunc(o.Traffic.FailedWrites, func(failure *api.FailureCount) bool { return failure.Code == "retention_limit" }))
	require.EqualValues(t, clitest.SideloadedBytes, o.Traffic.ImportedBytes)
	require.Equal(t, "files", o.LargestGroups[0].Group)
	lag := o.Consumers.Cursors[0]
	require.Equal(t, []any{"events", "indexer", uint64(70), uint64(700), false}, []any{lag.Group, lag.Cursor, lag.LagRecords, lag.LagBytes, lag.Estimated})
	clitest.WaitForOverview(t, node, "the busy group is the hottest, and the lag has an age", func(o *clitest.OverviewOutput) bool {
		s.WithInput(strings.Repeat("x\n", 1000)).Run("append", "files", "--lines")
		return len(o.Overview.HottestGroups) > 0 && o.Overview.HottestGroups[0].Group == "files" && o.Overview.Consumers.MaxLagAgeMs > 0
	})

	leader := cluster.FindNode(s.GetGroupStatus("events").Leader)
	s.Run("group", "set", "events", "--max-bytes", "500", "--drop-oldest")
	output := clitest.WaitForOverview(t, node, "retention passes the cursor", func(o *clitest.OverviewOutput) bool { return o.FindFinding("cursors-passed") != nil })
	require.Equal(t, []string{"events"}, output.FindFinding("cursors-passed").Groups)
	require.EqualValues(t, 20, clitest.RunJSON[api.GroupOverview](s, "status", "events").Cursors[0].LostRecordCount)
	waitForMetric(t, node, "cursor_max_lag_bytes 500")
	waitForMetric(t, node, "passed_cursors 1")
	waitForMetric(t, leader, "cursor_passes_total 1")

	dead := cluster.Nodes[2]
	devtest.KillNodes(t, dead)
	output = clitest.WaitForOverview(t, node, "the node is down", func(o *clitest.OverviewOutput) bool { return o.FindFinding("nodes-down") != nil && o.MetaLeader != "" })
	for _, status := range output.Nodes {
		require.Equal(t, status.Address != dead.Address, status.Space != "" || status.SideBytes > 0, "only live nodes have figures: %v", status)
	}
	require.Regexp(t, dead.Address+` .* false +\d+( +-){6} `, clitest.Shell{T: t, Addresses: []string{node.Address}}.Run("node", "list"))
}
