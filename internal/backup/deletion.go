package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/backup/backuppb"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

var errUnknownToCatalog = errors.New("the meta group has no record of its ID, as after a rollback of all nodes, so it may have been lost; restore it, or pass --accept-replaced to leave it out")

// dropDeletedGroups forgets the missing groups that were deleted, and returns the others as failures. Only the catalog that held
// a group proves its deletion: a recovered one also lacks the groups that were lost whole, and a rolled-back one the later groups (I13).
func (r *saveRun) dropDeletedGroups(ctx context.Context) GroupErrors {
	failures := GroupErrors{}
	names := slices.DeleteFunc(r.missingNames, func(name string) bool { return r.copies[name] == nil })
	if len(names) == 0 {
		return failures
	}
	// An ID that is issued between the two requests is in the listing.
	cluster, err := callWithTimeout(ctx, r.options.Timeout, r.client.GetClusterStatusWithHistory)
	var listedIDs map[uint64]bool
	if err == nil {
		listedIDs, err = callWithTimeout(ctx, r.options.Timeout, r.listGroupIDs)
	}
	for _, name := range names {
		saved := r.copies[name]
		isLost, markerError := r.directory.hasLossMarker(name)
		switch groupID := saved.Status.GetGroupId(); {
		case r.options.AcceptReplaced && err == nil:
			delete(r.copies, name)
		case isLost:
			failures[name] = errors.New("an earlier backup found it lost or replaced by another group; restore it, or pass --accept-replaced to leave it out")
		case err != nil || markerError != nil:
			failures[name] = fmt.Errorf("confirm its deletion: %w", errors.Join(err, markerError))
		case isRecordedAsLost(cluster, groupID):
			failures[name] = errors.New("it was deleted after the loss of its majority; restore it, or pass --accept-replaced to leave it out")
		case r.hasDisplacedCopy(saved):
			r.dropCopy(name, false)
		case getMetaGeneration(saved) < cluster.MetaGeneration && loadIdentity(saved.Status) != nil && !listedIDs[groupID] && hasHeldGroup(cluster, saved.Status):
			// The operator may have deleted an incomplete group in order to restore it.
			r.dropCopy(name, false)
		case getMetaGeneration(saved) < cluster.MetaGeneration:
			failures[name] = errors.New("the recovered meta group does not list it, so it may have been lost; restore it, or pass --accept-replaced to leave it out")
		case saved.Generation != format1Generation && (listedIDs[groupID] || !hasHeldGroup(cluster, saved.Status)):
			failures[name] = errors.Join(errUnknownToCatalog, r.directory.writeLossMarker(name))
		default:
			r.dropCopy(name, isIdentifiedByToken(cluster, saved.Status))
		}
	}
	return failures
}

func isRecordedAsLost(cluster *api.ClusterStatus, groupID uint64) bool {
	_, isLost := slices.BinarySearch(cluster.GetGroupIdHistory().GetLostGroupIds(), groupID)
	return isLost
}

func (r *saveRun) dropCopy(name string, isConfirmed bool) {
	delete(r.copies, name)
	r.unconfirmedNames[name] = !isConfirmed
}

// hasDisplacedCopy reports whether the new generation also has the saved group under its displaced name.
func (r *saveRun) hasDisplacedCopy(saved *backuppb.GroupCopy) bool {
	displaced := r.copies[getDisplacedName(saved.Status)]
	return displaced != nil && displaced != saved && displaced.Status.GetGroupId() == saved.Status.GetGroupId()
}

// isIdentifiedByToken reports whether hasHeldGroup had more evidence than the ID, which a rolled-back catalog issues again.
func isIdentifiedByToken(cluster *api.ClusterStatus, saved *api.GroupStatus) bool {
	identity := loadIdentity(saved)
	return identity.GetIssuerToken() != 0 || slices.ContainsFunc(cluster.GroupIdHistory.GetRanges(), func(issued *api.GroupIDRange) bool {
		return issued.IssuerToken == identity.GetCatalogToken()
	})
}

// hasHeldGroup reports whether the catalog, which lacks the saved group, has a record of it.
func hasHeldGroup(cluster *api.ClusterStatus, saved *api.GroupStatus) bool {
	groupID, history := saved.GetGroupId(), cluster.GroupIdHistory
	if catalog.IsInherited(groupID, cluster.NextGroupId) {
		_, isDeleted := slices.BinarySearch(history.GetDeletedInheritedIds(), groupID)
		return isDeleted
	}
	var issuerToken uint64
	ranges := history.GetRanges()
	if count := sort.Search(len(ranges), func(index int) bool { return ranges[index].FirstGroupId > groupID }); count > 0 {
		issuerToken = ranges[count-1].IssuerToken
	}
	return groupID < cluster.NextGroupId && isSavedGroup(saved, groupID, issuerToken)
}

// listGroupIDs returns the IDs of all groups that the caller may list. A rolled-back catalog issues IDs again.
func (r *saveRun) listGroupIDs(ctx context.Context) (map[uint64]bool, error) {
	routes, err := r.client.ListGroups(ctx, "")
	if api.GetCode(err) == api.Code_CODE_PERMISSION_DENIED {
		routes, err = r.client.ListGroups(ctx, r.options.Prefix)
	}
	groupIDs := make(map[uint64]bool, len(routes))
	for _, route := range routes {
		groupIDs[route.GroupId] = true
	}
	return groupIDs, err
}

// getMetaGeneration returns the latest generation of the meta group that is known to have held the saved group.
func getMetaGeneration(saved *backuppb.GroupCopy) uint64 {
	return max(saved.MetaGeneration, catalog.GetGeneration(saved.Status.GetGroupId()))
}
