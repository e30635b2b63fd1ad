package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func fetchText(t *testing.T, node *devcluster.Node, path string) string {
	t.Helper()
	response, err := http.Get("http://" + node.Address + path)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func waitForMetric(t *testing.T, node *devcluster.Node, sample string) {
	t.Helper()
	waitUntil(t, "a node exports "+sample, func() bool { return strings.Contains(fetchText(t, node, "/metrics"), "\nsidelog_"+sample+"\n") })
}

// waitForStatusText waits until the output of `status` contains each of parts.
func (s shell) waitForStatusText(parts ...string) {
	s.t.Helper()
	waitUntil(s.t, fmt.Sprintf("the status contains %q", parts), func() bool {
		output := strings.Join(strings.Fields(s.run("status")), " ")
		return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(output, part) })
	})
}

func TestReplicaThatLacksAcknowledgedFilesIsUnhealthy(t *testing.T) {
	t.Parallel()
	s, cluster := startCluster(t, devcluster.Config{})
	s.run("group", "create", "g")
	s.run("group", "create", "idle")
	s.waitForStatusText("0 under-replicated")
	small, other := cluster.Nodes[2], cluster.Nodes[0]
	require.NoError(t, small.Stop())
	s.withInput(generateData(1, 48<<20)).run("append", "g")
	command := small.Command
	small.Command = append(slices.Clone(command), "--max-disk", "48MiB")
	require.NoError(t, small.Restart(t.Context()))
	waitUntil(t, "the node is live", func() bool { return !strings.Contains(s.run("node", "list"), " false ") })

	s.requireFailure(`group "g" is not healthy: `+small.Address, "verify")
	s.requireFailure(`group "g" would have 1 of 3 voters healthy: `+small.Address, "node", "safe-to-stop", other.Address)
	s.run("node", "safe-to-stop", small.Address)
	s.waitForStatusText("2 (1 under-replicated, 0 unavailable)", "g under-replicated "+small.Address)
	waitForOverview(t, other, "the catch-up is reported", func(o *overviewOutput) bool {
		lagging := o.Overview.LaggingReplicas
		return len(lagging) == 1 && lagging[0].Group == "g" && lagging[0].Address == small.Address && lagging[0].LagBytes>>20 == 48
	})
	for _, node := range cluster.Nodes {
		waitForMetric(t, node, "under_replicated_groups 1")
		require.Regexp(t, `>g</a>.*under-replicated.*`+small.Address, fetchText(t, node, "/"))
	}

	small.Command = command
	require.NoError(t, small.Restart(t.Context()))
	s.run("node", "safe-to-stop", other.Address, "--wait")
	s.waitForStatusText("0 under-replicated", "meta group healthy")
	s.run("verify")
}

func TestFailedVerificationStaysVisibleUntilItsGroupPasses(t *testing.T) {
	t.Parallel()
	s, cluster := startCluster(t, devcluster.Config{})
	s.run("group", "create", "damaged")
	s.run("group", "create", "sound")
	s.withInput(generateData(1, sideloadedBytes)).run("append", "damaged")
	waitUntil(t, "every node has the file", func() bool {
		return len(listFiles(t, cluster.Nodes[0].Directory, "..", "node*", "side", "*.payload")) == 3
	})
	s.run("verify")
	require.NoError(t, os.Truncate(listFiles(t, cluster.Nodes[1].Directory, "side", "*.payload")[0], 10))
	s.requireFailure(`group "damaged" on node `+cluster.Nodes[1].Address, "verify")

	s.requireFailure(`no group name has the prefix "nosuch"`, "verify", "--prefix", "nosuch")
	s.run("verify", "--prefix", "sound")
	requireFailureVisible := func() {
		for _, node := range cluster.Nodes {
			via := shell{t: t, addresses: []string{node.Address}}
			require.Regexp(t, `verification +failed: 1 errors, 1 groups affected.*\n +group "damaged"`, via.run("status"))
			waitForMetric(t, node, "verification_errors 1")
			require.Contains(t, fetchText(t, node, "/"), ">1 errors<")
		}
	}
	requireFailureVisible()
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Kill())
	}
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Restart(t.Context()))
	}
	requireFailureVisible()

	waitUntil(t, "the repaired group passes", func() bool {
		_, _, err := s.tryRun("verify", "--prefix", "dam")
		return err == nil
	})
	require.Regexp(t, `verification +passed`, s.run("status"))
	waitForMetric(t, cluster.Nodes[2], "verification_errors 0")
}

func TestZoneOutageIsRepairedReportedAndUndone(t *testing.T) {
	t.Parallel()
	zones := []string{"a", "b", "c", "a", "b"}
	s, cluster := startCluster(t, devcluster.Config{
		NodeCount: len(zones), ExtraArgs: []string{"--dead-after", "4s"},
		ConfigureNode: func(index int, _ string) (devcluster.NodeOptions, error) {
			return devcluster.NodeOptions{ExtraArgs: []string{"--zone", zones[index]}}, nil
		},
	})
	only := cluster.Nodes[2]
	s.run("node", "drain", only.Address)
	for index := range 4 {
		s.run("group", "create", fmt.Sprint("g", index))
		require.Contains(t, s.getGroupStatus(fmt.Sprint("g", index)).Replicas, only.Address)
	}
	s.run("node", "undrain", only.Address)
	s.requireFailure(`last one of zone "c".*--remove-zone`, "node", "decommission", only.Address)

	require.NoError(t, only.Kill())
	s.waitForStatusText("0 under-replicated", "zone violations 4", `g0 zone-violation 2 of 3 voters are in zone`)
	waitForMetric(t, cluster.Nodes[0], "zone_violation_groups 4")
	require.Regexp(t, `id="zone-violation-count" class="warning">4<`, fetchText(t, cluster.Nodes[0], "/"))

	require.NoError(t, only.Restart(t.Context()))
	waitUntil(t, "every group is back in the zone", func() bool {
		return !slices.ContainsFunc(runJSON[struct{ Groups []*api.Route }](s, "group", "list").Groups, func(route *api.Route) bool {
			return len(route.Replicas) != 3 || !slices.Contains(route.Replicas, only.Address)
		})
	})
	s.waitForStatusText("zone violations 0")
	s.run("node", "decommission", only.Address, "--remove-zone", "--wait")
	s.waitForStatusText("0 under-replicated", "zone violations 0")
}
