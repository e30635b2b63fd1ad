package placement

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/parallel"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/wakeup"
)

// A lost meta group is replaced by a new generation (catalog.GenerationStride),
// which starts with one voter and an empty log. Its first leader fills the
// catalog from the nodes' replicas.
//
// Every probe carries the generation in both directions. A node that learns of
// a newer one destroys its older meta replica, and the tombstone of that removal
// is the durable record of the generation. A node probes its join addresses
// before its first report, and a meta leader keeps probing, so the replicas of
// an older generation end even if a majority of them returns.

// maxRecoveryReservations is the number of stores, those with the lowest IDs,
// on which concurrent recoveries exclude each other.
const maxRecoveryReservations = 16

const (
	// maxExactGeneration is the last generation whose group IDs are exact in a float64, which many JSON readers use.
	maxExactGeneration = 1<<53/catalog.GenerationStride - 1
	// generationStepDivisor limits a recovery to an eighth of the generations that are left up to maxExactGeneration.
	generationStepDivisor = 8
)

func (s *Service) getGeneration() uint64 { return s.getRecoveryID().generation }

func (s *Service) getRecoveryID() metaRecoveryID {
	s.roleMu.Lock()
	defer s.roleMu.Unlock()
	return s.recoveryID
}

func (s *Service) loadGeneration(ctx context.Context) error {
	tombstone, err := s.node.GetTombstone(ctx, catalog.MetaGroupID)
	if s.recoveryID = parseMetaRecoveryID(tombstone); err != nil {
		return err
	}
	// A store that replaces a lost one has no tombstone.
	return s.observeGeneration(ctx, s.node.ClusterID(), metaRecoveryID{generation: s.node.GetListedGeneration()})
}

// observeGeneration takes in the latest recovery that a node of clusterID knows.
func (s *Service) observeGeneration(ctx context.Context, clusterID uint64, id metaRecoveryID) error {
	if clusterID != s.node.ClusterID() {
		return nil
	}
	known := s.getRecoveryID()
	if err := known.checkCompatible(id); err != nil {
		s.incompatibilityLog.Do(func() { s.logger.Error("refusing the nodes of another recovery", "error", err) })
		return err
	} else if !id.supersedes(known) {
		return nil
	}
	if err := s.node.RemoveReplica(ctx, catalog.MetaGroupID, id.getTombstone()); err != nil {
		return fmt.Errorf("remove the meta replica of a generation below %d: %w", id.generation, err)
	}
	s.logger.Warn("the meta group was recovered", "generation", id.generation)
	s.roleMu.Lock()
	defer s.roleMu.Unlock()
	s.recoveryID = parseMetaRecoveryID(max(s.recoveryID.getTombstone(), id.getTombstone()))
	return nil
}

// runGenerationCheck lets a leader that was partitioned during a recovery learn of it.
func (s *Service) runGenerationCheck(ctx context.Context) {
	for wakeup.Sleep(ctx, control.ReportInterval) {
		s.probeAll(ctx, sampleAddresses(slices.Collect(maps.Values(s.node.ListAddresses())), 2))
	}
}

// RecoverMeta starts a new generation of the meta group on this node, and
// returns once it lists the groups of the reachable nodes. After an interruption,
// either that generation runs or there is still no majority.
func (s *Service) RecoverMeta(ctx context.Context, request *api.RecoverMetaRequest) (*api.RecoverMetaResponse, error) {
	var formerGroups []*pb.Descriptor
	if request.AcceptDataLoss && s.node.ClusterID() != 0 {
		var err error
		if formerGroups, err = s.indexLostStores(ctx); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, initTimeout)
	defer cancel()
	s.membership.initMu.Lock()
	defer s.membership.initMu.Unlock()
	if s.node.ClusterID() == 0 {
		return nil, api.Refusedf(api.Code_CODE_UNAVAILABLE, "node %s has not joined a cluster: its --join must name a surviving node", s.config.Address)
	}
	survey := s.surveyNodes(ctx)
	if err := survey.checkMajorityLost(); err != nil {
		return nil, err
	}
	response := &api.RecoverMetaResponse{Unreachable: slices.Sorted(slices.Values(survey.unreachable))}
	for _, node := range survey.nodes {
		response.Reachable = append(response.Reachable, node.Address)
	}
	if slices.Sort(response.Reachable); !request.AcceptDataLoss {
		return response, nil
	}
	if err := s.startGeneration(ctx, survey, formerGroups); err != nil {
		return nil, api.AsError(err)
	}
	response.Generation = s.getGeneration()
	err := s.waitUntilLive(ctx, slices.Collect(maps.Keys(survey.nodes)))
	// A node that answered rebuildCatalog late has reported its replicas by now, and not yet its lost stores.
	for err == nil && s.requestAdoption(ctx, response.Generation, formerGroups) != nil {
		wakeup.Sleep(ctx, control.RetryInterval)
		err = ctx.Err()
	}
	if err != nil {
		return nil, api.Unknownf(api.Code_CODE_UNAVAILABLE, "generation %d of the meta group exists but is not ready: %v", response.Generation, err)
	}
	return response, nil
}

