package raftgroup

// prepareEnvelope returns an envelope in this member's term that is valid until the next call.
func (g *Group) prepareEnvelope(kind Kind, to uint64) *Envelope {
	e := &g.shared.outgoing
	*e = Envelope{GroupID: g.log.GroupID(), Kind: kind, From: g.id, To: to, Term: g.term, SenderCommit: g.commit}
	return e
}

// send is the only caller of Owner.Send.
func (g *Group) send(e *Envelope) {
	state := senderState{id: g.id, term: g.term, commit: g.commit, isLeader: g.leader != nil, durable: g.durable, receiverMatch: g.GetMatch(e.To), log: g.log}
	if g.shared.admitEnvelope(e, &state) {
		g.owner.Send(e)
	}
}

func (g *Group) sendHeld(m *heldMessage) {
	// A member that cannot campaign sends no pre-vote, which would carry its commit index.
	needsCommitTerm := m.kind == KindPreVoteResponse && m.isRejection && !g.owner.CanCampaign()
	e := g.prepareEnvelope(m.kind, m.to)
	e.Term, e.Index, e.LogTerm, e.RejectHint, e.Reject = m.term, m.index, m.logTerm, m.rejectHint, m.isRejection
	if m.isTransfer {
		e.Context = []byte(transferContext)
	}
	if needsCommitTerm {
		g.addCommitTerm(e)
	}
	g.send(e)
}

// SendSignal sends a KindResume, KindStepDown or KindWatch, unless to is 0 or this member.
func (g *Group) SendSignal(kind Kind, to uint64) {
	if to != 0 && to != g.id {
		g.send(g.prepareEnvelope(kind, to))
	}
}

// AnswerAsEmptyLog returns the response of a store that lacks the receiver of e, or nil.
// It makes the leader send a snapshot, and never votes, acknowledges or confirms a read.
func (shared *Shared) AnswerAsEmptyLog(e *Envelope) *Envelope {
	switch e.Kind {
	case KindHeartbeat, KindKeepalive:
		return shared.addressResponse(e, &Envelope{Kind: KindHeartbeatResponse})
	case KindAppend:
		return shared.addressResponse(e, &Envelope{Kind: KindAppendResponse, Index: e.Index, Reject: true})
	default:
		return nil
	}
}

// addressResponse completes the response to e, and checks it as that of a member without any state.
func (shared *Shared) addressResponse(e, response *Envelope) *Envelope {
	response.GroupID, response.From, response.To, response.Term = e.GroupID, e.To, e.From, e.Term
	if !shared.admitEnvelope(response, &senderState{id: e.To}) {
		return nil
	}
	return response
}
