package allocator

import "slices"

// Allocate returns the stores for a new group of replicaCount replicas, or nil
// if there are fewer candidates. Like every choice here, it takes effect only
// through Assign.
func (a *Allocator) Allocate(replicaCount int) []uint64 {
	if len(a.candidates) < replicaCount {
		return nil
	}
	anchor := a.candidates[0]
	for _, s := range a.candidates {
		if (s.Available && !anchor.Available) || (s.Available == anchor.Available && s.replicaCount < anchor.replicaCount) {
			anchor = s
		}
	}
	return listIDs(a.chooseCopyset(anchor, replicaCount))
}

// chooseCopyset returns a copyset that contains anchor: a new one while anchor
// has few, and otherwise the one with the fewest replicas.
func (a *Allocator) chooseCopyset(anchor *store, size int) []*store {
	existing := a.findCopyset([]*store{anchor}, size, nil)
	if existing != nil && len(anchor.copysets[size]) >= copysetTargets[size] {
		return existing
	}
	fresh := a.extend([]*store{anchor}, size, nil)
	if existing != nil && (!a.isUsable(fresh) || !a.isWithinLimits(fresh)) {
		return existing
	}
	return fresh
}

// Replace returns storeIDs with another available store instead of removedID,
// or nil if there is none. It prefers preferredID, which may be 0.
func (a *Allocator) Replace(storeIDs []uint64, removedID, preferredID uint64) []uint64 {
	removed, size := a.getStore(removedID), len(storeIDs)
	kept := subtract(a.getStores(storeIDs), removed)
	if s := a.stores[preferredID]; s != nil && s.Available && !slices.Contains(kept, s) && a.fitsZone(kept, s, size) {
		return listIDs(append(kept, s))
	}
	members := a.complete(kept, size, removed)
	if members == nil || !areAvailable(subtract(members, kept...)) {
		return nil
	}
	return listIDs(members)
}

// Resize returns a superset or subset of storeIDs with replicaCount stores, or
// nil if there are too few candidates.
func (a *Allocator) Resize(storeIDs []uint64, replicaCount int) []uint64 {
	members := a.getStores(storeIDs)
	if len(members) < replicaCount {
		return listIDs(a.complete(members, replicaCount, nil))
	}
	for len(members) > replicaCount {
		members = subtract(members, findMostRedundant(members))
	}
	return listIDs(members)
}

// Diversify returns storeIDs with one store moved out of a zone that has too
// many, or nil if no such move is needed or possible.
func (a *Allocator) Diversify(storeIDs []uint64) []uint64 {
	members := a.getStores(storeIDs)
	if !areAvailable(members) || a.isUsable(members) {
		return nil
	}
	removed := findMostRedundant(members)
	kept := subtract(members, removed)
	moved := a.complete(kept, len(members), removed)
	if moved == nil || !areAvailable(moved) || !a.fitsZone(kept, subtract(moved, kept...)[0], len(members)) {
		return nil
	}
	return listIDs(moved)
}

// findMostRedundant returns the member whose removal costs least: an
// unavailable one, or else the fullest store of the most frequent zone.
func findMostRedundant(members []*store) *store {
	getRank := func(s *store) []int {
		return []int{convertBool(!s.Available), countInZone(members, s.Zone), s.replicaCount}
	}
	return slices.MaxFunc(members, func(x, y *store) int { return slices.Compare(getRank(x), getRank(y)) })
}

// complete adds stores other than excluded to kept until there are size. It
// reuses a copyset unless that would overload the added stores, so the groups
// of one copyset tend to move together.
func (a *Allocator) complete(kept []*store, size int, excluded *store) []*store {
	fresh := a.extend(kept, size, excluded)
	existing := a.findCopyset(kept, size, excluded)
	if existing == nil {
		return fresh
	}
	slack := max(8, a.getMeanReplicaCount()/2) * (size - len(kept))
	if fresh != nil && a.isWithinLimits(fresh) && sumReplicas(existing) > sumReplicas(fresh)+slack {
		return fresh
	}
	return existing
}

// findCopyset returns the usable copyset with the fewest replicas that
// contains kept and not excluded, or nil.
func (a *Allocator) findCopyset(kept []*store, size int, excluded *store) []*store {
	var best []*store
	for _, set := range kept[0].copysets[size] {
		lacksKept := slices.ContainsFunc(kept, func(s *store) bool { return !slices.Contains(set.members, s) })
		if lacksKept || slices.Contains(set.members, excluded) || !a.isUsable(set.members) {
			continue
		}
		if best == nil || sumReplicas(set.members) < sumReplicas(best) {
			best = set.members
		}
	}
	return best
}

// extend adds the best-ranked candidates other than excluded to kept until
// there are size. It returns nil if there are too few.
func (a *Allocator) extend(kept []*store, size int, excluded *store) []*store {
	members := slices.Clone(kept)
	for len(members) < size {
		var best *store
		var bestRank [6]int
		// Ties break differently on each call, or the same sets would form again.
		a.tieBreaker += 0x9e3779b97f4a7c15
		for _, s := range a.candidates {
			if s == excluded || slices.Contains(members, s) {
				continue
			}
			rank := [6]int{
				convertBool(!s.Available),
				convertBool(!a.fitsZone(members, s, size)),
				max(0, len(s.copysets[size])+1-copysetLimits[size]),
				convertBool(len(s.copysets[size]) >= copysetTargets[size]),
				s.replicaCount,
				int(((s.ID ^ a.tieBreaker) * 0xff51afd7ed558ccd) >> 33),
			}
			if best == nil || slices.Compare(rank[:], bestRank[:]) < 0 {
				best, bestRank = s, rank
			}
		}
		if best == nil {
			return nil
		}
		members = append(members, best)
	}
	return members
}

func (a *Allocator) fitsZone(members []*store, added *store, size int) bool {
	return countInZone(members, added.Zone) < a.zoneLimits[size]
}

// isUsable reports whether all members are available and within the zone limit.
func (a *Allocator) isUsable(members []*store) bool {
	return !slices.ContainsFunc(members, func(s *store) bool {
		return !s.Available || countInZone(members, s.Zone) > a.zoneLimits[len(members)]
	})
}

// isWithinLimits reports whether members is a copyset already or may become one.
func (a *Allocator) isWithinLimits(members []*store) bool {
	size := len(members)
	return a.copysets[buildKey(members)] != nil ||
		!slices.ContainsFunc(members, func(s *store) bool { return len(s.copysets[size]) >= copysetLimits[size] })
}

func convertBool(value bool) int {
	if value {
		return 1
	}
	return 0
}
