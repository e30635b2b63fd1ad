package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// roundReplicaCount allows for the extra voter of a group in the middle of a replica move.
func roundReplicaCount(voterCount int) int {
	if voterCount >= 5 {
		return 5
	}
	return 3
}

// getReplicaCount returns the catalog's count as of the opening of group. Only if
// no catalog has answered, it counts the voters of status.
func getReplicaCount(group *client.Group, status *api.GroupStatus) int {
	return roundReplicaCount(cmp.Or(int(group.GetRoute().ReplicaCount), len(status.Replicas)))
}

// findReplicaCount is getReplicaCount for a backup. Without a meta leader, the node that
// opened the group may have no catalog or an outdated one, so it asks the reachable meta replicas.
func (s *groupSaver) findReplicaCount(status *api.GroupStatus) int {
	if !s.route.Stale {
		return getReplicaCount(s.group, status)
	}
	route, voterCount := s.getStaleRoutes()[status.GroupId], len(status.Replicas)
	switch catalogCount := int(route.GetReplicaCount()); {
	case route == nil:
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.uncountedNames = append(s.uncountedNames, status.Group)
	case catalogCount == len(route.Replicas) && (voterCount == 3 || voterCount == 5): // If they differ, that catalog has missed a whole resize.
	default:
		return catalogCount
	}
	return roundReplicaCount(voterCount)
}

// fetchStaleRoutes returns, by group ID, what the reachable meta replicas list of the selected groups.
func (r *saveRun) fetchStaleRoutes(ctx context.Context) map[uint64]*api.Route {
	ctx, cancel := context.WithTimeout(ctx, r.options.Timeout)
	defer cancel()
	routes, err := r.client.ListStaleGroups(ctx, r.options.Prefix)
	if api.GetCode(err) == api.Code_CODE_PERMISSION_DENIED {
		for _, name := range r.options.Groups {
			named, _ := r.client.ListStaleGroups(ctx, name) // checkReplicaCounts reports each group without a route.
			routes = append(routes, named...)
		}
	}
	routesByID := make(map[uint64]*api.Route, len(routes))
	for _, route := range routes {
		routesByID[route.GroupId] = route
	}
	return routesByID
}

// checkReplicaCounts makes the generation partial if a saved count may be wrong.
func (r *saveRun) checkReplicaCounts() error {
	if len(r.uncountedNames) == 0 {
		return nil
	}
	return fmt.Errorf("no reachable catalog has the replica count of %d groups, such as %s, so the number of their voters was saved", len(r.uncountedNames), slices.Min(r.uncountedNames))
}

// saveReplicaCount stores replicaCount as the length of status.Replicas, where the restore of every release reads it.
func saveReplicaCount(status *api.GroupStatus, replicaCount int) {
	replicas := make([]string, replicaCount)
	copy(replicas, status.Replicas)
	status.Replicas = replicas
}

func (r *groupRestorer) getSavedReplicaCount() int { return roundReplicaCount(len(r.saved.Replicas)) }

// restoreReplicaCount resizes a group that existed before the restore.
func (r *groupRestorer) restoreReplicaCount(ctx context.Context, status *api.GroupStatus) (err error) {
	if getReplicaCount(r.group, status) != r.getSavedReplicaCount() {
		_, err = r.group.SetReplicaCount(ctx, r.getSavedReplicaCount())
	}
	return err
}
