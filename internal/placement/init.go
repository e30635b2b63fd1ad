package placement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	founderCount = 3
	// initRetryTimeout is how long Init waits for nodes that are still starting,
	// or that a concurrent Init has reserved.
	initRetryTimeout   = 5 * time.Second
	reservationTimeout = 3 * time.Second
	initTimeout        = 30 * time.Second
)

// Init founds the cluster unless this node or a join address has one.
//
// It reserves a majority of the join list, so that a concurrent Init waits, and
// then creates the meta replica on this node. That single durable write founds
// the cluster: from then on this node answers probes with the founding
// configuration, and the other founders adopt it, pushed by Init or pulled by
// their own attempts to join.
func (s *Service) Init(ctx context.Context, _ *api.InitRequest) (*api.InitResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, initTimeout)
	defer cancel()
	created, err := s.ensureCluster(ctx)
	if err != nil {
		return nil, api.AsError(err)
	}
	storeIDs := s.inviteJoinNodes(ctx)
	if created {
		s.node.Campaign([]uint64{catalog.MetaGroupID})
	}
	if err := s.waitUntilLive(ctx, storeIDs); err != nil {
		return nil, api.Unknownf(api.Code_CODE_UNAVAILABLE, "cluster %016x exists but is not ready: %v", s.node.ClusterID(), err)
	}
	return &api.InitResponse{ClusterId: s.node.ClusterID(), Created: created}, nil
}

func (s *Service) ensureCluster(ctx context.Context) (created bool, err error) {
	s.membership.initMu.Lock()
	defer s.membership.initMu.Unlock()
	deadline := time.Now().Add(initRetryTimeout)
	for s.node.ClusterID() == 0 {
		created, err = s.tryInit(ctx)
		if api.GetCode(err) != api.Code_CODE_UNAVAILABLE || time.Now().After(deadline) || !wakeup.Sleep(ctx, 100*time.Millisecond) {
			return created, err
		}
	}
	return false, nil
}

func (s *Service) tryInit(ctx context.Context) (created bool, err error) {
	if joinCount := len(s.listJoinAddresses()); joinCount+1 < founderCount {
		if err := s.tryJoin(ctx); err != nil || s.node.ClusterID() != 0 {
			return false, err
		}
		return false, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT,
			"init needs %d nodes, but --join of node %s names only %d besides itself", founderCount, s.config.Address, joinCount)
	}
	others, failures := s.probeAll(ctx, s.listJoinAddresses())
	if member, err := findCluster(others); err != nil {
		return false, err
	} else if member != nil {
		return false, s.adoptCluster(ctx, member)
	}
	nodes := append([]*metapb.Identity{s.getIdentity(ctx)}, others...)
	if requiredCount := max(founderCount, (len(nodes)+len(failures))/2+1); len(nodes) < requiredCount {
		return false, api.Refusedf(api.Code_CODE_UNAVAILABLE, "init needs %d reachable nodes from --join, but found %d: %v",
			requiredCount, len(nodes), cmp.Or(errors.Join(failures[:min(len(failures), 5)]...), errors.New("the other addresses name the same nodes")))
	}
	if err := s.reserveNodes(ctx, nodes); err != nil {
		return false, err
	}
	return true, s.adoptCluster(ctx, buildFoundingIdentity(nodes))
}

// reserveNodes reserves in the order of store IDs, so that one of two
// concurrent calls gets every node and the other none.
func (s *Service) reserveNodes(ctx context.Context, nodes []*metapb.Identity) error {
	byStoreID := func(a, b *metapb.Identity) int { return cmp.Compare(a.StoreId, b.StoreId) }
	for _, node := range slices.SortedFunc(slices.Values(nodes), byStoreID) {
		identity, err := s.probe(ctx, node.Address, &metapb.ProbeRequest{ReserveForStoreId: s.node.StoreID()})
		if err != nil {
			return api.Refusedf(api.Code_CODE_UNAVAILABLE, "cannot reach the advertised address %s: %v", node.Address, api.AsError(err))
		}
		if !identity.Reserved || identity.StoreId != node.StoreId {
			return api.Refusedf(api.Code_CODE_UNAVAILABLE, "node %s is taking part in another init or meta recovery", node.Address)
		}
	}
	return nil
}

