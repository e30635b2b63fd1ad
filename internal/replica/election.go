package replica

import (
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
)

// Only leaders call Raft's Tick. A follower keeps its leader, and so ignores
// votes, until this file makes it forget that leader. It then campaigns after a
// delay that depends on its rank among the live voters, so that the followers of
// a failed node rarely split the vote.

const (
	// suspicionTicks is how long a suspected leader must be silent to be forgotten.
	suspicionTicks = 2
	// silentSweepCount is how many sweeps a leader, which sends a heartbeat in each, may miss.
	silentSweepCount = 3
	rankDelayTicks   = 4
	// restartDelayTicks lets an existing leader reach a restarted follower first.
	restartDelayTicks = 6
	// creationDelayTicks lets the member that placement chose campaign first.
	creationDelayTicks = 20
	// voteDelayTicks gives a candidate time to win.
	voteDelayTicks     = 8
	maxBackoffTicks    = 20
	leaderlessMaxTicks = 30
	// blockedMaxTicks is how long an election waits for the repair of a side file that blocks this replica's vote.
	blockedMaxTicks = 100
	// A vote waits for the voter's running commit and for its own. So each tick of a candidate's own
	// write adds voteWaitTicksPerWriteTick to electionState.voteWaitTicks, up to maxWriteWaitTicks.
	voteWaitTicksPerWriteTick = 2
	maxWriteWaitTicks         = 150
	// The voters can be slower than the candidate. So after fastTermCount terms without a leader,
	// each term starts with twice the electionState.voteWaitTicks, up to maxVoteWaitShift times.
	fastTermCount    = 2
	maxVoteWaitShift = 6
)

type electionState struct {
	// campaignTicks counts down to the next campaign while there is no leader.
	campaignTicks   int
	attemptCount    int
	leaderlessTicks int
	// voteWaitTicks counts down before campaignTicks does, because a campaign discards the votes that slow disks are still storing.
	voteWaitTicks int
	// termCount counts the terms since the last leader.
	termCount int
	// blockedTicks counts the consecutive ticks with pending writes, a live quorum and no leader.
	blockedTicks int
	// silentTicks and silentSweeps count from the leader's last message.
	silentTicks, silentSweeps int
	// degradedTicks counts the consecutive ticks in which canReplaceLeader was true.
	degradedTicks int
	// failedStore is the store of the last forgotten leader.
	failedStore uint64
	// isTransfer means that the running campaign was requested by the leader.
	isTransfer bool
	// expectsWake means that the replica has seen neither a leader nor a candidate since the restart.
	expectsWake bool
}

// updateRole follows a change of Raft's term or leader.
func (r *replica) updateRole(termChanged bool) {
	r.leaderStore = r.findStore(r.raft.GetLeaderID())
	r.endObsoleteSnapshotFetch()
	isLeader := r.raft.GetLeaderID() == r.id
	if r.leader != nil && (!isLeader || termChanged) {
		r.leader.stepDown(termChanged)
	}
	switch {
	case isLeader && r.leader == nil:
		r.set.Host.Elected(r.election.isTransfer)
		if r.election.expectsWake {
			r.set.wakes.campaignCount -= campaignsPerWin
		}
		r.election = electionState{}
		r.startLeading()
	case r.raft.GetLeaderID() != 0:
		if r.election.expectsWake && !termChanged {
			r.set.wakes.recordReceived(r.set.tickCount)
		}
		r.election = electionState{}
	case termChanged:
		r.election.beginTerm()
		if r.election.campaignTicks < voteDelayTicks {
			r.scheduleCampaign(voteDelayTicks)
		}
	}
	r.activate()
}

func (e *electionState) beginTerm() {
	e.voteWaitTicks = 0
	if e.termCount++; e.termCount > fastTermCount {
		e.voteWaitTicks = voteDelayTicks << min(e.termCount-fastTermCount, maxVoteWaitShift)
	}
}

