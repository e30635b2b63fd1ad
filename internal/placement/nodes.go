package placement

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/control"
)

// GetNodeStatus describes this node.
func (s *Service) GetNodeStatus(context.Context, *api.GetNodeStatusRequest) (*api.NodeStatus, error) {
	return s.getNodeStatus(), nil
}

func (s *Service) getNodeStatus() *api.NodeStatus {
	status := s.node.GetStatus()
	status.Address, status.Zone, status.Live = s.config.Address, s.config.Zone, true
	status.StoreId, status.ClusterId = s.node.StoreID(), s.node.ClusterID()
	return status
}

// GetClusterStatus returns the nodes' latest reports, which are about a second old.
func (s *Service) GetClusterStatus(ctx context.Context, request *api.GetClusterStatusRequest) (*api.ClusterStatus, error) {
	return runOnLeader(ctx, s, request, (*leader).getClusterStatus, api.ClusterClient.GetClusterStatus)
}

func (l *leader) getClusterStatus(ctx context.Context, _ *api.GetClusterStatusRequest) (status *api.ClusterStatus, err error) {
	if err := l.prepare(ctx); err != nil {
		return nil, err
	}
	s := l.service
	l.inspect(func(c *control.Controller) {
		status = c.GetStatus()
		status.DefaultRetention = s.catalog.DefaultRetention.CloneVT()
		status.ClusterVersion = max(s.catalog.ClusterVersion, s.node.GetClusterVersion())
	})
	status.ClusterId, status.MetaLeader = s.node.ClusterID(), s.config.Address
	return status, nil
}

// SetNodeState drains, decommissions or reactivates a node, or declares a dead one lost.
func (s *Service) SetNodeState(ctx context.Context, request *api.SetNodeStateRequest) (*api.NodeStatus, error) {
	return runOnLeader(ctx, s, request, (*leader).setNodeState, api.ClusterClient.SetNodeState)
}

func (l *leader) setNodeState(ctx context.Context, request *api.SetNodeStateRequest) (status *api.NodeStatus, err error) {
	err = l.update(ctx, func(c *control.Controller) (err error) {
		status, err = c.SetNodeState(request.Address, request.State)
		return err
	})
	return status, err
}

// SetDefaultRetention sets the retention of the groups that have none of their
// own. Each node receives it with the response to its next report.
func (s *Service) SetDefaultRetention(ctx context.Context, retention *api.Retention) (*api.Retention, error) {
	if retention.UseClusterDefault {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "the default retention cannot set use_cluster_default")
	}
	if retention.DropOldest && retention.MaxBytes == 0 {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "drop_oldest needs a nonzero max_bytes")
	}
	return runOnLeader(ctx, s, retention, (*leader).setDefaultRetention, api.ClusterClient.SetDefaultRetention)
}

func (l *leader) setDefaultRetention(ctx context.Context, retention *api.Retention) (*api.Retention, error) {
	return retention, l.update(ctx, func(c *control.Controller) error {
		c.SetDefaultRetention(retention.CloneVT())
		return nil
	})
}

// CheckSafeToStop reports whether every group keeps a majority of live,
// caught-up voters without the node.
func (s *Service) CheckSafeToStop(ctx context.Context, request *api.CheckSafeToStopRequest) (*api.CheckSafeToStopResponse, error) {
	return runOnLeader(ctx, s, request, (*leader).checkSafeToStop, api.ClusterClient.CheckSafeToStop)
}

// checkSafeToStop asks the node's peers directly, because reports may be older
// than the previous step of a rolling restart.
func (l *leader) checkSafeToStop(ctx context.Context, request *api.CheckSafeToStopRequest) (*api.CheckSafeToStopResponse, error) {
	err := l.prepare(ctx)
	if err != nil {
		return nil, err
	}
	var stoppedID uint64
	var configs map[uint64]*pb.Descriptor
	addresses := map[uint64]string{}
	l.inspect(func(c *control.Controller) {
		stoppedID, err = c.FindStore(request.Address)
		configs = c.ListConfigs()
		maps.DeleteFunc(configs, func(_ uint64, config *pb.Descriptor) bool { return catalog.FindMember(config, stoppedID) == nil })
		for _, config := range configs {
			for _, member := range config.Members {
				addresses[member.StoreId] = c.GetAddress(member.StoreId)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	inventory := l.service.takeInventory(ctx, addresses, "")
	var reasons []string
	for _, groupID := range slices.Sorted(maps.Keys(configs)) {
		if reason := explainUnsafeStop(inventory.replicas[groupID], stoppedID); reason != "" {
			reasons = append(reasons, fmt.Sprintf("group %q %s", configs[groupID].Name, reason))
		}
	}
	if len(reasons) > 0 {
		return &api.CheckSafeToStopResponse{Reason: fmt.Sprintf("%d groups depend on this node; %s", len(reasons), reasons[0])}, nil
	}
	return &api.CheckSafeToStopResponse{Safe: true}, nil
}

// explainUnsafeStop takes one group's reachable replicas by store, and returns
// "" if the group can do without stoppedID.
func explainUnsafeStop(replicas map[uint64]*pb.ReplicaSummary, stoppedID uint64) string {
	var leaderReplica *pb.ReplicaSummary
	for storeID, replica := range replicas {
		if replica.LeaderStoreId == storeID && replica.Term >= leaderReplica.GetTerm() {
			leaderReplica = replica
		}
	}
	if leaderReplica == nil {
		return "has no leader"
	}
	voters := catalog.ListVoters(leaderReplica.Group)
	healthyCount := 0
	for _, storeID := range voters {
		if storeID != stoppedID && replicas[storeID] != nil && !slices.Contains(leaderReplica.LaggingStoreIds, storeID) {
			healthyCount++
		}
	}
	if healthyCount <= len(voters)/2 {
		return fmt.Sprintf("would have %d of %d voters live and caught up", healthyCount, len(voters))
	}
	return ""
}
