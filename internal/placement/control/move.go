package control

// An operator's moves. Each pins its group, so that balancing does not undo it. Repair,
// draining, degradation, lack of space and a zone violation still move a pinned group.

import (
	"cmp"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/health"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

const pinDuration = time.Hour

func (c *Controller) isPinned(g *group) bool { return c.now.Before(g.pinDeadline) }

func (c *Controller) pinGroup(g *group) {
	g.pinDeadline = c.now.Add(pinDuration)
	c.dirtyGroups[g.id] = g
}

// restorePin limits the deadline, which another node's clock has set, to pinDuration from now.
func (g *group) restorePin(deadlineUnixMs int64, now time.Time) {
	g.pinDeadline = now.Add(min(time.UnixMilli(deadlineUnixMs).Sub(now), pinDuration))
}

// MoveLeader starts one attempt at a leadership transfer, and returns the group's ID.
func (c *Controller) MoveLeader(request *api.MoveLeaderRequest) (uint64, error) {
	g, receiver, err := c.resolveMove(request.Group, request.GroupId, request.ToAddress)
	if err != nil {
		return 0, err
	}
	if storeID := receiver.record.Id; c.GetLeader(g.id) != storeID {
		if !slices.Contains(g.target, storeID) {
			return 0, newNoReplicaError(g, request.ToAddress)
		}
		if err := c.checkPreferred(receiver); err != nil {
			return 0, err
		}
		if !c.canTransfer(g, receiver) {
			return 0, api.Refusedf(api.Code_CODE_UNAVAILABLE,
				"node %s cannot lead group %q yet: its replica is not caught up, or the group has no leader or another change in progress", request.ToAddress, request.Group)
		}
		c.detach(g)
		c.actions.sendToLeader(g, &metapb.Action{Kind: metapb.Action_KIND_TRANSFER_LEADER, StoreId: storeID})
	}
	g.requestedLeader = receiver.record.Id
	c.pinGroup(g)
	return g.id, nil
}

// MoveReplica exchanges one store of a group's target, and returns the group's ID.
func (c *Controller) MoveReplica(request *api.MoveReplicaRequest) (uint64, error) {
	g, receiver, err := c.resolveMove(request.Group, request.GroupId, request.ToAddress)
	if err != nil {
		return 0, err
	}
	sourceID, err := c.FindStore(request.FromAddress)
	if err != nil {
		return 0, err
	}
	switch hasSource, hasReceiver := slices.Contains(g.target, sourceID), slices.Contains(g.target, receiver.record.Id); {
	case hasSource && hasReceiver:
		return 0, api.Refusedf(api.Code_CODE_CONFLICT, "node %s already has a replica of group %q", request.ToAddress, request.Group)
	case hasReceiver:
		c.dirtyGroups[g.id] = g // Even a repeated request supersedes the earlier ones.
		return g.id, nil
	case !hasSource:
		return 0, newNoReplicaError(g, request.FromAddress)
	}
	if err := c.checkPreferred(receiver); err != nil {
		return 0, err
	}
	if !receiver.hasRoomFor(g.sizeBytes) {
		return 0, api.Refusedf(api.Code_CODE_CONFLICT, "the %d bytes of group %q would leave less than a fifth of the disk of node %s available",
			g.sizeBytes, request.Group, request.ToAddress)
	}
	target := c.allocator.Substitute(g.target, sourceID, []uint64{receiver.record.Id}, true)
	if target == nil {
		return 0, api.Refusedf(api.Code_CODE_CONFLICT, "a move to node %s in zone %.200q on host %.200q would lower the host or zone spread of group %q",
			request.ToAddress, receiver.record.Zone, receiver.getHost(), request.Group)
	}
	receiver.incomingBytes += g.sizeBytes
	c.setTarget(g, target)
	c.pinGroup(g)
	return g.id, nil
}

// IsLeaderMoveRepeated reports whether request names the receiver of the last MoveLeader, or the leader if this controller has run none.
func (c *Controller) IsLeaderMoveRepeated(request *api.MoveLeaderRequest) bool {
	g, receiver, err := c.resolveMove(request.Group, request.GroupId, request.ToAddress)
	return err == nil && receiver.record.Id == cmp.Or(g.requestedLeader, c.GetLeader(g.id))
}

// IsReplicaMoveRepeated reports whether the group's target already has the result of request.
func (c *Controller) IsReplicaMoveRepeated(request *api.MoveReplicaRequest) bool {
	g, receiver, err := c.resolveMove(request.Group, request.GroupId, request.ToAddress)
	sourceID, sourceError := c.FindStore(request.FromAddress)
	return err == nil && sourceError == nil && slices.Contains(g.target, receiver.record.Id) && !slices.Contains(g.target, sourceID)
}

func (c *Controller) resolveMove(name string, expectedID uint64, toAddress string) (*group, *store, error) {
	g, err := c.findGroup(name, expectedID)
	if err != nil {
		return nil, nil, err
	}
	storeID, err := c.FindStore(toAddress)
	return g, c.stores[storeID], err
}

func newNoReplicaError(g *group, address string) error {
	return api.Refusedf(api.Code_CODE_CONFLICT, "node %s has no replica of group %q", address, g.config.Name)
}

// checkPreferred returns the reason for which isPreferred is false, or nil.
func (t *storeTable) checkPreferred(s *store) error {
	reason := "low on disk space"
	switch {
	case s.isPreferred():
		return nil
	case !s.live:
		if err := t.checkLivenessKnown(s); err != nil {
			return err
		}
		reason = "not live"
	case !s.canLead():
		reason = "draining or decommissioned, or under maintenance"
	case s.isDegraded():
		reason = "degraded: " + cmp.Or(s.status.DegradedReason, "it has a damaged index table")
	}
	return api.Refusedf(api.Code_CODE_CONFLICT, "node %s is %s", s.record.Address, reason)
}

// canTransfer reports whether the group has a leader and no action in flight, and receiver has a healthy voter.
func (c *Controller) canTransfer(g *group, receiver *store) bool {
	return !g.busy && g.campaignDeadline.IsZero() && c.isLive(g.leader) && catalog.IsVoter(g.config, receiver.record.Id) &&
		health.FindProblem(c.health.computeGroupHealth(g).Problems, receiver.record.Id) == pb.Problem_PROBLEM_NONE
}
