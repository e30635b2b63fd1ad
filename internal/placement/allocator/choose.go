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
		if s.State > anchor.State || (s.State == anchor.State && s.replicaCount < anchor.replicaCount) {
			anchor = s
		}
	}
	return listIDs(a.chooseCopyset(anchor, replicaCount))
}

// chooseCopyset returns a copyset that contains anchor: a new one while anchor
// has few, and otherwise the one with the fewest replicas.
func (a *Allocator) chooseCopyset(anchor *store, size int) []*store {
	query := search{kept: []*store{anchor}, size: size, limits: a.limits[size]}
	hasEnough := len(anchor.copysets[size]) >= copysetTargets[size]
	if existing := query.findCopyset(cost{}); existing != nil && hasEnough {
		return existing
	}
	fresh := a.extend(query)
	if existing := query.findCopyset(query.getCost(fresh)); existing != nil && (hasEnough || !a.isWithinLimits(fresh)) {
		return existing
	}
	return fresh
}

// Replace returns storeIDs with another usable store instead of removedID, or nil
// if there is none. It prefers preferredID, which may be 0. It returns nil rather
// than lower the spread while a store that would keep it may yet return.
func (a *Allocator) Replace(storeIDs []uint64, removedID, preferredID uint64) []uint64 {
	former, removed := a.getStores(storeIDs), a.getOrAddStore(removedID)
	kept := subtract(former, removed)
	keepsSpreadWith := func(s *store) bool {
		return !slices.Contains(kept, s) && countNeighbors(kept, s).Compare(countNeighbors(kept, removed)) <= 0
	}
	if s := a.stores[preferredID]; s != nil && s.isAvailable() && keepsSpreadWith(s) {
		return listIDs(append(kept, s))
	}
	if added := a.planJointReplacement(former, kept); slices.ContainsFunc(added, keepsSpreadWith) {
		return listIDs(append(kept, added[slices.IndexFunc(added, keepsSpreadWith)]))
	}
	limits := a.limits[len(former)]
	for level, count := range countNeighbors(former, removed) {
		limits[level] = min(limits[level], count)
	}
	members := a.complete(search{kept: kept, excluded: removed, size: len(former), limits: limits})
	if members == nil || !areUsable(subtract(members, kept...)) {
		return nil
	}
	isAwaited := func(s *store) bool { return (s.State == Suspected || s.State == Avoided) && keepsSpreadWith(s) }
	if !keepsSpread(former, members) && slices.ContainsFunc(a.candidates, isAwaited) {
		return nil
	}
	// Exchanging one avoided store for another would never end.
	if removed.isUsable() && !areAvailable(subtract(members, kept...)) {
		return nil
	}
	return listIDs(members)
}

// planJointReplacement returns available stores that replace all dead and retired members of former, or nil if kept has
// none. Replacing them independently passes through a set that no group keeps, so each group would form its own copyset.
func (a *Allocator) planJointReplacement(former, kept []*store) []*store {
	survivors := slices.DeleteFunc(slices.Clone(kept), func(s *store) bool { return s.State <= Dead })
	if len(survivors) == 0 || len(survivors) == len(kept) {
		return nil
	}
	isBlocked := func(s *store) bool { return !s.isAvailable() || slices.Contains(former, s) }
	return subtract(a.complete(search{kept: survivors, isBlocked: isBlocked, size: len(former), limits: a.limits[len(former)]}), survivors...)
}

// Substitute returns storeIDs with one of receiverIDs instead of removedID, or nil if each is a
// member or lowers the spread. It takes the first receiver that forms no new copyset, else the
// first within the copyset limits, else, if mayExceedLimits is set, the first.
func (a *Allocator) Substitute(storeIDs []uint64, removedID uint64, receiverIDs []uint64, mayExceedLimits bool) []uint64 {
	former := a.getStores(storeIDs)
	members := append(subtract(former, a.getOrAddStore(removedID)), nil)
	var withinLimits, beyondLimits []uint64
	for _, receiver := range a.getStores(receiverIDs) {
		members[len(members)-1] = receiver
		switch {
		case slices.Contains(former, receiver) || !keepsSpread(former, members):
		case a.copysets[buildKey(members)] != nil:
			return listIDs(members)
		case withinLimits == nil && a.isWithinLimits(members):
			withinLimits = listIDs(members)
		case beyondLimits == nil && mayExceedLimits:
			beyondLimits = listIDs(members)
		}
	}
	if withinLimits != nil {
		return withinLimits
	}
	return beyondLimits
}

// Resize returns a superset or subset of storeIDs with replicaCount stores, or
// nil if there are too few candidates.
func (a *Allocator) Resize(storeIDs []uint64, replicaCount int) []uint64 {
	members := a.getStores(storeIDs)
	if len(members) < replicaCount {
		return listIDs(a.complete(search{kept: members, size: replicaCount, limits: a.limits[replicaCount]}))
	}
	for len(members) > replicaCount {
		members = subtract(members, findMostRedundant(members, a.limits[replicaCount]))
	}
	return listIDs(members)
}

// Diversify returns storeIDs with one store moved out of a domain that has too
// many, or nil if no such move is needed or possible.
func (a *Allocator) Diversify(storeIDs []uint64) []uint64 {
	return listIDs(a.diversifyMembers(a.getStores(storeIDs), nil))
}

