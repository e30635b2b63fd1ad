package placement

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/parallel"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/recovery/logmerge"
	"github.com/milvale/sidelog/internal/wakeup"
)

// The catalog decides when the files of a lost store go, and a recovered catalog knows
// only the groups that it is told of. A node therefore ignores the discards of a
// generation until that has adopted the groups of the node's lost stores (I13).

// chunkTimeout keeps a paused successor from blocking the repair of other side files.
const chunkTimeout = 20 * time.Second

// formerGroupState is shared by the reporter and runFormerGroupListing.
type formerGroupState struct {
	isScanRequested atomic.Bool
	// presence is true for the IDs of the groups in the lost stores, or nil before the first scan. Only a restart adds a lost store.
	presence atomic.Pointer[map[uint64]bool]
}

// lookUpPresence returns whether the lost stores hold each of groupIDs. Before their scan it requests one, and returns nil.
func (f *formerGroupState) lookUpPresence(groupIDs []uint64) map[uint64]bool {
	if len(groupIDs) == 0 {
		return nil
	}
	scanned := f.presence.Load()
	if scanned == nil {
		f.isScanRequested.Store(true)
		return nil
	}
	presence := make(map[uint64]bool, len(groupIDs))
	for _, groupID := range groupIDs {
		presence[groupID] = (*scanned)[groupID]
	}
	return presence
}

// mayDiscard reports whether the catalog at catalogOffset knows every group in this node's directory.
func mayDiscard(catalogOffset, listedGeneration uint64) bool {
	generation := catalog.GetGeneration(catalogOffset)
	return generation == 0 || generation <= listedGeneration
}

func (s *Service) runFormerGroupListing(ctx context.Context) {
	for delay := control.ReportInterval; wakeup.Sleep(ctx, wakeup.GetDelay(s.node.StoreID(), delay)); {
		var err error
		// The complete report that precedes reportedOffset has listed the groups of the current store.
		if offset := s.reportedOffset.Load(); offset != nil && !mayDiscard(*offset, s.node.GetListedGeneration()) {
			err = s.sendFormerGroups(ctx, catalog.GetGeneration(*offset))
		} else if s.formerGroups.isScanRequested.Load() && s.formerGroups.presence.Load() == nil {
			_, err = s.scanFormerStores(ctx)
		}
		if err == nil {
			delay = control.ReportInterval
		} else if ctx.Err() == nil {
			s.logger.Warn("cannot list the groups of lost stores, whose files stay", "error", err)
			delay *= 2 // Each attempt may read all their files.
		}
	}
}

func (s *Service) scanFormerStores(ctx context.Context) ([]*pb.Descriptor, error) {
	groups, err := s.node.SalvageFormerStores(ctx)
	if err != nil {
		return nil, err
	}
	presence := make(map[uint64]bool, len(groups))
	for _, config := range groups {
		presence[config.GroupId] = len(config.Members) > 0
	}
	s.formerGroups.presence.Store(&presence)
	return groups, nil
}

func (s *Service) sendFormerGroups(ctx context.Context, generation uint64) error {
	groups, err := s.scanFormerStores(ctx)
	if err != nil {
		return err
	}
	if err := s.requestAdoption(ctx, generation, groups); err != nil {
		return err
	}
	return s.node.SetListedGeneration(generation)
}

// requestAdoption returns once the catalog of that generation has committed groups, and all that its leader knew before.
func (s *Service) requestAdoption(ctx context.Context, generation uint64, groups []*pb.Descriptor) error {
	control.SortForAdoption(groups)
	for start := 0; start == 0 || start < len(groups); start += replicasPerReport {
		page := groups[start:min(start+replicasPerReport, len(groups))]
		err := s.callLeader(ctx, func(ctx context.Context, channel pooledChannel) error {
			_, err := metapb.NewPeerClient(channel).AdoptGroups(ctx, &metapb.FormerGroups{ClusterId: s.node.ClusterID(), MetaGeneration: generation, Groups: page})
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *peerServer) AdoptGroups(ctx context.Context, request *metapb.FormerGroups) (*metapb.AdoptGroupsResponse, error) {
	if err := p.checkCluster(request.ClusterId); err != nil {
		return nil, err
	}
	l := p.service.getLeader()
	if l == nil || l.generation != request.MetaGeneration {
		return nil, p.service.refuseAsFollower()
	}
	return &metapb.AdoptGroupsResponse{}, l.update(ctx, func(c *control.Controller) error {
		c.AdoptFormerGroups(request.Groups)
		return nil
	})
}

func (p *peerServer) ListFormerGroups(ctx context.Context, recipient *metapb.Recipient) (*metapb.FormerGroups, error) {
	if err := p.checkRecipient(recipient); err != nil {
		return nil, err
	}
	groups, err := p.service.node.SalvageFormerStores(ctx)
	if err != nil {
		return nil, api.AsError(err)
	}
	return &metapb.FormerGroups{Groups: groups}, nil
}

// collectFormerGroups returns the groups of the lost stores on the nodes that answer, and the error of one that does not.
func (s *Service) collectFormerGroups(ctx context.Context, addresses map[uint64]string) (groups []*pb.Descriptor, _ error) {
	responses, failures := callStores(s, addresses, func(peer metapb.PeerClient, recipient *metapb.Recipient) (*metapb.FormerGroups, error) {
		return peer.ListFormerGroups(ctx, recipient)
	})
	for _, response := range responses {
		groups = append(groups, response.Groups...)
	}
	for storeID, err := range failures {
		return groups, describeSourceError(addresses[storeID], err)
	}
	return groups, nil
}

// findSuccessors returns the other stores that answer at the addresses of storeIDs, and may therefore keep their side files.
// A directory may have moved, so each call also tries one random address.
func (s *Service) findSuccessors(ctx context.Context, storeIDs []uint64) []logmerge.Source {
	var addresses, otherAddresses []string
	for storeID, address := range s.node.ListAddresses() {
		if slices.Contains(storeIDs, storeID) {
			addresses = append(addresses, address)
		} else {
			otherAddresses = append(otherAddresses, address)
		}
	}
	addresses = append(addresses, sampleAddresses(otherAddresses, 1)...)
	return slices.DeleteFunc(parallel.Map(addresses, storeConcurrency, func(address string) logmerge.Source {
		identity, err := s.probe(ctx, address, &metapb.ProbeRequest{})
		if err != nil || identity.ClusterId != s.node.ClusterID() || slices.Contains(storeIDs, identity.StoreId) {
			return nil
		}
		return func(ctx context.Context, request *pb.SourceRequest) (*pb.SourceResponse, error) {
			ctx, cancel := context.WithTimeout(ctx, chunkTimeout)
			defer cancel()
			return s.newPeerSource(identity.StoreId, address)(ctx, request)
		}
	}), func(source logmerge.Source) bool { return source == nil })
}
