package cli

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/overview"
)

func newNodeCommand(options *globalOptions) *cobra.Command {
	return newParentCommand("node", "List and maintain nodes",
		newSimpleCommand("list", "List the nodes", options.withClusterStatus(printNodes)),
		newSimpleCommand("status [ADDRESS]", "Ask one node (default: the first --addr) about itself; needs no quorum", options.printNodeStatus),
		newSimpleCommand("drain ADDRESS", "Move every leadership off a node, which keeps its replicas", options.withClient(drainNode)),
		newSimpleCommand("undrain ADDRESS", "Let a drained node lead groups again", options.withClient(undrainNode)),
		newNodeDecommissionCommand(options),
		newNodeMarkLostCommand(options),
		newSafeToStopCommand(options),
	)
}

func formatLiveness(node *api.NodeStatus) string {
	if node.GetLivenessUnknown() {
		return "unknown"
	}
	return strconv.FormatBool(node.GetLive())
}

func formatVolume(volume *api.VolumeStatus) string {
	if volume == nil {
		return "-"
	}
	return formatSize(volume.AvailableBytes) + " " + volume.Space
}

func isDown(node *api.NodeStatus) bool { return !node.GetLive() && !node.GetLivenessUnknown() }

func buildNodeRows(nodes ...*api.NodeStatus) [][]any {
	rows := [][]any{{"ADDRESS", "STORE", "ZONE", "STATE", "LIVE", "REPLICAS", "LEADERS", "INLINE", "SIDE", "FILES", "AVAILABLE", "SPACE"}}
	for _, node := range nodes {
		figures := []any{"-", "-", "-", "-", "-", "-", "-"}
		// Without a meta leader, nothing says how many replicas a silent node has.
		if node.GetReplicaCount() > 0 || node.GetState() != api.NodeState_NODE_STATE_ACTIVE {
			figures[0] = node.GetReplicaCount()
		}
		if node.HasMeasurements() {
			figures = []any{
				node.GetReplicaCount(), node.GetLeaderCount(), formatSize(node.GetInlineBytes()), formatSize(node.GetSideBytes()),
				node.GetSideFileCount(), formatSize(node.GetDiskAvailableBytes()), node.GetSpace(),
			}
		}
		state := formatEnumName(node.GetState().String())
		if node.IsUnderMaintenance() && node.GetState() == api.NodeState_NODE_STATE_ACTIVE {
			state = "maintenance"
		}
		rows = append(rows, append([]any{node.GetAddress(), api.FormatID(node.GetStoreId()), cmp.Or(node.GetZone(), "-"), state, formatLiveness(node)}, figures...))
	}
	if slices.ContainsFunc(nodes, func(node *api.NodeStatus) bool { return node.KeyBytes != nil }) {
		rows[0] = append(rows[0], "KEYS")
		for index, node := range nodes {
			rows[index+1] = append(rows[index+1], overview.FormatKeyBytes(node))
		}
	}
	if slices.ContainsFunc(nodes, func(node *api.NodeStatus) bool { return node.GetSideVolume() != nil }) {
		rows[0] = append(rows[0], "DATA VOLUME", "SIDE VOLUME")
		for index, node := range nodes {
			rows[index+1] = append(rows[index+1], formatVolume(node.GetDataVolume()), formatVolume(node.GetSideVolume()))
		}
	}
	if slices.ContainsFunc(nodes, func(node *api.NodeStatus) bool { return node.GetNotLiveReason() != "" }) {
		rows[0] = append(rows[0], "NOT LIVE BECAUSE")
		for index, node := range nodes {
			rows[index+1] = append(rows[index+1], cmp.Or(node.GetNotLiveReason(), "-"))
		}
	}
	return rows
}

func printNodes(s *session, status *api.ClusterStatus) error {
	return s.printTable(map[string]any{"nodes": convertMessage(status)["nodes"]}, buildNodeRows(status.GetNodes()...))
}

// printNode prints the result of a call that returns one node's status.
func (s *session) printNode(status *api.NodeStatus, err error) error {
	if err != nil {
		return err
	}
	return s.printTable(status, buildNodeRows(status))
}

