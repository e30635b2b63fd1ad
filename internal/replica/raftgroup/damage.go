package raftgroup

import (
	"slices"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// This file holds what the owner needs to continue after damage to its log or side files (I13).

// MakeRepairEnvelope addresses another member's snapshot to this one. The envelope is for the owner, and never leaves the node.
func (g *Group) MakeRepairEnvelope(from uint64, snapshot []byte) *Envelope {
	return &Envelope{GroupID: g.log.GroupID(), Kind: KindSnapshot, From: from, To: g.id, Term: g.term, Snapshot: snapshot, IsRepair: true}
}

// Restart takes the state from the log, as a restart of the process would.
// The member must not lead. descriptor is the configuration at appliedIndex.
func (g *Group) Restart(descriptor *pb.Descriptor, appliedIndex uint64) {
	g.loadState(descriptor, appliedIndex)
	g.reportRole()
}

// DropBlockedEntries drops the uncommitted entries from the first one whose missing side file blocks a write, and returns its index,
// or 0. No acknowledgement of them was sent (I5). As in a crash, the held messages and a campaign are lost. The member must not lead.
func (g *Group) DropBlockedEntries() (firstIndex uint64) {
	g.assert(g.leader == nil, "a leader never drops its entries")
	for _, pending := range g.listPendingWrites() {
		if firstIndex, err := g.log.DropBlockedEntries(pending.write); g.owner.CheckRead(err) && firstIndex != 0 {
			g.limitDurableIndex(firstIndex - 1)
			g.discardMessages()
			g.becomeFollower(g.term)
			g.SubmitWrite()
			return firstIndex
		}
	}
	return 0
}

// DropBlockedEntriesAfterClose is DropBlockedEntries for a member that never runs again. It reports whether it submitted a drop.
func (g *Group) DropBlockedEntriesAfterClose() bool {
	for _, pending := range g.listPendingWrites() {
		if write := g.log.DropBlockedEntriesOfClosedLog(pending.write); write != nil {
			g.owner.Submit(write)
			return true
		}
	}
	return false
}

// ForgetWrite replaces CompleteWrite for a member that never runs again. It sends no message.
func (g *Group) ForgetWrite(write *logstore.Write) {
	if q := g.queue; q != nil {
		q.writes = slices.DeleteFunc(q.writes, func(pending pendingWrite) bool { return pending.write == write })
	}
}
