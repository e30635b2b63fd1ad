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
func (l *leaderState) announceCommit(isTick bool) {
	for i := range l.followers {
		f := &l.followers[i]
		isDue := isTick || f.isWatched || max(l.set.commitCount, l.set.previousCommitCount) < promptCommitCount
		if isDue && l.raft.AnnounceCommit(f.replicaID) {
			l.set.commitCount++
		}
	}
}

// sweepLeader sends each follower a heartbeat. If every live follower has the whole
// log it is a keepalive and needs no response, which makes an idle group cheap. A
// follower in a later term still responds, and so deposes this leader.
func (l *leaderState) sweepLeader() {
	if len(l.barriers) == 0 {
		l.barriers = nil
	}
	lastIndex, needsRaft := l.log.GetLast().Index, false
	for i := range l.followers {
		f := &l.followers[i]
		f.needsHeartbeat = f.needsHeartbeat || f.isBlocked ||
			(min(l.raft.GetMatch(f.replicaID), l.raft.GetFollowerCommit(f.replicaID), l.raft.GetCommit()) < lastIndex && !l.catchUps.isWaitingForPiece(&l.raft, f))
		needsRaft = needsRaft || (f.needsHeartbeat && !l.isWakeQueued && l.set.Host.GetStore(f.storeID).Live)
	}
	for i := range l.followers {
		if f := &l.followers[i]; needsRaft {
			f.requestHeartbeat() // Raft's heartbeat goes to all followers.
		} else if l.set.Host.GetStore(f.storeID).Live {
			l.raft.SendKeepalive(f.replicaID)
		}
	}
	if !l.isWakeQueued {
		l.activate()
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
