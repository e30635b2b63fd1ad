package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/parallel"
)

func newGroupCommand(options *globalOptions) *cobra.Command {
	return newParentCommand("group", "Create, inspect and change groups",
		newGroupCreateCommand(options),
		newGroupListCommand(options),
		newGroupWatchCommand(options),
		newGroupStatusCommand(options),
		newGroupSetCommand(options),
		newSimpleCommand("move-leader NAME TO_ADDRESS", "Make another replica the leader; balancing leaves the group alone for an hour", options.withGroup(moveLeader)),
		newMoveReplicaCommand(options),
		newGroupDeleteCommand(options),
		newGroupFenceCommand(options),
		newGroupSealCommand(options),
	)
}

func validateReplicaCount(replicaCount int) error {
	if replicaCount != 3 && replicaCount != 5 {
		return fmt.Errorf("--replicas is %d, expected 3 or 5", replicaCount)
	}
	return nil
}

func validateGroupNames(names []string) error {
	for _, name := range names {
		if err := api.ValidateName("group", name); err != nil {
			return err
		}
	}
	return nil
}

func convertRoute(route *api.Route) map[string]any {
	object := convertMessage(route)
	delete(object, "error")
	return object
}

func newGroupCreateCommand(options *globalOptions) *cobra.Command {
	var creation client.CreateOptions
	command := newCommand("create NAME...", "Create groups; an existing group is left as it is")
	command.RunE = func(command *cobra.Command, names []string) error {
		if err := cmp.Or(validateGroupNames(names), validateReplicaCount(creation.ReplicaCount)); err != nil {
			return err
		}
		if !command.Flags().Changed("replicas") {
			creation.ReplicaCount = 0
		}
		return options.runClient(command, func(ctx context.Context, s *session) error {
			groups, err := s.client.CreateGroupsWith(ctx, names, creation)
			if err != nil {
				return err
			}
			for _, group := range groups {
				route, note := group.GetRoute(), ""
				if creation.ReplicaCount != 0 && int(route.ReplicaCount) > creation.ReplicaCount {
					note = fmt.Sprintf(" and keeps its %d replicas", route.ReplicaCount)
				}
				if err := checkCreatedPlacement(ctx, group, creation.Placement); err != nil {
					return err
				}
				err := s.print(convertRoute(route), "group %s (ID %d) is on %s%s", group.Name(), group.ID(), strings.Join(route.GetReplicas(), ","), note)
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	command.Flags().IntVar(&creation.ReplicaCount, "replicas", 3, "3 or 5; an existing group with fewer is an error")
	command.Flags().StringVar(&creation.Like, "like", "", "use the nodes of this `group`, and by default its placement")
	addPlacementFlag(command, &creation.Placement)
	return command
}

// addPlacementFlag leaves placement nil unless the flag is given.
func addPlacementFlag(command *cobra.Command, placement **api.Placement) {
	command.Flags().Func("placement", "`auto` or manual, which lets only repairs, decommissioning and move-replica move replicas", func(label string) error {
		*placement = new(api.Placement)
		return (*placement).UnmarshalText([]byte(label))
	})
}

// checkCreatedPlacement fails if group existed with another placement than expected, which may be nil.
func checkCreatedPlacement(ctx context.Context, group *client.Group, expected *api.Placement) error {
	if expected == nil {
		return nil
	}
	status, err := group.GetStatus(ctx, client.ReadOptions{})
	if err == nil && status.Placement != *expected {
		return fmt.Errorf("group %q exists with placement %s; to change it, run 'sidelog group set %[1]s --placement %[3]s'", group.Name(), status.Placement.Label(), expected.Label())
	}
	return err
}

func newGroupListCommand(options *globalOptions) *cobra.Command {
	var prefix string
	command := newCommand("list", "List groups by name")
	command.RunE = options.withClient(func(ctx context.Context, s *session, _ []string) error {
		routes, err := s.client.ListGroups(ctx, prefix)
		if err != nil {
			return err
		}
		return printRoutes(s, routes)
	})
	command.Flags().StringVar(&prefix, "prefix", "", "list only the groups whose name starts with this")
	return command
}

// printRoutes prints what printTable would, in a fraction of its time and memory: a cluster may have a million groups.
func printRoutes(s *session, routes []*api.Route) error {
	output := bufio.NewWriterSize(s.command.OutOrStdout(), 64<<10)
	if s.json {
		encoded := parallel.Map(slices.Collect(slices.Chunk(routes, 1000)), runtime.GOMAXPROCS(0), func(chunk []*api.Route) []byte {
			var objects []any
			for _, route := range chunk {
				objects = append(objects, convertRoute(route))
			}
			array, _ := json.Marshal(objects) // A route has no value without an encoding.
			return bytes.Trim(array, "[]")
		})
		fmt.Fprintf(output, "{\"groups\":[%s]}\n", bytes.Join(encoded, []byte(",")))
		return output.Flush()
	}
	nameWidth, leaderWidth, maxID := len("GROUP"), len("LEADER"), uint64(10)
	for _, route := range routes {
		nameWidth, leaderWidth, maxID = max(nameWidth, len(route.Group)), max(leaderWidth, len(route.Leader)), max(maxID, route.GroupId)
	}
	format := fmt.Sprintf("%%-%ds  %%-%dv  %%-%ds  %%s", nameWidth, len(fmt.Sprint(maxID)), leaderWidth)
	fmt.Fprintf(output, format+"\n", "GROUP", "ID", "LEADER", "REPLICAS")
	for _, route := range routes {
		fmt.Fprintln(output, escapeText(fmt.Sprintf(format, route.Group, route.GroupId, cmp.Or(route.Leader, "-"), strings.Join(route.Replicas, ","))))
	}
	return output.Flush()
}

// groupCall is a request that returns the group's status.
type groupCall func(context.Context, *client.Group) (*api.GroupStatus, error)

// runGroupCall runs call on the named group. It prints the resulting status
// with --json, and otherwise the rows that buildRows selects from it.
func (o *globalOptions) runGroupCall(command *cobra.Command, name string, buildRows func(*api.GroupStatus) [][]any, call groupCall) error {
	return o.runOnGroup(command, name, func(ctx context.Context, s *session, group *client.Group) error {
		status, err := call(ctx, group)
		if err != nil {
			return err
		}
		return s.printTable(status, buildRows(status))
	})
}

// withGroupCall returns the RunE of a command that is one runGroupCall on the group of its first argument.
func (o *globalOptions) withGroupCall(buildRows func(*api.GroupStatus) [][]any, call func(context.Context, *client.Group, []string) (*api.GroupStatus, error)) runFunc {
	return func(command *cobra.Command, args []string) error {
		return o.runGroupCall(command, args[0], buildRows, func(ctx context.Context, group *client.Group) (*api.GroupStatus, error) {
			return call(ctx, group, args)
		})
	}
}

func formatLogSize(inlineBytes, sideBytes, sideFileCount uint64) string {
	return fmt.Sprintf("%d bytes (%s inline, %s in %d side files)", inlineBytes+sideBytes, formatSize(inlineBytes), formatSize(sideBytes), sideFileCount)
}

func buildGroupRows(status *api.GroupStatus) [][]any {
	rows := [][]any{
		{"group", status.GetGroup()},
		{"ID", status.GetGroupId()},
		{"first offset", status.GetFirstOffset()},
		{"next offset", status.GetNextOffset()},
		{"log size", formatLogSize(status.GetInlineBytes(), status.GetSideBytes(), status.GetSideFileCount())},
		{"uncommitted", formatLogSize(status.GetUncommittedInlineBytes(), status.GetUncommittedSideBytes(), status.GetUncommittedSideFileCount())},
		{"leader", fmt.Sprintf("%s (term %d)", cmp.Or(status.GetLeader(), "-"), status.GetTerm())},
		{"replicas", strings.Join(status.GetReplicas(), ",")},
		{"learners", cmp.Or(strings.Join(status.GetLearners(), ","), "-")},
		{"placement", status.GetPlacement().Label()},
		{"epoch", status.GetEpoch()},
		{"sealed", status.GetSealed()},
		{"retention", formatGroupRetention(status)},
		{"snapshot", formatSnapshot(status.GetSnapshot())},
	}
	if restore := status.GetRestore(); restore != nil && !restore.Finished {
		rows = append(rows, []any{"restore", "unfinished; appends are refused"})
	}
	for _, cursor := range status.GetCursors() {
		rows = append(rows, []any{"cursor " + cursor.GetName(), cursor.GetOffset()})
	}
	return rows
}

func newGroupStatusCommand(options *globalOptions) *cobra.Command {
	var readOptions client.ReadOptions
	command := newCommand("status NAME", "Show a group's offsets, size, replicas and settings")
	command.RunE = options.withGroupCall(buildGroupRows, func(ctx context.Context, group *client.Group, _ []string) (*api.GroupStatus, error) {
		return group.GetStatus(ctx, readOptions)
	})
	addConsistencyFlag(command.Flags(), &readOptions.Follower)
	return command
}

func newGroupFenceCommand(options *globalOptions) *cobra.Command {
	var epoch uint64
	command := newCommand("fence NAME", "Raise the writer epoch, so that appends with an older epoch are refused")
	command.RunE = options.withGroupCall(buildGroupRows, func(ctx context.Context, group *client.Group, _ []string) (*api.GroupStatus, error) {
		return group.Fence(ctx, epoch)
	})
	command.Flags().Uint64Var(&epoch, "epoch", 0, "the new epoch (default: the current one plus 1)")
	return command
}

func newGroupSealCommand(options *globalOptions) *cobra.Command {
	var epoch uint64
	command := newCommand("seal NAME", "End a group's log permanently; it stays readable")
	command.RunE = options.withGroupCall(buildGroupRows, func(ctx context.Context, group *client.Group, _ []string) (*api.GroupStatus, error) {
		return group.Seal(ctx, epoch)
	})
	addEpochFlag(command.Flags(), &epoch)
	return command
}
