package raftgroup

import "github.com/milvale/sidelog/internal/pb"

// Receive handles an envelope. It retains only the data of its entries. It ignores
// a KindSnapshot, which needs ReceiveSnapshot, and the signals that are only for the owner.
func (g *Group) Receive(e *Envelope) {
	switch e.Kind {
	case KindAppend:
		if g.followSender(e) {
			g.receiveAppend(e)
		}
	case KindHeartbeat, KindKeepalive, KindCommit:
		if g.followSender(e) {
			g.receiveHeartbeat(e)
		}
	case KindAppendResponse, KindHeartbeatResponse, KindResume:
		if g.admitResponse(e) && g.leader != nil {
			g.receiveFromFollower(e)
		}
	case KindPreVote, KindVote:
		g.receiveVoteRequest(e)
	case KindPreVoteResponse, KindVoteResponse:
		// A granted pre-vote names the term of the election that it allows, which nobody has entered.
		if (e.Kind == KindPreVoteResponse && !e.Reject) || g.admitResponse(e) {
			g.receiveVoteResponse(e)
		}
	case KindTimeoutNow:
		if g.EnterTerm(e.Term); e.Term == g.term && g.campaign == nil && g.canCampaign() {
			g.startElection(true)
		}
	}
}

// ReceiveSnapshot handles a KindSnapshot whose data the owner has validated. descriptor must be the
// configuration at base, because replaying membership changes on a later one can fork the log.
func (g *Group) ReceiveSnapshot(e *Envelope, base *pb.Position, descriptor *pb.Descriptor) {
	if g.followSender(e) {
		g.receiveSnapshot(e, base, descriptor)
	}
}

// followSender reports whether e, which only a leader sends, is of the member's term or a later one.
// The member then follows its sender. A leader of an earlier term is told the present one, and steps down.
func (g *Group) followSender(e *Envelope) bool {
	switch {
	case e.Term < g.term:
		g.sendWhenDurable(heldMessage{kind: KindAppendResponse, to: e.From, term: g.term})
		return false
	case e.Term == g.term && g.leader != nil:
		return false // Only a voter that has lost its stored vote can give a term two leaders.
	case e.Term > g.term || e.From != g.leaderID:
		g.becomeFollower(e.Term)
		g.leaderID = e.From
	}
	g.reportRole()
	return true
}

// admitResponse reports whether e is of the member's term. A later term ends
// a leadership or a campaign, unless the sender is no member (thesis 4.2.3).
func (g *Group) admitResponse(e *Envelope) bool {
	if e.Term > g.term && e.Kind != KindResume && g.descriptor.FindReplica(e.From) != nil {
		g.becomeFollower(e.Term)
	}
	return e.Term == g.term
}

// becomeFollower ends a leadership or a campaign, and forgets the leader. The vote lasts until the term changes.
func (g *Group) becomeFollower(term uint64) {
	g.assert(term >= g.term, "the term never decreases")
	if term > g.term {
		g.term, g.vote = term, 0
		g.saveHardState()
		g.discardMessages()
	}
	g.leader, g.campaign, g.leaderID = nil, nil, 0
	g.markDirty()
}

// EnterTerm makes the member a follower in term, unless it has reached it. Any member may do so at any time, as a candidate does.
func (g *Group) EnterTerm(term uint64) {
	if term > g.term {
		g.becomeFollower(term)
	}
}

// StepDown ends the leadership of GetTerm. The next term makes the followers forget this member.
func (g *Group) StepDown() { g.EnterTerm(g.reportedTerm + 1) }
