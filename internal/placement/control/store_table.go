package control

import (
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// storeTable holds the stores, and knows which of them are live.
type storeTable struct {
	*timeline
	// deadAfter is the silence after which a store loses its replicas.
	deadAfter time.Duration
	stores    map[uint64]*store
	refusals  map[uint64]refusal // by store
}

func (t *storeTable) getOrAddStore(storeID uint64) *store {
	s := t.stores[storeID]
	if s == nil {
		s = &store{record: &metapb.Store{Id: storeID}, lastReport: t.now, removals: map[uint64]uint64{}, retiredGroupIDs: map[uint64]bool{}}
		t.stores[storeID] = s
	}
	return s
}

// ListLiveness returns, for every store, whether it is live.
func (t *storeTable) ListLiveness() map[uint64]bool {
	liveness := make(map[uint64]bool, len(t.stores))
	for storeID, s := range t.stores {
		liveness[storeID] = s.live
	}
	return liveness
}

func (t *storeTable) isLive(storeID uint64) bool {
	s := t.stores[storeID]
	return s != nil && s.live
}

// IsFull reports whether the store refused all payloads at its latest report.
func (t *storeTable) IsFull(storeID uint64) bool {
	s := t.stores[storeID]
	return s != nil && !s.hasSpace()
}

func (t *storeTable) countLive(storeIDs []uint64) (count int) {
	for _, storeID := range storeIDs {
		if t.isLive(storeID) {
			count++
		}
	}
	return count
}

func (t *storeTable) countInService() (count int) {
	for _, s := range t.stores {
		if s.isInService() {
			count++
		}
	}
	return count
}

// FindStore returns the ID of the store at address. Among several it prefers a
// live one, and then the one that changed last.
func (t *storeTable) FindStore(address string) (uint64, error) {
	var found *store
	for _, s := range t.stores {
		if s.record.Address != address || s.record.SuccessorId != 0 {
			continue
		}
		if found == nil || (s.live && !found.live) || (s.live == found.live && s.record.Version > found.record.Version) {
			found = s
		}
	}
	if found == nil {
		return 0, api.Refusedf(api.Code_CODE_NOT_FOUND, "no node has the address %.200q", address)
	}
	return found.record.Id, nil
}

// findFormerAddressOwner returns a store that is not lost and whose address s has taken by a move, or nil.
// Such a store is not lost by itself, because it may only be moving too.
func (t *storeTable) findFormerAddressOwner(s *store) (former *store) {
	for _, other := range t.stores {
		if other != s && other.record.Address == s.record.Address && other.record.State != api.NodeState_NODE_STATE_LOST &&
			(former == nil || other.record.Id < former.record.Id) {
			former = other
		}
	}
	return former
}

// FindStoreForState is FindStore for a change to state. A loss first concerns the former owners of the address.
func (t *storeTable) FindStoreForState(address string, state api.NodeState) (uint64, error) {
	storeID, err := t.FindStore(address)
	if err != nil {
		return 0, err
	}
	former := t.findFormerAddressOwner(t.stores[storeID])
	switch {
	case former != nil && state == api.NodeState_NODE_STATE_LOST:
		return former.record.Id, nil
	case former != nil && state == api.NodeState_NODE_STATE_DECOMMISSIONING:
		return 0, api.Refusedf(api.Code_CODE_CONFLICT, "cannot decommission node %s: store %016x has taken this address from store %016x; "+
			"first start the latter elsewhere, or remove it with `sidelog node mark-lost %[1]s`", address, storeID, former.record.Id)
	}
	return storeID, nil
}

// GetAddress returns the address of a store, or "".
func (t *storeTable) GetAddress(storeID uint64) string {
	if s := t.stores[storeID]; s != nil {
		return s.record.Address
	}
	return ""
}

// isDead reports whether the store has been silent for long enough to lose its replicas.
func (t *storeTable) isDead(s *store) bool {
	return !s.live && !s.isUnderMaintenance() && t.now.Sub(s.lastReport) >= t.deadAfter
}

// ListDepartedStores returns the stores at addresses that are decommissioned, and have stopped reporting.
func (t *storeTable) ListDepartedStores(addresses []string) (storeIDs []uint64) {
	if len(addresses) == 0 {
		return nil
	}
	for storeID, s := range t.stores {
		if s.record.State == api.NodeState_NODE_STATE_DECOMMISSIONED && t.now.Sub(s.lastReport) > livenessTimeout && slices.Contains(addresses, s.record.Address) {
			storeIDs = append(storeIDs, storeID)
		}
	}
	return storeIDs
}

// IsRemovalPending reports whether a live store has yet to destroy a replica of the group.
func (t *storeTable) IsRemovalPending(groupID uint64) bool {
	for _, s := range t.stores {
		if _, isPending := s.removals[groupID]; isPending && s.live {
			return true
		}
	}
	return false
}

// scheduleRemoval skips a lost store. If that returns, its next session reports the replica again.
func (t *storeTable) scheduleRemoval(storeID, groupID, replicaID uint64) {
	if s := t.getOrAddStore(storeID); s.record.State != api.NodeState_NODE_STATE_LOST {
		s.removals[groupID] = max(s.removals[groupID], replicaID)
	} else {
		s.expireSession()
	}
}