func (o *globalOptions) printNodeStatus(command *cobra.Command, args []string) error {
	if len(args) == 1 {
		o.addresses = args
	}
	return o.runClient(command, func(ctx context.Context, s *session) error {
		return s.printNode(s.client.GetNodeStatus(ctx, o.addresses[0]))
	})
}

func drainNode(ctx context.Context, s *session, args []string) error {
	status, err := s.client.SetNodeState(ctx, args[0], api.NodeState_NODE_STATE_DRAINING)
	if err == nil && !isDown(status) {
		status, err = waitForNode(ctx, s, status, (*api.NodeStatus).GetLeaderCount, func(node *api.NodeStatus) bool {
			return (node.GetLive() && !node.GetDrainPending() && node.GetLeaderCount() == 0) || isDown(node)
		})
	}
	if err != nil {
		return fmt.Errorf("drain %s: %w", args[0], err)
	}
	return s.printTable(status, buildNodeRows(status))
}

func undrainNode(ctx context.Context, s *session, args []string) error {
	return s.printNode(s.client.SetNodeState(ctx, args[0], api.NodeState_NODE_STATE_ACTIVE))
}

// These describe a node of api.OmitLostNodeResponse.WaitingAddresses.
const (
	remainingWaitCause = "started from files that may lack acknowledged writes, or has groups without a remaining majority"
	remainingWaitStep  = "Its groups may have no leader until `sidelog recover group --all`: see docs/runbooks/waiting-after-reboot.md."
)

func newNodeMarkLostCommand(options *globalOptions) *cobra.Command {
	command := newCommand("mark-lost ADDRESS...", "Declare that dead nodes will not return, so that no group waits for them")
	command.Long = "Declare that dead nodes will not return. No rebooted node waits for them, their replicas are replaced at once,\n" +
		"and their groups can be recovered. It needs no meta group. It names each node that keeps waiting for them.\n\n" +
		"If another node's disk was restored from an image, this can lose acknowledged records and reuse their offsets.\n" +
		"Then start every other node first, and never start the lost ones again."
	command.RunE = options.withClient(func(ctx context.Context, s *session, addresses []string) error {
		// The meta group may wait for all of them, so the catalog comes last. Earlier releases lack the first call.
		omissions := map[string]*api.OmitLostNodeResponse{}
		for _, address := range addresses {
			response, err := s.client.OmitLostNode(ctx, address)
			if err != nil && api.GetCode(err) != api.Code_CODE_UPGRADE_REQUIRED {
				return err
			}
			if waiting := response.GetWaitingAddresses(); len(waiting) > 0 {
				fmt.Fprintf(s.command.ErrOrStderr(), "%s %s, and keeps waiting for %s. %s\n", strings.Join(waiting, ", "), remainingWaitCause, address, remainingWaitStep)
			}
			omissions[address] = response
			s.watchdog.reportProgress()
		}
		for _, address := range addresses {
			status, err := s.client.SetNodeState(ctx, address, api.NodeState_NODE_STATE_LOST)
			switch omission := omissions[address]; {
			case err != nil && omission.GetNode() == nil:
				return err
			case api.GetCode(err) == api.Code_CODE_CONFLICT && omission.GetIsReplaced():
				status = omission.Node // The refusal concerns the new store.
			case err != nil:
				return fmt.Errorf("the running nodes know that %s is lost, but the catalog does not; follow `sidelog status`, and repeat this command: %w", address, err)
			}
			result, waiting := convertMessage(status), omissions[address].GetWaitingAddresses()
			if result["waiting_addresses"] = append([]string{}, waiting...); len(waiting) > 0 {
				result["waiting_cause"], result["next_step"] = remainingWaitCause, remainingWaitStep
			}
			if err := s.printTable(result, buildNodeRows(status)); err != nil {
				return err
			}
		}
		return nil
	})
	return command
}

