package allocator

import (
	"cmp"
	"maps"
	"slices"
)

// Mover paces rebalancing and carries out its decisions.
type Mover interface {
	// CanReceive reports whether the store may get another replica now, to improve a spread or else the replica counts.
	CanReceive(storeID uint64, improvesSpread bool) bool
	// CanMove reports whether the group may move now, to improve its spread or else the replica counts.
	CanMove(groupID uint64, improvesSpread bool) bool
	// FitsDisk reports whether the store has room for the group. Only a move that improves
	// the spread may take it past its share of the cluster's bytes.
	FitsDisk(groupID, storeID uint64, improvesSpread bool) bool
	// Move must call Assign with its arguments.
	Move(groupID uint64, storeIDs []uint64)
}

// Rebalance moves groups out of domains that hold too many of their replicas, and
// from stores with many replicas to stores with few. It stops after maxMoves.
func (a *Allocator) Rebalance(mover Mover, maxMoves int) {
	isBlocked := func(s *store) bool { return !mover.CanReceive(s.ID, true) }
	for _, set := range a.copysets {
		for maxMoves > 0 && areUsable(set.members) && !a.isWithinDomainLimits(set.members) {
			if !moveGroup(mover, set, a.diversifyMembers(set.members, isBlocked)) {
				break
			}
			maxMoves--
		}
	}
	receivers := slices.DeleteFunc(slices.Clone(a.candidates), func(s *store) bool { return !s.isAvailable() })
	slices.SortStableFunc(receivers, func(x, y *store) int { return cmp.Compare(x.replicaCount, y.replicaCount) })
	// The tolerance exceeds the spread that Allocate leaves, so a new cluster moves nothing.
	tolerance := max(3, a.getMeanReplicaCount()/10)
	for _, receiver := range receivers {
		if receivers[len(receivers)-1].replicaCount-receiver.replicaCount <= tolerance {
			continue
		}
		for maxMoves > 0 && mover.CanReceive(receiver.ID, false) && a.fillStore(mover, receiver, tolerance) {
			maxMoves--
		}
	}
}

// fillStore moves one replica to receiver from the fullest store, or, since the
// domain limits may forbid that, from the fullest store of receiver's zone or host, or,
// since the copyset limits may forbid all three, along a copyset that it has already.
func (a *Allocator) fillStore(mover Mover, receiver *store, tolerance int) bool {
	donors := []*store{receiver, receiver, receiver}
	for _, s := range a.candidates {
		shared := countNeighbors([]*store{s}, receiver)
		for i, isEligible := range []bool{true, shared[ZoneLevel] > 0, shared[HostLevel] > 0} {
			if isEligible && s.isAvailable() && s.replicaCount > donors[i].replicaCount {
				donors[i] = s
			}
		}
	}
	donors = slices.Compact(donors)
	tryDonors := func(donors []*store, move func(mover Mover, donor, receiver *store) bool) bool {
		return slices.ContainsFunc(donors, func(donor *store) bool {
			return donor.replicaCount-receiver.replicaCount > tolerance && move(mover, donor, receiver)
		})
	}
	return tryDonors(donors, a.moveReplica) || tryDonors(receiver.listAdjacentStores(), a.moveReplica) || tryDonors(donors, a.relocateGroup)
}

// listAdjacentStores returns, fullest first, the stores that have a copyset
// which becomes one of s's copysets when s is substituted for them.
func (s *store) listAdjacentStores() (adjacent []*store) {
	for _, own := range s.listCopysets() {
		for _, other := range subtract(own.members, s)[0].copysets[len(own.members)] {
			if difference := subtract(other.members, own.members...); len(difference) == 1 && !slices.Contains(other.members, s) {
				adjacent = append(adjacent, difference[0])
			}
		}
	}
	slices.SortStableFunc(adjacent, func(x, y *store) int { return cmp.Compare(y.replicaCount, x.replicaCount) })
	return adjacent
}

// moveReplica substitutes receiver for donor in one group, preferably so that
// no new copyset forms.
func (a *Allocator) moveReplica(mover Mover, donor, receiver *store) bool {
	for _, mustExist := range []bool{true, false} {
		for _, set := range donor.listCopysets() {
			if slices.Contains(set.members, receiver) {
				continue
			}
			members := append(subtract(set.members, donor), receiver)
			exists := a.copysets[buildKey(members)] != nil
			if exists == mustExist && a.isBalancingTarget(set.members, members) && a.isWithinLimits(members) && moveGroup(mover, set, members) {
				return true
			}
		}
	}
	return false
}

// relocateGroup moves a group of donor to one of receiver's copysets. That
// copies several replicas, but needs no further copyset on donor's peers. A group
// with a member that is not available stays.
func (a *Allocator) relocateGroup(mover Mover, donor, receiver *store) bool {
	for _, set := range donor.listCopysets() {
		if !areAvailable(set.members) {
			continue
		}
		members := a.chooseCopyset(receiver, len(set.members))
		if members == nil || !a.isBalancingTarget(set.members, members) {
			continue
		}
		// Each move lowers the sum of squared replica counts, so rebalancing ends.
		gain := sumReplicas(set.members) - sumReplicas(members)
		if gain > len(members) && moveGroup(mover, set, members) {
			return true
		}
	}
	return false
}

// isBalancingTarget reports whether balancing may move a group from source to members.
// The domain limits alone do not protect its spread, since an outage can raise them.
func (a *Allocator) isBalancingTarget(source, members []*store) bool {
	return areAvailable(members) && a.isWithinDomainLimits(members) && keepsSpread(source, members)
}

// listCopysets returns the store's copysets, those with the most groups first.
func (s *store) listCopysets() []*copyset {
	sets := slices.Concat(s.copysets[:]...)
	slices.SortStableFunc(sets, func(x, y *copyset) int { return cmp.Compare(len(y.groupIDs), len(x.groupIDs)) })
	return sets
}

// moveGroup moves the movable group with the lowest ID from source to members.
func moveGroup(mover Mover, source *copyset, members []*store) bool {
	improvesSpread := !keepsSpread(members, source.members)
	isBlocked := func(s *store) bool { return !mover.CanReceive(s.ID, improvesSpread) }
	receivers := subtract(members, source.members...)
	if len(members) == 0 || slices.ContainsFunc(receivers, isBlocked) {
		return false
	}
	for _, groupID := range slices.Sorted(maps.Keys(source.groupIDs)) {
		lacksRoom := func(s *store) bool { return !mover.FitsDisk(groupID, s.ID, improvesSpread) }
		if !slices.ContainsFunc(receivers, lacksRoom) && mover.CanMove(groupID, improvesSpread) {
			mover.Move(groupID, listIDs(members))
			return true
		}
	}
	return false
}
