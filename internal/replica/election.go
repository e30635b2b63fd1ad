package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/milvale/sidelog/api"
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
)

type electionState struct {
	// campaignTicks counts down to the next campaign while there is no leader.
	campaignTicks   int
	attemptCount    int
	leaderlessTicks int
	// silentTicks and silentSweeps count from the leader's last message.
	silentTicks, silentSweeps int
	// failedStore is the store of the last forgotten leader.
	failedStore uint64
	// isTransfer means that the running campaign was requested by the leader.
	isTransfer bool
}

// updateRole follows a change of Raft's term, leader or role. softState is nil if only the term changed.
func (r *replica) updateRole(softState *raft.SoftState, termChanged bool) {
	if softState != nil {
		r.leaderID, r.leaderStore = softState.Lead, r.findStore(softState.Lead)
	}
	isLeader := r.leaderID == r.id
	if r.leader != nil && (!isLeader || termChanged) {
		r.stepDown(termChanged)
	}
	switch {
	case isLeader && r.leader == nil:
		r.set.Host.Elected(r.election.isTransfer)
		r.election = electionState{}
		r.startLeading()
	case r.leaderID != 0:
		r.election = electionState{}
	case termChanged && r.election.campaignTicks < voteDelayTicks:
		r.scheduleCampaign(voteDelayTicks)
	}
	r.activate()
}

// scheduleCampaign sets the next campaign to delayTicks from now, plus the delay of this replica's rank.
func (r *replica) scheduleCampaign(delayTicks int) {
	members := r.getDescriptor().Members
	ownFitness, rank, isBeforeSelf := r.getCandidateFitness(r.set.StoreID), 0, true
	for i := range members {
		// The rotation spreads the leaderships of a failed node over the survivors.
		member := members[(uint64(i)+(r.log.GroupID()*0x9e3779b97f4a7c15)>>40)%uint64(len(members))]
		if member.StoreId == r.set.StoreID {
			isBeforeSelf = false
		} else if fitness := r.getCandidateFitness(member.StoreId); !member.Learner && (fitness > ownFitness || (fitness == ownFitness && isBeforeSelf)) {
			rank++
		}
	}
	r.election.campaignTicks = delayTicks + rank*rankDelayTicks
	r.activate()
}

func (r *replica) getCandidateFitness(storeID uint64) fitness {
	if storeID == r.election.failedStore {
		return fitnessDead
	}
	return r.set.Host.GetStore(storeID).getFitness()
}

func (r *replica) forgetLeader() {
	if r.leaderID != 0 {
		r.election.failedStore = r.leaderStore
		_ = r.raft.ForgetLeader()
		r.markDirty()
		r.scheduleCampaign(1)
	}
}

// observeElection updates a non-leader's election state before Raft sees the envelope.
func (r *replica) observeElection(envelope *Envelope) {
	m := envelope.Message
	isFromLeader := m.GetFrom() == r.leaderID
	if envelope.Kind == KindStepDown && isFromLeader && m.GetTerm() >= r.term {
		r.forgetLeader()
	}
	if envelope.Kind != KindRaft {
		return
	}
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if isFromLeader {
			r.election.silentTicks, r.election.silentSweeps = 0, 0
		}
	case raftpb.MsgPreVoteResp:
		r.learnCommit(envelope)
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if r.leaderID != 0 && m.GetTerm() > r.term && (isFromLeader || !r.set.Host.GetStore(r.leaderStore).Live) {
			r.forgetLeader()
		}
		if m.GetType() == raftpb.MsgPreVote && !r.canCampaign() {
			r.learnCommit(envelope)
		}
		if m.GetType() == raftpb.MsgVote || m.GetTerm() <= r.term {
			return
		}
		if last := r.log.GetLast(); m.GetLogTerm() < last.Term || (m.GetLogTerm() == last.Term && m.GetIndex() < last.Index) {
			// That candidate cannot get this vote, so there is no reason to wait for it.
			r.election.campaignTicks = min(r.election.campaignTicks, 1+r.election.attemptCount)
		} else if r.election.attemptCount == 0 {
			r.election.campaignTicks = max(r.election.campaignTicks, rankDelayTicks)
		}
	}
}

