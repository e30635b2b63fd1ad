package control

import (
	"math"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// allReplicaIDs removes a deleted group's replica whatever its ID.
const allReplicaIDs = math.MaxUint64

// Report takes in one report. The caller adds the committed directory and
// default retention to the response.
func (c *Controller) Report(request *metapb.ReportRequest, now time.Time) *metapb.ReportResponse {
	c.advanceTime(now)
	s := c.registerStore(request.Status)
	if request.Sequence == 0 {
		s.sessionID, s.nextSequence, s.sessionTime = request.SessionId, 0, now
		clear(s.retiredGroupIDs)
	}
	if request.SessionId != s.sessionID || request.Sequence < s.nextSequence || (s.nextSequence == 0 && request.Sequence > 0) {
		return &metapb.ReportResponse{SessionExpired: true}
	}
	// A gap is a request that failed. The node repeats its replicas in the next one.
	if request.Sequence > s.nextSequence {
		s.sessionTime = now
	}
	s.nextSequence = request.Sequence + 1
	s.status, s.lastReport, s.unreportedBytes = request.Status, now, 0
	s.isDrainConfirmed = s.isDraining() && s.status.State == api.NodeState_NODE_STATE_DRAINING
	c.ExtendReportWait(s.record.Id)
	for _, groupID := range request.DeletedGroupIds {
		c.observeDeletion(groupID)
	}
	for _, groupID := range request.ReplacedGroupIds {
		c.observeReplacement(groupID)
	}
	var revokedIDs []uint64
	for _, report := range request.Replicas {
		g := c.observeReplica(s, report.Replica)
		if c.hasLostName(report.Replica) {
			revokedIDs = append(revokedIDs, report.Replica.Group.GetGroupId())
		}
		if g == nil {
			continue
		}
		c.health.observeHealth(g, s.record.Id, report.Replica)
		if g.leader == s.record.Id {
			g.observeLoad(report)
		}
	}
	if !s.live && !request.HasMore && s.record.State != api.NodeState_NODE_STATE_LOST {
		s.live, s.liveTime = true, now
		c.EndReportWait(s.record.Id)
		c.refreshCandidates()
	} else if request.Sequence == 0 {
		c.refreshCandidates()
	}
	response := &metapb.ReportResponse{Health: c.health.refreshCountsIfDue(), State: s.record.State, RevokedGroupIds: revokedIDs}
	if s.isDraining() {
		response.State = api.NodeState_NODE_STATE_DRAINING
	}
	response.MayLackReplicas, response.IsUnderMaintenance = s.lacksReplicas || !s.isComplete, s.isUnderMaintenance()
	s.hasFormerStores, s.unscannedGroupIDs = len(request.FormerStoreIds) > 0, nil
	for _, formerID := range request.FormerStoreIds {
		response.UnreadGroupIds = append(response.UnreadGroupIds, c.listGroupsOfUnreadStore(formerID, s, request.FormerGroupPresence)...)
		if discard := c.retireFormerStore(formerID, s); discard != nil {
			response.Discards = append(response.Discards, discard)
		}
	}
	return response
}

// expireSession makes the node report all its replicas. A node that was paused or cut off would continue its session.
func (s *store) expireSession() { s.nextSequence = 0 }

// registerStore records a new store, a changed address, zone or host, or the return
// of a store that was taken for lost.
func (c *Controller) registerStore(status *api.NodeStatus) *store {
	s := c.getOrAddStore(status.StoreId)
	isNew := s.record.Version == 0
	if isNew {
		s.joinTime = c.now
	}
	// An empty directory may have stood in for a disk that was not mounted, or that was being moved.
	isReplaced := c.isLive(s.record.SuccessorId) && c.GetAddress(s.record.SuccessorId) == status.Address
	hasReturned := s.record.State == api.NodeState_NODE_STATE_LOST && c.warm && !isReplaced
	if isNew || hasReturned {
		s.expireSession()
		for _, other := range c.stores {
			if other != s && other.record.Address == status.Address {
				c.markLost(other, s)
			}
		}
	}
	var host string
	if status.ClusterVersion >= pb.ClusterVersion5 {
		host = status.Host
	}
	if isNew || hasReturned || s.record.Address != status.Address || s.record.Zone != status.Zone || s.record.Host != host {
		c.editStore(s, func(record *metapb.Store) {
			record.Address, record.Zone, record.Host = status.Address, status.Zone, host
			if hasReturned {
				record.State, record.SuccessorId = api.NodeState_NODE_STATE_ACTIVE, 0
			}
		})
	}
	return s
}

func (c *Controller) markLost(lost, successor *store) {
	lost.live = false
	c.editStore(lost, func(record *metapb.Store) {
		record.State, record.SuccessorId = api.NodeState_NODE_STATE_LOST, successor.record.Id
	})
}

// observeReplica takes in the state of one replica on s. It returns the
// replica's group, or nil if that does not exist.
func (c *Controller) observeReplica(s *store, replica *pb.ReplicaSummary) *group {
	groupID := replica.GetGroup().GetGroupId()
	if replica.GetIsRetired() {
		c.observeRetiredReplica(replica.Group)
	} else {
		c.adoptGroup(replica)
	}
	if replica.GetDeleted() && !replica.IsRetired {
		c.DeleteGroup(groupID)
	}
	// An ID that this catalog never issued proves nothing, so its replica stays.
	if c.groups[groupID] == nil && c.IsDeleted(groupID) {
		s.removals[groupID] = allReplicaIDs
	}
	g := c.groups[groupID]
	if g == nil {
		return nil
	}
	c.detach(g)
	if c.retireIfReplaced(g); g.isRetired && !replica.IsRetired {
		s.removals[groupID] = allReplicaIDs
	}
	c.observeConfig(g, replica.Group)
	if catalog.IsRemoved(g.config, replica.ReplicaId) {
		s.removals[groupID] = max(s.removals[groupID], replica.ReplicaId)
	}
	g.holders |= g.getMemberBit(s.record.Id)
	g.observeFounder(s.record.Id)
	g.observeHolder(s.record.Id)
	if replica.LeaderStoreId == s.record.Id {
		g.sizeBytes = replica.InlineBytes + replica.SideBytes
		if replica.Term >= g.term {
			g.placement = replica.Placement
		}
	}
	// Until its first election ends, a new group's leader is the member chosen to campaign.
	hasSteppedDown := g.leader == s.record.Id && g.campaignDeadline.IsZero()
	leader, term := g.leader, g.term
	if replica.Term >= term && (replica.LeaderStoreId != 0 || hasSteppedDown) {
		leader, term = replica.LeaderStoreId, replica.Term
	}
	c.setLeadership(g, leader, term, max(g.epoch, replica.Epoch))
	if g.needsReconciling() {
		c.queue.delay(g)
	}
	return g
}

// observeConfig takes in a committed configuration, and schedules the removal
// of the replicas that it drops.
func (c *Controller) observeConfig(g *group, config *pb.Descriptor) {
	if config.Index <= g.config.Index {
		return
	}
	c.detach(g)
	for _, member := range g.config.Members {
		if catalog.IsRemoved(config, member.ReplicaId) {
			c.scheduleRemoval(member.StoreId, g.id, member.ReplicaId)
		}
	}
	if g.config.Index == catalog.InitialIndex {
		g.trackFounders(g.config)
	}
	// The next meta leader must know whether a recovered group may have taken writes.
	if g.isRecovering() && len(g.predecessorIDs) > 0 {
		c.dirtyGroups[g.id] = g
	}
	// A replica that has not learned of its displaced name still reports the former one.
	g.config, g.isRecorded = config.WithName(g.config.Name), false
	c.routeChanges.groups = append(c.routeChanges.groups, g)
	for _, member := range config.Members {
		g.dropUnlistedHolder(member.StoreId)
	}
	c.refreshGroup(g)
}
