package replica

import "github.com/milvale/sidelog/api"

// applyStallTicks is how long a follower may lack an entry that its leader has committed before it fails its watchers.
const applyStallTicks = 50

// applyStall finds a follower that has a leader and still cannot advance or keep up, for example because its
// acknowledgements are lost or a side file's write hangs. Its tails would otherwise look idle.
type applyStall struct {
	// leaderCommit is the highest commit index that a leader has sent.
	leaderCommit uint64
	// stalledTicks counts the ticks since awaitedIndex became leaderCommit.
	awaitedIndex uint64
	stalledTicks int
}

func (s *applyStall) observeCommit(r *replica, commit uint64) {
	s.leaderCommit = max(s.leaderCommit, commit)
	if len(r.watchers) > 0 && commit > r.applied.Index {
		r.activate()
	}
}

// observeWatcher resumes the ticks of a replica that may have become stuck without watchers.
func (s *applyStall) observeWatcher(r *replica) {
	if r.leader == nil && (r.applied.Index < s.leaderCommit || r.set.Host.GetStore(r.leaderStore).CannotSend) {
		r.activate()
	}
}

// tick reports whether the replica has watchers and is behind leaderCommit.
func (s *applyStall) tick(r *replica) bool {
	if r.leader == nil && len(r.watchers) > 0 && r.set.Host.GetStore(r.leaderStore).CannotSend {
		r.notifyWatchers(api.Refusedf(api.Code_CODE_UNAVAILABLE, "the leader of group %s cannot connect to %s", r.getTarget(), r.set.getOwnAddress()))
	}
	isBehind := r.leader == nil && r.applied.Index < s.leaderCommit
	if !isBehind || r.applied.Index >= s.awaitedIndex {
		s.awaitedIndex, s.stalledTicks = s.leaderCommit, 0
	} else if s.stalledTicks++; s.stalledTicks >= applyStallTicks && len(r.watchers) > 0 {
		r.notifyWatchers(api.Refusedf(api.Code_CODE_UNAVAILABLE, "the replica of group %s on %s lags at entry %d, and its leader has committed entry %d",
			r.getTarget(), r.set.getOwnAddress(), r.applied.Index, s.leaderCommit))
	}
	return isBehind && len(r.watchers) > 0
}
