package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/health"
	"github.com/milvale/sidelog/internal/placement/allocator"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// store is the controller's state of one node.
type store struct {
	record *metapb.Store
	status *api.NodeStatus // from the latest report, or nil

	sessionID, nextSequence uint64
	// live is true while reports arrive, once all replicas have been reported.
	live                    bool
	lastReport, sessionTime time.Time
	wait                    reportWait
	hasFormerStores         bool
	// unscannedGroupIDs holds the replaced groups that the node has yet to look up in its former stores.
	unscannedGroupIDs []uint64
	// liveTime is when the store last became live. A node that was paused or cut off continues its session.
	liveTime time.Time
	// suspectTime is that of the latest SuspectStores, or zero.
	suspectTime time.Time
	// isDrainConfirmed means that the node was draining at its latest report, and was told to continue.
	isDrainConfirmed bool

	// retiredGroupIDs holds the groups whose retirement the store has confirmed in this session.
	retiredGroupIDs map[uint64]bool
	// removals maps group IDs to the highest replica ID that is to be destroyed.
	removals    map[uint64]uint64
	removing    bool // a batch of removals is in flight
	nextRemoval time.Time

	// The learners that are catching up on this store, and their logs' size.
	copyCount                    int
	copyBytes, copyBytesInFlight uint64
	// copyQueue holds the groups that wait for a share of the copy budget. It may be outdated.
	copyQueue []*group
	// unreportedBytes is the size of the copies that have finished since the last report.
	unreportedBytes uint64
	// joinTime is when this controller registered the store as a new one, or zero.
	joinTime time.Time

	tally
	leaderOverload, replicaOverload overload
	disk                            diskState
	slowdown                        slowdown
	// writeOverloadTime is when writeLoad became too high, or zero.
	writeOverloadTime time.Time
	// lastAvoidedTime is the last time at which the store was degraded or low on space.
	lastAvoidedTime time.Time
	// impairedTime is since when the store has been down, degraded or without space for payloads, or zero.
	impairedTime time.Time
}

// tally is recomputed by every sweep and adjusted by the decisions in between.
type tally struct {
	memberCount             int // groups that have or should have a member here
	incomingCount           int // groups that should have a voter here and have none yet
	outgoingCount           int // groups that have a member here and should not
	leaderCount             int
	leaderLoad, replicaLoad uint64
	writeLoad               uint64 // records per second, those of led groups times leaderWriteWeight
	// assignedBytes is the size of the groups that should have a voter here. incomingBytes is that of incomingCount's.
	assignedBytes, incomingBytes uint64
	// plannedBytes is incomingBytes, but is complete before the sweep repairs its first group.
	plannedBytes uint64
	// lacksReplicas is as in metapb.ReportResponse.MayLackReplicas, and valid only with isComplete.
	lacksReplicas, isComplete bool
}

// editStore replaces the record of s with an edited copy.
func (c *Controller) editStore(s *store, edit func(*metapb.Store)) {
	s.record = s.record.CloneVT()
	edit(s.record)
	c.directoryVersion++
	s.record.Version = c.directoryVersion
	isSuperseded := func(record *metapb.Store) bool { return record.Id == s.record.Id }
	c.mutation.Stores = append(slices.DeleteFunc(c.mutation.Stores, isSuperseded), s.record)
	c.nextSweep = c.now
}

// isMember reports whether the store has not left the cluster.
func (s *store) isMember() bool {
	return s.record.State != api.NodeState_NODE_STATE_LOST && s.record.State != api.NodeState_NODE_STATE_DECOMMISSIONED
}

// isInService reports whether the store is meant to hold replicas.
func (s *store) isInService() bool {
	return s.record.State == api.NodeState_NODE_STATE_ACTIVE || s.record.State == api.NodeState_NODE_STATE_DRAINING
}

// isDegraded reports whether the store should get no replica and no leadership that another can take.
func (s *store) isDegraded() bool {
	return s.status.GetDegradedReason() != "" || s.status.GetDamagedTableCount() > 0
}

// isDraining reports whether the node is told to hand over its leaderships.
func (s *store) isDraining() bool {
	return s.record.State == api.NodeState_NODE_STATE_DRAINING || s.isUnderMaintenance()
}

// canLead reports whether the store may be given a leadership.
func (s *store) canLead() bool {
	return s.live && s.record.State == api.NodeState_NODE_STATE_ACTIVE && !s.isUnderMaintenance() && s.status.GetState() == api.NodeState_NODE_STATE_ACTIVE
}

