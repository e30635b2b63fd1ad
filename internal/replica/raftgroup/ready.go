package raftgroup

// HandleReady sends, stores and applies what the inputs since the last call have caused, and reports whether
// there were any. That can cause more work, so the owner repeats the call until it returns false.
func (g *Group) HandleReady() bool {
	if !g.isDirty {
		return false
	}
	g.isDirty = false
	g.reportRole()
	if g.leader != nil {
		// The followers' writes run beside the leader's own (thesis 10.2.1).
		for i := range g.leader.followers {
			g.replicate(&g.leader.followers[i], nil)
		}
	}
	g.SubmitWrite()
	g.releaseMessages()
	g.applyCommitted()
	if g.leader != nil {
		g.confirmReads()
	}
	return true
}

func (g *Group) reportRole() {
	if hasTermChanged := g.term != g.reportedTerm; hasTermChanged || g.leaderID != g.reportedLeaderID {
		g.reportedTerm, g.reportedLeaderID = g.term, g.leaderID
		g.owner.UpdateRole(hasTermChanged)
	}
}

// applyCommitted applies only durable entries, because readers get them from the store, and a checkpoint names them.
func (g *Group) applyCommitted() {
	if first, last := g.appliedIndex+1, min(g.commit, g.durable.lastIndex); first <= last {
		g.appliedIndex = last
		g.owner.ApplyEntries(first, last)
	}
}