// tickCampaignTimer does not count a vote that waits for a disk as a failed campaign.
func (r *replica) tickCampaignTimer() {
	switch election := &r.election; {
	case r.raft.HasPendingWrites():
		if _, vote, _ := r.log.GetHardState(); vote == r.id && election.termCount > 0 && election.voteWaitTicks < maxWriteWaitTicks {
			election.voteWaitTicks += voteWaitTicksPerWriteTick
		}
	case election.voteWaitTicks > 0:
		election.voteWaitTicks--
	case !r.isWakeDue():
		election.campaignTicks--
	}
}

// scheduleCampaign sets the next campaign to delayTicks from now, plus the delay of this replica's rank.
func (r *replica) scheduleCampaign(delayTicks int) {
	r.election.campaignTicks = delayTicks + r.computeCandidateRank(0)*rankDelayTicks
	r.activate()
}

// computeCandidateRank counts the voters, other than omittedReplicaID, that campaign before this replica.
func (r *replica) computeCandidateRank(omittedReplicaID uint64) (rank int) {
	members := r.getDescriptor().Members
	ownPriority, isBeforeSelf := r.election.getCandidatePriority(r.set.Host, r.set.StoreID), true
	for i := range members {
		// The rotation spreads the leaderships of a failed node over the survivors.
		member := members[(uint64(i)+(r.log.GroupID()*0x9e3779b97f4a7c15)>>40)%uint64(len(members))]
		if member.StoreId == r.set.StoreID {
			isBeforeSelf = false
		} else if priority := r.election.getCandidatePriority(r.set.Host, member.StoreId); !member.Learner && member.ReplicaId != omittedReplicaID &&
			(priority > ownPriority || (priority == ownPriority && isBeforeSelf)) {
			rank++
		}
	}
	return rank
}

func (e *electionState) getCandidatePriority(host Host, storeID uint64) leaderPriority {
	if storeID == e.failedStore {
		return priorityDead
	}
	return host.GetStore(storeID).getLeaderPriority()
}

func (r *replica) forgetLeader() {
	if r.raft.GetLeaderID() != 0 {
		r.election.failedStore = r.leaderStore
		r.raft.ForgetLeader()
		r.scheduleCampaign(1)
	}
}

// observeElection updates a non-leader's election state before Raft sees the envelope.
func (r *replica) observeElection(e *Envelope) {
	isFromLeader := e.From == r.raft.GetLeaderID()
	switch e.Kind {
	case raftgroup.KindStepDown:
		if isFromLeader && e.Term >= r.raft.GetTerm() {
			r.forgetLeader()
		}
	case raftgroup.KindAppend, raftgroup.KindHeartbeat, raftgroup.KindKeepalive, raftgroup.KindSnapshot:
		if isFromLeader {
			r.election.silentTicks, r.election.silentSweeps = 0, 0
		}
	case raftgroup.KindPreVoteResponse:
		r.learnCommit(e)
	case raftgroup.KindPreVote, raftgroup.KindVote:
		r.election.expectsWake = false
		if r.raft.GetLeaderID() != 0 && e.Term > r.raft.GetTerm() && (isFromLeader || !r.set.Host.GetStore(r.leaderStore).Live) {
			r.forgetLeader()
		} else if r.raft.GetLeaderID() != 0 && e.Term > r.raft.GetTerm() && e.Kind == raftgroup.KindPreVote && r.canReplaceLeader(r.leaderStore) {
			r.startTakeover()
		}
		if e.Kind == raftgroup.KindPreVote && !r.canCampaign() {
			r.learnCommit(e)
		}
		if e.Kind == raftgroup.KindVote || e.Term <= r.raft.GetTerm() {
			return
		}
		if (logEnd{e.LogTerm, e.Index}).isBehind(r.getLogEnd()) {
			// That candidate cannot get this vote, so there is no reason to wait for it.
			r.election.campaignTicks = min(r.election.campaignTicks, 1+r.election.attemptCount)
		} else if r.election.attemptCount == 0 {
			r.election.campaignTicks = max(r.election.campaignTicks, rankDelayTicks)
		}
	}
}

