package replica

import "github.com/milvale/sidelog/internal/replica/raftgroup"

// A follower applies an entry once it learns the commit index, from the next append or from a
// KindCommit announcement. Under load an announcement waits for the next tick, which often makes it unnecessary,
// unless the follower serves readers. If it is lost, the reconnect or the sweep repeats it.

const (
	// promptCommitCount is how many announcements a Set sends at once in a tick, unless the previous tick had more.
	promptCommitCount = 32
	// watchTicks is how long a follower counts as serving readers after a read.
	watchTicks = 50
)

// announceCommit tells the followers about the committed entries that they hold.
func (r *replica) announceCommit(isTick bool) {
	for i := range r.leader.followers {
		f := &r.leader.followers[i]
		isDue := isTick || f.isWatched || max(r.set.commitCount, r.set.previousCommitCount) < promptCommitCount
		if isDue && r.raft.AnnounceCommit(f.replicaID) {
			r.set.commitCount++
		}
	}
}

// sweepLeader sends each follower a heartbeat. If every live follower has the whole
// log it is a keepalive and needs no response, which makes an idle group cheap. A
// follower in a later term still responds, and so deposes this leader.
func (r *replica) sweepLeader() {
	if len(r.leader.barriers) == 0 {
		r.leader.barriers = nil
	}
	lastIndex, needsRaft := r.log.GetLast().Index, false
	for i := range r.leader.followers {
		f := &r.leader.followers[i]
		f.needsHeartbeat = f.needsHeartbeat || f.isBlocked ||
			(min(r.raft.GetMatch(f.replicaID), r.raft.GetFollowerCommit(f.replicaID), r.raft.GetCommit()) < lastIndex && !r.leader.catchUps.isWaitingForPiece(&r.raft, f))
		needsRaft = needsRaft || (f.needsHeartbeat && !r.leader.isWakeQueued && r.set.Host.GetStore(f.storeID).Live)
	}
	for i := range r.leader.followers {
		if f := &r.leader.followers[i]; needsRaft {
			f.requestHeartbeat() // Raft's heartbeat goes to all followers.
		} else if r.set.Host.GetStore(f.storeID).Live {
			r.raft.SendKeepalive(f.replicaID)
		}
	}
	if !r.leader.isWakeQueued {
		r.activate()
	}
}

func (r *replica) hasReaders() bool { return len(r.watchers) > 0 || r.set.tickCount < r.watchEndTick }

// recordFollowerRead asks the leader for prompt commit indexes.
func (r *replica) recordFollowerRead() {
	if r.leader == nil && !r.hasReaders() {
		r.raft.SendSignal(raftgroup.KindWatch, r.raft.GetLeaderID())
	}
	r.watchEndTick = r.set.tickCount + watchTicks
}
