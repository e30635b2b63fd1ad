package placement

// A store that starts at a new address announces it to the stores that it dials, and the meta leader tells all others.
// Two stores that have both moved dial each other's former address, and the meta group may need both to elect a leader.
// While there is none, a node therefore asks others for their addresses, and probes those that differ from its own.

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/parallel"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// The delay between searches doubles during an outage, because each answer lists every node of the cluster.
	minAddressSearchDelay = 500 * time.Millisecond
	maxAddressSearchDelay = 8 * time.Second
	// addressSourceCount is how many join nodes, meta replicas and other nodes one search asks, of each kind.
	addressSourceCount = 2
)

func (s *Service) runAddressSearch() {
	for delay := minAddressSearchDelay; wakeup.Sleep(s.ctx, delay); {
		if s.locator.getOutage() == 0 || s.node.ClusterID() == 0 {
			delay = minAddressSearchDelay
			continue
		}
		s.searchAddresses(s.ctx)
		delay = min(2*delay, maxAddressSearchDelay)
	}
}

// searchAddresses stores only an address at which the store itself has answered, since the asked node's may be the older one.
func (s *Service) searchAddresses(ctx context.Context) {
	sources := slices.Concat(
		sampleAddresses(s.listJoinAddresses(), addressSourceCount),
		sampleAddresses(s.listMetaAddresses(ctx), addressSourceCount),
		sampleAddresses(slices.Collect(maps.Values(s.node.ListAddresses())), addressSourceCount))
	slices.Sort(sources)
	answers := parallel.Map(slices.Compact(sources), storeConcurrency, func(address string) *metapb.Identity {
		identity, _ := s.probe(ctx, address, &metapb.ProbeRequest{IsRecovery: true}) // nil if unreachable
		return identity
	})
	candidates := map[string]bool{}
	for _, answer := range answers {
		if answer.GetClusterId() != s.node.ClusterID() {
			continue
		}
		for storeID, address := range answer.KnownAddresses {
			if s.mayHaveMovedTo(storeID, address) {
				candidates[address] = true
			}
		}
	}
	identities, _ := s.probeAll(ctx, sampleAddresses(slices.Collect(maps.Keys(candidates)), storeConcurrency))
	for _, identity := range append(answers, identities...) {
		if identity.GetClusterId() != s.node.ClusterID() {
			continue
		}
		if err := s.acceptAddress(identity.StoreId, identity.Address); err != nil {
			s.logger.Warn("cannot update a node's address", "error", err)
		}
	}
}

// mayHaveMovedTo is false while the store answers at its known address, so that a copy of its directory does not displace it (I11).
func (s *Service) mayHaveMovedTo(storeID uint64, address string) bool {
	knownAddress := s.getAddress(storeID)
	return address != knownAddress && (knownAddress == "" || !s.node.IsPeerLive(storeID))
}

// acceptAddress takes the address that a store of this cluster has just advertised.
func (s *Service) acceptAddress(storeID uint64, address string) error {
	if !s.mayHaveMovedTo(storeID, address) {
		return nil
	}
	return s.storeAddresses(map[uint64]string{storeID: address})
}
