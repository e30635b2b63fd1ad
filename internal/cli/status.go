package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/api"
)

func newInitCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "init",
		Short: "Create the cluster, once",
		Long:  "Create the cluster from the first --addr node and its --join nodes. Repeating it changes nothing.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return options.runClient(command, func(ctx context.Context, s *session) error {
				response, err := s.client.Init(ctx)
				if err != nil {
					return err
				}
				if !response.GetCreated() {
					return s.print(response, "cluster %s already exists", api.FormatID(response.GetClusterId()))
				}
				return s.print(response, "created cluster %s", api.FormatID(response.GetClusterId()))
			})
		},
	}
}

func newStatusCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show the cluster, its nodes and its unhealthy groups",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return options.runOnClusterStatus(command, func(s *session, status *api.ClusterStatus) error {
				rows := [][]any{
					{"cluster", api.FormatID(status.GetClusterId())},
					{"cluster version", formatClusterVersion(status)},
					{"meta leader", cmp.Or(status.GetMetaLeader(), "-")},
					{"clocks", formatClocks(status.GetNodes())},
				}
				return s.printTable(status, slices.Concat(rows, buildHealthRows(status), buildDamageRows(status.GetNodes()), buildDegradedRows(status.GetNodes()),
					[][]any{{"default retention", formatRetention(status.GetDefaultRetention())}, {}},
					buildNodeRows(status.GetNodes()...), buildUnhealthyGroupRows(status.GetUnhealthyGroups())))
			})
		},
	}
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
	active := max(status.GetClusterVersion(), 1)
	var next uint32
	var pending []string
	for _, node := range status.GetNodes() {
		next = max(next, node.GetSupportedVersion())
	}
	for _, node := range status.GetNodes() {
		isMember := node.GetState() != api.NodeState_NODE_STATE_LOST && node.GetState() != api.NodeState_NODE_STATE_DECOMMISSIONED
		if isMember && (node.GetSupportedVersion() < next || !node.GetLive()) {
			pending = append(pending, node.GetAddress())
		}
	}
	if next <= active || len(pending) == 0 {
		return fmt.Sprint(active)
	}
	return fmt.Sprintf("%d (version %d waits for %d nodes, such as %s)", active, next, len(pending), pending[0])
}
