package raftgroup

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/milvale/sidelog/internal/pb"
)

// Receive handles an envelope. It retains its entries and byte slices, but not e itself.
// It ignores a KindSnapshot, which needs ReceiveSnapshot, and the signals that are only for the owner.
func (g *Group) Receive(e *Envelope) {
	if g.isLeader() && e.Term == g.term {
		g.observeFollower(e)
	}
	switch e.Kind {
	case KindHeartbeat, KindKeepalive, KindCommit:
		g.receiveCommit(e)
	case KindAppend, KindAppendResponse, KindHeartbeatResponse, KindPreVote, KindPreVoteResponse, KindVote, KindVoteResponse, KindTimeoutNow:
		g.step(g.shared.makeMessage(e))
	}
}

// ReceiveSnapshot handles a KindSnapshot whose data the owner has validated. descriptor must be the
// configuration at base, because replaying membership changes on a later one can fork the log.
func (g *Group) ReceiveSnapshot(e *Envelope, base *pb.Position, descriptor *pb.Descriptor) {
	m := g.shared.makeMessage(e)
	m.Snapshot = &raftpb.Snapshot{
		Data:     e.Snapshot,
		Metadata: &raftpb.SnapshotMetadata{Index: new(base.Index), Term: new(base.Term), ConfState: makeConfState(descriptor, g.id)},
	}
	g.step(m)
}

// makeMessage converts e, which has one of the library's kinds. The result is valid until the next call.
func (shared *Shared) makeMessage(e *Envelope) *raftpb.Message {
	m := &shared.incoming
	shared.incomingType, shared.incomingReject = kindFormats[e.Kind].messageType, e.Reject
	m.Type, m.Reject, m.Entries, m.Context, m.Snapshot = &shared.incomingType, &shared.incomingReject, e.Entries, e.Context, nil
	// The library copies these pointers into its responses, so they cannot be reused.
	values := &[...]uint64{e.From, e.To, e.Term, e.LogTerm, e.Index, e.Commit, e.RejectHint}
	m.From, m.To, m.Term, m.LogTerm, m.Index, m.Commit, m.RejectHint = &values[0], &values[1], &values[2], &values[3], &values[4], &values[5], &values[6]
	return m
}

// StepDown ends the leadership. The library has no call for that, but steps down on seeing a
// later term. Any member may enter the next term at any time, as a candidate does.
func (g *Group) StepDown() { g.EnterTerm(g.term + 1) }
