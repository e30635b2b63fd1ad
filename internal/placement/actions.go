package placement

import (
	"context"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/parallel"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	actionTimeout = 3 * time.Second
	// transferRetryDuration covers the ticks in which a new leader of a busy group first measures its followers.
	transferRetryDuration = 500 * time.Millisecond
	maxLeaderPollDelay    = 32 * time.Millisecond
	// actionConcurrency is high so that many groups share each WAL sync.
	actionConcurrency = 512
)

// sendActions runs a batch on its store and returns one result for each action.
func (s *Service) sendActions(ctx context.Context, batch *control.Batch) []*metapb.ActionResult {
	return s.sendActionsVia(ctx, batch, batch.Address)
}

// sendActionsVia is sendActions through the node at address, which relays the batch unless it is the recipient.
func (s *Service) sendActionsVia(ctx context.Context, batch *control.Batch, address string) []*metapb.ActionResult {
	request := &metapb.RunActionsRequest{Recipient: s.buildRecipient(batch.StoreID), Actions: batch.Actions, Addresses: batch.Addresses}
	if address != batch.Address {
		request.RecipientAddress = batch.Address
	}
	response, err := s.connections.getPeer(address).RunActions(ctx, request)
	if err == nil && len(response.Results) != len(batch.Actions) {
		err = api.Unknownf(api.Code_CODE_INTERNAL, "node %s returned %d results for %d actions", batch.Address, len(response.Results), len(batch.Actions))
	}
	if err != nil {
		return repeatResult(err, len(batch.Actions))
	}
	return response.Results
}

func repeatResult(err error, count int) []*metapb.ActionResult {
	return slices.Repeat([]*metapb.ActionResult{{Error: api.AsError(err)}}, count)
}

// runActions runs actions of one kind on this node.
func (s *Service) runActions(ctx context.Context, actions []*metapb.Action) []*metapb.ActionResult {
	if len(actions) == 0 {
		return nil
	}
	switch actions[0].Kind {
	case metapb.Action_KIND_CREATE:
		return s.runCreations(ctx, actions)
	case metapb.Action_KIND_CAMPAIGN:
		return s.runCampaigns(ctx, actions)
	default:
		return parallel.Map(actions, actionConcurrency, func(action *metapb.Action) *metapb.ActionResult { return s.runAction(ctx, action) })
	}
}

func (s *Service) runCreations(ctx context.Context, actions []*metapb.Action) []*metapb.ActionResult {
	configs := make([]*pb.Descriptor, len(actions))
	for i, action := range actions {
		configs[i] = action.Config
	}
	if err := s.node.CreateReplicas(ctx, configs); err != nil {
		return repeatResult(err, len(actions))
	}
	return parallel.Map(configs, actionConcurrency, func(config *pb.Descriptor) *metapb.ActionResult {
		tombstone, err := s.node.GetTombstone(ctx, config.GroupId)
		member := config.FindStore(s.node.StoreID())
		return &metapb.ActionResult{IsRemoved: member != nil && member.ReplicaId <= tombstone, Error: api.AsError(err)}
	})
}

// runCampaigns waits for the elections, so that a new group takes writes as
// soon as its creator learns of it.
func (s *Service) runCampaigns(ctx context.Context, actions []*metapb.Action) []*metapb.ActionResult {
	groupIDs := make([]uint64, len(actions))
	for i, action := range actions {
		groupIDs[i] = action.GroupId
	}
	s.node.Campaign(groupIDs)
	ctx, cancel := context.WithTimeout(ctx, actionTimeout)
	defer cancel()
	results := make([]*metapb.ActionResult, len(actions))
	for i, groupID := range groupIDs {
		replica, err := s.waitForLeader(ctx, groupID, 0)
		results[i] = &metapb.ActionResult{Replica: replica, Error: api.AsError(err)}
	}
	return results
}

// waitForLeader waits until the local replica knows a leader other than formerID.
func (s *Service) waitForLeader(ctx context.Context, groupID, formerID uint64) (*pb.ReplicaSummary, error) {
	for delay := time.Millisecond; ; delay = min(2*delay, maxLeaderPollDelay) {
		replica, err := s.node.GetReplica(ctx, groupID)
		if err != nil || (replica.LeaderStoreId != 0 && replica.LeaderStoreId != formerID) {
			return replica, err
		}
		if !wakeup.Sleep(ctx, delay) {
			return nil, ctx.Err()
		}
	}
}

// startTransfer retries while the receiver does not count as caught up.
func (s *Service) startTransfer(ctx context.Context, action *metapb.Action) error {
	for deadline := time.Now().Add(transferRetryDuration); ; {
		err := s.node.TransferLeader(ctx, action.GroupId, action.StoreId)
		if api.GetCode(err) != api.Code_CODE_CONFLICT || time.Now().After(deadline) || !wakeup.Sleep(ctx, transferRetryDuration/5) {
			return err
		}
	}
}

func (s *Service) runAction(ctx context.Context, action *metapb.Action) *metapb.ActionResult {
	actionCtx, cancel := context.WithTimeout(ctx, actionTimeout)
	defer cancel()
	var config *pb.Descriptor
	var err error
	switch action.Kind {
	case metapb.Action_KIND_REMOVE:
		if action.KeepsLog {
			return s.retireReplica(actionCtx, action.GroupId)
		}
		return &metapb.ActionResult{Error: api.AsError(s.node.RemoveReplica(actionCtx, action.GroupId, action.ReplicaId))}
	case metapb.Action_KIND_CHANGE_MEMBERSHIP:
		config, err = s.node.ChangeMembership(actionCtx, action.GroupId, action.Change)
	case metapb.Action_KIND_TRANSFER_LEADER:
		if err = s.startTransfer(actionCtx, action); err == nil {
			_, err = s.waitForLeader(actionCtx, action.GroupId, s.node.StoreID())
		}
	case metapb.Action_KIND_MARK_DELETED:
		err = s.node.MarkDeleted(actionCtx, action.GroupId, action.Force, action.CatalogVersion)
	case metapb.Action_KIND_SUPERSEDE_DELETIONS:
		err = s.node.SupersedeDeletions(actionCtx, action.GroupId, action.CatalogVersion)
	case metapb.Action_KIND_DESCRIBE:
	default:
		err = api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "unexpected action kind %s", action.Kind)
	}
	// The summary corrects the controller's idea of the leader and the
	// configuration. Without it the controller learns them from the reports.
	replica, _ := s.node.GetReplica(ctx, action.GroupId)
	if replica != nil && config.GetIndex() > replica.Group.GetIndex() {
		replica.Group = config
	}
	return &metapb.ActionResult{Replica: replica, Error: api.AsError(err)}
}

// retireReplica returns the replica's final summary, or none if the store has no replica.
func (s *Service) retireReplica(ctx context.Context, groupID uint64) *metapb.ActionResult {
	if err := s.node.RetireReplica(ctx, groupID); err != nil {
		return &metapb.ActionResult{Error: api.AsError(err)}
	}
	replica, err := s.node.GetReplica(ctx, groupID)
	if api.GetCode(err) == api.Code_CODE_REPLICA_NOT_FOUND {
		return &metapb.ActionResult{}
	}
	return &metapb.ActionResult{Replica: replica, Error: api.AsError(err)}
}
