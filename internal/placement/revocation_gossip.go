package placement

// A revocation list only grows, so a node may take entries from any member of its cluster.
// It does so with every probe, and probes for that purpose while no meta leader answers its reports.

import (
	"maps"
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/wakeup"
)

// HasAskedForRevocations reports whether this node has asked other nodes for the revocations that it missed before its start.
func (s *Service) HasAskedForRevocations() bool { return s.hasAskedForRevocations.Load() }

func (s *Service) mergeRevocations(identity *metapb.Identity) error {
	if identity.ClusterId == 0 || identity.ClusterId != s.node.ClusterID() {
		return nil
	}
	return s.node.AddRevokedCertificates(identity.RevokedCertificates)
}

func (s *Service) runRevocationGossip() {
	if s.node.ClusterID() == 0 {
		_ = s.tryJoin(s.ctx) // It brings the list. The reporter repeats it, and logs a failure.
	} else {
		s.probeUntilMemberAnswers(time.Now().Add(nameCheckTimeout))
		s.loadFormerRevocations()
	}
	s.hasAskedForRevocations.Store(true)
	// Each successful report stores a new pointer.
	for previous := s.reportedOffset.Load(); wakeup.Sleep(s.ctx, wakeup.GetDelay(s.node.StoreID(), 2*control.ReportInterval)); {
		current := s.reportedOffset.Load()
		if current == previous && s.node.ClusterID() != 0 {
			s.probeUntilMemberAnswers(time.Now().Add(probeTimeout))
		}
		previous = current
	}
}

// loadFormerRevocations reads the lists of this node's lost stores, unless a meta leader answers. Every member may have lost its store.
func (s *Service) loadFormerRevocations() {
	if len(s.node.FormerStoreIDs()) == 0 {
		return
	}
	for deadline := time.Now().Add(nameCheckTimeout); s.reportedOffset.Load() == nil && wakeup.Sleep(s.ctx, nameCheckPollInterval); {
		if time.Now().After(deadline) {
			if _, err := s.node.SalvageFormerStores(s.ctx); err != nil && s.ctx.Err() == nil {
				s.logger.Warn("cannot read the revocations of lost stores", "error", err)
			}
			return
		}
	}
}

// probeUntilMemberAnswers probes the other known nodes in random batches, and starts no batch after deadline.
func (s *Service) probeUntilMemberAnswers(deadline time.Time) {
	addresses := slices.AppendSeq(s.listJoinAddresses(), maps.Values(s.node.ListAddresses()))
	addresses = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(addresses))), func(address string) bool { return address == s.config.Address })
	isMember := func(identity *metapb.Identity) bool { return identity.ClusterId == s.node.ClusterID() }
	for batch := range slices.Chunk(sampleAddresses(addresses, len(addresses)), maxJoinProbes) {
		if identities, _ := s.probeAll(s.ctx, batch); slices.ContainsFunc(identities, isMember) || time.Now().After(deadline) {
			return
		}
	}
}
