package raftgroup

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// prepareEnvelope returns an envelope in this member's term that is valid until the next call.
func (g *Group) prepareEnvelope(kind Kind, to uint64) *Envelope {
	e := &g.shared.outgoing
	*e = Envelope{GroupID: g.log.GroupID(), Kind: kind, From: g.id, To: to, Term: g.term, SenderCommit: g.commit}
	if kind == KindHeartbeat || kind == KindKeepalive {
		e.TruncatedIndex, e.FirstOffset = g.log.GetBase().Index, g.log.GetFirstOffset()
	}
	return e
}

// send is the only caller of Owner.Send.
func (g *Group) send(e *Envelope) {
	state := senderState{
		id: g.id, term: g.term, commit: g.commit, ledTerm: g.ledTerm, isLeader: g.isLeader(),
		durable: g.durable, log: g.log, progress: g,
	}
	if g.shared.admitEnvelope(e, &state) {
		g.owner.Send(e)
	}
}

// sendMessage sends a message of the library, unless a shortcut replaces it.
func (g *Group) sendMessage(m *raftpb.Message) {
	kind := findKind(0, m.GetType())
	switch {
	case kind == 0:
		return // The library forwards a read or a transfer if it stepped down just before the request.
	case hasPlaceholder(m.Entries):
		return // The follower rejects a later append, which makes the library read the entry again.
	case kind == KindAppend && g.isLeader() && !g.consumeProbe(m.GetTo()) && len(m.Entries) == 0:
		return // AnnounceCommit replaces it.
	case kind == KindHeartbeatResponse && string(m.Context) == string(discardedResponseContext):
		return
	case kind == KindTimeoutNow:
		g.AnnounceCommit(m.GetTo()) // A voter that does not know of its promotion would not campaign.
	}
	e := g.prepareEnvelope(kind, m.GetTo())
	e.Term, e.Index, e.LogTerm, e.Commit, e.RejectHint = m.GetTerm(), m.GetIndex(), m.GetLogTerm(), m.GetCommit(), m.GetRejectHint()
	e.Reject, e.Entries, e.Context, e.Snapshot = m.GetReject(), m.Entries, m.Context, m.Snapshot.GetData()
	switch kind {
	case KindPreVote, KindPreVoteResponse:
		g.addCommitTerm(e)
	case KindSnapshot:
		// This moves only the next probe, not the match index. If the snapshot
		// is lost, the follower rejects that probe and gets another snapshot.
		g.node.ReportSnapshot(e.To, raft.SnapshotFinish)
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
