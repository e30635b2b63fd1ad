package cli

import (
	"cmp"
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

func moveLeader(ctx context.Context, s *session, group *client.Group, args []string) error {
	route, err := group.MoveLeader(ctx, args[1])
	if err != nil {
		return err
	}
	return s.print(convertRoute(route), "%s leads group %s", route.GetLeader(), group.Name())
}

func newMoveReplicaCommand(options *globalOptions) *cobra.Command {
	var wait bool
	command := newCommand("move-replica NAME FROM_ADDRESS TO_ADDRESS", "Move one replica to another node; balancing leaves the group alone for an hour")
	command.RunE = options.withGroup(func(ctx context.Context, s *session, group *client.Group, args []string) error {
		fromAddress, toAddress := args[1], args[2]
		var route *api.Route
		err := pollUntil(ctx, func() (_ bool, err error) {
			if route, err = group.MoveReplica(ctx, fromAddress, toAddress); err == nil && wait {
				extendDefaultTimeout(ctx, s, s.client.GetClusterStatus)
			}
			return !wait || route.IsReplicaMoved(fromAddress, toAddress), err
		})
		if err != nil {
			return err
		}
		progress := "is moving"
		if route.IsReplicaMoved(fromAddress, toAddress) {
			progress = "has moved"
		}
		return s.print(convertRoute(route), "the replica of group %s %s from %s to %s", group.Name(), progress, fromAddress, toAddress)
	})
	command.Flags().BoolVar(&wait, "wait", false, "wait until the replica has moved")
	return command
}

func newGroupWatchCommand(options *globalOptions) *cobra.Command {
	var selection client.WatchOptions
	command := newCommand("watch", "Print the groups' routes, and then their changes")
	command.Long = "Print one event per line: 'reset' (discard the earlier routes; all follow), 'route' (a group's voters, learners,\n" +
		"leader, term and epoch), 'removed' (deleted, or no longer on --node), and 'current' (no change is pending)."
	command.RunE = options.withClient(func(ctx context.Context, s *session, _ []string) error {
		for changes, err := range s.client.WatchRoutes(ctx, selection) {
			if s.watchdog.disable(); err == nil {
				err = printRouteChanges(s, changes)
			}
			if err != nil && s.command.Context().Err() == nil { // A signal is the normal end.
				return err
			}
		}
		return nil
	})
	command.Flags().StringVar(&selection.Prefix, "prefix", "", "watch only the groups whose name starts with this")
	command.Flags().StringVar(&selection.NodeAddress, "node", "", "watch only the groups with a replica on the node at this `address`")
	command.Flags().StringVar(&selection.Version, "from-version", "", "continue after the 'current' event with this `version`")
	return command
}

func printRouteChanges(s *session, changes *api.RouteChanges) (err error) {
	printEvent := func(event string, object map[string]any, format string, args ...any) {
		object["event"] = event
		err = cmp.Or(err, s.print(object, event+format, args...))
	}
	if changes.IsReset {
		printEvent("reset", map[string]any{}, "")
	}
	for _, route := range changes.Removed {
		printEvent("removed", map[string]any{"group": route.Group, "group_id": route.GroupId}, " %s id=%d", route.Group, route.GroupId)
	}
	for _, route := range changes.Routes {
		printEvent("route", convertRoute(route), " %s id=%d leader=%s term=%d epoch=%d voters=%s learners=%s", route.Group, route.GroupId,
			cmp.Or(route.Leader, "-"), route.Term, route.Epoch, strings.Join(route.Replicas, ","), cmp.Or(strings.Join(route.Learners, ","), "-"))
	}
	if changes.IsCurrent {
		printEvent("current", map[string]any{"version": changes.Version}, " version=%s", changes.Version)
	}
	return err
}
