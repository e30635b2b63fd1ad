package control

import (
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/overview"
)

// GetLeader returns the live store that last led the group, or 0.
func (c *Controller) GetLeader(groupID uint64) uint64 {
	if g := c.groups[groupID]; g != nil && c.isLive(g.leader) {
		return g.leader
	}
	return 0
}

// GetStatus returns the nodes, ordered by address, and the health of the groups. It
// omits a lost store once it has been replaced in every group.
func (c *Controller) GetStatus() *api.ClusterStatus {
	status := c.health.buildHealthStatus()
	for _, s := range c.stores {
		if s.record.State != api.NodeState_NODE_STATE_LOST || s.memberCount > 0 {
			status.Nodes = append(status.Nodes, c.buildStoreStatus(s))
		}
	}
	slices.SortFunc(status.Nodes, overview.CompareNodes)
	return status
}

func (t *storeTable) buildStoreStatus(s *store) *api.NodeStatus {
	status := s.status.CloneVT()
	// The last report of a dead store describes replicas that have moved since.
	if status == nil || (!s.live && s.memberCount == 0) {
		status = &api.NodeStatus{}
	}
	status.StoreId, status.Address, status.Zone = s.record.Id, s.record.Address, s.record.Zone
	status.State, status.Live, status.LivenessUnknown = s.record.State, s.live, t.IsLivenessUnknown(s.record.Id)
	status.Host, status.MaintenanceDeadlineUnixMs = s.getHost(), s.record.MaintenanceDeadlineUnixMs
	status.DrainPending = s.isDraining() && !s.isDrainConfirmed
	if !s.live {
		status.ReplicaCount, status.LeaderCount = uint64(s.memberCount), 0
	}
	return status
}

// IsHealthKnown reports whether the reports describe every group whose voters are live, or have had the time to.
func (c *Controller) IsHealthKnown() bool { return c.health.isKnown() }
