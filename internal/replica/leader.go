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

// leaderState is a replica during one term of leadership. It has the methods that only a leader may call.
type leaderState struct {
	*replica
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
	r.leader = &leaderState{replica: r, load: leaderLoad{totalCostBytes: getTotalCostBytes(r.applied)}}
	r.gate.blockedIndex = 0
	r.leader.updateFollowers()
}

func (l *leaderState) startSequencing() {
	l.tailStorage.load(l.state.toProto())
	l.tail, l.lastIndex = &l.tailStorage, l.applied.Index
}

// updateFollowers aligns the followers with the applied configuration.
func (l *leaderState) updateFollowers() {
	var followers []follower
	for _, member := range l.members {
		if member.replicaID == l.id {
			continue
		}
		current := follower{health: newFollowerHealth(), missingPayloadIndex: l.log.GetLastPayloadIndex()}
		if known := l.findFollower(member.replicaID); known != nil {
			current = *known
		}
		current.member = member
		followers = append(followers, current)
	}
	l.followers = append(l.firstFollowers[:0], followers...)
	l.activate()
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
func (l *leaderState) stepDown(termChanged bool) {
	refusal := l.newNotLeaderError()
	if l.raft.GetLeaderID() == 0 && l.transferee != 0 && termChanged {
		refusal.LeaderAddress = l.set.Host.GetAddress(l.findStore(l.transferee))
	} else if l.raft.GetLeaderID() == 0 {
		for _, follower := range l.followers {
			l.raft.SendSignal(raftgroup.KindStepDown, follower.replicaID)
		}
	}
	l.stopLeading(refusal)
	l.election.failedStore = l.set.StoreID
	l.scheduleCampaign(voteDelayTicks)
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
func (l *leaderState) observeFollower(envelope *Envelope) {
	f := l.findFollower(envelope.From)
	if f == nil {
		return
	}
	l.activate()
	if envelope.Kind == raftgroup.KindPreVote {
		l.wakeFollower(f.storeID)
	}
	if envelope.Term != l.raft.GetTerm() {
		return
	}
	switch envelope.Kind {
	case raftgroup.KindResume:
		f.isBlocked = false
	case raftgroup.KindAppendResponse, raftgroup.KindHeartbeatResponse:
		f.isBlocked, f.isWatched, f.hasResponded = envelope.Blocked, envelope.Watched, true
		store := l.set.stores.getHistory(f.storeID)
		store.responseTick = l.set.tickCount
		if envelope.Kind == raftgroup.KindHeartbeatResponse || envelope.Reject {
			f.needsHeartbeat = false
		} else if envelope.Index > f.acknowledgedIndex {
			f.acknowledgedIndex, store.acknowledgementTick = envelope.Index, l.set.tickCount
		}
	case raftgroup.KindWatch:
		f.isWatched = true
		l.markDirty()
	}
}

// wakeFollower makes the next ticks send heartbeats until the follower on storeID answers.
func (l *leaderState) wakeFollower(storeID uint64) {
	l.requestHeartbeatTo(storeID)
	l.activate()
}

func (l *leaderState) requestHeartbeatTo(storeID uint64) {
	for i := range l.followers {
		if f := &l.followers[i]; f.storeID == storeID {
			f.requestHeartbeat()
		}
	}
}

// tickLeader ticks Raft only if something has stopped making progress, so a busy
// group sends no heartbeats either. It reports whether to stay active.
func (l *leaderState) tickLeader() bool {
	l.catchUps.updateCatchUps(l.replica)
	l.set.totals.LeaderCostBytes += l.load.addApplied(l.applied, l.set.tickCount)
	isUnsettled := l.tickHealth() || len(l.barriers) > 0 || l.catchUps.hasTimer()
	isUnsettled = l.commitStall.tick(l.replica) || isUnsettled
	isStuck := l.transferee != 0 || l.barriers.hasStuckRead(l.set.tickCount) || !l.members.hasLiveQuorum(l.set.Host)
	l.announceCommit(true)
	l.releaseLaggingAppends(true)
	lastIndex := l.log.GetLast().Index
	for i := range l.followers {
		f := &l.followers[i]
		isBehind := l.raft.GetFollowerCommit(f.replicaID) < lastIndex && !f.isBlocked && !l.catchUps.isWaitingForPiece(&l.raft, f)
		isAwaited := (f.needsHeartbeat || isBehind) && l.set.Host.GetStore(f.storeID).Live
		isUnsettled = isUnsettled || isAwaited
		if isAwaited && (f.needsHeartbeat || (!f.hasResponded && l.raft.GetMatch(f.replicaID) < l.tickedIndex)) {
			isStuck = l.set.heartbeats.admitHeartbeat(f, l.set.stores.getHistory(f.storeID), l.set.tickCount) || isStuck
		} else {
			f.deferredTicks = 0
		}
		if f.isBlocked && f.announcedFirstOffset < l.log.GetFirstOffset() {
			f.announcedFirstOffset, isStuck = l.log.GetFirstOffset(), true
		}
		f.hasResponded = false
	}
	l.tickedIndex = lastIndex
	if isStuck {
		l.raft.Tick()
	}
	if l.transferee != 0 && !l.raft.IsTransferring() {
		l.recordTransferFailure(l.set.tickCount)
		l.markDirty()
	}
	isTransferDue := l.transferLeadershipIfDegraded(priorityImportsRefused) || l.needsHandover()
	return l.transferLeadershipIfDamaged() || isTransferDue || isUnsettled || isStuck
}

// transferLeadershipIfDegraded hands the leadership to a store of higher priority if
// this one is below required. It reports whether such a store exists.
func (l *leaderState) transferLeadershipIfDegraded(required leaderPriority) bool {
	own := l.set.Host.GetStore(l.set.StoreID).getLeaderPriority()
	if own >= required {
		return false
	}
	best, hasCandidate := l.findSuccessor(own)
	if best != nil && l.transferee == 0 {
		l.transferLeader(best)
	}
	return hasCandidate
}

func (l *leaderState) transferLeader(f *follower) {
	l.transferee = f.replicaID
	l.raft.TransferLeader(f.replicaID)
	l.activate()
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
	if position < 0 || r.leader.followers[position].isLearner || !r.leader.isCaughtUp(&r.leader.followers[position]) ||
		s.Host.GetStore(storeID).getLeaderPriority() < min(s.Host.GetStore(s.StoreID).getLeaderPriority(), priorityImportsRefused) {
		return api.Refusedf(api.Code_CODE_CONFLICT, "store %x is not a healthy, caught-up voter of group %s", storeID, r.getTarget())
	}
	r.leader.transferLeader(&r.leader.followers[position])
	return nil
}

// transferLeadershipIfDamaged ends a leadership that is stuck on a damaged entry, or on a payload that no
// follower can fetch, so that another leader can overwrite that entry.
func (l *leaderState) transferLeadershipIfDamaged() bool {
	if !l.hasDamagedUnappliedEntry() && !l.recheckDamagedPayloads() {
		l.damagedTicks = 0
		return false
	}
	if l.damagedTicks++; l.damagedTicks >= damagedPayloadTicks {
		l.raft.StepDown()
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
