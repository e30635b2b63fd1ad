package raftgroup

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// This file holds the shortcut that keeps a leader from reading its store. Storage returns no
// entry that is applied and evicted from memory. The library then sends the follower at most an
// empty append, as it does while that follower's window is full. The owner reads those entries
// elsewhere, and passes them to SendEntries. They are committed, so no delay can outdate them.

// Progress is a leader's flow control for one follower.
type Progress struct {
	// Match is the last index that the follower has confirmed, and Next the first one not sent.
	Match, Next uint64
	// IsReplicating means that the follower's log is known to match. Otherwise what was sent may be sent again.
	IsReplicating bool
	// IsPaused means that the library sends nothing until the follower answers.
	IsPaused bool
}

// GetProgress returns the zero Progress for a replica that is no member.
func (g *Group) GetProgress(replicaID uint64) (result Progress) {
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == replicaID {
			result = Progress{progress.Match, progress.Next, progress.State == tracker.StateReplicate, progress.MsgAppFlowPaused}
		}
	})
	return result
}

// GetLastEvictedIndex returns the index through which a follower gets entries only from SendEntries.
// The library reads the entries after its applied index for itself too, and must get those at once.
func (g *Group) GetLastEvictedIndex() uint64 {
	return min(g.log.GetFirstCachedIndex()-1, g.appliedIndex)
}

// ConsumeEvictedRead reports whether the library has asked for an evicted entry since the last call.
func (g *Group) ConsumeEvictedRead() bool {
	hasEvictedRead := g.hasEvictedRead
	g.hasEvictedRead = false
	return hasEvictedRead
}

// SendEntries offers consecutive applied entries of this log, or none, to a follower. The library
// sends as many as its flow control allows, then those in memory, or a snapshot if they were truncated.
func (g *Group) SendEntries(replicaID uint64, entries []*raftpb.Entry) {
	g.shared.offeredEntries = entries
	for progress, previousNext := g.GetProgress(replicaID), uint64(0); progress.IsReplicating && !progress.IsPaused && progress.Next > previousNext; {
		g.triggerAppend(replicaID)
		progress, previousNext = g.GetProgress(replicaID), progress.Next
	}
	g.shared.offeredEntries = nil
}

// triggerAppend makes the library send one append. A heartbeat response
// changes no match index, and confirms no read because it has no context.
func (g *Group) triggerAppend(replicaID uint64) {
	g.step(g.shared.makeMessage(&Envelope{Kind: KindHeartbeatResponse, From: replicaID, To: g.id, Term: g.term}))
}

// visitOfferedEntries visits the entries of the running SendEntries from first through last.
func (g *Group) visitOfferedEntries(first, last uint64, visit func(*raftpb.Entry) bool) {
	offered := g.shared.offeredEntries
	if len(offered) == 0 || first < offered[0].GetIndex() || first > offered[len(offered)-1].GetIndex() {
		g.hasEvictedRead = true
		return
	}
	for _, entry := range offered[first-offered[0].GetIndex():] {
		if entry.GetIndex() > last || !visit(entry) {
			return
		}
	}
}
