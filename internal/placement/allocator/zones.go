package allocator

import "slices"

// A group's zone spread obeys two rules. New groups, and groups that Diversify
// moves, stay within a limit of replicas per zone. And no choice lowers the spread
// of an existing group while a store that would keep it can hold the replica.

const (
	// A small zone gets a replica of every group only while its stores then hold at most
	// maxLoadFactor times the mean. Otherwise one store in a new zone would hold every group.
	maxLoadFactor = 2
	// maxSurvivalLoadFactor applies instead where it lets groups survive the loss of a zone.
	maxSurvivalLoadFactor = 4
)

// zoneSize counts the stores of a zone that are in service, and those of them that can take a replica now.
type zoneSize struct{ storeCount, usableCount int }

func (a *Allocator) updateZoneLimits() {
	// lasting is current without the outages that may be short.
	var current, lasting, complete []zoneSize
	indexes := map[string]int{}
	for _, s := range a.candidates {
		// The zone of a store that has never reported is unknown, not empty.
		if s.Zone == "" && !s.isUsable() {
			continue
		}
		index, isKnown := indexes[s.Zone]
		if !isKnown {
			index, indexes[s.Zone] = len(current), len(current)
			current, lasting, complete = append(current, zoneSize{}), append(lasting, zoneSize{}), append(complete, zoneSize{})
		}
		current[index].storeCount++
		current[index].usableCount += convertBool(s.isUsable())
		lasting[index] = zoneSize{current[index].storeCount, lasting[index].usableCount + convertBool(s.State >= Suspected)}
		complete[index] = zoneSize{current[index].storeCount, current[index].storeCount}
	}
	current = slices.DeleteFunc(current, func(zone zoneSize) bool { return zone.usableCount == 0 })
	for size := range a.zoneLimits {
		a.zoneLimits[size], a.expectedZoneLimits[size] = computeZoneLimit(current, size), computeZoneLimit(complete, size)
		a.survivesZoneLoss[size] = computeZoneLimit(lasting, size) <= (size-1)/2
		if minority := (size - 1) / 2; countSlots(complete, minority) >= size {
			a.expectedZoneLimits[size] = min(a.expectedZoneLimits[size], minority)
		}
	}
}

// countSlots returns how many replicas of one group fit into zones at limit replicas per zone.
func countSlots(zones []zoneSize, limit int) (count int) {
	for _, zone := range zones {
		count += min(limit, zone.usableCount)
	}
	return count
}

// computeZoneLimit returns the lowest number of replicas per zone at which groups
// of replicaCount fit within the load factors. The load counts all stores in
// service, so that a store's outage does not make its zone look too small.
func computeZoneLimit(zones []zoneSize, replicaCount int) int {
	storeCount := 0
	for _, zone := range zones {
		storeCount += zone.storeCount
	}
	for limit := 1; limit < replicaCount && storeCount > 0; limit++ {
		loadFactor := maxLoadFactor
		if limit == (replicaCount-1)/2 {
			loadFactor = maxSurvivalLoadFactor
		}
		capacity := 0 // in replicas per group, times storeCount
		for _, zone := range zones {
			capacity += min(min(limit, zone.usableCount)*storeCount, loadFactor*replicaCount*zone.storeCount)
		}
		if capacity >= replicaCount*storeCount {
			return limit
		}
	}
	return replicaCount
}

// FindCrowdedZone returns a zone that holds too many of storeIDs and their number,
// or a count of 0. A zone holds too many if the stores in service, live or not,
// allow fewer, and always if it holds a majority that three zones could avoid.
func (a *Allocator) FindCrowdedZone(storeIDs []uint64) (zone string, count int) {
	if len(storeIDs) > MaxReplicaCount {
		return "", 0 // the middle of a move
	}
	var buffer [MaxReplicaCount]*store
	members := buffer[:0]
	for _, storeID := range storeIDs {
		members = append(members, a.getOrAddStore(storeID))
	}
	for _, s := range members {
		if count := countInZone(members, s.Zone); count > a.expectedZoneLimits[len(members)] {
			return s.Zone, count
		}
	}
	return "", 0
}

func (a *Allocator) isWithinZoneLimit(members []*store) bool {
	return !slices.ContainsFunc(members, func(s *store) bool { return countInZone(members, s.Zone) > a.zoneLimits[len(members)] })
}

// countZonePairs returns the number of pairs of members that share a zone. For up
// to five members, fewer pairs never mean fewer zones or more members in one zone.
func countZonePairs(members []*store) (count int) {
	for i, s := range members {
		count += countInZone(members[:i], s.Zone)
	}
	return count
}

// keepsSpread reports whether after is spread at least as well as before.
func keepsSpread(before, after []*store) bool { return countZonePairs(after) <= countZonePairs(before) }

func countInZone(members []*store, zone string) (count int) {
	for _, s := range members {
		if s.Zone == zone {
			count++
		}
	}
	return count
}

// CanSurviveZoneLoss reports whether the load factors and the stores that are neither dead nor full let a group of replicaCount keep a majority without any one zone.
func (a *Allocator) CanSurviveZoneLoss(replicaCount int) bool {
	return a.survivesZoneLoss[replicaCount]
}
