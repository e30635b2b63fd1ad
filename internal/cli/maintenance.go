package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/placement/overview"
)

func newMaintenanceCommand(options *globalOptions) *cobra.Command {
	return newParentCommand("maintenance", "Reserve a zone, a host or a set of nodes for a restart",
		newMaintenanceBeginCommand(options), newMaintenanceEndCommand(options),
		newSimpleCommand("list", "List the reserved nodes", options.withClusterStatus(printReservedNodes)))
}

// addNodeSetFlags defines the flags that select nodes instead of the command's arguments.
func addNodeSetFlags(command *cobra.Command, nodes *client.NodeSet) {
	command.Flags().StringVar(&nodes.Zone, "zone", "", "select the nodes of this `zone`")
	command.Flags().StringVar(&nodes.Host, "host", "", "select the nodes of this `host`")
	// A node's environment has both, and a client's may have a zone for its reads.
	ignoreEnvironment(command.Flags(), "zone")
	ignoreEnvironment(command.Flags(), "host")
}

func newMaintenanceBeginCommand(options *globalOptions) *cobra.Command {
	var (
		nodes client.NodeSet
		ttl   time.Duration
		wait  bool
	)
	command := newCommand("begin (--zone ZONE | --host HOST | ADDRESS...) --ttl DURATION", "Reserve nodes, and exit with 0 once all of them may stop together")
	command.Long = "Check that every group keeps a healthy majority without these nodes and those that are reserved already, reserve them,\n" +
		"and move their leaderships. Until the TTL ends they lead no group, and their replicas are not rebuilt elsewhere.\n" +
		"Repeating the command repeats the check, and restarts the TTL."
	command.RunE = options.withClient(func(ctx context.Context, s *session, addresses []string) error {
		if nodes.Addresses = addresses; wait {
			extendDefaultTimeout(ctx, s, s.client.GetClusterStatus)
		}
		var reserved []*api.NodeStatus
		var refusal error
		err := pollUntil(ctx, func() (_ bool, err error) {
			if reserved, err = s.client.BeginMaintenance(ctx, nodes, ttl); !wait || api.GetCode(err) != api.Code_CODE_CONFLICT {
				return true, err
			}
			if refusal == nil {
				_, _ = fmt.Fprintln(s.command.ErrOrStderr(), "waiting:", escapeText(err.Error())) // It is only progress.
			}
			refusal = err
			return false, nil
		})
		if err != nil && ctx.Err() != nil {
			return cmp.Or(refusal, err)
		} else if err != nil {
			return err
		}
		s.watchdog.reportProgress()
		if reserved, err = s.client.WaitForHandover(ctx, reserved); err != nil {
			return err
		}
		return printMaintenance(s, reserved)
	})
	addNodeSetFlags(command, &nodes)
	command.Flags().DurationVar(&ttl, "ttl", 0, "end the reservation after this long, at most 24h (required)")
	command.Flags().BoolVar(&wait, "wait", false, "wait until the nodes are safe to stop, instead of failing")
	cobra.CheckErr(command.MarkFlagRequired("ttl"))
	return command
}

func newMaintenanceEndCommand(options *globalOptions) *cobra.Command {
	var nodes client.NodeSet
	command := newCommand("end (--zone ZONE | --host HOST | ADDRESS...)", "End a reservation, so that the nodes lead groups again and others can be reserved")
	command.RunE = options.withClient(func(ctx context.Context, s *session, addresses []string) error {
		nodes.Addresses = addresses
		released, err := s.client.EndMaintenance(ctx, nodes)
		if err != nil {
			return err
		}
		return printMaintenance(s, released)
	})
	addNodeSetFlags(command, &nodes)
	return command
}

func printReservedNodes(s *session, status *api.ClusterStatus) error {
	return printMaintenance(s, slices.DeleteFunc(status.Nodes, func(node *api.NodeStatus) bool { return !node.IsUnderMaintenance() }))
}

func printMaintenance(s *session, nodes []*api.NodeStatus) error {
	slices.SortFunc(nodes, overview.CompareNodes)
	rows := [][]any{{"ADDRESS", "ZONE", "HOST", "LIVE", "LEADERS", "RESERVED UNTIL"}}
	for _, node := range nodes {
		deadline := "-"
		if node.IsUnderMaintenance() {
			deadline = time.UnixMilli(node.MaintenanceDeadlineUnixMs).UTC().Format(time.RFC3339)
		}
		rows = append(rows, []any{node.Address, cmp.Or(node.Zone, "-"), cmp.Or(node.Host, "-"), formatLiveness(node), node.LeaderCount, deadline})
	}
	return s.printTable(&api.SetMaintenanceResponse{Nodes: nodes}, rows)
}
