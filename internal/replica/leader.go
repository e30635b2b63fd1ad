package replica

import (
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

const (
	// damagedPayloadTicks is how long a leader waits for an entry with a damaged payload to commit.
	damagedPayloadTicks = 10
	// maxCaughtUpLagEntries is how far a member that counts as caught up may be behind the commit index.
	maxCaughtUpLagEntries = 256
)

// leaderState exists for one term of leadership.
type leaderState struct {
	// tail is the state after every proposed entry. It is nil until the leader
	// has applied an entry of its own term, and with it all earlier entries.
	tail *groupState
	// tailKeys holds the key records of the entries that are proposed but not applied.
	tailKeys  logstore.PendingKeys
	lastIndex uint64
	// hasIssuedToken means that an entry of this term has a leader_token.
	hasIssuedToken bool
	// tickedIndex is the log's last index at the last tick.
	tickedIndex uint64
	// queue holds the proposals that are not sequenced yet.
	queue proposalList
	// laggingAppends holds the payloads that will be refused with ErrReplicasLagging.
	laggingAppends []*Append
	keys           keyReader
	barriers       barrierQueue
	followers      []follower
	// waitingReadCount is the number of barriers with isRead.
	waitingReadCount int
	// membershipIndex is the index of the last proposed membership change.
	membershipIndex uint64
	// defaultTruncationIndex is the index of the last truncation that the cluster's default retention proposed. The log does not order
	// it with a replacement of that default, so it must appear to take effect at its proposal: a barrier waits for it unless
	// truncatingDefault is still current. formerTruncationIndex is that of the last one by another default.
	defaultTruncationIndex, formerTruncationIndex uint64
	truncatingDefault                             *api.Retention
	// transferee is the replica that is about to lead, or 0. Proposals wait meanwhile.
	transferee   uint64
	damagedTicks int
	commitStall  commitStall
	// nextHandoverTick lets the queued proposals pass between two transfers.
	nextHandoverTick uint64
	// diskProblem is getDiskProblem of this store at the last tick.
	diskProblem pb.Problem
	catchUps    catchUpList
	load        leaderLoad
	// isWakeQueued means that the replica is in wakeQueue.leaders.
	isWakeQueued bool

	// These fields are the memory of tail, and of followers in a group of three.
	firstFollowers [2]follower
	tailStorage    groupState
}

// follower holds what decides when a leader ticks for another member, and whether it counts as caught up.
type follower struct {
	member
	// announcedFirstOffset is the last truncation point that caused a heartbeat while it was blocked.
	announcedFirstOffset uint64
	// acknowledgedIndex is the last entry that it has stored in this term.
	acknowledgedIndex uint64
	// missingPayloadIndex is the last entry whose payload it may have to fetch.
	missingPayloadIndex uint64
	// transferFailureTick is when a transfer to it last timed out, or 0.
	transferFailureTick  uint64
	isBlocked, isWatched bool
	// needsHeartbeat means that the follower must get heartbeats until it answers.
	needsHeartbeat bool
	// hasResponded is cleared by every tick.
	hasResponded bool
	// deferredTicks counts the consecutive ticks in which heartbeatLimiter has deferred its heartbeat.
	deferredTicks uint8
	health        followerHealth
}

func (r *replica) startLeading() {
	r.leader = &leaderState{load: leaderLoad{totalCostBytes: getTotalCostBytes(r.applied)}}
	r.gate.blockedIndex = 0
	r.updateFollowers()
}

func (r *replica) startSequencing() {
	r.leader.tailStorage.load(r.state.toProto())
	r.leader.tail, r.leader.lastIndex = &r.leader.tailStorage, r.applied.Index
}

// updateFollowers aligns the followers with the applied configuration.
func (r *replica) updateFollowers() {
	var followers []follower
	for _, member := range r.members {
		if member.replicaID == r.id {
			continue
		}
		current := follower{health: newFollowerHealth(), missingPayloadIndex: r.log.GetLastPayloadIndex()}
		if known := r.leader.findFollower(member.replicaID); known != nil {
			current = *known
		}
		current.member = member
		followers = append(followers, current)
	}
	r.leader.followers = append(r.leader.firstFollowers[:0], followers...)
	r.activate()
}

func (l *leaderState) findFollower(replicaID uint64) *follower {
	for i := range l.followers {
		if l.followers[i].replicaID == replicaID {
			return &l.followers[i]
		}
	}
	return nil
}

// stepDown follows Raft out of leadership.
func (r *replica) stepDown(termChanged bool) {
	refusal := r.newNotLeaderError()
	if r.raft.GetLeaderID() == 0 && r.leader.transferee != 0 && termChanged {
		refusal.LeaderAddress = r.set.Host.GetAddress(r.findStore(r.leader.transferee))
	} else if r.raft.GetLeaderID() == 0 {
		for _, follower := range r.leader.followers {
			r.raft.SendSignal(raftgroup.KindStepDown, follower.replicaID)
		}
	}
	r.stopLeading(refusal)
	r.election.failedStore = r.set.StoreID
	r.scheduleCampaign(voteDelayTicks)
}

// stopLeading refuses the requests that did not become entries.
func (r *replica) stopLeading(refusal *api.Error) {
	leader := r.leader
	if leader == nil {
		return
	}
	r.leader.catchUps.stopCatchUps(r)
	r.leader = nil
	r.failProposals(&leader.queue, refusal)
	for _, a := range leader.laggingAppends {
		r.finishProposal(&a.proposal, refusal)
	}
	for _, b := range leader.barriers {
		b.done(refusal)
	}
	for _, read := range leader.keys.reads {
		read.done(refusal)
	}
	expirationTick := r.set.tickCount + proposalGraceTicks
	if r.set.Host.GetStore(r.set.StoreID).Stalled {
		expirationTick = r.set.tickCount // It cannot apply the entries, so waiting would only delay the retries.
	}
	for p := range r.proposed.all() {
		p.expirationTick = expirationTick
	}
}

func (r *replica) newNotLeaderError() *api.Error {
	err := api.Refusedf(api.Code_CODE_NOT_LEADER, "node %s does not lead group %s", r.set.getOwnAddress(), r.getTarget())
	err.NodeDegraded = r.set.Host.GetStore(r.set.StoreID).Degraded
	if r.raft.GetLeaderID() != 0 && r.raft.GetLeaderID() != r.id {
		err.LeaderAddress = r.set.Host.GetAddress(r.leaderStore)
	}
	return err
}

// observeFollower updates what the leader knows about the envelope's sender.
func (r *replica) observeFollower(envelope *Envelope) {
	f := r.leader.findFollower(envelope.From)
	if f == nil {
		return
	}
	r.activate()
	if envelope.Kind == raftgroup.KindPreVote {
		r.wakeFollower(f.storeID)
	}
	if envelope.Term != r.raft.GetTerm() {
		return
	}
	switch envelope.Kind {
	case raftgroup.KindResume:
		f.isBlocked = false
	case raftgroup.KindAppendResponse, raftgroup.KindHeartbeatResponse:
		f.isBlocked, f.isWatched, f.hasResponded = envelope.Blocked, envelope.Watched, true
		r.set.heartbeats.recordResponse(f.storeID, r.set.tickCount)
		if envelope.Kind == raftgroup.KindHeartbeatResponse || envelope.Reject {
			f.needsHeartbeat = false
		} else if envelope.Index > f.acknowledgedIndex {
			f.acknowledgedIndex, r.set.acknowledgementTicks[f.storeID] = envelope.Index, r.set.tickCount
		}
	case raftgroup.KindWatch:
		f.isWatched = true
		r.markDirty()
	}
}

// wakeFollower makes the next ticks send heartbeats until the follower on storeID answers.
func (r *replica) wakeFollower(storeID uint64) {
	r.requestHeartbeatTo(storeID)
	r.activate()
}

func (r *replica) requestHeartbeatTo(storeID uint64) {
	for i := range r.leader.followers {
		if f := &r.leader.followers[i]; f.storeID == storeID {
			f.requestHeartbeat()
		}
	}
}

// tickLeader ticks Raft only if something has stopped making progress, so a busy
// group sends no heartbeats either. It reports whether to stay active.
func (r *replica) tickLeader() bool {
	leader := r.leader
	r.leader.catchUps.updateCatchUps(r)
	r.set.totals.LeaderCostBytes += r.leader.load.addApplied(r.applied, r.set.tickCount)
	isUnsettled := r.tickHealth() || len(leader.barriers) > 0 || leader.catchUps.hasTimer()
	isUnsettled = leader.commitStall.tick(r) || isUnsettled
	isStuck := leader.transferee != 0 || r.leader.barriers.hasStuckRead(r.set.tickCount) || !r.members.hasLiveQuorum(r.set.Host)
	r.announceCommit(true)
	r.releaseLaggingAppends(true)
	lastIndex := r.log.GetLast().Index
	for i := range leader.followers {
		f := &leader.followers[i]
		isBehind := r.raft.GetFollowerCommit(f.replicaID) < lastIndex && !f.isBlocked && !r.leader.catchUps.isWaitingForPiece(&r.raft, f)
		isAwaited := (f.needsHeartbeat || isBehind) && r.set.Host.GetStore(f.storeID).Live
		isUnsettled = isUnsettled || isAwaited
		if isAwaited && (f.needsHeartbeat || (!f.hasResponded && r.raft.GetMatch(f.replicaID) < leader.tickedIndex)) {
			isStuck = r.set.heartbeats.admitHeartbeat(f, r.set.tickCount) || isStuck
		} else {
			f.deferredTicks = 0
		}
		if f.isBlocked && f.announcedFirstOffset < r.log.GetFirstOffset() {
			f.announcedFirstOffset, isStuck = r.log.GetFirstOffset(), true
		}
		f.hasResponded = false
	}
	leader.tickedIndex = lastIndex
	if isStuck {
		r.raft.Tick()
	}
	if leader.transferee != 0 && !r.raft.IsTransferring() {
		r.leader.recordTransferFailure(r.set.tickCount)
		r.markDirty()
	}
	isTransferDue := r.transferLeadershipIfDegraded(priorityImportsRefused) || r.needsHandover()
	return r.transferLeadershipIfDamaged() || isTransferDue || isUnsettled || isStuck
}

// transferLeadershipIfDegraded hands the leadership to a store of higher priority if
// this one is below required. It reports whether such a store exists.
func (r *replica) transferLeadershipIfDegraded(required leaderPriority) bool {
	own := r.set.Host.GetStore(r.set.StoreID).getLeaderPriority()
	if own >= required {
		return false
	}
	best, hasCandidate := r.findSuccessor(own)
	if best != nil && r.leader.transferee == 0 {
		r.transferLeader(best)
	}
	return hasCandidate
}

func (r *replica) transferLeader(f *follower) {
	r.leader.transferee = f.replicaID
	r.raft.TransferLeader(f.replicaID)
	r.activate()
}

// TransferLeader starts handing the group's leadership to the voter on storeID.
func (s *Set) TransferLeader(groupID, storeID uint64) *api.Error {
	r, err := s.findLeader(Target{GroupID: groupID})
	if err != nil || storeID == s.StoreID {
		return err
	}
	if s.Host.GetStore(storeID).Degraded && s.Host.GetStore(s.StoreID).getLeaderPriority() == priorityHealthy {
		return api.Refusedf(api.Code_CODE_CONFLICT, "node %s is degraded, and would transfer the leadership of group %s back", s.Host.GetAddress(storeID), r.getTarget())
	}
	position := slices.IndexFunc(r.leader.followers, func(f follower) bool { return f.storeID == storeID })
	if position < 0 || r.leader.followers[position].isLearner || !r.isCaughtUp(&r.leader.followers[position]) ||
		s.Host.GetStore(storeID).getLeaderPriority() < min(s.Host.GetStore(s.StoreID).getLeaderPriority(), priorityImportsRefused) {
		return api.Refusedf(api.Code_CODE_CONFLICT, "store %x is not a healthy, caught-up voter of group %s", storeID, r.getTarget())
	}
	r.transferLeader(&r.leader.followers[position])
	return nil
}

// transferLeadershipIfDamaged ends a leadership that is stuck on a damaged entry, or on a payload that no
// follower can fetch, so that another leader can overwrite that entry.
func (r *replica) transferLeadershipIfDamaged() bool {
	if !r.hasDamagedUnappliedEntry() && !r.recheckDamagedPayloads() {
		r.leader.damagedTicks = 0
		return false
	}
	if r.leader.damagedTicks++; r.leader.damagedTicks >= damagedPayloadTicks {
		r.raft.StepDown()
	}
	return true
}

func (s *Set) findLeader(target Target) (*replica, *api.Error) {
	r, err := s.findReplica(target)
	switch {
	case err != nil:
		return nil, err
	case r.halt != nil:
		return nil, r.newHaltedError()
	case r.leader != nil:
		return r, nil
	case r.state.Deleted:
		return nil, newDeletedError(target)
	default:
		return nil, r.newNotLeaderError()
	}
}