// diversifyMembers is Diversify without the receivers for which isBlocked, which may be nil, is true.
func (a *Allocator) diversifyMembers(members []*store, isBlocked func(*store) bool) []*store {
	if !areUsable(members) || a.isWithinDomainLimits(members) {
		return nil
	}
	removed := findMostRedundant(members, a.limits[len(members)])
	moved := a.complete(search{kept: subtract(members, removed), excluded: removed, isBlocked: isBlocked, size: len(members), limits: a.limits[len(members)]})
	if moved == nil || !areUsable(moved) || keepsSpread(moved, members) {
		return nil
	}
	return moved
}

// findMostRedundant returns the member whose removal costs least: one that is
// dead or retired, or else the worst and fullest store of the domain that exceeds limits most or is the most frequent.
func findMostRedundant(members []*store, limits DomainCounts) *store {
	getRank := func(s *store) []int {
		counts := countNeighbors(members, s)
		excess := counts.getExcess(limits)
		return []int{-int(min(s.State, Full)), excess[ZoneLevel], excess[HostLevel], counts[ZoneLevel], counts[HostLevel], -int(s.State), s.replicaCount}
	}
	return slices.MaxFunc(members, func(x, y *store) int { return slices.Compare(getRank(x), getRank(y)) })
}

// search asks for stores other than excluded that complete kept to size stores.
type search struct {
	kept      []*store
	excluded  *store
	isBlocked func(*store) bool // excludes further stores, unless it is nil
	size      int
	limits    DomainCounts
}

func (q search) isExcluded(s *store) bool {
	return s == q.excluded || (q.isBlocked != nil && !slices.Contains(q.kept, s) && q.isBlocked(s))
}

// cost is what the added stores lack, the most important first: they are not
// usable, they exceed the zone's limit, they exceed the host's, they are not available.
type cost [4]int

// getStoreCost returns the cost of adding s to members.
func (q search) getStoreCost(members []*store, s *store) cost {
	counts := countNeighbors(members, s)
	excess := DomainCounts{counts[ZoneLevel] + 1, counts[HostLevel] + 1}.getExcess(q.limits)
	return cost{convertBool(!s.isUsable()), excess[ZoneLevel], excess[HostLevel], int(Available - max(s.State, Avoided))}
}

// getCost returns the cost of extending q.kept to members.
func (q search) getCost(members []*store) (total cost) {
	present := append(make([]*store, 0, MaxReplicaCount), q.kept...)
	for _, s := range members {
		if slices.Contains(q.kept, s) {
			continue
		}
		for i, part := range q.getStoreCost(present, s) {
			total[i] += part
		}
		present = append(present, s)
	}
	return total
}

// complete answers the search. It reuses a copyset unless that would overload the
// added stores. So a dead store's replicas go to as many receivers as the copyset limits allow.
func (a *Allocator) complete(query search) []*store {
	fresh := a.extend(query)
	existing := query.findCopyset(query.getCost(fresh))
	if existing == nil {
		return fresh
	}
	slack := max(8, a.getMeanReplicaCount()/32) * (query.size - len(query.kept))
	if fresh != nil && a.isWithinLimits(fresh) && sumReplicas(existing) > sumReplicas(fresh)+slack {
		return fresh
	}
	return existing
}

// findCopyset returns the copyset with the fewest replicas that answers the
// search with usable stores at no more than maxCost, or nil.
func (q search) findCopyset(maxCost cost) []*store {
	if len(q.kept) == 0 { // The only voter of a recovered group is being replaced.
		return nil
	}
	var best []*store
	for _, set := range q.kept[0].copysets[q.size] {
		lacksKept := slices.ContainsFunc(q.kept, func(s *store) bool { return !slices.Contains(set.members, s) })
		if lacksKept || slices.ContainsFunc(set.members, q.isExcluded) {
			continue
		}
		if setCost := q.getCost(set.members); setCost[0] > 0 || slices.Compare(setCost[:], maxCost[:]) > 0 {
			continue
		}
		if best == nil || sumReplicas(set.members) < sumReplicas(best) {
			best = set.members
		}
	}
	return best
}

// extend answers the search with the best-ranked candidates. It returns nil if there are too few.
func (a *Allocator) extend(query search) []*store {
	members, size := slices.Clone(query.kept), query.size
	for len(members) < size {
		var best *store
		var bestRank [8]int
		// Ties break differently on each call, or the same sets would form again.
		a.tieBreaker += 0x9e3779b97f4a7c15
		for _, s := range a.candidates {
			if query.isExcluded(s) || slices.Contains(members, s) {
				continue
			}
			storeCost := query.getStoreCost(members, s)
			rank := [8]int{
				storeCost[0], storeCost[1], storeCost[2], storeCost[3],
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

// ReplaceExcluding is Replace for a group that does not fit on the stores for which isTooSmall is true.
// They count as full, so the result may lower the spread instead of waiting for one of them.
func (a *Allocator) ReplaceExcluding(storeIDs []uint64, removedID uint64, isTooSmall func(storeID uint64) bool) []uint64 {
	return a.chooseExcluding(isTooSmall, func() []uint64 { return a.Replace(storeIDs, removedID, 0) })
}

// ResizeExcluding is Resize, but takes a store for which isTooSmall is true only if there is no other.
func (a *Allocator) ResizeExcluding(storeIDs []uint64, replicaCount int, isTooSmall func(storeID uint64) bool) []uint64 {
	return a.chooseExcluding(isTooSmall, func() []uint64 { return a.Resize(storeIDs, replicaCount) })
}

func (a *Allocator) chooseExcluding(isTooSmall func(storeID uint64) bool, choose func() []uint64) []uint64 {
	defer a.updateLimits()
	for _, s := range a.candidates {
		if state := s.State; s.isUsable() && isTooSmall(s.ID) {
			s.State = Full
			defer func() { s.State = state }()
		}
	}
	a.updateLimits()
	return choose()
}
