package control

import (
	"cmp"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

// GetAddress returns the address of a store, or "".
func (c *Controller) GetAddress(storeID uint64) string {
	if s := c.stores[storeID]; s != nil {
		return s.record.Address
	}
	return ""
}

// GetConfig returns the newest known configuration of a group, or nil.
func (c *Controller) GetConfig(groupID uint64) *pb.Descriptor {
	if g := c.groups[groupID]; g != nil {
		return g.config
	}
	return nil
}

// GetLeader returns the live store that last led the group, or 0.
func (c *Controller) GetLeader(groupID uint64) uint64 {
	if g := c.groups[groupID]; g != nil && c.isLive(g.leader) {
		return g.leader
	}
	return 0
}

// ListConfigs returns the newest known configuration of every group, the meta group included.
func (c *Controller) ListConfigs() map[uint64]*pb.Descriptor {
	configs := make(map[uint64]*pb.Descriptor, len(c.groups))
	for groupID, g := range c.groups {
		configs[groupID] = g.config
	}
	return configs
}

// GetStatus returns the nodes, ordered by address, and the health of the groups. It
// omits a lost store once it has been replaced in every group.
func (c *Controller) GetStatus() *api.ClusterStatus {
	status := c.buildHealthStatus()
	for _, s := range c.stores {
		if s.record.State != api.NodeState_NODE_STATE_LOST || s.memberCount > 0 {
			status.Nodes = append(status.Nodes, c.buildStoreStatus(s))
		}
	}
	slices.SortFunc(status.Nodes, func(a, b *api.NodeStatus) int {
		return cmp.Or(cmp.Compare(a.Address, b.Address), cmp.Compare(a.State, b.State))
	})
	return status
}

func (c *Controller) buildStoreStatus(s *store) *api.NodeStatus {
	status := s.status.CloneVT()
	// The last report of a dead store describes replicas that have moved since.
	if status == nil || (!s.live && s.memberCount == 0) {
		status = &api.NodeStatus{}
	}
	status.StoreId, status.Address, status.Zone = s.record.Id, s.record.Address, s.record.Zone
	status.State, status.Live, status.LivenessUnknown = s.record.State, s.live, c.IsLivenessUnknown(s.record.Id)
	status.DrainPending = status.State == api.NodeState_NODE_STATE_DRAINING && !s.isDrainConfirmed
	if !s.live {
		status.ReplicaCount, status.LeaderCount = uint64(s.memberCount), 0
	}
	return status
}