func newNodeDecommissionCommand(options *globalOptions) *cobra.Command {
	var wait, removeZone bool
	command := newCommand("decommission ADDRESS", "Move every replica off a node, live or dead, and retire it")
	command.RunE = options.withClient(func(ctx context.Context, s *session, args []string) error {
		status, err := s.client.DecommissionNode(ctx, args[0], removeZone)
		if err == nil && wait {
			extendDefaultTimeout(ctx, s, s.client.GetClusterStatus)
			status, err = waitForNode(ctx, s, status, (*api.NodeStatus).GetReplicaCount, func(node *api.NodeStatus) bool {
				return node.GetState() == api.NodeState_NODE_STATE_DECOMMISSIONED
			})
		}
		if err != nil {
			return fmt.Errorf("decommission %s: %w", args[0], err)
		}
		return s.printTable(status, buildNodeRows(status))
	})
	command.Flags().BoolVar(&wait, "wait", false, "wait until the node is decommissioned")
	command.Flags().BoolVar(&removeZone, "remove-zone", false, "confirm that it is the last node of its zone")
	return command
}

// waitForNode polls the cluster's view of node until isDone. A new minimum of
// getRemaining counts as progress.
func waitForNode(ctx context.Context, s *session, node *api.NodeStatus,
	getRemaining func(*api.NodeStatus) uint64, isDone func(*api.NodeStatus) bool,
) (*api.NodeStatus, error) {
	minRemaining, requestedState := uint64(math.MaxUint64), node.GetState()
	err := pollUntil(ctx, func() (bool, error) {
		status, err := s.client.GetClusterStatus(ctx)
		if err != nil {
			return false, err
		}
		// A refused copy of the store may follow the first match.
		index := slices.IndexFunc(status.GetNodes(), func(member *api.NodeStatus) bool { return member.GetStoreId() == node.GetStoreId() })
		if index < 0 {
			return false, fmt.Errorf("store %s was lost and replaced", api.FormatID(node.GetStoreId()))
		}
		if node = status.GetNodes()[index]; node.GetState() != requestedState && !isDone(node) {
			return false, fmt.Errorf("its state has changed to %s", formatEnumName(node.GetState().String()))
		}
		if remaining := getRemaining(node); remaining < minRemaining && !node.GetLivenessUnknown() {
			minRemaining = remaining
			s.watchdog.reportProgress()
		}
		return isDone(node), nil
	})
	if err != nil {
		if node.GetState() == api.NodeState_NODE_STATE_DECOMMISSIONING && node.GetLive() && node.GetReplicaCount() == 0 {
			return nil, fmt.Errorf("the node has no replicas, but a group may need its lost store, or its disk has not confirmed their removal; "+
				"recover the unavailable groups first, or stop a node whose disk hangs: %w", err)
		}
		if node.GetState() == api.NodeState_NODE_STATE_DECOMMISSIONING && isDown(node) && node.GetReplicaCount() == 0 {
			return nil, fmt.Errorf("the node is down, and its directory may have the last copy of an unavailable group; "+
				"recover the unavailable groups first, or give up its copies with 'sidelog node mark-lost %s': %w", node.GetAddress(), err)
		}
		return nil, fmt.Errorf("the node still has %d replicas and leads %d: %w", node.GetReplicaCount(), node.GetLeaderCount(), err)
	}
	return node, nil
}

func newSafeToStopCommand(options *globalOptions) *cobra.Command {
	var wait bool
	command := newCommand("safe-to-stop ADDRESS", "Exit with 0 if every group keeps a healthy majority without the node and those under maintenance")
	command.RunE = options.withClient(func(ctx context.Context, s *session, args []string) error {
		var response *api.CheckSafeToStopResponse
		err := pollUntil(ctx, func() (bool, error) {
			latest, err := s.client.CheckSafeToStop(ctx, args[0])
			response = cmp.Or(latest, response)
			return response.GetSafe() || !wait, err
		})
		if response == nil {
			return err
		}
		if response.GetSafe() {
			return s.print(response, "%s is safe to stop", args[0])
		}
		if s.json {
			_ = printJSON(s.command.OutOrStdout(), response) // The command fails in any case.
		}
		return fmt.Errorf("%s is not safe to stop: %s", args[0], response.GetReason())
	})
	command.Flags().BoolVar(&wait, "wait", false, "wait up to --timeout for it to become safe")
	return command
}
