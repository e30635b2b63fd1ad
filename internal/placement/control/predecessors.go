package control

import (
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

// predecessor is a deleted group whose successor, made by a recovery, has too few
// copies yet. Its replicas are retired instead of destroyed until then (I13).
type predecessor struct {
	successor *group
	// retiredStores holds the stores that have confirmed the retirement. The others are in store.removals.
	retiredStores map[*store]bool
}

// predecessorTable holds the predecessors by group ID.
type predecessorTable map[uint64]*predecessor

func (g *group) isRecovering() bool { return !g.isDeleted && g.config.CountVoters() < minReplicaCount }

// isNeededOn is false for a store that has a complete copy of the successor, or may lack room for one (I15). p may be nil.
func (p *predecessor) isNeededOn(s *store) bool {
	return p != nil && p.successor.isRecovering() && !catalog.IsVoter(p.successor.config, s.record.Id) && s.hasSpace()
}

// KeepPredecessors keeps the replicas of the deleted groups formerIDs until groupID has enough copies.
// It must precede the Plan that follows FinishRecovery.
// It needs cluster version 3, because an earlier release would run a retired replica as an ordinary one (I11).
func (c *Controller) KeepPredecessors(groupID uint64, formerIDs []uint64) {
	if c.activeVersion >= pb.ClusterVersion3 {
		c.predecessors.setPredecessors(c.groups[groupID], formerIDs)
	}
}

func (t predecessorTable) setPredecessors(g *group, formerIDs []uint64) {
	g.predecessorIDs = formerIDs
	for _, formerID := range formerIDs {
		if t[formerID] == nil {
			t[formerID] = &predecessor{retiredStores: map[*store]bool{}}
		}
		t[formerID].successor = g
	}
}

// ListPredecessors returns the groups whose retired replicas may replace those of groupID, and the live stores that hold any.
func (c *Controller) ListPredecessors(groupID uint64) (formerIDs, storeIDs []uint64) {
	g := c.groups[groupID]
	if g == nil || !g.isRecovering() {
		return nil, nil
	}
	for _, formerID := range g.predecessorIDs {
		for storeID, s := range c.stores {
			if s.live && (s.removals[formerID] != 0 || c.predecessors[formerID].retiredStores[s]) {
				storeIDs = append(storeIDs, storeID)
			}
		}
	}
	return g.predecessorIDs, storeIDs
}

// completeRetirement leaves the removal pending if the successor was completed in the meantime.
func (t predecessorTable) completeRetirement(s *store, groupID uint64) {
	if p := t[groupID]; p != nil {
		p.retiredStores[s] = true
		delete(s.removals, groupID)
	}
}

// releasePredecessors schedules the removal of the retired replicas that are no longer needed.
func (t predecessorTable) releasePredecessors(stores *storeTable) {
	for groupID, p := range t {
		for s := range p.retiredStores {
			if !p.isNeededOn(s) {
				delete(p.retiredStores, s)
				stores.scheduleRemoval(s.record.Id, groupID, allReplicaIDs)
			}
		}
		if !p.successor.isRecovering() {
			delete(t, groupID)
		}
	}
}