// learnCommit campaigns soon after a new commit index, which may have changed the configuration.
func (r *replica) learnCommit(envelope *Envelope) {
	if r.raft.LearnCommit(envelope) {
		r.scheduleCampaign(1)
	}
}

// tickFollower reports whether the replica must stay active.
func (r *replica) tickFollower() bool {
	election := &r.election
	if r.raft.GetLeaderID() != 0 {
		if r.set.Host.GetStore(r.leaderStore).Live {
			return r.tickTakeover()
		}
		if election.silentTicks++; election.silentTicks >= suspicionTicks {
			r.forgetLeader()
		}
		return true
	}
	r.tickConfirmation()
	if election.leaderlessTicks++; election.leaderlessTicks >= leaderlessMaxTicks && len(r.watchers) > 0 {
		r.notifyWatchers(api.Refusedf(api.Code_CODE_UNAVAILABLE, "the replica of group %s on %s has no leader", r.getTarget(), r.set.getOwnAddress()))
	}
	if !r.raft.HasPendingWrites() || !r.members.hasLiveQuorum(r.set.Host) {
		election.blockedTicks = 0
	} else if election.blockedTicks++; election.blockedTicks >= blockedMaxTicks {
		if r.dropBlockedEntries(); r.raft.GetLeaderID() != 0 {
			return true // A message of the current turn ended the election.
		}
	}
	if r.tickCampaignTimer(); election.campaignTicks <= 0 {
		if !r.members.hasLiveQuorum(r.set.Host) || !r.canCampaign() {
			r.scheduleCampaign(rankDelayTicks)
		} else if r.admitCampaign() {
			election.isTransfer = false
			r.campaign()
		}
	}
	return true
}

func (r *replica) campaign() {
	r.election.attemptCount++
	backoffTicks := min(2+3*r.election.attemptCount, maxBackoffTicks)
	r.election.campaignTicks = backoffTicks + r.set.Random.IntN(backoffTicks)
	r.raft.Campaign()
}

// canCampaign excludes a replica that, as leader, could not supply one of its unapplied entries or uncommitted payloads.
func (r *replica) canCampaign() bool {
	member := r.getDescriptor().FindReplica(r.id)
	return r.halt == nil && member != nil && !member.Learner && !r.getRare().damage.isDroppingEntries &&
		!r.isCampaignForbidden() && !r.hasDamagedUnappliedEntry() && !r.recheckDamagedPayloads()
}

// recheckDamagedPayloads removes from damageState.payloadIndexes the entries that have committed, are gone or have an intact payload.
func (r *replica) recheckDamagedPayloads() (hasDamage bool) {
	if r.rare == nil {
		return false
	}
	r.rare.damage.payloadIndexes = slices.DeleteFunc(r.rare.damage.payloadIndexes, func(index uint64) bool {
		if index <= r.raft.GetCommit() || index > r.log.GetLast().Index {
			return true
		}
		entry, err := r.log.GetEntry(index)
		if !r.checkRead(err) {
			return false
		}
		r.markDirty() // Releases the hold.
		return entry.Body.Payload == nil || r.log.HoldPayload(entry.Body.Payload)
	})
	return len(r.getRare().damage.payloadIndexes) > 0
}

func (r *replica) sweepFollower() {
	if r.election.silentSweeps++; r.election.silentSweeps >= silentSweepCount {
		r.forgetLeader()
	}
}

func (r *replica) handleStoreEvent(storeID uint64, event StoreEvent) {
	if r.deferWake(storeID, event) {
		return
	}
	r.activate()
	r.resumeQueries()
	if event != StoreChanged {
		r.election.voteWaitTicks = 0 // The votes may have been lost.
	}
	switch {
	case event == StoreChanged:
	case r.leader != nil:
		r.leader.wakeFollower(storeID)
	case event == StoreRestarted && storeID == r.leaderStore:
		r.forgetLeader()
	case r.raft.GetLeaderID() == 0 && r.election.attemptCount > 1:
		r.election.attemptCount = 0
		r.scheduleCampaign(2)
	}
}
