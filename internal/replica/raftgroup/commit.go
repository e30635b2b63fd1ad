package raftgroup

import (
	"fmt"

	"github.com/milvale/sidelog/internal/storage/logstore"
)

// Heartbeats, keepalives and announcements carry a commit index, but name no entry that the follower could
// compare. Two rules each keep it from committing another leader's entries (I10): the sender stops
// at the follower's match index, and the receiver takes the index only if its log ends in the sender's term.

// prepareHeartbeat returns a KindHeartbeat, KindKeepalive or KindCommit that is valid until the next envelope.
func (g *Group) prepareHeartbeat(kind Kind, f *progress) *Envelope {
	e := g.prepareEnvelope(kind, f.id)
	e.Commit = min(g.commit, f.match)
	if kind != KindCommit {
		e.TruncatedIndex, e.FirstOffset = g.log.GetBase().Index, g.log.GetFirstOffset()
	}
	return e
}

func (g *Group) sendHeartbeats() {
	for i := range g.leader.followers {
		e := g.prepareHeartbeat(KindHeartbeat, &g.leader.followers[i])
		e.Context = g.makeReadContext()
		g.send(e)
	}
}

// AnnounceCommit tells a follower about the committed entries that it
// holds, unless it knows of them. It reports whether it sent anything.
func (g *Group) AnnounceCommit(replicaID uint64) bool {
	f := g.findFollower(replicaID)
	if f == nil || f.commit >= min(g.commit, f.match) {
		return false
	}
	e := g.prepareHeartbeat(KindCommit, f)
	f.commit = e.Commit
	g.send(e)
	return true
}

// SendKeepalive tells a follower that this member still leads, without a tick and without a response.
func (g *Group) SendKeepalive(replicaID uint64) {
	if f := g.findFollower(replicaID); f != nil {
		g.send(g.prepareHeartbeat(KindKeepalive, f))
	}
}

// receiveHeartbeat handles a KindHeartbeat, KindKeepalive or KindCommit from the leader of g.term.
func (g *Group) receiveHeartbeat(e *Envelope) {
	last := g.log.GetLast()
	if e.Commit > last.Index && e.Kind != KindKeepalive {
		// Only this replica's acknowledgement can have raised the leader's match index.
		g.owner.CheckStorage(fmt.Errorf("%w: replica %d of group %d acknowledged index %d, but its log ends at index %d (I7)",
			logstore.ErrDamaged, g.id, e.GroupID, e.Commit, last.Index))
	}
	// A log that ends in the leader's term is a prefix of the leader's. Any other learns the commit index from appends.
	if last.Term == e.Term {
		g.raiseCommit(min(e.Commit, last.Index))
	}
	if e.Kind == KindHeartbeat {
		response := g.prepareEnvelope(KindHeartbeatResponse, e.From)
		response.Context = e.Context
		g.send(response)
		g.markDirty()
	}
}

// addCommitTerm lets the receiver of a pre-vote or of its rejection call LearnCommit.
func (g *Group) addCommitTerm(e *Envelope) { e.SenderCommitTerm, _ = g.log.GetTerm(g.commit) }

// LearnCommit takes the commit index from a pre-vote or its rejection, and reports whether it did.
// Otherwise a learner with the longest log could refuse every candidate for ever: one that has not applied
// the learner's demotion needs its vote, and a learner that has not applied its promotion does not campaign.
//
// If this log has the sender's committed entry, it has all earlier ones too (log matching). The member also
// enters the sender's term, because a leader of an earlier term may lack an entry that is committed by then.
func (g *Group) LearnCommit(e *Envelope) bool {
	if e.SenderCommit <= g.commit || g.leaderID != 0 || !g.hasEntry(e.SenderCommit, e.SenderCommitTerm) {
		return false
	}
	g.EnterTerm(e.getSenderTerm())
	g.reportRole()
	g.RaiseCommit(e.SenderCommit)
	return true
}

// RaiseCommit gives a member that does not lead an index whose entry in its log is committed, in its term or an
// earlier one. That ends a campaign, whose configuration may be outdated.
func (g *Group) RaiseCommit(index uint64) {
	if index > g.commit && g.leader == nil {
		g.campaign = nil
		g.raiseCommit(index)
	}
}
