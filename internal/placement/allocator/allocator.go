// Package allocator chooses the stores of each group. It performs no I/O.
//
// Groups share copysets: a copyset is a set of 3 or 5 stores, and each store
// belongs to only a few. That bounds a node's peers at any cluster size, and
// with them the combinations of failures that take a majority from some group.
// Copysets are not stored. They are the distinct sets that groups are assigned
// to, so they appear and disappear with their groups.
package allocator

import (
	"cmp"
	"slices"
)

// MaxReplicaCount is the size of the largest copyset.
const MaxReplicaCount = 5

// A store joins new copysets of a size until it has that size's target, and
// passes the limit only if a group could not be created or repaired otherwise.
// At both limits it has at most 8*2 + 4*4 = 32 peers.
var (
	copysetTargets = [MaxReplicaCount + 1]int{3: 5, 5: 3}
	copysetLimits  = [MaxReplicaCount + 1]int{3: 8, 5: 4}
)

// Candidate is a store that may hold replicas.
type Candidate struct {
	ID   uint64
	Zone string
	// Available is false for a store that is unreachable or full. It gets a
	// replica only if too few stores are available.
	Available bool
}

type store struct {
	Candidate
	replicaCount int
	copysets     [MaxReplicaCount + 1][]*copyset // by size
}

type copysetKey [MaxReplicaCount]uint64

type copyset struct {
	members  []*store
	groupIDs map[uint64]struct{}
}

// Allocator tracks the assignment of groups to stores. All store ID lists that
// it returns are in ascending order. It is not safe for concurrent use.
type Allocator struct {
	stores     map[uint64]*store
	candidates []*store
	copysets   map[copysetKey]*copyset
	groups     map[uint64]*copyset
	zoneLimits [MaxReplicaCount + 1]int // replicas of one group in one zone, by group size
	tieBreaker uint64
}

// New returns an allocator without stores.
func New() *Allocator {
	return &Allocator{stores: map[uint64]*store{}, copysets: map[copysetKey]*copyset{}, groups: map[uint64]*copyset{}}
}

// SetCandidates replaces the stores that may receive replicas.
func (a *Allocator) SetCandidates(candidates []Candidate) {
	for _, s := range a.candidates {
		s.Available = false
	}
	a.candidates = a.candidates[:0]
	zoneSizes := map[string]int{}
	for _, candidate := range candidates {
		s := a.getStore(candidate.ID)
		s.Candidate = candidate
		a.candidates = append(a.candidates, s)
		if s.Available {
			zoneSizes[s.Zone]++
		}
	}
	slices.SortFunc(a.candidates, compareIDs)
	for size := range a.zoneLimits {
		a.zoneLimits[size] = computeZoneLimit(zoneSizes, size)
	}
}

// computeZoneLimit returns the lowest number of replicas per zone at which
// groups of replicaCount fit without giving any store more than twice the mean.
// Without that bound, one store in a new zone would get a replica of every group.
func computeZoneLimit(zoneSizes map[string]int, replicaCount int) int {
	storeCount := 0
	for _, size := range zoneSizes {
		storeCount += size
	}
	for limit := 1; limit < replicaCount && storeCount > 0; limit++ {
		capacity := 0 // in replicas per group, times storeCount
		for _, size := range zoneSizes {
			capacity += min(min(limit, size)*storeCount, 2*replicaCount*size)
		}
		if capacity >= replicaCount*storeCount {
			return limit
		}
	}
	return replicaCount
}

// Assign records that a group belongs on storeIDs. An empty list forgets the group.
func (a *Allocator) Assign(groupID uint64, storeIDs []uint64) {
	a.unassign(groupID)
	if len(storeIDs) == 0 {
		return
	}
	members := a.getStores(storeIDs)
	key := buildKey(members)
	set := a.copysets[key]
	if set == nil {
		set = &copyset{members: members, groupIDs: map[uint64]struct{}{}}
		a.copysets[key] = set
		for _, s := range members {
			s.copysets[len(members)] = append(s.copysets[len(members)], set)
		}
	}
	set.groupIDs[groupID] = struct{}{}
	a.groups[groupID] = set
	for _, s := range members {
		s.replicaCount++
	}
}

func (a *Allocator) unassign(groupID uint64) {
	set := a.groups[groupID]
	if set == nil {
		return
	}
	delete(a.groups, groupID)
	delete(set.groupIDs, groupID)
	for _, s := range set.members {
		s.replicaCount--
	}
	if len(set.groupIDs) > 0 {
		return
	}
	delete(a.copysets, buildKey(set.members))
	size := len(set.members)
	for _, s := range set.members {
		s.copysets[size] = slices.DeleteFunc(s.copysets[size], func(other *copyset) bool { return other == set })
	}
}

func (a *Allocator) getStore(storeID uint64) *store {
	if a.stores[storeID] == nil {
		a.stores[storeID] = &store{Candidate: Candidate{ID: storeID}}
	}
	return a.stores[storeID]
}

func (a *Allocator) getStores(storeIDs []uint64) []*store {
	members := make([]*store, len(storeIDs))
	for i, storeID := range storeIDs {
		members[i] = a.getStore(storeID)
	}
	return members
}

func (a *Allocator) getMeanReplicaCount() int {
	total := 0
	for _, s := range a.candidates {
		total += s.replicaCount
	}
	return total / max(1, len(a.candidates))
}

func compareIDs(a, b *store) int { return cmp.Compare(a.ID, b.ID) }

func listIDs(members []*store) []uint64 {
	var storeIDs []uint64
	for _, s := range members {
		storeIDs = append(storeIDs, s.ID)
	}
	slices.Sort(storeIDs)
	return storeIDs
}

func buildKey(members []*store) (key copysetKey) {
	for i, s := range members {
		key[i] = s.ID
	}
	slices.Sort(key[:len(members)])
	return key
}

// subtract returns the stores of members that are not in excluded.
func subtract(members []*store, excluded ...*store) []*store {
	return slices.DeleteFunc(slices.Clone(members), func(s *store) bool { return slices.Contains(excluded, s) })
}

func sumReplicas(members []*store) (total int) {
	for _, s := range members {
		total += s.replicaCount
	}
	return total
}

func countInZone(members []*store, zone string) (count int) {
	for _, s := range members {
		if s.Zone == zone {
			count++
		}
	}
	return count
}

func areAvailable(members []*store) bool {
	return !slices.ContainsFunc(members, func(s *store) bool { return !s.Available })
}
