package replica

import "go.etcd.io/raft/v3/raftpb"

// Raft announces each new commit index with an empty MsgApp, which the follower
// acknowledges: half of all messages of a group that is not busy. A leader drops
// those, and sends an unanswered KindCommit instead. Under load that waits for
// the next tick, by when the next append has often carried the index, unless the
// follower serves readers. If it is lost, the reconnect or the sweep repeats it.

const (
	// promptCommitCount is how many announcements a Set sends at once in each tick.
	promptCommitCount = 32
	// watchTicks is how long a follower counts as serving readers after a read.
	watchTicks = 50
)

var (
	// unansweredContext marks a heartbeat that needs no response, and Raft's response to it.
	unansweredContext = []byte{0}
	heartbeatType     = raftpb.MsgHeartbeat
)

// isOnlyCommit reports whether m, a leader's MsgApp, neither carries entries nor probes the follower's log.
func (r *replica) isOnlyCommit(m *raftpb.Message) bool {
	f := r.findFollower(m.GetTo())
	if f == nil {
		return false
	}
	isProbe := f.needsProbe
	f.needsProbe = false
	return len(m.Entries) == 0 && !isProbe
}

// announceCommit tells the followers about the committed entries that they hold.
func (r *replica) announceCommit(isTick bool) {
	for i := range r.leader.followers {
		f := &r.leader.followers[i]
		commit := min(r.commit, f.match)
		isDue := isTick || f.isWatched || r.set.commitCount < promptCommitCount
		if commit <= f.commit || !isDue {
			continue
		}
		f.commit = commit
		r.set.commitCount++
		r.sendSignal(KindCommit, f.replicaID, commit)
	}
}

func (r *replica) receiveCommit(envelope *Envelope) {
	m := envelope.Message
	m.Type, m.Commit, m.Context = &heartbeatType, &envelope.Commit, unansweredContext
	r.step(m)
}

// sweepLeader sends each follower a heartbeat. If every live follower has the whole
// log it bypasses Raft and needs no response, which makes an idle group cheap. A
// follower in a later term still responds, and so deposes this leader.
func (r *replica) sweepLeader() {
	lastIndex, needsRaft := r.log.GetLast().Index, false
	for i := range r.leader.followers {
		f := &r.leader.followers[i]
		f.isWoken = f.isWoken || f.isBlocked || min(f.match, f.commit, r.commit) < lastIndex
		needsRaft = needsRaft || (f.isWoken && r.set.Host.GetStore(f.storeID).Live)
	}
	for i := range r.leader.followers {
		if f := &r.leader.followers[i]; needsRaft {
			f.isWoken = true // Raft's heartbeat goes to all followers.
		} else if r.set.Host.GetStore(f.storeID).Live {
			m := r.prepareMessage(f.replicaID)
			// I10: the follower's entries after its match index may differ from the leader's.
			m.Type, m.Commit, m.Context = &heartbeatType, new(min(r.commit, f.match)), unansweredContext
			r.send(m)
		}
	}
	r.activate()
}

// isRedundantHeartbeat reports whether m needs no response and tells Raft nothing new.
func (r *replica) isRedundantHeartbeat(m *raftpb.Message) bool {
	return len(m.Context) == len(unansweredContext) && m.GetTerm() == r.term && m.GetFrom() == r.leaderID && m.GetCommit() <= r.commit
}

func (r *replica) isWatched() bool { return len(r.watchers) > 0 || r.set.tickCount < r.watchEndTick }

// recordFollowerRead asks the leader for prompt commit indexes.
func (r *replica) recordFollowerRead() {
	if r.leader == nil && !r.isWatched() {
		r.sendSignal(KindWatch, r.leaderID, r.commit)
	}
	r.watchEndTick = r.set.tickCount + watchTicks
}
