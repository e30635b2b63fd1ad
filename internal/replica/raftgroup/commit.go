package raftgroup

import (
	"fmt"

	"github.com/milvale/sidelog/internal/storage/logstore"
)

// This file holds the shortcuts that carry a commit index.
//
// The library announces each new commit index with an empty append, which the follower
// acknowledges: half of all messages of a group that is not busy. A leader drops those, and
// sends an unanswered KindCommit instead. That, and a KindKeepalive, is the heartbeat that
// the library could have sent at the same moment, with its response lost.

// discardedResponseContext is the context of a heartbeat that a shortcut passes to the library.
// The library copies it into the response, which sendMessage then drops. It never leaves the node.
var discardedResponseContext = []byte("discard the response")

// getCommitFor returns the highest commit index that a follower may be told without an entry to match (I10).
func (g *Group) getCommitFor(replicaID uint64) uint64 { return min(g.commit, g.GetMatch(replicaID)) }

// AnnounceCommit tells a follower about the committed entries that it
// holds, unless it knows of them. It reports whether it sent anything.
func (g *Group) AnnounceCommit(replicaID uint64) bool {
	f := g.getOrAddFollower(replicaID)
	if f.commit >= g.commit {
		return false
	}
	e := g.prepareEnvelope(KindCommit, replicaID)
	if e.Commit = g.getCommitFor(replicaID); e.Commit <= f.commit {
		return false
	}
	f.commit = e.Commit
	g.send(e)
	return true
}

// SendKeepalive tells a follower that this member still leads, without a tick and without a response.
func (g *Group) SendKeepalive(replicaID uint64) {
	e := g.prepareEnvelope(KindKeepalive, replicaID)
	e.Commit = g.getCommitFor(replicaID)
	g.send(e)
}

// receiveCommit handles a heartbeat, a keepalive or a commit announcement. It does not rely on the
// sender's match index. A log that ends in the leader's
// term is a prefix of the leader's. Any other log learns the commit index from the leader's appends.
func (g *Group) receiveCommit(e *Envelope) {
	heartbeat := Envelope{Kind: KindHeartbeat, From: e.From, To: e.To, Term: e.Term, Context: e.Context}
	last := g.log.GetLast()
	if e.Commit > last.Index && e.Kind != KindKeepalive && e.Term >= g.term {
		// Only this replica's acknowledgement can have raised the leader's match index.
		g.owner.CheckStorage(fmt.Errorf("%w: replica %d of group %d acknowledged index %d, but its log ends at index %d (I7)",
			logstore.ErrDamaged, g.id, e.GroupID, e.Commit, last.Index))
	}
	if last.Term == e.Term {
		heartbeat.Commit = min(e.Commit, last.Index)
	}
	if e.Kind != KindHeartbeat {
		if e.Term == g.term && e.From == g.leaderID && heartbeat.Commit <= g.commit {
			return // It tells the library nothing new.
		}
		heartbeat.Context = discardedResponseContext
	}
	g.step(g.shared.makeMessage(&heartbeat))
}

// addCommitTerm lets the receiver of a pre-vote, or of the rejection by a member that cannot campaign, call LearnCommit.
func (g *Group) addCommitTerm(e *Envelope) {
	if e.getSenderTerm() == g.term && (e.Kind == KindPreVote || (e.Reject && !g.owner.CanCampaign())) {
		e.SenderCommitTerm, _ = g.log.GetTerm(g.commit)
	}
}

// LearnCommit takes the commit index from a pre-vote or its rejection, and reports whether it did.
// Otherwise a learner with the longest log could refuse every candidate for ever: one that has not applied
// the learner's demotion needs its vote, and a learner that has not applied its promotion does not campaign.
//
// If this log has the sender's committed entry, it has all earlier ones too (log matching). The member also
// enters the sender's term, because a leader of an earlier term may lack an entry that is committed by then.
func (g *Group) LearnCommit(e *Envelope) bool {
	// With a pending Ready, the library's log may differ from g.log.
	if e.SenderCommitTerm == 0 || e.SenderCommit <= g.commit || g.leaderID != 0 || g.node.HasReady() {
		return false
	}
	if term, _ := g.log.GetTerm(e.SenderCommit); term != e.SenderCommitTerm {
		return false
	}
	// The library accepts a commit index only from a leader, so the sender is one until the next line.
	g.step(g.shared.makeMessage(&Envelope{
		Kind: KindHeartbeat, From: e.From, To: g.id, Term: max(g.term, e.getSenderTerm()), Commit: e.SenderCommit, Context: discardedResponseContext,
	}))
	g.ForgetLeader()
	return true
}
