package placement

import (
	"context"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/rpc"
)

// GetNodeStatus describes this node.
func (s *Service) GetNodeStatus(context.Context, *api.GetNodeStatusRequest) (*api.NodeStatus, error) {
	return s.getNodeStatus(), nil
}

func (s *Service) getNodeStatus() *api.NodeStatus {
	status := s.node.GetStatus()
	status.Address, status.Zone, status.Host, status.Live = s.config.Address, s.config.Zone, s.config.Host, true
	status.StoreId, status.ClusterId = s.node.StoreID(), s.node.ClusterID()
	return status
}

// GetClusterStatus returns the nodes' latest reports, which are about a second old.
func (s *Service) GetClusterStatus(ctx context.Context, request *api.GetClusterStatusRequest) (*api.ClusterStatus, error) {
	return runOnLeader(ctx, s, request, (*leader).getClusterStatus, api.ClusterClient.GetClusterStatus)
}

func (l *leader) getClusterStatus(ctx context.Context, request *api.GetClusterStatusRequest) (status *api.ClusterStatus, err error) {
	if err := l.waitUntil(ctx, func(c *control.Controller) bool { return c.IsWarm() && c.IsHealthKnown() }); err != nil {
		return nil, err
	}
	if err := l.prepare(ctx); err != nil {
		return nil, err
	}
	s := l.service
	err = l.inspectForClient(ctx, func(c *control.Controller) {
		status = c.GetStatus()
		c.ExplainLiveness(status)
		status.NextGroupId = s.catalog.NextGroupID // The controller's may belong to an uncommitted range.
		if request.GetIncludeGroupIdHistory() {
			status.GroupIdHistory = s.catalog.BuildGroupIDHistory()
		}
		status.DefaultRetention = s.catalog.DefaultRetention.CloneVT()
		status.ClusterVersion = max(s.catalog.ClusterVersion, s.node.GetClusterVersion())
	})
	if err != nil {
		return nil, err
	}
	status.ClusterId, status.MetaLeader = s.node.ClusterID(), s.config.Address
	status.MetaGeneration = l.generation
	for _, node := range status.Nodes {
		if !node.Live {
			node.ClearMeasurements()
		}
	}
	return status, nil
}

// SetNodeState drains, decommissions or reactivates a node, or declares a dead one lost.
func (s *Service) SetNodeState(ctx context.Context, request *api.SetNodeStateRequest) (*api.NodeStatus, error) {
	return runChangeOnLeader(ctx, s, request, (*leader).setNodeState, api.ClusterClient.SetNodeState)
}

func (l *leader) setNodeState(ctx context.Context, request *api.SetNodeStateRequest) (status *api.NodeStatus, err error) {
	if request.State == api.NodeState_NODE_STATE_LOST {
		l.suspectIfUnreachable(ctx, request.Address)
	}
	err = l.update(ctx, func(c *control.Controller) (err error) {
		if request.State == api.NodeState_NODE_STATE_DECOMMISSIONING && !request.RemoveZone {
			if err := c.CheckZoneRemains(request.Address); err != nil {
				return err
			}
		}
		storeID, err := c.FindStoreForState(request.Address, request.State)
		if err != nil {
			return err
		}
		isInEffect := control.HasReachedState(l.service.catalog.Stores[storeID], request.State)
		return l.changeSetting(ctx, settingKey{storeID: storeID}, isInEffect, func() (err error) {
			if request.State == api.NodeState_NODE_STATE_LOST && !isInEffect {
				if status, err = l.findStoreLostSince(rpc.GetCatalogVersion(ctx), request.Address); status != nil || err != nil {
					return err
				}
			}
			status, err = c.SetNodeState(request.Address, request.State)
			return err
		})
	})
	return status, err
}

// findStoreLostSince returns a store at address that was marked as lost after version, or nil. A request
// that began at version meant that store, and not the other one that has its address. It needs the lock.
func (l *leader) findStoreLostSince(version uint64, address string) (lost *api.NodeStatus, _ error) {
	for storeID, record := range l.service.catalog.Stores {
		switch key := (settingKey{storeID: storeID}); {
		case record.Address != address:
		case l.pendingRounds[key] > l.committedRound:
			return nil, errChangePending
		case record.State == api.NodeState_NODE_STATE_LOST && version != 0 && l.service.changes.versions[key.computeHash()] > version:
			lost = &api.NodeStatus{StoreId: storeID, Address: address, Zone: record.Zone, State: record.State}
		}
	}
	return lost, nil
}

// SetDefaultRetention sets the retention of the groups that have none of their
// own, and waits until every live node applies it.
func (s *Service) SetDefaultRetention(ctx context.Context, retention *api.Retention) (*api.Retention, error) {
	if retention.UseClusterDefault {
		return nil, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "the default retention cannot set use_cluster_default")
	}
	if err := retention.Validate(); err != nil {
		return nil, err
	}
	return runChangeOnLeader(ctx, s, retention, (*leader).setDefaultRetention, api.ClusterClient.SetDefaultRetention)
}

func (l *leader) setDefaultRetention(ctx context.Context, retention *api.Retention) (*api.Retention, error) {
	err := l.update(ctx, func(c *control.Controller) error {
		return l.changeSetting(ctx, settingKey{}, retention.EqualVT(l.service.catalog.DefaultRetention), func() error {
			c.SetDefaultRetention(pb.CopyRetention(retention))
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	return retention, l.waitUntilSettingsApply(ctx)
}
