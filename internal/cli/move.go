package cli

import (
	"context"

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
				s.disableDefaultTimeout()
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
