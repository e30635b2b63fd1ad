package raftgroup

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// follower is what a leader's shortcuts track about another member. It decides only
// whether an envelope needs to be sent. The match index is the library's alone.
type follower struct {
	id uint64
	// commit is the commit index that the follower last reported, or was last told.
	commit uint64
	// needsProbe lets the next append pass even if it is empty.
	needsProbe bool
}

// getOrAddFollower adds the follower if the leader has not dealt with it yet.
func (g *Group) getOrAddFollower(replicaID uint64) *follower {
	for i := range g.followers {
		if g.followers[i].id == replicaID {
			return &g.followers[i]
		}
	}
	g.followers = append(g.followers, follower{id: replicaID, needsProbe: true})
	return &g.followers[len(g.followers)-1]
}

func (g *Group) findMatch(replicaID uint64) (match uint64, isMember bool) {
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == replicaID {
			match, isMember = progress.Match, true
		}
	})
	return match, isMember
}

// GetMatch returns the last index at which a follower is known to have this leader's entry, or 0.
func (g *Group) GetMatch(replicaID uint64) uint64 {
	match, _ := g.findMatch(replicaID)
	return match
}

// GetFollowerCommit returns the commit index that a follower last reported, or was last told.
func (g *Group) GetFollowerCommit(replicaID uint64) uint64 {
	return g.getOrAddFollower(replicaID).commit
}

// consumeProbe reports whether the next append to the follower probes its log, and records that it was sent.
func (g *Group) consumeProbe(replicaID uint64) bool {
	f := g.getOrAddFollower(replicaID)
	isProbe := f.needsProbe
	f.needsProbe = false
	return isProbe
}

// observeFollower sees an envelope of the leader's term before the library does.
func (g *Group) observeFollower(e *Envelope) {
	switch {
	case e.Kind == KindAppendResponse && !e.Reject:
		f := g.getOrAddFollower(e.From)
		f.commit = max(f.commit, e.SenderCommit)
	case e.Kind == KindAppendResponse || e.Kind == KindHeartbeatResponse:
		f := g.getOrAddFollower(e.From)
		f.commit, f.needsProbe = e.SenderCommit, true
	case e.Kind == KindResume:
		g.getOrAddFollower(e.From).needsProbe = true
		// Together these make the library resend the entries after the match index. Neither changes
		// that index, and a heartbeat response without a context confirms no read.
		g.node.ReportUnreachable(e.From)
		g.step(g.shared.makeMessage(&Envelope{Kind: KindHeartbeatResponse, From: e.From, To: g.id, Term: e.Term}))
	}
}
