package placement

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/parallel"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// preflightTimeout exceeds probeTimeout, because a migration cannot be undone.
const preflightTimeout = 5 * time.Second

// checkPeerVersion refuses a node that runs below pb.MinClusterVersion. A meta leader of such a
// cluster would take this store's version for the cluster's, and then refuse its own nodes.
func checkPeerVersion(peer *metapb.Identity) error {
	version := peer.SupportedVersion
	if peer.ClusterId != 0 {
		version = peer.ClusterVersion
	}
	if version >= pb.MinClusterVersion {
		return nil
	}
	return api.Refusedf(api.Code_CODE_UPGRADE_REQUIRED, "node %.200q runs at cluster version %d, and this release needs version %d: "+
		"either upgrade node by node to release a8ff57eb until 'sidelog status' shows cluster version %[3]d, or stop every node cleanly before you start this release",
		peer.Address, max(version, 1), pb.MinClusterVersion)
}

// CheckPeerVersions fails if a node of the cluster clusterID answers at one of addresses, and runs below pb.MinClusterVersion.
func CheckPeerVersions(clusterID uint64, addresses []string, dialOptions []grpc.DialOption) error {
	connections := newConnectionPool(dialOptions)
	defer connections.close()
	ctx, cancel := context.WithTimeout(context.Background(), preflightTimeout)
	defer cancel()
	return parallel.ForEachContext(ctx, slices.Compact(slices.Sorted(slices.Values(addresses))), parallel.NoLimit, func(ctx context.Context, address string) error {
		if identity, err := connections.getPeer(address).Probe(ctx, &metapb.ProbeRequest{}); err == nil && identity.ClusterId == clusterID {
			return checkPeerVersion(identity)
		}
		return nil
	})
}