// learnCommit takes the commit index from a pre-vote or its rejection, whose
// RejectHint is the term at that index. Otherwise a learner with the longest log
// could refuse every candidate for ever: one that has not applied the learner's
// demotion needs its vote, and a learner that has not applied its promotion does not campaign.
func (r *replica) learnCommit(envelope *Envelope) {
	m := envelope.Message
	if m.GetRejectHint() == 0 || envelope.Commit <= r.commit || r.leaderID != 0 || r.raft.HasReady() {
		return
	}
	if term, ok := r.log.GetTerm(envelope.Commit); ok && term == m.GetRejectHint() {
		// Raft accepts a commit index only from a leader.
		r.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: m.From, To: m.To, Term: new(r.term), Commit: new(envelope.Commit)})
		_ = r.raft.ForgetLeader()
		r.scheduleCampaign(1)
	}
}

// tickFollower reports whether the replica must stay active.
func (r *replica) tickFollower() bool {
	election := &r.election
	if r.leaderID != 0 {
		if r.set.Host.GetStore(r.leaderStore).Live {
			return false
		}
		if election.silentTicks++; election.silentTicks >= suspicionTicks {
			r.forgetLeader()
		}
		return true
	}
	if election.leaderlessTicks++; election.leaderlessTicks >= leaderlessMaxTicks && len(r.watchers) > 0 {
		r.notifyWatchers(api.Refusedf(api.Code_CODE_UNAVAILABLE, "the replica of group %s on %s has no leader", r.getTarget(), r.set.getOwnAddress()))
	}
	// A vote that waits for the disk is not a failed campaign.
	if len(r.writes) == 0 {
		election.campaignTicks--
	}
	if election.campaignTicks <= 0 {
		if r.hasLiveQuorum() && r.canCampaign() {
			election.isTransfer = false
			r.campaign()
		} else {
			r.scheduleCampaign(rankDelayTicks)
		}
	}
	return true
}

func (r *replica) campaign() {
	r.election.attemptCount++
	backoffTicks := min(2+3*r.election.attemptCount, maxBackoffTicks)
	r.election.campaignTicks = backoffTicks + r.set.Random.IntN(backoffTicks)
	_ = r.raft.Campaign()
	r.markDirty()
}

// canCampaign excludes a replica that, as leader, could not supply one of its uncommitted payloads.
func (r *replica) canCampaign() bool {
	member := r.getDescriptor().FindReplica(r.id)
	return member != nil && !member.Learner && r.checkConfirmed() && !r.hasDamagedUncommittedPayload()
}

func (r *replica) hasDamagedUncommittedPayload() bool {
	r.damagedIndexes = slices.DeleteFunc(r.damagedIndexes, func(index uint64) bool {
		if index <= r.commit || index > r.log.GetLast().Index {
			return true
		}
		entry, err := r.log.GetEntry(index)
		checkStorage(err)
		r.markDirty() // Releases the hold.
		return entry.Body.Payload == nil || r.log.HoldPayload(entry.Body.Payload)
	})
	return len(r.damagedIndexes) > 0
}

func (r *replica) hasLiveQuorum() bool {
	return r.hasQuorum(func(storeID uint64) bool { return r.set.Host.GetStore(storeID).Live })
}

// hasQuorum reports whether a majority of the voters' stores satisfies counts.
func (r *replica) hasQuorum(counts func(storeID uint64) bool) bool {
	margin := 0
	for _, member := range r.members {
		switch {
		case member.isLearner:
		case counts(member.storeID):
			margin++
		default:
			margin--
		}
	}
	return margin > 0
}

func (r *replica) sweepFollower() {
	if r.election.silentSweeps++; r.election.silentSweeps >= silentSweepCount {
		r.forgetLeader()
	}
}

func (r *replica) handleStoreEvent(storeID uint64, event StoreEvent) {
	r.activate()
	switch {
	case event == StoreChanged:
	case r.leader != nil:
		r.wakeFollower(storeID)
	case event == StoreRestarted && storeID == r.leaderStore:
		r.forgetLeader()
	case r.leaderID == 0 && r.election.attemptCount > 1:
		r.election.attemptCount = 0
		r.scheduleCampaign(2)
	}
}