// reserve grants this node to the Init or RecoverMeta on coordinatorID for
// reservationTimeout. clusterID is the coordinator's, which is 0 during Init.
func (s *Service) reserve(coordinatorID, clusterID uint64) bool {
	m := &s.membership
	m.mu.Lock()
	defer m.mu.Unlock()
	if s.node.ClusterID() != clusterID || (m.reservedFor != coordinatorID && time.Now().Before(m.reservationEnd)) {
		return false
	}
	m.reservedFor, m.reservationEnd = coordinatorID, time.Now().Add(reservationTimeout)
	return true
}

// buildFoundingIdentity chooses nodes[0] and two others, in distinct zones if
// possible, and returns the identity that nodes[0] has once they found a cluster.
func buildFoundingIdentity(nodes []*metapb.Identity) *metapb.Identity {
	identity := nodes[0].CloneVT()
	identity.FounderAddresses, identity.MetaAddresses = map[uint64]string{}, nil
	var storeIDs []uint64
	zoneCounts := map[string]int{}
	for remaining := slices.Clone(nodes); len(storeIDs) < founderCount; {
		founder := slices.MinFunc(remaining, func(a, b *metapb.Identity) int { return cmp.Compare(zoneCounts[a.Zone], zoneCounts[b.Zone]) })
		remaining = slices.DeleteFunc(remaining, func(node *metapb.Identity) bool { return node == founder })
		zoneCounts[founder.Zone]++
		storeIDs = append(storeIDs, founder.StoreId)
		identity.FounderAddresses[founder.StoreId] = founder.Address
	}
	identity.ClusterVersion = pb.MaxClusterVersion
	for _, node := range nodes {
		identity.ClusterVersion = min(identity.ClusterVersion, node.SupportedVersion)
	}
	slices.Sort(storeIDs)
	identity.FoundingConfig = catalog.NewDescriptor(catalog.MetaGroupID, catalog.MetaGroupName, storeIDs)
	identity.ClusterId = deriveClusterID(identity.FoundingConfig)
	return identity
}

// inviteJoinNodes offers the cluster to every join address, and returns this
// store and those that are members afterwards. The others join on their own later.
func (s *Service) inviteJoinNodes(ctx context.Context) []uint64 {
	ctx, cancel := context.WithTimeout(ctx, reservationTimeout)
	defer cancel()
	identity, addresses := s.getIdentity(ctx), s.listJoinAddresses()
	storeIDs := make([]uint64, len(addresses))
	var invitations errgroup.Group
	for i, address := range addresses {
		invitations.Go(func() error {
			invited, err := s.connections.getPeer(address).Adopt(ctx, identity)
			storeIDs[i] = invited.GetStoreId()
			return err
		})
	}
	if err := invitations.Wait(); err != nil {
		s.logger.Warn("a join address has not joined the cluster", "error", err)
	}
	return append(slices.DeleteFunc(storeIDs, func(storeID uint64) bool { return storeID == 0 }), identity.StoreId)
}

func (s *Service) waitUntilLive(ctx context.Context, storeIDs []uint64) error {
	for {
		status, err := s.GetClusterStatus(ctx, &api.GetClusterStatusRequest{})
		if err == nil {
			missingIDs := slices.Clone(storeIDs)
			for _, node := range status.Nodes {
				missingIDs = slices.DeleteFunc(missingIDs, func(storeID uint64) bool { return node.Live && node.StoreId == storeID })
			}
			if len(missingIDs) == 0 {
				return nil
			}
			err = fmt.Errorf("%d nodes have not reported to the meta leader", len(missingIDs))
		}
		if !wakeup.Sleep(ctx, 20*time.Millisecond) {
			return err
		}
	}
}
