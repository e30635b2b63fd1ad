package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/overview"
)

func newInitCommand(options *globalOptions) *cobra.Command {
	command := newCommand("init", "Create the cluster, once")
	command.Long = "Create the cluster from the first --addr node and its --join nodes. Repeating it changes nothing."
	command.RunE = options.withClient(func(ctx context.Context, s *session, _ []string) error {
		response, err := s.client.Init(ctx)
		if err != nil {
			return err
		}
		if !response.GetCreated() {
			return s.print(response, "cluster %s already exists", api.FormatID(response.GetClusterId()))
		}
		return s.print(response, "created cluster %s", api.FormatID(response.GetClusterId()))
	})
	return command
}

func newStatusCommand(options *globalOptions) *cobra.Command {
	command := newCommand("status [GROUP]", "Show the cluster's health, load and nodes, or one group's; needs no quorum")
	command.Long = "Show the cluster's health, load and nodes, or one group's. Without a meta leader, it shows what the reachable nodes know and then fails."
	command.RunE = options.withClient(func(ctx context.Context, s *session, args []string) error {
		if len(args) == 1 {
			return printGroupOverview(ctx, s, args[0])
		}
		status, err := fetchOverview(ctx, s)
		if err != nil {
			return err
		}
		if err := s.printTable(status, buildStatusRows(status)); err != nil || status.MetaLeader != "" {
			return err
		}
		return newMetaOutageError(status)
	})
	return command
}

func buildStatusRows(status *api.ClusterStatus) [][]any {
	retention := formatRetention(status.GetDefaultRetention())
	if status.GetMetaLeader() == "" {
		retention = "unknown without a meta leader"
	}
	rows := [][]any{
		{"cluster", api.FormatID(status.GetClusterId())},
		{"cluster version", formatClusterVersion(status)},
		{"meta leader", cmp.Or(status.GetMetaLeader(), "-")},
		{"clocks", formatClocks(status.GetNodes()) + overview.FormatOmittedNodes(status.Overview)},
	}
	return slices.Concat(buildVerdictRows(status.Overview), rows, buildHealthRows(status), buildDamageRows(status.GetNodes()), buildDegradedRows(status.GetNodes()),
		[][]any{{"default retention", retention}}, buildTrafficRows(status), [][]any{{}},
		buildNodeRows(overview.ListUnhealthyFirst(status.GetNodes())...),
		buildTableRows(overview.ListProblemTables(status)), buildTableRows(overview.ListLoadTables(status.Overview)))
}

func buildDegradedRows(nodes []*api.NodeStatus) (rows [][]any) {
	for _, node := range nodes {
		if node.GetLive() && node.GetDegradedReason() != "" {
			rows = append(rows, []any{"DEGRADED", node.GetAddress() + ": " + node.GetDegradedReason()})
		}
	}
	return rows
}

// formatClusterVersion names the nodes that an unfinished upgrade waits for.
func formatClusterVersion(status *api.ClusterStatus) string {
	active := status.GetClusterVersion()
	var next uint32
	var pending []string
	for _, node := range status.GetNodes() {
		next = max(next, node.GetSupportedVersion())
	}
	for _, node := range status.GetNodes() {
		if overview.IsMember(node) && (node.GetSupportedVersion() < next || !node.GetLive()) {
			pending = append(pending, node.GetAddress())
		}
	}
	if next <= active || len(pending) == 0 {
		return fmt.Sprint(active)
	}
	return fmt.Sprintf("%d (version %d waits for %d nodes, including %s)", active, next, len(pending), pending[0])
}
