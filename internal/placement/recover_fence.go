package placement

import (
	"context"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/wakeup"
)

// No timeout ends a fence. A store removes it only when a current meta leader has answered that the
// attempt can no longer replace the group. A restart removes it too, which the attempt checks before it commits.

const (
	fencePollInterval      = 500 * time.Millisecond
	generationPollInterval = 5 * time.Second
)

// fenceStores fences the former group on the stores of addresses. It returns their
// replicas, and whether each store has kept its fence since an earlier call.
func (s *Service) fenceStores(ctx context.Context, recovery *metapb.Recovery, addresses map[uint64]string) (replicas map[uint64]*pb.ReplicaSummary, wereFenced bool, _ error) {
	responses, failures := callStores(s, addresses, func(peer metapb.PeerClient, recipient *metapb.Recipient) (*metapb.FenceReplicaResponse, error) {
		return peer.FenceReplica(ctx, &metapb.FenceReplicaRequest{Recipient: recipient, Recovery: recovery})
	})
	for storeID, err := range failures {
		return nil, false, describeSourceError(addresses[storeID], err)
	}
	replicas, wereFenced = map[uint64]*pb.ReplicaSummary{}, true
	for storeID, response := range responses {
		if wereFenced = wereFenced && response.WasFenced; response.Replica != nil {
			replicas[storeID] = response.Replica
		}
	}
	return replicas, wereFenced, nil
}

func (p *peerServer) FenceReplica(_ context.Context, request *metapb.FenceReplicaRequest) (*metapb.FenceReplicaResponse, error) {
	if err := p.checkRecipient(request.Recipient); err != nil {
		return nil, err
	}
	// The caller's cancellation must not leave a fence that nothing removes.
	s, recovery := p.service, request.Recovery
	replica, wasFenced, err := s.node.FenceGroup(s.ctx, recovery.GetFormerGroupId(), recovery.GetGroupId())
	if err != nil {
		return nil, api.AsError(err)
	}
	if !wasFenced {
		s.logger.Info("fenced a group for its recovery", "group_id", recovery.GetFormerGroupId(), "new_group_id", recovery.GetGroupId())
		go s.unfenceAfterFailure(recovery)
	}
	return &metapb.FenceReplicaResponse{Replica: replica, WasFenced: wasFenced}, nil
}

// unfenceAfterFailure removes the fence once the attempt has ended, and the catalog does not count the former group as deleted.
func (s *Service) unfenceAfterFailure(recovery *metapb.Recovery) {
	for wakeup.Sleep(s.ctx, fencePollInterval) {
		generation := s.getGeneration()
		var state *metapb.RecoveryState
		err := s.callLeader(s.ctx, func(ctx context.Context, channel pooledChannel) (err error) {
			ctx, cancel := context.WithTimeout(ctx, metaTimeout)
			defer cancel()
			state, err = metapb.NewPeerClient(channel).GetRecoveryState(ctx, recovery)
			return err
		})
		if err != nil || state.IsRunning {
			continue
		}
		if state.IsFormerGroupDeleted {
			if !s.waitUntilAdoptable(recovery.GetFormerGroupId(), generation) {
				return
			}
		} else if s.node.UnfenceGroup(s.ctx, recovery.GetFormerGroupId(), recovery.GetGroupId()) == nil {
			return
		}
	}
}

// waitUntilAdoptable waits for a catalog after generation, which may list a group again that generation has deleted.
// It returns false once a tombstone excludes the group from this store. A store that was no member gets none.
func (s *Service) waitUntilAdoptable(groupID, generation uint64) bool {
	for s.getGeneration() == generation {
		if tombstone, _ := s.node.GetTombstone(s.ctx, groupID); tombstone >= pb.ReplacedTombstone || !wakeup.Sleep(s.ctx, generationPollInterval) {
			return false
		}
	}
	return true
}

func (p *peerServer) GetRecoveryState(ctx context.Context, recovery *metapb.Recovery) (*metapb.RecoveryState, error) {
	if err := p.checkCluster(recovery.ClusterId); err != nil {
		return nil, err
	}
	l := p.service.getLeader()
	if l == nil {
		return nil, p.service.refuseAsFollower()
	}
	state := &metapb.RecoveryState{}
	return state, l.update(ctx, func(c *control.Controller) error {
		state.IsRunning, state.IsFormerGroupDeleted = c.IsRecoveryRunning(recovery.GroupId), c.IsDeleted(recovery.FormerGroupId)
		return nil
	})
}
