package placement

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// RecoverGroup replaces a group that has no reachable majority in three steps:
// reserve a new ID, copy the best replica to that ID on its own store, and move
// the name. Only the last step changes the former group. The new group is
// readable at once, and writable when the controller has given it three voters.
func (s *Service) RecoverGroup(ctx context.Context, request *api.RecoverGroupRequest) (*api.RecoverGroupResponse, error) {
	if err := api.ValidateName("group", request.Group); err != nil {
		return nil, err
	}
	return runOnLeader(ctx, s, request, (*leader).recoverGroup, api.ClusterClient.RecoverGroup)
}

func (l *leader) recoverGroup(ctx context.Context, request *api.RecoverGroupRequest) (*api.RecoverGroupResponse, error) {
	if err := l.prepare(ctx); err != nil {
		return nil, err
	}
	var former *pb.Descriptor
	addresses := map[uint64]string{}
	l.inspect(func(c *control.Controller) {
		record := l.service.catalog.FindGroup(request.Group)
		former = c.GetConfig(record.GetConfig().GetGroupId())
		for _, storeID := range slices.Concat(catalog.ListVoters(former), record.GetTargetStoreIds()) {
			addresses[storeID] = c.GetAddress(storeID)
		}
	})
	if former == nil {
		return nil, control.NewGroupNotFoundError(request.Group)
	}
	if request.GroupId != 0 && request.GroupId != former.GroupId {
		return nil, api.Refusedf(api.Code_CODE_CONFLICT, "group %q has been replaced: it has ID %d, not %d", former.Name, former.GroupId, request.GroupId)
	}
	inventory := l.service.takeInventory(ctx, addresses, former.Name)
	replicas := inventory.replicas[former.GroupId]
	storeID, err := chooseSurvivor(former, replicas)
	if err != nil {
		return nil, err
	}
	kept := replicas[storeID]
	response := &api.RecoverGroupResponse{Group: former.Name, FormerGroupId: former.GroupId, Source: addresses[storeID]}
	if request.AcceptDataLoss {
		l.inspect(func(c *control.Controller) { c.SuspectStores(slices.Collect(maps.Keys(inventory.failures))) })
		clone := &pb.CloneRequest{SourceGroupId: former.GroupId, BeforeOffset: request.BeforeOffset}
		if kept, err = l.replaceGroup(ctx, clone, storeID, response.Source); err != nil {
			return nil, err
		}
		response.GroupId = kept.Group.GroupId
	}
	response.FirstOffset, response.NextOffset = kept.FirstOffset, kept.LastNextOffset
	if request.BeforeOffset != nil {
		response.NextOffset = max(kept.FirstOffset, min(kept.LastNextOffset, *request.BeforeOffset))
	}
	response.CommittedOffset = min(kept.NextOffset, response.NextOffset)
	return response, nil
}

// checkMajorityLost takes a group's reachable replicas by store.
func checkMajorityLost(name string, replicas map[uint64]*pb.ReplicaSummary) error {
	config := control.FindNewestReplica(replicas).GetGroup()
	voters := catalog.ListVoters(config)
	reachable := slices.DeleteFunc(slices.Clone(voters), func(storeID uint64) bool { return replicas[storeID] == nil })
	if len(reachable) >= config.GetQuorum() {
		return api.Refusedf(api.Code_CODE_CONFLICT, "group %q needs no recovery: %d of its %d voters are reachable", name, len(reachable), len(voters))
	}
	return nil
}

// chooseSurvivor returns the store whose replica would win a Raft election among replicas.
func chooseSurvivor(former *pb.Descriptor, replicas map[uint64]*pb.ReplicaSummary) (uint64, error) {
	if len(replicas) == 0 {
		return 0, api.Refusedf(api.Code_CODE_NOT_FOUND,
			"group %q has no reachable replica: start one of its nodes, or mark them as lost, delete the group with force and restore a backup", former.Name)
	}
	storeID := slices.MaxFunc(slices.Sorted(maps.Keys(replicas)), func(a, b uint64) int {
		x, y := replicas[a], replicas[b]
		return cmp.Or(cmp.Compare(x.LastTerm, y.LastTerm), cmp.Compare(x.LastIndex, y.LastIndex), cmp.Compare(x.AppliedIndex, y.AppliedIndex))
	})
	return storeID, checkMajorityLost(former.Name, replicas)
}

// replaceGroup returns the new group's replica as it was before it applied the source's uncommitted entries.
func (l *leader) replaceGroup(ctx context.Context, clone *pb.CloneRequest, storeID uint64, address string) (*pb.ReplicaSummary, error) {
	peer, err := l.service.connections.getPeer(address)
	if err != nil {
		return nil, err
	}
	// Replacement nodes may still be starting. If they stay absent, BeginRecovery says so.
	waitCtx, cancel := context.WithTimeout(ctx, actionTimeout)
	defer cancel()
	_ = l.waitUntil(waitCtx, func(c *control.Controller) bool { return c.HasRecoveryTarget(clone.SourceGroupId, storeID) })
	err = l.update(ctx, func(c *control.Controller) (err error) {
		clone.Group, err = c.BeginRecovery(clone.SourceGroupId, storeID)
		return err
	})
	if clone.Group != nil {
		defer l.inspect(func(c *control.Controller) { c.EndRecovery(clone.Group) })
	}
	if err != nil {
		return nil, err
	}
	replica, err := peer.CloneReplica(ctx, &metapb.CloneReplicaRequest{Recipient: l.service.buildRecipient(storeID), Clone: clone})
	if err != nil {
		return nil, err
	}
	if err := l.update(ctx, func(c *control.Controller) error { return c.FinishRecovery(clone.SourceGroupId, clone.Group) }); err != nil {
		return nil, err
	}
	l.service.logger.Warn("recovered a group; acknowledged records may be lost", "group", clone.Group.Name, "former_group_id", clone.SourceGroupId,
		"group_id", clone.Group.GroupId, "source", address, "first_offset", replica.FirstOffset, "next_offset", replica.LastNextOffset)
	return replica, nil
}

func (p *peerServer) CloneReplica(ctx context.Context, request *metapb.CloneReplicaRequest) (*pb.ReplicaSummary, error) {
	if err := p.checkRecipient(request.Recipient); err != nil {
		return nil, err
	}
	replica, err := p.service.node.CloneReplica(ctx, cmp.Or(request.Clone, &pb.CloneRequest{}))
	if err != nil {
		return nil, api.AsError(err)
	}
	return replica, nil
}