// indexLostStores has no timeout, because the nodes read all files of their lost stores. They keep the result for rebuildCatalog.
func (s *Service) indexLostStores(ctx context.Context) ([]*pb.Descriptor, error) {
	survey, addresses := s.surveyNodes(ctx), map[uint64]string{}
	if err := survey.checkMajorityLost(); err != nil {
		return nil, err
	}
	for storeID, node := range survey.nodes {
		addresses[storeID] = node.Address
	}
	return s.collectFormerGroups(ctx, addresses)
}

// survey is the result of probing every address that any reachable node knows.
type survey struct {
	nodes       map[uint64]*metapb.Identity
	unreachable []string
	// hasLostStore is set if the surveying node keeps a lost store, so it was a member before.
	hasLostStore bool
}

func (s *Service) surveyNodes(ctx context.Context) survey {
	result := survey{nodes: map[uint64]*metapb.Identity{}, hasLostStore: len(s.node.FormerStoreIDs()) > 0}
	isProbed := map[string]bool{}
	for pending := append(s.listJoinAddresses(), s.config.Address); len(pending) > 0; {
		addresses := slices.Compact(slices.Sorted(slices.Values(pending)))
		for _, address := range addresses {
			isProbed[address] = true
		}
		pending = nil
		for i, identity := range parallel.Map(addresses, storeConcurrency, func(address string) *metapb.Identity {
			s.connections.reconnect(ctx, address)
			identity, _ := s.probe(ctx, address, &metapb.ProbeRequest{IsRecovery: true}) // nil if unreachable
			return identity
		}) {
			if identity.GetClusterId() != s.node.ClusterID() {
				result.unreachable = append(result.unreachable, addresses[i])
				continue
			}
			result.nodes[identity.StoreId] = identity
			pending = slices.AppendSeq(pending, maps.Values(identity.KnownAddresses))
		}
		pending = slices.DeleteFunc(pending, func(address string) bool { return isProbed[address] })
	}
	return result
}

// checkMajorityLost considers the replicas of the newest generation only.
func (v survey) checkMajorityLost() error {
	var generation uint64
	replicas := map[uint64]*pb.ReplicaSummary{}
	for storeID, node := range v.nodes {
		if generation = max(generation, node.MetaGeneration); node.MetaReplica != nil {
			replicas[storeID] = node.MetaReplica
		}
	}
	maps.DeleteFunc(replicas, func(_ uint64, replica *pb.ReplicaSummary) bool {
		return catalog.GetGeneration(replica.ReplicaId) < generation
	})
	return cmp.Or(checkMajorityLost(catalog.MetaGroupName, replicas), v.checkPeersKnown())
}

// checkPeersKnown fails if the nodes have forgotten where the meta group was: none has a replica of it, or knows a store
// besides those that answer. It may then be running elsewhere, unless the operator has named the cluster in a current --join.
// That of a new node does not count, because it needs to name only one member.
func (v survey) checkPeersKnown() error {
	if v.hasLostStore && len(v.nodes) > 1 && len(v.unreachable) == 0 {
		return nil
	}
	for _, node := range v.nodes {
		if node.MetaReplica != nil || slices.ContainsFunc(slices.Collect(maps.Keys(node.KnownAddresses)), func(storeID uint64) bool { return v.nodes[storeID] == nil }) {
			return nil
		}
	}
	return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "the reachable nodes (%d) have lost their peers' addresses, so the meta group may still be running: "+
		"send the command to an earlier member that has kept its store, or else to one that has lost it, restarted with a --join that names all running nodes, at least two, and no others", len(v.nodes))
}

