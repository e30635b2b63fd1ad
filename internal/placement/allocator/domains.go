package allocator

import "slices"

// Stores fail together in domains of two levels: zones, and the hosts within a zone. A group's spread over them
// obeys two rules. New groups, and groups that Diversify moves, stay within a limit of replicas per domain.
// And no choice lowers the spread of an existing group while a store that would keep it can hold the replica.

// Level selects zones or hosts. Zones take precedence in every choice.
type Level int

// The levels, from the largest domain to the smallest.
const (
	ZoneLevel Level = iota
	HostLevel
	LevelCount
)

// DomainCounts holds a number of replicas for each Level.
type DomainCounts [LevelCount]int

// Compare orders by zones, and then by hosts.
func (c DomainCounts) Compare(other DomainCounts) int { return slices.Compare(c[:], other[:]) }

// getExcess returns by how much c exceeds limits.
func (c DomainCounts) getExcess(limits DomainCounts) DomainCounts {
	return DomainCounts{max(0, c[ZoneLevel]-limits[ZoneLevel]), max(0, c[HostLevel]-limits[HostLevel])}
}

const (
	// A small domain gets a replica of every group only while its stores then hold at most
	// maxLoadFactor times the mean. Otherwise one store in a new zone would hold every group.
	maxLoadFactor = 2
	// maxSurvivalLoadFactor applies instead where it lets groups survive the loss of a domain.
	maxSurvivalLoadFactor = 4
)

// domainSize counts the stores of a domain that are in service, and those of them that can take a replica.
type domainSize struct{ storeCount, usableCount int }

// topology holds the domains by zone: for ZoneLevel the zones as a single list, and for HostLevel one list of hosts per zone.
type topology [LevelCount][][]domainSize

// measureTopology counts a store as usable from minState on.
func (a *Allocator) measureTopology(minState State) topology {
	var zones []domainSize
	var hosts [][]domainSize
	zoneIndexes, hostIndexes := map[string]int{}, map[[LevelCount]string]int{}
	for _, s := range a.candidates {
		// The zone of a store that has never reported is unknown, not empty.
		if s.Zone == "" && !s.isUsable() {
			continue
		}
		zoneIndex, isKnown := zoneIndexes[s.Zone]
		if !isKnown {
			zoneIndex, zoneIndexes[s.Zone] = len(zones), len(zones)
			zones, hosts = append(zones, domainSize{}), append(hosts, nil)
		}
		hostKey := [LevelCount]string{s.Zone, s.Host}
		if _, isKnown := hostIndexes[hostKey]; !isKnown || s.Host == "" {
			hostIndexes[hostKey], hosts[zoneIndex] = len(hosts[zoneIndex]), append(hosts[zoneIndex], domainSize{})
		}
		for _, size := range []*domainSize{&zones[zoneIndex], &hosts[zoneIndex][hostIndexes[hostKey]]} {
			size.storeCount, size.usableCount = size.storeCount+1, size.usableCount+convertBool(s.State >= minState)
		}
	}
	if minState >= Avoided {
		zones = slices.DeleteFunc(zones, func(zone domainSize) bool { return zone.usableCount == 0 })
		hosts = slices.DeleteFunc(hosts, func(zone []domainSize) bool { return countSlots([][]domainSize{zone}, 1, 1) == 0 })
	}
	return topology{{zones}, hosts}
}

func (a *Allocator) updateLimits() {
	// lasting is current without the outages that may be short.
	current, lasting, complete := a.measureTopology(Avoided), a.measureTopology(Suspected), a.measureTopology(Dead)
	for size := range a.limits {
		minority := (size - 1) / 2
		// Each limit bounds that of the next level.
		limit, lastingLimit, expectedLimit := size, size, size
		for level := range LevelCount {
			limit, lastingLimit = computeLimit(current[level], size, limit), computeLimit(lasting[level], size, lastingLimit)
			if countSlots(complete[level], minority, expectedLimit) >= size {
				expectedLimit = min(computeLimit(complete[level], size, expectedLimit), minority)
			} else {
				expectedLimit = computeLimit(complete[level], size, expectedLimit)
			}
			a.limits[size][level], a.expectedLimits[size][level], a.survivesLoss[size][level] = limit, expectedLimit, lastingLimit <= minority
		}
	}
}

