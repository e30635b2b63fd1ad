package cluster

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func waitForMetric(t *testing.T, node *devcluster.Node, sample string) {
	t.Helper()
	clitest.WaitUntil(t, "a node exports "+sample, func() bool {
		return strings.Contains(clitest.FetchText(t, node, "/metrics"), "\nsidelog_"+sample+"\n")
	})
}

// waitForStatusText waits until the output of `status` contains each of parts.
func waitForStatusText(sh clitest.Shell, parts ...string) {
	sh.T.Helper()
	clitest.WaitUntil(sh.T, fmt.Sprintf("the status contains %q", parts), func() bool {
		output := strings.Join(strings.Fields(sh.Run("status")), " ")
		return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(output, part) })
	})
}

func TestReplicaThatLacksAcknowledgedFilesIsUnhealthy(t *testing.T) {
	devtest.RunInParallel(t)
	s, cluster := clitest.StartCluster(t, devcluster.Config{})
	s.Run("group", "create", "g")
	s.Run("group", "create", "idle")
	waitForStatusText(s, "0 under-replicated")
	small, other := cluster.Nodes[2], cluster.Nodes[0]
	require.NoError(t, small.Stop())
	s.WithInput(clitest.GenerateData(1, 48<<20)).Run("append", "g")
	command := small.Command
	small.Command = append(slices.Clone(command), "--max-disk", "48MiB")
	require.NoError(t, small.Restart(t.Context()))
	clitest.WaitUntil(t, "the node is live", func() bool { return !strings.Contains(s.Run("node", "list"), " false ") })

	s.RequireFailure(`group "g" is not healthy: `+small.Address, "verify")
	s.RequireFailure(`group "g" would have 1 of 3 voters healthy: `+small.Address, "node", "safe-to-stop", other.Address)
	s.Run("node", "safe-to-stop", small.Address)
	waitForStatusText(s, "2 (1 under-replicated, 0 unavailable)", "g under-replicated "+small.Address)
	clitest.WaitForOverview(t, other, "the catch-up is reported", func(o *clitest.OverviewOutput) bool {
		lagging := o.Overview.LaggingReplicas
		return len(lagging) == 1 && lagging[0].Group == "g" && lagging[0].Address == small.Address && lagging[0].LagBytes>>20 == 48
	})
	for _, node := range cluster.Nodes {
		waitForMetric(t, node, "under_replicated_groups 1")
		require.Regexp(t, `>g</a>.*under-replicated.*`+small.Address, clitest.FetchText(t, node, "/"))
	}

	small.Command = command
	require.NoError(t, small.Restart(t.Context()))
	s.Run("node", "safe-to-stop", other.Address, "--wait")
	waitForStatusText(s, "0 under-replicated", "meta group healthy")
	s.Run("verify")
}

func TestFailedVerificationStaysVisibleUntilItsGroupPasses(t *testing.T) {
	devtest.RunInParallel(t)
	s, cluster := clitest.StartCluster(t, devcluster.Config{})
	s.Run("group", "create", "damaged")
	s.Run("group", "create", "sound")
	s.WithInput(clitest.GenerateData(1, clitest.SideloadedBytes)).Run("append", "damaged")
	clitest.WaitUntil(t, "every node has the file", func() bool {
		return len(clitest.ListFiles(t, cluster.Nodes[0].Directory, "..", "node*", "side", "*.payload")) == 3
	})
	s.Run("verify")
	require.NoError(t, os.Truncate(clitest.ListFiles(t, cluster.Nodes[1].Directory, "side", "*.payload")[0], 10))
	s.RequireFailure(`group "damaged" on node `+cluster.Nodes[1].Address, "verify")

	s.RequireFailure(`no group name has the prefix "nosuch"`, "verify", "--prefix", "nosuch")
	s.Run("verify", "--prefix", "sound")
	requireFailureVisible := func() {
		for _, node := range cluster.Nodes {
			via := clitest.Shell{T: t, Addresses: []string{node.Address}}
			require.Regexp(t, `verification +failed: 1 errors, 1 groups affected.*\n +group "damaged"`, via.Run("status"))
			waitForMetric(t, node, "verification_errors 1")
			require.Contains(t, clitest.FetchText(t, node, "/"), ">1 errors<")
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

	clitest.WaitUntil(t, "the repaired group passes", func() bool {
		_, _, err := s.TryRun("verify", "--prefix", "dam")
		return err == nil
	})
	require.Regexp(t, `verification +passed`, s.Run("status"))
	waitForMetric(t, cluster.Nodes[2], "verification_errors 0")
}

func TestZoneOutageIsRepairedReportedAndUndone(t *testing.T) {
	devtest.RunInParallel(t)
	zones := []string{"a", "b", "c", "a", "b"}
	s, cluster := clitest.StartCluster(t, devcluster.Config{
		NodeCount: len(zones), ExtraArgs: []string{"--dead-after", "4s"},
		ConfigureNode: func(index int, _ string) (devcluster.NodeOptions, error) {
			return devcluster.NodeOptions{ExtraArgs: []string{"--zone", zones[index]}}, nil
		},
	})
	only := cluster.Nodes[2]
	s.Run("node", "drain", only.Address)
	for index := range 4 {
		s.Run("group", "create", fmt.Sprint("g", index))
		require.Contains(t, s.GetGroupStatus(fmt.Sprint("g", index)).Replicas, only.Address)
	}
	s.Run("node", "undrain", only.Address)
	s.RequireFailure(`last one of zone "c".*--remove-zone`, "node", "decommission", only.Address)

	require.NoError(t, only.Kill())
	waitForStatusText(s, "0 under-replicated", "zone violations 4", `g0 zone-violation 2 of 3 voters are in zone`)
	waitForMetric(t, cluster.Nodes[0], "zone_violation_groups 4")
	require.Regexp(t, `id="zone-violation-count" class="warning">4<`, clitest.FetchText(t, cluster.Nodes[0], "/"))

	require.NoError(t, only.Restart(t.Context()))
	clitest.WaitUntil(t, "every group is back in the zone", func() bool {
		return !slices.ContainsFunc(clitest.RunJSON[struct{ Groups []*api.Route }](s, "group", "list").Groups, func(route *api.Route) bool {
			return len(route.Replicas) != 3 || !slices.Contains(route.Replicas, only.Address)
		})
	})
	waitForStatusText(s, "zone violations 0")
	s.Run("node", "decommission", only.Address, "--remove-zone", "--wait")
	waitForStatusText(s, "0 under-replicated", "zone violations 0")
}
