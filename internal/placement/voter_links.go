package placement

// A group's leader judges the health of its voters, which says nothing about the links between
// them. Without the leader's node they need those links, so safe-to-stop makes them probe each other.

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/health"
	"github.com/milvale/sidelog/internal/parallel"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/wakeup"
)

// link is one direction between two stores.
type link struct{ sourceID, targetID uint64 }

// linkSet holds the links that have passed a probe.
type linkSet map[link]bool

// listMissing returns the links between storeIDs that are not in the set.
func (links linkSet) listMissing(storeIDs []uint64) (missing []link) {
	for _, sourceID := range storeIDs {
		for _, targetID := range storeIDs {
			if sourceID != targetID && !links[link{sourceID, targetID}] {
				missing = append(missing, link{sourceID, targetID})
			}
		}
	}
	return missing
}

// hasConnectedSubset reports whether size of storeIDs all reach each other. One voter that
// reaches a majority is not enough, because the others reject it if their logs are longer.
func (links linkSet) hasConnectedSubset(storeIDs []uint64, size int) bool {
	if size == 0 {
		return true
	}
	for i, storeID := range storeIDs {
		peerIDs := slices.DeleteFunc(slices.Clone(storeIDs[i+1:]), func(peerID uint64) bool {
			return !links[link{storeID, peerID}] || !links[link{peerID, storeID}]
		})
		if links.hasConnectedSubset(peerIDs, size-1) {
			return true
		}
	}
	return false
}

// listDisconnectedGroups returns those of verdicts, which all have a healthy majority without stoppedIDs, that have none
// whose voters reach each other, and a cut link of the first. Failed probes are repeated for pb.MaxReplicaLag.
func (s *Service) listDisconnectedGroups(ctx context.Context, verdicts []health.Verdict, stoppedIDs []uint64, addresses map[uint64]string) ([]health.Verdict, link) {
	links, deadline := linkSet{}, time.Now().Add(pb.MaxReplicaLag)
	for delay := minHealthRetryDelay; ; delay = min(2*delay, maxHealthRetryDelay) {
		missing := linkSet{}
		for _, verdict := range verdicts {
			for _, probed := range links.listMissing(verdict.ListHealthyWithout(stoppedIDs...)) {
				missing[probed] = true
			}
		}
		probed := slices.Collect(maps.Keys(missing))
		for i, isWorking := range parallel.Map(probed, storeConcurrency, func(l link) bool { return s.probeLink(ctx, l, addresses[l.sourceID]) }) {
			links[probed[i]] = isWorking
		}
		verdicts = slices.DeleteFunc(verdicts, func(verdict health.Verdict) bool {
			return links.hasConnectedSubset(verdict.ListHealthyWithout(stoppedIDs...), verdict.VoterCount/2+1)
		})
		if len(verdicts) == 0 {
			return nil, link{}
		}
		if !time.Now().Before(deadline) || !wakeup.Sleep(ctx, delay) {
			return verdicts, links.listMissing(verdicts[0].ListHealthyWithout(stoppedIDs...))[0]
		}
	}
}

// probeLink reports whether the store at sourceAddress reaches l.targetID.
func (s *Service) probeLink(ctx context.Context, l link, sourceAddress string) bool {
	peer := s.connections.getPeer(sourceAddress)
	ctx, cancel := context.WithTimeout(ctx, inventoryTimeout)
	defer cancel()
	response, err := peer.CountReachableStores(ctx, &metapb.CountReachableStoresRequest{Recipient: s.buildRecipient(l.sourceID), StoreIds: []uint64{l.targetID}})
	return err == nil && response.StoreCount == 1
}