// countSlots returns how many replicas of one group fit at limit replicas per domain, and listLimit per list of domains.
func countSlots(lists [][]domainSize, limit, listLimit int) (count int) {
	for _, domains := range lists {
		listCount := 0
		for _, domain := range domains {
			listCount += min(limit, domain.usableCount)
		}
		count += min(listCount, listLimit)
	}
	return count
}

// computeLimit returns the lowest number of replicas per domain at which groups of replicaCount fit within the load factors, with at most
// listLimit replicas per list. The load counts all stores in service, so that a store's outage does not make its domain look too small.
func computeLimit(lists [][]domainSize, replicaCount, listLimit int) int {
	storeCount := 0
	for _, domains := range lists {
		for _, domain := range domains {
			storeCount += domain.storeCount
		}
	}
	for limit := 1; limit < listLimit && storeCount > 0; limit++ {
		loadFactor := maxLoadFactor
		if limit == (replicaCount-1)/2 {
			loadFactor = maxSurvivalLoadFactor
		}
		capacity := 0 // in replicas per group, times storeCount
		for _, domains := range lists {
			listCapacity := 0
			for _, domain := range domains {
				listCapacity += min(min(limit, domain.usableCount)*storeCount, loadFactor*replicaCount*domain.storeCount)
			}
			capacity += min(listCapacity, listLimit*storeCount)
		}
		if capacity >= replicaCount*storeCount {
			return limit
		}
	}
	return listLimit
}

// Crowding describes a domain that holds too many voters of a group. Count is 0 if there is none.
type Crowding struct {
	Level Level
	Name  string
	Count int
}

// FindCrowding returns a domain that holds too many of storeIDs: more than the stores
// in service, live or not, require, or a majority that three domains could avoid.
func (a *Allocator) FindCrowding(storeIDs []uint64) Crowding {
	if len(storeIDs) > MaxReplicaCount {
		return Crowding{} // the middle of a move
	}
	var buffer [MaxReplicaCount]*store
	members := buffer[:0]
	for _, storeID := range storeIDs {
		members = append(members, a.getOrAddStore(storeID))
	}
	for level := range LevelCount {
		for _, s := range members {
			if count := countNeighbors(members, s)[level]; count > a.expectedLimits[len(members)][level] {
				return Crowding{level, [LevelCount]string{s.Zone, s.Host}[level], count}
			}
		}
	}
	return Crowding{}
}

func (a *Allocator) isWithinDomainLimits(members []*store) bool {
	return !slices.ContainsFunc(members, func(s *store) bool {
		return countNeighbors(members, s).getExcess(a.limits[len(members)]) != DomainCounts{}
	})
}

// countPairs returns the number of pairs of members that share a domain. For up
// to five members, fewer pairs never mean fewer domains or more members in one domain.
func countPairs(members []*store) (counts DomainCounts) {
	for i, s := range members {
		for level, count := range countNeighbors(members[:i], s) {
			counts[level] += count
		}
	}
	return counts
}

// keepsSpread reports whether after is spread at least as well as before.
func keepsSpread(before, after []*store) bool {
	return countPairs(after).Compare(countPairs(before)) <= 0
}

// countNeighbors returns how many of members share each domain of s, which counts if it is one of them.
func countNeighbors(members []*store, s *store) (counts DomainCounts) {
	for _, member := range members {
		if member.Zone == s.Zone {
			counts[ZoneLevel]++
			counts[HostLevel] += convertBool(member == s || (s.Host != "" && member.Host == s.Host))
		}
	}
	return counts
}

// CountNeighbors returns how many of storeIDs share each domain of storeID.
func (a *Allocator) CountNeighbors(storeIDs []uint64, storeID uint64) DomainCounts {
	return countNeighbors(a.getStores(storeIDs), a.getOrAddStore(storeID))
}

// CanSurviveLoss reports whether the load factors and the stores that are neither dead nor full
// let a group of replicaCount keep a majority without any one domain of level.
func (a *Allocator) CanSurviveLoss(replicaCount int, level Level) bool {
	return a.survivesLoss[replicaCount][level]
}
