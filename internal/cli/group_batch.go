package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/parallel"
)

const maxGroupChangesInFlight = 256

// groupSelector selects groups by the arguments NAME... or by --prefix.
type groupSelector struct {
	prefix string
}

func (g *groupSelector) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&g.prefix, "prefix", "", "select every group whose name starts with this")
	ignoreEnvironment(command.Flags(), "prefix")
	command.Args = g.validateArgs
}

func (g *groupSelector) validateArgs(command *cobra.Command, names []string) error {
	switch hasPrefix := command.Flags().Changed("prefix"); {
	case hasPrefix == (len(names) > 0):
		return fmt.Errorf("expected either NAME... or --prefix; usage: %s", command.UseLine())
	case hasPrefix && g.prefix == "":
		return errors.New("--prefix is empty, which would select every group")
	}
	return validateGroupNames(names)
}

// openGroups fails if a name does not exist or the prefix selects no group.
func (g *groupSelector) openGroups(ctx context.Context, s *session, names []string) ([]*client.Group, error) {
	if g.prefix == "" {
		return s.client.OpenGroups(ctx, slices.Compact(slices.Sorted(slices.Values(names))))
	}
	routes, err := s.client.ListGroups(ctx, g.prefix)
	if err != nil {
		return nil, err
	} else if len(routes) == 0 {
		return nil, fmt.Errorf("no group name has the prefix %.140q", g.prefix)
	}
	// Groups without a leader come last, because their retries would block the others.
	var leaderless []string
	for _, route := range routes {
		if route.Leader == "" {
			leaderless = append(leaderless, route.Group)
		} else {
			names = append(names, route.Group)
		}
	}
	return s.client.OpenGroups(ctx, append(names, leaderless...))
}

// changeGroups calls change concurrently, and prints each result with --json and otherwise its line.
// One group's failure does not stop the others.
func changeGroups(ctx context.Context, s *session, groups []*client.Group, change func(*client.Group) (result any, line string, err error)) error {
	var mutex sync.Mutex
	var errs []error
	outputError := parallel.ForEach(groups, maxGroupChangesInFlight, func(group *client.Group) error {
		result, line, err := change(group)
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			return s.print(result, "%s", line)
		}
		if errs = append(errs, fmt.Errorf("group %s: %w", group.Name(), err)); ctx.Err() == nil {
			s.watchdog.reportProgress()
		}
		return nil
	})
	if len(errs) > 0 {
		return errors.Join(fmt.Errorf("%d of %d groups failed:\n%w", len(errs), len(groups), joinFirstErrors(errs)), outputError)
	}
	return outputError
}

func newGroupSetCommand(options *globalOptions) *cobra.Command {
	var (
		selector     groupSelector
		replicaCount int
		placement    *api.Placement
		retention    retentionFlags
	)
	command := newCommand("set {NAME... | --prefix P}", "Change the replica count, placement or retention of groups")
	command.Long = "Change the replica count, placement or retention of groups. The retention flags replace the whole policy."
	command.RunE = func(command *cobra.Command, names []string) error {
		policy, err := retention.buildPolicy()
		if err == nil && command.Flags().Changed("replicas") {
			err = validateReplicaCount(replicaCount)
		} else if err == nil && policy == nil && placement == nil {
			err = errors.New("nothing to set, expected --replicas, --placement, --keep-all, --cluster-default or a retention limit")
		}
		if err != nil {
			return err
		}
		if len(names) == 1 {
			return options.runGroupCall(command, names[0], buildGroupRows, func(ctx context.Context, group *client.Group) (*api.GroupStatus, error) {
				return applySettings(ctx, group, replicaCount, placement, policy)
			})
		}
		return options.runClient(command, func(ctx context.Context, s *session) error {
			groups, err := selector.openGroups(ctx, s, names)
			if err != nil {
				return err
			}
			return changeGroups(ctx, s, groups, func(group *client.Group) (any, string, error) {
				status, err := applySettings(ctx, group, replicaCount, placement, policy)
				return status, fmt.Sprintf("group %s has %d replicas; retention: %s", group.Name(), len(status.GetReplicas()), formatGroupRetention(status)), err
			})
		})
	}
	selector.addFlags(command)
	command.Flags().IntVar(&replicaCount, "replicas", 0, "3 or 5; replicas are added or removed in the background")
	addPlacementFlag(command, &placement)
	retention.addFlags(command.Flags())
	command.Flags().BoolVar(&retention.useClusterDefault, "cluster-default", false, "follow the cluster's default retention")
	return command
}

// applySettings keeps the group's replica count if replicaCount is 0, and its placement and retention if those are nil.
func applySettings(ctx context.Context, group *client.Group, replicaCount int, placement *api.Placement, policy *api.Retention) (*api.GroupStatus, error) {
	if placement != nil {
		if _, err := group.SetPlacement(ctx, *placement); err != nil {
			return nil, err
		}
	}
	if replicaCount != 0 {
		if _, err := group.SetReplicaCount(ctx, replicaCount); err != nil {
			return nil, err
		}
	}
	if policy != nil {
		return group.SetRetention(ctx, policy)
	}
	return group.GetStatus(ctx, client.ReadOptions{})
}

func newGroupDeleteCommand(options *globalOptions) *cobra.Command {
	var (
		selector      groupSelector
		force         bool
		expectedCount int
	)
	command := newCommand("delete {NAME... | --prefix P --count N}", "Delete groups and all their records")
	command.RunE = options.withClient(func(ctx context.Context, s *session, names []string) error {
		groups, err := selector.openGroups(ctx, s, names)
		if err != nil {
			return err
		}
		if (len(names) == 0 || s.command.Flags().Changed("count")) && len(groups) != expectedCount {
			return previewDeletion(s, groups)
		}
		return changeGroups(ctx, s, groups, func(group *client.Group) (any, string, error) {
			return buildDeletionResult(group, true), fmt.Sprintf("deleted group %s (ID %d)", group.Name(), group.ID()), group.Delete(ctx, force)
		})
	})
	selector.addFlags(command)
	command.Flags().IntVar(&expectedCount, "count", 0, "the expected number of groups; without it --prefix only lists them")
	ignoreEnvironment(command.Flags(), "count")
	command.Flags().BoolVar(&force, "force", false, "delete a group even if a cursor has unread records")
	return command
}

func buildDeletionResult(group *client.Group, isDeleted bool) map[string]any {
	return map[string]any{"group": group.Name(), "group_id": group.ID(), "deleted": isDeleted}
}

// previewDeletion lists groups, and returns the error that asks for their number.
func previewDeletion(s *session, groups []*client.Group) (err error) {
	for _, group := range groups {
		err = cmp.Or(err, s.print(buildDeletionResult(group, false), "would delete group %s (ID %d)", group.Name(), group.ID()))
	}
	return cmp.Or(err, fmt.Errorf("nothing was deleted; to delete these %d groups, repeat the command with --count %[1]d", len(groups)))
}