func (v survey) chooseRecoveryID(latestGeneration uint64, getRandom func(limit uint64) uint64) metaRecoveryID {
	return metaRecoveryID{generation: v.chooseGeneration(latestGeneration, getRandom), nonce: 1 + getRandom(maxNewNonce)}
}

// chooseGeneration returns a generation above latest that a recovery on other stores is unlikely to choose. If both know the same stores,
// the remainders differ, because they are the indexes of the first reachable ones. Otherwise only the random quotient separates them.
func (v survey) chooseGeneration(latest uint64, getRandom func(limit uint64) uint64) uint64 {
	known := map[uint64]string{}
	for storeID, node := range v.nodes {
		maps.Copy(known, node.KnownAddresses)
		known[storeID] = node.Address
	}
	storeCount := uint64(max(1, len(known)))
	index := uint64(max(0, slices.IndexFunc(slices.Sorted(maps.Keys(known)), func(storeID uint64) bool { return v.nodes[storeID] != nil })))
	maxStep := (maxExactGeneration - min(latest, maxExactGeneration)) / generationStepDivisor
	if maxStep < storeCount {
		return latest + 1 + index
	}
	return latest + 1 + (index+storeCount-latest%storeCount)%storeCount + storeCount*getRandom(maxStep/storeCount)
}

// startGeneration starts a generation above those that the nodes know, and those that issued formerGroups.
func (s *Service) startGeneration(ctx context.Context, surveyed survey, formerGroups []*pb.Descriptor) error {
	nodes := slices.SortedFunc(maps.Values(surveyed.nodes), func(a, b *metapb.Identity) int { return cmp.Compare(a.StoreId, b.StoreId) })
	generation := s.getGeneration()
	if err := s.reserveNodes(ctx, nodes[:min(len(nodes), maxRecoveryReservations)]); err != nil {
		return err
	}
	if s.getGeneration() != generation {
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "another recovery has started generation %d of the meta group", s.getGeneration())
	}
	for _, config := range formerGroups {
		generation = max(generation, catalog.GetGeneration(config.GroupId))
	}
	id := surveyed.chooseRecoveryID(generation, rand.Uint64N)
	addresses, reachable := map[uint64]string{}, map[uint64]string{}
	for _, node := range nodes {
		maps.Copy(addresses, node.KnownAddresses)
		reachable[node.StoreId] = node.Address
	}
	maps.Copy(addresses, reachable)
	if err := cmp.Or(s.storeAddresses(addresses), s.observeGeneration(ctx, s.node.ClusterID(), id)); err != nil {
		return err
	}
	// The nodes learn the generation before it exists, so that no later recovery chooses it again.
	if _, failures := s.probeAll(ctx, slices.Collect(maps.Values(reachable))); len(failures) > 0 {
		return api.Unknownf(api.Code_CODE_UNAVAILABLE, "announce generation %d of the meta group: %v", generation, failures[0])
	}
	if err := s.node.CreateReplicas(ctx, []*pb.Descriptor{id.newMetaDescriptor(s.node.StoreID())}); err != nil {
		return fmt.Errorf("create the meta replica: %w", err)
	}
	s.node.Campaign([]uint64{catalog.MetaGroupID})
	wakeup.Notify(s.wakeMetaLog)
	return nil
}

// rebuildCatalog runs before the controller takes requests, so that no name of
// a reachable group is given away. The other groups are adopted when they report.
func (s *Service) rebuildCatalog(ctx context.Context, controller *control.Controller) {
	addresses := s.node.ListAddresses()
	addresses[s.node.StoreID()] = s.config.Address
	inventory := s.takeInventory(ctx, addresses, &metapb.ListReplicasRequest{})
	reachable := maps.Clone(addresses)
	maps.DeleteFunc(reachable, func(storeID uint64, _ string) bool { return inventory.failures[storeID] != nil })
	ctx, cancel := context.WithTimeout(ctx, inventoryTimeout)
	defer cancel()
	formerGroups, _ := s.collectFormerGroups(ctx, reachable) // The other nodes send theirs later.
	controller.Rebuild(inventory.replicas, addresses, inventory.failures)
	controller.AdoptFormerGroups(formerGroups)
}
