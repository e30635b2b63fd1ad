package node

import (
	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/identity"
)

// GetClusterVersion returns the active cluster version, as far as this node knows it. It never falls.
func (n *Node) GetClusterVersion() uint32 {
	return max(n.directory.GetRecord().ClusterVersion, pb.ClusterVersion1)
}

// GetRequiredVersion returns the cluster version that a binary needs to open this store or to be its peer.
func (n *Node) GetRequiredVersion() uint32 { return n.directory.GetRecord().FormatVersion }

// RequireClusterVersion refuses a request for feature until version is active.
func (n *Node) RequireClusterVersion(version uint32, feature string) error {
	if active := n.GetClusterVersion(); active < version {
		return api.Refusedf(api.Code_CODE_UPGRADE_REQUIRED,
			"%s needs cluster version %d, and node %s is at version %d: upgrade every node, or mark the dead ones as lost", feature, version, n.config.Address, active)
	}
	return nil
}

// RaiseClusterVersion durably raises the required and the active version. It ignores lower values.
func (n *Node) RaiseClusterVersion(required, active uint32) error {
	required = max(required, active)
	if required > pb.MaxClusterVersion {
		return api.Refusedf(api.Code_CODE_UPGRADE_REQUIRED,
			"the cluster requires version %d, and the binary of node %s supports up to version %d", required, n.config.Address, pb.MaxClusterVersion)
	}
	if required <= n.GetRequiredVersion() && active <= n.GetClusterVersion() {
		return nil
	}
	err := n.directory.UpdateRecord(func(i *identity.Record) {
		i.FormatVersion, i.ClusterVersion = max(i.FormatVersion, required), max(i.ClusterVersion, active)
	})
	if err == nil {
		n.config.Logger.Info("cluster version raised", "required", n.GetRequiredVersion(), "active", n.GetClusterVersion())
	}
	return err
}