// isAvailable reports whether the store may be given a replica.
func (s *store) isAvailable() bool { return s.canLead() && s.hasSpace() }

// isPreferred reports whether the store may be given a replica or a leadership that another could take.
func (s *store) isPreferred() bool { return s.isAvailable() && !s.isDegraded() && !s.disk.isLow }

func (s *store) hasSpace() bool { return !health.IsFull(s.status.GetSpace()) }

// refreshStores updates liveness.
func (c *Controller) refreshStores() {
	// After a pause of this process, the stores' silence may be its own.
	if c.now.Sub(c.lastSweep) > minPauseDuration {
		c.pauseEndTime = c.now
	}
	c.lastSweep = c.now
	for _, s := range c.stores {
		if s.live && c.now.Sub(s.lastReport) > livenessTimeout {
			if s.live = false; s.lastReport.Before(c.pauseEndTime) {
				s.wait = startReportWait(c.now)
			}
		}
	}
	c.expireMaintenance()
	c.refreshCandidates()
}

func (c *Controller) refreshCandidates() {
	var candidates []allocator.Candidate
	allLive, medianAvailableBytes := true, c.computeMedianAvailableBytes()
	for _, s := range c.stores {
		if s.disk.isLow = s.isLowOnSpace(medianAvailableBytes); s.disk.isLow || s.isDegraded() {
			s.lastAvoidedTime = c.now
		}
		if s.isInService() {
			allLive = allLive && s.live
		}
		candidates = append(candidates, c.getCandidate(s))
	}
	c.allocator.SetCandidates(candidates)
	c.routeChanges.hasCheckedLiveness = true
	if !c.warm && (allLive || c.now.Sub(c.startTime) >= livenessTimeout/2) {
		c.warm, c.nextSweep = true, c.now
	}
}

// countGroups adds the groups that g stands for to the tallies.
func (c *Controller) countGroups(g *group, total usage) {
	if !g.isSettled() || slices.ContainsFunc(g.getTargetStores(), func(s *store) bool { return s.record.SuccessorId != 0 }) {
		c.markMissingReplicas(g)
	}
	for _, s := range g.getTargetStores() {
		s.replicaLoad += total.load
		s.writeLoad += total.recordRate
		s.assignedBytes += total.sizeBytes
		s.memberCount += total.groupCount
		if !g.isOnTarget && !catalog.IsVoter(g.config, s.record.Id) {
			s.incomingCount++
			s.incomingBytes += g.sizeBytes
		}
	}
	if !g.isOnTarget {
		for _, member := range g.config.Members {
			if !slices.Contains(g.target, member.StoreId) {
				s := c.getOrAddStore(member.StoreId)
				s.memberCount++
				s.outgoingCount++
			}
		}
	}
	if leader := c.stores[g.leader]; leader != nil && g.id != catalog.MetaGroupID {
		leader.addLeaders(total)
	}
}

func (t *tally) addLeaders(total usage) {
	t.leaderCount += total.groupCount
	t.leaderLoad += total.load
	t.writeLoad += (leaderWriteWeight - 1) * total.recordRate
}

func (t *tally) removeLeader(g *group) {
	t.leaderCount--
	t.leaderLoad -= g.load
	t.writeLoad -= g.getLeadershipLoad()
}

func (c *Controller) finishDecommissioning() {
	for _, s := range c.stores {
		isEmpty := s.memberCount == 0 && (!s.live || len(s.removals) == 0)
		if isEmpty && s.record.State == api.NodeState_NODE_STATE_DECOMMISSIONING && !c.mayHoldNeededCopies(s) {
			c.editStore(s, func(record *metapb.Store) { record.State = api.NodeState_NODE_STATE_DECOMMISSIONED })
		}
	}
}

// SetNodeState applies an operator's request to the node at address.
func (c *Controller) SetNodeState(address string, state api.NodeState) (*api.NodeStatus, error) {
	storeID, err := c.FindStoreForState(address, state)
	if err != nil {
		return nil, err
	}
	ownerID, _ := c.FindStore(address) // It has just succeeded.
	s := c.stores[storeID]
	if HasReachedState(s.record, state) {
		state = s.record.State // Even an unchanged record supersedes the earlier requests.
	} else if err := c.checkNodeState(s, state); err != nil {
		return nil, err
	}
	if storeID != ownerID {
		c.markLost(s, c.stores[ownerID])
	} else {
		c.editStore(s, func(record *metapb.Store) { record.State = state })
	}
	return c.buildStoreStatus(s), nil
}

