package control

import (
	"math"
	"slices"
	"strings"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// clusterVersions holds the two cluster versions that package pb describes.
type clusterVersions struct {
	requiredVersion, activeVersion uint32
}

// CheckVersion refuses the report of a binary that the cluster has left behind.
func (v *clusterVersions) CheckVersion(status *api.NodeStatus) error {
	if err := pb.CheckPeerRelease(status.GetAddress(), status.GetSupportedVersion()); err != nil {
		return err
	}
	if supported := status.GetSupportedVersion(); supported < v.requiredVersion {
		return api.Refusedf(api.Code_CODE_UPGRADE_REQUIRED,
			"the cluster requires version %d, and the binary of node %.200q supports up to version %d: upgrade it", v.requiredVersion, status.Address, supported)
	}
	return nil
}

// advanceVersion takes the two steps that package pb describes. A store that is
// down delays both until it returns, or is lost or decommissioned. The versions
// that a store reports were once committed, so they survive a recovery of the meta group.
func (v *clusterVersions) advanceVersion(stores map[uint64]*store, mutation *metapb.Mutation) {
	required, active := v.requiredVersion, v.activeVersion
	var minSupported, minRequired uint32 = pb.MaxClusterVersion, math.MaxUint32
	for _, s := range stores {
		required, active = max(required, s.status.GetRequiredVersion()), max(active, s.status.GetClusterVersion())
		if s.limitsVersion() {
			minSupported, minRequired = min(minSupported, s.status.GetSupportedVersion()), min(minRequired, s.status.GetRequiredVersion())
		}
	}
	required = max(required, minSupported)
	active = max(active, min(minRequired, required))
	if required > v.requiredVersion || active > v.activeVersion {
		v.requiredVersion, v.activeVersion = required, active
		mutation.RequiredVersion, mutation.ClusterVersion = required, active
	}
}

// limitsVersion reports whether the cluster version rises only with that of s.
func (s *store) limitsVersion() bool {
	return s.record.State != api.NodeState_NODE_STATE_LOST && s.record.State != api.NodeState_NODE_STATE_DECOMMISSIONED
}

// CheckRecoveryVersion fails below cluster version 4, where the catalog cannot record what a recovery has kept, so that
// returning stores would destroy the other records (I13). The error is retriable unless an operator has to act.
func (c *Controller) CheckRecoveryVersion() error {
	if c.activeVersion >= pb.ClusterVersion4 {
		return nil
	} else if err := c.checkAllLivenessKnown(); err != nil {
		return err
	}
	code := api.Code_CODE_UNAVAILABLE
	var steps []string
	for _, s := range c.stores {
		switch address := s.record.Address; {
		case !s.limitsVersion() || address == "" || s.status.GetRequiredVersion() >= pb.ClusterVersion4:
		case !s.live:
			code, steps = api.Code_CODE_UPGRADE_REQUIRED, append(steps, "; start node "+address+" with this release, or run 'sidelog node mark-lost "+address+"'")
		case s.status.GetSupportedVersion() < pb.ClusterVersion4:
			code, steps = api.Code_CODE_UPGRADE_REQUIRED, append(steps, "; upgrade node "+address)
		case c.requiredVersion >= pb.ClusterVersion4:
			steps = append(steps, "; node "+address+" has yet to store the new version")
		}
	}
	slices.Sort(steps)
	return api.Refusedf(code, "a recovery needs cluster version %d, and the cluster is at version %d%s", pb.ClusterVersion4, c.activeVersion, strings.Join(steps, ""))
}
