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

// State orders stores by how well they can take a replica.
type State int

const (
	// Retired stores are lost or being decommissioned. They get no replica.
	Retired State = iota
	// Dead and Full stores get a replica only if there is no other store.
	Dead
	Full
	// Suspected stores are unreachable, but not yet for long enough to count as dead.
	Suspected
	// Avoided stores are draining, degraded, or low on space or memory. They get a replica only if that
	// improves a group's spread, or there is no other store.
	Avoided
	// Filling stores hold more than their share of the bytes. They are chosen only before Avoided ones.
	Filling
	// Available stores are live, active and have space.
	Available
)

// Candidate describes a store.
type Candidate struct {
	ID uint64
	// Host is a name within Zone. A store without one shares its host with no other.
	Zone, Host string
	State      State
}

type store struct {
	Candidate
	replicaCount int
	copysets     [MaxReplicaCount + 1][]*copyset // by size
}

func (s *store) isAvailable() bool { return s.State == Available }

// isUsable reports whether the store can take a replica now.
func (s *store) isUsable() bool { return s.State >= Avoided }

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
	// The replicas of one group in one domain, by group size: with the stores that are
	// usable now, and with all stores in service.
	limits, expectedLimits [MaxReplicaCount + 1]DomainCounts
	survivesLoss           [MaxReplicaCount + 1][LevelCount]bool
	tieBreaker             uint64
}

// New returns an allocator without stores.
func New() *Allocator {
	return &Allocator{stores: map[uint64]*store{}, copysets: map[copysetKey]*copyset{}, groups: map[uint64]*copyset{}}
}

// SetCandidates replaces the known stores. Retired ones belong in the list, because
// their domains decide where their replicas go.
func (a *Allocator) SetCandidates(candidates []Candidate) {
	for _, s := range a.candidates {
		s.State = Retired
	}
	a.candidates = a.candidates[:0]
	for _, candidate := range candidates {
		s := a.getOrAddStore(candidate.ID)
		s.Candidate = candidate
		if s.State != Retired {
			a.candidates = append(a.candidates, s)
		}
	}
	slices.SortFunc(a.candidates, compareIDs)
	a.updateLimits()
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

func (a *Allocator) getOrAddStore(storeID uint64) *store {
	if a.stores[storeID] == nil {
		a.stores[storeID] = &store{Candidate: Candidate{ID: storeID}}
	}
	return a.stores[storeID]
}

func (a *Allocator) getStores(storeIDs []uint64) []*store {
	members := make([]*store, len(storeIDs))
	for i, storeID := range storeIDs {
		members[i] = a.getOrAddStore(storeID)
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

func areAvailable(members []*store) bool {
	return !slices.ContainsFunc(members, func(s *store) bool { return !s.isAvailable() })
}

func areUsable(members []*store) bool {
	return !slices.ContainsFunc(members, func(s *store) bool { return !s.isUsable() })
}