// HasReachedState reports whether a request for state has nothing to change in record.
func HasReachedState(record *metapb.Store, state api.NodeState) bool {
	return record.GetState() == state || (state == api.NodeState_NODE_STATE_DECOMMISSIONING && record.GetState() == api.NodeState_NODE_STATE_DECOMMISSIONED)
}

func (c *Controller) checkNodeState(s *store, state api.NodeState) error {
	address := s.record.Address
	switch state {
	case api.NodeState_NODE_STATE_ACTIVE:
	case api.NodeState_NODE_STATE_DRAINING:
		if !s.isInService() {
			return api.Refusedf(api.Code_CODE_CONFLICT, "cannot drain node %s in state %s", address, s.record.State)
		}
		return c.checkDrain(s)
	case api.NodeState_NODE_STATE_DECOMMISSIONING:
		requiredCount := 3
		for g := range c.listRepresentatives() {
			if g.id != catalog.MetaGroupID {
				requiredCount = max(requiredCount, len(g.target))
			}
		}
		remainingCount := 0
		for _, other := range c.stores {
			if other != s && other.live && other.isInService() {
				remainingCount++
			}
		}
		if !s.isInService() {
			return nil
		} else if remainingCount >= requiredCount {
			return c.checkSpaceWithout(s)
		}
		if err := c.checkAllLivenessKnown(); err != nil && c.countInService() > requiredCount {
			return err
		}
		return api.Refusedf(api.Code_CODE_CONFLICT,
			"cannot decommission node %s: %d live nodes would remain for groups of %d replicas; start or add a node first", address, remainingCount, requiredCount)
	case api.NodeState_NODE_STATE_LOST:
		if s.live {
			return api.Refusedf(api.Code_CODE_CONFLICT, "cannot mark node %s as lost: it is live; decommission it instead", address)
		}
		return c.checkLivenessKnown(s)
	default:
		return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "invalid state %s: expected active, draining, decommissioning or lost", state)
	}
	return nil
}

// checkSpaceWithout refuses to decommission leaving if one of its replicas could move only to a full store.
func (c *Controller) checkSpaceWithout(leaving *store) error {
	var fullStores []*store
	liveCount := 0
	for _, s := range c.stores {
		if s != leaving && s.live && s.isInService() {
			if liveCount++; !s.hasSpace() {
				fullStores = append(fullStores, s)
			}
		}
	}
	for g := range c.listRepresentatives() {
		if !slices.Contains(g.target, leaving.record.Id) {
			continue
		}
		usableCount, requiredCount := liveCount, len(g.target)
		if g.id == catalog.MetaGroupID {
			requiredCount = 3
		}
		for _, s := range fullStores {
			if !g.hasSpaceOn(s) {
				usableCount--
			}
			if usableCount < requiredCount {
				return cmp.Or(c.checkAllLivenessKnown(), error(api.Refusedf(api.Code_CODE_CONFLICT,
					"cannot decommission node %s: group %q needs %d nodes, and node %s is full; free space or add a node first",
					leaving.record.Address, g.config.Name, requiredCount, s.record.Address)))
			}
		}
	}
	return c.checkRoomWithout(leaving)
}

// hasSpaceOn reports whether s has space for a new replica, or has a voter that stays.
func (g *group) hasSpaceOn(s *store) bool {
	return s.hasSpace() || (slices.Contains(g.target, s.record.Id) && catalog.IsVoter(g.config, s.record.Id))
}

// checkDrain refuses to drain the last voter that could lead some group.
func (c *Controller) checkDrain(drained *store) error {
	for g := range c.listRepresentatives() {
		hasCandidate := false
		for _, storeID := range catalog.ListVoters(g.config) {
			s := c.getOrAddStore(storeID)
			hasCandidate = hasCandidate || (s != drained && s.record.State == api.NodeState_NODE_STATE_ACTIVE)
		}
		if !hasCandidate && catalog.IsVoter(g.config, drained.record.Id) {
			return api.Refusedf(api.Code_CODE_CONFLICT,
				"cannot drain node %s: group %q has no other voter on an active node", drained.record.Address, g.config.Name)
		}
	}
	return nil
}
