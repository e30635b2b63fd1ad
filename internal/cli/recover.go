package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/parallel"
)

const (
	acceptDataLossFlag    = "accept-data-loss"
	maxRecoveriesInFlight = 256
	lossCheckTimeout      = 30 * time.Second
)

var (
	errMetaPreview  = errors.New("nothing was changed; if the unreachable nodes will never return, repeat the command with --" + acceptDataLossFlag)
	errGroupPreview = errors.New("nothing was changed; if the unreachable nodes will never return, " +
		"run 'sidelog node mark-lost' for those that are not lost yet, and repeat the command with --" + acceptDataLossFlag)
)

func newRecoverCommand(options *globalOptions) *cobra.Command {
	return newParentCommand("recover", "Replace a group that has lost its majority for good; can lose acknowledged data",
		newRecoverGroupCommand(options),
		newRecoverMetaCommand(options),
	)
}

func newRecoverGroupCommand(options *globalOptions) *cobra.Command {
	var isAll bool
	template := &api.RecoverGroupRequest{}
	var beforeOffset uint64
	command := newCommand("group {NAME... | --all}", "Replace groups with what their reachable replicas and lost stores hold, under new IDs")
	command.RunE = func(command *cobra.Command, names []string) error {
		if command.Flags().Changed("before-offset") {
			template.BeforeOffset = &beforeOffset
		}
		if isAll == (len(names) > 0) {
			return errors.New("expected either NAME... or --all")
		}
		if template.BeforeOffset != nil && len(names) != 1 {
			return errors.New("--before-offset needs exactly one NAME")
		}
		if err := validateGroupNames(names); err != nil {
			return err
		}
		return options.runClient(command, func(ctx context.Context, s *session) error { return recoverGroups(ctx, s, template, names) })
	}
	command.Flags().BoolVar(&isAll, "all", false, "recover every group that has no working majority")
	command.Flags().BoolVar(&template.AcceptDataLoss, acceptDataLossFlag, false, "perform the recovery; without it the command only shows what would be kept")
	command.Flags().BoolVar(&template.FillLost, "fill-lost", false, "put an empty record at the offset of each record that has no intact copy, and keep the later ones")
	command.Flags().BoolVar(&template.AcceptUnverified, "accept-unverified", false, "continue although a leader may have overwritten some of the intact records")
	command.Flags().Uint64Var(&beforeOffset, "before-offset", 0, "keep only the records below this `offset`, such as that of a damaged one")
	return command
}

// recoverGroups recovers the named groups, or without names all that need it.
// One group's failure does not stop the others.
func recoverGroups(ctx context.Context, s *session, template *api.RecoverGroupRequest, names []string) error {
	routes, err := listNamedRoutes(ctx, s, names)
	if err != nil {
		return fmt.Errorf("list the groups (if the meta group is lost, run 'sidelog recover meta' first): %w", err)
	}
	groupIDs, isAll := map[string]uint64{}, len(names) == 0
	for _, route := range routes {
		groupIDs[route.GetGroup()] = route.GetGroupId()
	}
	if isAll {
		names = slices.Collect(maps.Keys(groupIDs))
	}
	extendDefaultTimeout(ctx, s, s.client.GetClusterStatus) // Copying a log reports no progress.
	var (
		mutex   sync.Mutex
		errs    []error
		results []*api.RecoverGroupResponse
	)
	outputError := parallel.ForEach(slices.Compact(slices.Sorted(slices.Values(names))), maxRecoveriesInFlight, func(name string) error {
		request := template.CloneVT()
		request.Group, request.GroupId = name, groupIDs[name]
		response, err := s.client.RecoverGroup(ctx, request)
		replacementID := findReplacement(ctx, s, request, err)
		mutex.Lock()
		defer mutex.Unlock()
		if replacementID != 0 {
			results = append(results, &api.RecoverGroupResponse{Group: name, GroupId: replacementID})
			return s.print(map[string]any{"group": name, "former_group_id": request.GroupId, "group_id": replacementID},
				"group %s (ID %d) now has ID %d; the response was lost, so see the meta leader's log for the kept offsets", name, request.GroupId, replacementID)
		}
		if err == nil {
			results = append(results, response)
			return s.print(response, "%s", describeRecovery(response))
		}
		if !isAll || api.GetCode(err) != api.Code_CODE_CONFLICT {
			errs = append(errs, fmt.Errorf("recover group %s: %w", name, err))
		}
		return nil
	})
	switch err := errors.Join(outputError, joinFirstErrors(errs)); {
	case err != nil:
		return err
	case len(results) == 0:
		_, err = fmt.Fprintln(s.command.ErrOrStderr(), "every group has a working majority")
		return err
	case !template.AcceptDataLoss:
		return errGroupPreview
	}
	_, err = fmt.Fprintln(s.command.ErrOrStderr(), "the retention of a recovered group truncates nothing until 'sidelog group set' sets it again: "+
		"first check it and the cursors, whose latest changes may be lost")
	return cmp.Or(waitUntilWritable(ctx, s, results), err)
}

