package raftgroup

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// The library cannot handle a failed read, so it gets a placeholder for a damaged entry (I13).
// It reads stored entries for three purposes, and the placeholder is harmless in each:
//
//   - To apply them. HandleReady passes only their indexes to the owner, which reads them itself.
//   - To find an unapplied membership change before a campaign. The placeholder counts as one.
//   - To send them. sendMessage drops the append, and checkEnvelope would refuse it.

// placeholderType is a membership change that no member proposes.
const placeholderType = raftpb.EntryConfChangeV2

func (g *Group) makePlaceholder(index uint64) *raftpb.Entry {
	term, _ := g.log.GetTerm(index)
	return &raftpb.Entry{Index: &index, Term: &term, Type: placeholderType.Enum()}
}

// hasPlaceholder checks only the first entry, because storage.Entries returns no intact entry before a placeholder.
func hasPlaceholder(entries []*raftpb.Entry) bool {
	return len(entries) > 0 && entries[0].GetType() == placeholderType
}

// EnterTerm makes the member a follower of term, as any message of that term would, unless it has reached it.
func (g *Group) EnterTerm(term uint64) {
	if term > g.node.BasicStatus().GetTerm() {
		g.step(g.shared.makeMessage(&Envelope{Kind: KindAppendResponse, From: g.id, To: g.id, Term: term, Reject: true}))
	}
}

// RaiseCommit gives a follower a commit index that a restart would find in its own log.
// The library must have nothing ready.
func (g *Group) RaiseCommit(commit uint64) {
	if commit <= g.commit {
		return
	}
	// The library accepts a commit index only from a leader.
	sender := cmp.Or(g.leaderID, MaxReplicaID)
	g.step(g.shared.makeMessage(&Envelope{Kind: KindHeartbeat, From: sender, To: g.id, Term: g.term, Commit: commit, Context: discardedResponseContext}))
	if g.leaderID == 0 {
		g.ForgetLeader()
	}
}

// MakeRepairEnvelope addresses another member's snapshot to this one. The envelope is for the owner, and never leaves the node.
func (g *Group) MakeRepairEnvelope(from uint64, snapshot []byte) *Envelope {
	return &Envelope{GroupID: g.log.GroupID(), Kind: KindSnapshot, From: from, To: g.id, Term: g.term, Snapshot: snapshot, IsRepair: true}
}

// Restart replaces the library's state with the log's, as a restart of the process would. The member must
// not lead, the library must have nothing ready, and the log's entries, term and vote must be durable.
// descriptor is the configuration at appliedIndex.
func (g *Group) Restart(descriptor *pb.Descriptor, appliedIndex uint64) {
	g.startNode(descriptor, appliedIndex)
	g.owner.UpdateRole(false)
	g.owner.MarkDirty()
}

// DropBlockedEntries drops the uncommitted entries from the first one whose missing side file blocks a write, and returns
// its index, or 0. No acknowledgement of them was sent (I5), and the messages that wait for a write are discarded, as in a crash.
// The member must not lead, and the library must have nothing ready. After a drop, the library still
// holds the entries, so the member must neither receive nor campaign until Restart.
func (g *Group) DropBlockedEntries() (firstIndex uint64) {
	for _, pending := range g.writes {
		if firstIndex, err := g.log.DropBlockedEntries(pending.write); g.owner.CheckRead(err) && firstIndex != 0 {
			for i := range g.writes {
				g.writes[i].messages = nil
			}
			g.SubmitWrite()
			return firstIndex
		}
	}
	return 0
}

// DropBlockedEntriesAfterClose is DropBlockedEntries for a member that never runs again. It does not use the library, and reports whether it submitted a drop.
func (g *Group) DropBlockedEntriesAfterClose() bool {
	for _, pending := range g.writes {
		if write := g.log.DropBlockedEntriesOfClosedLog(pending.write); write != nil {
			g.owner.Submit(write)
			return true
		}
	}
	return false
}

// ForgetWrite replaces CompleteWrite for a member that never runs again. It sends no message.
func (g *Group) ForgetWrite(write *logstore.Write) {
	g.writes = slices.DeleteFunc(g.writes, func(pending pendingWrite) bool { return pending.write == write })
}
