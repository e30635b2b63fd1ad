package control

// A database that keeps its own copy of each group beside the replicas pays for every move. A group with
// PLACEMENT_MANUAL therefore moves only for a repair, a decommissioning or MoveReplica. Its leadership is still balanced.
//
// The group's own log holds its placement, so a backup and every recovery keep it. The controller learns it from the
// leader's report, without which it moves no replica for balancing.

import (
	"slices"

	"github.com/milvale/sidelog/api"
)

// CreateGroupAs is CreateGroup with the like and the placement of request.
func (c *Controller) CreateGroupAs(name string, request *api.CreateGroupsRequest) (groupID uint64, err error) {
	if g := c.groupsByName[name]; g != nil {
		return g.id, nil
	}
	if request.Like == "" {
		groupID, err = c.CreateGroup(name, int(request.ReplicaCount))
	} else {
		groupID, err = c.createGroupLike(name, request)
	}
	if err == nil {
		// No mutation or action refers to the new descriptor yet.
		c.groups[groupID].config.InitialPlacement, c.groups[groupID].placement = request.Placement, request.Placement
	}
	return groupID, err
}

// createGroupLike uses the model's target, so that a model in the middle of a move ends on the same stores.
func (c *Controller) createGroupLike(name string, request *api.CreateGroupsRequest) (uint64, error) {
	model, err := c.findGroup(request.Like, 0)
	if err != nil {
		return 0, err
	}
	if count := int(request.ReplicaCount); count != 0 && count != len(model.target) {
		return 0, api.Refusedf(api.Code_CODE_CONFLICT, "group %q cannot have %d replicas and be like %q, which has %d", name, count, request.Like, len(model.target))
	}
	if len(model.target) < minReplicaCount || slices.ContainsFunc(model.getTargetStores(), func(s *store) bool { return !s.isInService() }) {
		return 0, api.Refusedf(api.Code_CODE_CONFLICT, "group %q cannot be like %q, which has too few nodes in service: add a node", name, request.Like)
	}
	groupID, err := c.createGroupOn(name, slices.Clone(model.target))
	if err == nil {
		c.pinGroup(c.groups[groupID])
	}
	return groupID, err
}

func (g *group) isManual() bool { return g.placement == api.Placement_PLACEMENT_MANUAL }