// listNamedRoutes lists at least the groups of names, or all groups without names. An admin of a prefix may not list all.
func listNamedRoutes(ctx context.Context, s *session, names []string) ([]*api.Route, error) {
	routes, err := s.client.ListGroups(ctx, "")
	if len(names) == 0 || api.GetCode(err) != api.Code_CODE_PERMISSION_DENIED {
		return routes, err
	}
	for _, name := range names {
		matches, err := s.client.ListGroups(ctx, name)
		if err != nil {
			return nil, err
		}
		routes = append(routes, matches...)
	}
	return routes, nil
}

// findReplacement returns the group's new ID if request failed with err only because an attempt whose response was lost succeeded, or else 0.
func findReplacement(ctx context.Context, s *session, request *api.RecoverGroupRequest, err error) uint64 {
	if err == nil || !request.AcceptDataLoss || api.AsError(err).GetOutcome() != api.Outcome_OUTCOME_UNKNOWN {
		return 0
	}
	routes, _ := s.client.ListGroups(ctx, request.Group) // If this fails, the caller reports err.
	if len(routes) == 0 || routes[0].Group != request.Group || routes[0].GroupId == request.GroupId {
		return 0
	}
	return routes[0].GroupId
}

func describeRecovery(result *api.RecoverGroupResponse) string {
	action := "would keep"
	if result.GroupId != 0 {
		action = fmt.Sprintf("now has ID %d and kept", result.GroupId)
	}
	text := fmt.Sprintf("group %s (ID %d) %s offsets [%d, %d) from %s; acknowledged records from offset %d on may be lost",
		result.Group, result.FormerGroupId, action, result.FirstOffset, result.NextOffset, result.Source, result.NextOffset)
	if result.CommittedOffset < result.NextOffset {
		text += fmt.Sprintf("; offsets [%d, %d) were not known to be committed", result.CommittedOffset, result.NextOffset)
	}
	if len(result.LostOffsets) > 0 {
		text += "; no intact copy exists of offsets " + api.FormatOffsetRanges(result.LostOffsets)
	}
	if result.GroupId == 0 && result.NeedsPlaceholders() {
		text += fmt.Sprintf(", so it needs --fill-lost or --before-offset %d", result.FindFirstPlaceholder())
	}
	if unverified := result.UnverifiedOffsets; unverified != nil {
		text += fmt.Sprintf("; the records and commands at offsets [%d, %d) cannot be verified, and may differ from the acknowledged ones", unverified.FirstOffset, unverified.NextOffset)
		if result.GroupId == 0 {
			text += ", so it needs --accept-unverified"
		}
	}
	if result.LostEntryCount > 0 {
		text += fmt.Sprintf("; %d lost entries may have changed its cursors, epoch, seal or retention, or added keys", result.LostEntryCount)
	}
	if result.AddedCursor != "" {
		text += fmt.Sprintf("; its snapshot is lost, so the cursor %s retains its records until you delete it", result.AddedCursor)
	}
	if result.LostKeyCount > 0 {
		text += fmt.Sprintf("; at least %d keys are lost, so a rerun of their append or import adds them again", result.LostKeyCount)
	} else if result.MissingKeyCount > 0 {
		text += fmt.Sprintf("; up to %d keys have expired or are lost, so a rerun of their append or import adds them again", result.MissingKeyCount)
	}
	return text
}

