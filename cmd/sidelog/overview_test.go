package main

import (
	"encoding/json"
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
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// overviewOutput is part of the output of `status --json`.
type overviewOutput struct {
	MetaLeader       string `json:"meta_leader"`
	GroupCount       int    `json:"group_count"`
	UnavailableCount int    `json:"unavailable_group_count"`
	Nodes            []struct {
		Address   string
		Live      bool
		SideBytes uint64 `json:"side_bytes"`
		Space     string
	}
	UnhealthyGroups []*api.GroupHealth `json:"unhealthy_groups"`
	Overview        *api.Overview
}

func (o *overviewOutput) findFinding(kind string) *api.Finding {
	for _, finding := range o.Overview.GetFindings() {
		if finding.Kind == kind {
			return finding
		}
	}
	return nil
}

// waitForOverview polls `status` on node, which must fail exactly when it shows no meta leader.
func waitForOverview(t *testing.T, node *devcluster.Node, description string, condition func(*overviewOutput) bool) (output *overviewOutput) {
	t.Helper()
	waitUntil(t, description, func() bool {
		stdout, stderr, err := shell{t: t, addresses: []string{node.Address}}.tryRun("status", "--json")
		output = &overviewOutput{}
		require.NoError(t, json.Unmarshal([]byte(stdout), output), stderr)
		require.Equal(t, output.MetaLeader == "", err != nil, stderr)
		return condition(output)
	})
	return output
}

func TestOverviewNamesUnavailableGroupsWithoutAMetaQuorum(t *testing.T) {
	t.Parallel()
	s, cluster := startCluster(t, devcluster.Config{NodeCount: 5})
	names := []string{"a", "b", "c", "d", "e", "f", "g", "h", "i", "j"}
	s.run(append([]string{"group", "create"}, names...)...)
	for _, name := range names {
		s.withInput(generateData(1, sideloadedBytes)).run("append", name)
	}
	dead, survivors := cluster.Nodes[:3], cluster.Nodes[3:]
	waitForOverview(t, survivors[0], "the cluster is healthy", func(o *overviewOutput) bool { return o.Overview.Verdict == "healthy" })

	// The paused leader is the only node that a finding may call down.
	leader := cluster.FindNode(runJSON[overviewOutput](s, "status").MetaLeader)
	observer := s.findMetaFollower(cluster)
	require.NoError(t, leader.Pause())
	waitForOverview(t, observer, "the paused meta leader is down", func(o *overviewOutput) bool {
		require.Nil(t, o.findFinding("meta-unavailable"))
		require.NotEqual(t, "healthy", o.Overview.Verdict)
		return o.findFinding("nodes-down").GetMessage() == "1 node down: "+leader.Address+"."
	})
	require.NoError(t, leader.Resume())
	s.waitForStatusText("(0 under-replicated", "meta group healthy")

	var expected []string
	for _, name := range names {
		replicas := s.getGroupStatus(name).Replicas
		if !slices.Contains(replicas, survivors[0].Address) || !slices.Contains(replicas, survivors[1].Address) {
			expected = append(expected, name)
		}
	}
	require.NotEmpty(t, expected)
	devtest.KillNodes(t, dead...)
	for _, node := range survivors {
		output := waitForOverview(t, node, fmt.Sprintf("exactly %q are unavailable", expected), func(o *overviewOutput) bool {
			var actual []string
			for _, group := range o.UnhealthyGroups {
				if group.Unavailable {
					actual = append(actual, group.Group)
				}
			}
			return o.MetaLeader == "" && slices.Equal(expected, actual)
		})
		require.Equal(t, []any{"critical", len(names), len(expected)}, []any{output.Overview.Verdict, output.GroupCount, output.UnavailableCount})
		require.Contains(t, output.findFinding("groups-unavailable").NextStep, dead[0].Address)
		require.Len(t, output.Nodes, len(cluster.Nodes))
		waitForMetric(t, node, fmt.Sprint("unavailable_groups ", len(expected)))
		waitForMetric(t, node, "meta_group_available 0")
		page := fetchText(t, node, "/")
		require.Contains(t, page, fmt.Sprintf(`id="unavailable-count" class="bad">%d<`, len(expected)))
		require.Equal(t, len(survivors), strings.Count(page, " free\n"), "only live nodes show their space")
	}
	via := shell{t: t, addresses: []string{survivors[0].Address}}
	group := runJSON[api.GroupOverview](via, "status", expected[0])
	require.Equal(t, "unavailable", group.Health)
	require.Len(t, group.Replicas, 3)
	require.Contains(t, fetchText(t, survivors[1], "/?group="+expected[0]), `<section id="verdict" class="unavailable">`)
}

func TestOverviewOfAnOutageCountsEachRefusalOnceAndShowsNoUnknownAsZero(t *testing.T) {
	t.Parallel()
	s, cluster := startCluster(t, devcluster.Config{NodeCount: 5})
	s.run("group", "create", "g")
	s.run("retention", "set", "--max-age=100h")
	s.withInput("x").run("append", "g")
	s.run("cursor", "set", "g", "reader", "0")
	replicas := s.getGroupStatus("g").Replicas
	others := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *devcluster.Node) bool { return slices.Contains(replicas, node.Address) })
	sendAppends := func(node *devcluster.Node, offset uint64, expected api.Code) {
		var calls sync.WaitGroup
		calls.Go(func() {
			request := &api.AppendRequest{Group: "g", Records: []*api.NewRecord{{}}, Options: &api.AppendOptions{ExpectedOffset: &offset}}
			_, err := api.NewLogClient(devtest.Dial(t, node.Address)).Append(metadata.AppendToOutgoingContext(t.Context(), api.RoutingKey, api.RoutingForward), request)
			assert.Equal(t, expected, api.GetCode(err))
		})
		for _, sizeBytes := range []int{1, sideloadedBytes} {
			calls.Go(func() {
				response, err := http.Post(fmt.Sprintf("http://%s/v1/groups/g/records?expected_offset=%d", node.Address, offset), "", strings.NewReader(generateData(1, sizeBytes)))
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
		waitForOverview(t, others[0], "the failed writes are "+expected, func(o *overviewOutput) bool {
			return overview.FormatFailures(o.Overview.GetTraffic().GetFailedWrites()) == expected
		})
	}
	sendAppends(others[0], 9, api.Code_CODE_OFFSET_MISMATCH)
	waitForFailures("3 offset_mismatch")
	waitForMetric(t, others[0], `failed_writes_total{code="offset_mismatch"} 3`)

	// A follower repeats its own attempt until the request's timeout.
	devtest.KillNodes(t, cluster.FindNode(replicas[0]), cluster.FindNode(replicas[1]))
	survivor := cluster.FindNode(replicas[2])
	waitUntil(t, "the survivor does not lead the group", func() bool {
		status := fetchText(t, survivor, "/v1/groups/g?consistency=follower")
		return strings.Contains(status, `"next_offset"`) && !strings.Contains(status, fmt.Sprintf(`"leader":%q`, survivor.Address))
	})
	sendAppends(survivor, 1, api.Code_CODE_UNAVAILABLE)
	waitForMetric(t, survivor, `failed_writes_total{code="unavailable"} 3`)
	waitForMetric(t, survivor, `failed_writes_total{code="not_leader"} 0`)

	devtest.KillNodes(t, survivor)
	sendAppends(others[1], 1, api.Code_CODE_UNAVAILABLE)
	waitForMetric(t, others[1], `failed_writes_total{code="unavailable"} 3`)
	o := waitForOverview(t, others[0], "the meta group is unavailable", func(o *overviewOutput) bool { return o.findFinding("meta-unavailable") != nil }).Overview
	require.Equal(t, []any{uint64(3), true, true}, []any{o.OmittedNodeCount, o.OmitsGroups, o.OmitsGroupCounts})
	via := shell{t: t, addresses: []string{others[0].Address}}
	text, _, _ := via.tryRun("status")
	page := fetchText(t, others[0], "/")
	for _, output := range []string{text, page} {
		require.Contains(t, output, "none found; unknown for unreachable groups")
		require.Contains(t, output, "; unknown for 3 unreachable nodes")
		require.Contains(t, output, "perhaps more without a reachable replica")
	}
	require.Regexp(t, `default retention +unknown`, text)
	require.Contains(t, page, "Consumer lag, records</dt><dd>unknown")
	require.NotContains(t, page, `<dd class="good">`)
	waitForMetric(t, others[0], "down_nodes 3")
	require.NotRegexp(t, `\nsidelog_(cursor_max_lag_[a-z]+|passed_cursors|catch_up_bytes|unavailable_groups) 0\n`, fetchText(t, others[0], "/metrics"))
}

func TestOverviewShowsTrafficConsumersAndDeadNodes(t *testing.T) {
	t.Parallel()
	s, cluster := startCluster(t, devcluster.Config{})
	node := cluster.Nodes[0]
	s.run("group", "create", "files", "events", "capped")
	s.withInput(generateData(1, sideloadedBytes)).run("append", "files")
	s.run("cursor", "set", "events", "indexer", "0")
	s.withInput(strings.Repeat("0123456789\n", 100)).run("append", "events", "--lines")
	s.run("cursor", "set", "events", "indexer", "30")
	s.run("group", "set", "capped", "--max-bytes", "1KiB")
	s.withInput(generateData(1, 2000)).requireFailure("retention limit", "append", "capped")

	o := waitForOverview(t, node, "the refusal is reported", func(o *overviewOutput) bool { return o.findFinding("writes-failed") != nil }).Overview
	require.True(t, slices.ContainsFunc(o.Traffic.FailedWrites, func(failure *api.FailureCount) bool { return failure.Code == "retention_limit" }))
	require.EqualValues(t, sideloadedBytes, o.Traffic.ImportedBytes)
	require.Equal(t, "files", o.LargestGroups[0].Group)
	lag := o.Consumers.Cursors[0]
	require.Equal(t, []any{"events", "indexer", uint64(70), uint64(700), false}, []any{lag.Group, lag.Cursor, lag.LagRecords, lag.LagBytes, lag.Estimated})
	waitForOverview(t, node, "the busy group is the hottest, and the lag has an age", func(o *overviewOutput) bool {
		s.withInput(strings.Repeat("x\n", 1000)).run("append", "files", "--lines")
		return len(o.Overview.HottestGroups) > 0 && o.Overview.HottestGroups[0].Group == "files" && o.Overview.Consumers.MaxLagAgeMs > 0
	})

	leader := cluster.FindNode(s.getGroupStatus("events").Leader)
	s.run("group", "set", "events", "--max-bytes", "500", "--drop-oldest")
	output := waitForOverview(t, node, "retention passes the cursor", func(o *overviewOutput) bool { return o.findFinding("cursors-passed") != nil })
	require.Equal(t, []string{"events"}, output.findFinding("cursors-passed").Groups)
	require.EqualValues(t, 20, runJSON[api.GroupOverview](s, "status", "events").Cursors[0].LostRecordCount)
	waitForMetric(t, node, "cursor_max_lag_bytes 500")
	waitForMetric(t, node, "passed_cursors 1")
	waitForMetric(t, leader, "cursor_passes_total 1")

	dead := cluster.Nodes[2]
	devtest.KillNodes(t, dead)
	output = waitForOverview(t, node, "the node is down", func(o *overviewOutput) bool { return o.findFinding("nodes-down") != nil && o.MetaLeader != "" })
	for _, status := range output.Nodes {
		require.Equal(t, status.Address != dead.Address, status.Space != "" || status.SideBytes > 0, "only live nodes have figures: %v", status)
	}
	require.Regexp(t, dead.Address+` .* false +\d+( +-){6} `, shell{t: t, addresses: []string{node.Address}}.run("node", "list"))
}