// waitUntilWritable waits until each recovered group has three voters, or has lost the copies that it had.
func waitUntilWritable(ctx context.Context, s *session, results []*api.RecoverGroupResponse) error {
	var names []string
	isRecovered := map[uint64]bool{}
	for _, result := range results {
		isRecovered[result.GroupId], names = true, append(names, result.Group)
	}
	var lossError error
	err := pollUntil(ctx, func() (bool, error) {
		routes, err := listNamedRoutes(ctx, s, names)
		pending := slices.DeleteFunc(routes, func(route *api.Route) bool { return !isRecovered[route.GetGroupId()] || len(route.GetReplicas()) >= 3 })
		if len(pending) == 0 {
			return true, err
		}
		lossError = checkCopiesRemain(ctx, s, pending)
		return lossError != nil, err
	})
	if err != nil {
		return fmt.Errorf("the recovered groups are readable, and become writable once the cluster has copied them to 3 nodes: %w", err)
	}
	return lossError
}

// checkCopiesRemain fails if a lost store has left one of the recovered groups without a majority. It ignores failed requests, which the next poll repeats.
func checkCopiesRemain(ctx context.Context, s *session, routes []*api.Route) error {
	ctx, cancel := context.WithTimeout(ctx, lossCheckTimeout)
	defer cancel()
	status, _ := s.client.GetClusterStatus(ctx)
	for _, route := range routes {
		// A lost store can share its address with the store that has the group, so a preview decides.
		if slices.ContainsFunc(status.GetNodes(), func(node *api.NodeStatus) bool {
			return node.State == api.NodeState_NODE_STATE_LOST && slices.Contains(route.Replicas, node.Address)
		}) {
			_, err := s.client.RecoverGroup(ctx, &api.RecoverGroupRequest{Group: route.Group, GroupId: route.GroupId, BeforeOffset: new(uint64)})
			if err == nil || api.GetCode(err) == api.Code_CODE_NOT_FOUND {
				return fmt.Errorf("group %s has lost its copy on %s before 3 nodes had one: repeat the command", route.Group, strings.Join(route.Replicas, " or "))
			}
		}
	}
	return nil
}

func newRecoverMetaCommand(options *globalOptions) *cobra.Command {
	request := &api.RecoverMetaRequest{}
	command := newCommand("meta", "Rebuild the meta group from the replicas on the reachable nodes")
	command.RunE = options.withClient(func(ctx context.Context, s *session, _ []string) error {
		// The preview times out if no node answers. Reading the lost stores reports no progress.
		response, err := s.client.RecoverMeta(ctx, &api.RecoverMetaRequest{})
		if err == nil && request.AcceptDataLoss {
			extendDefaultTimeout(ctx, s, s.client.GetAnyNodeStatus)
			response, err = s.client.RecoverMeta(ctx, request)
		}
		if err != nil {
			return err
		}
		action, result := "would rebuild the meta group", errMetaPreview
		if request.AcceptDataLoss {
			action, result = fmt.Sprintf("rebuilt the meta group as generation %d", response.Generation), nil
		}
		return cmp.Or(s.print(response, "%s from %s (unreachable: %s); the default retention and the nodes' drain and decommission states are reset",
			action, strings.Join(response.Reachable, ","), cmp.Or(strings.Join(response.Unreachable, ","), "none")), result)
	})
	command.Flags().BoolVar(&request.AcceptDataLoss, acceptDataLossFlag, false, "perform the recovery; without it the command only lists the reachable nodes")
	return command
}
