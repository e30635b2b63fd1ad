package simulation

import (
	"bytes"
	"io"
	"path"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// This file holds the checkers of replicas, messages and disks.

type vote struct{ term, candidateID uint64 }

// checkReplica runs after each turn, before the turn's writes can drop an applied entry.
func (n *node) checkReplica(g *group) {
	summary := n.getSummary(g)
	if summary == nil {
		return
	}
	if summary.LeaderStoreId == n.id {
		n.checkOneLeaderPerTerm(g, summary.Term)
	}
	n.checkLeaderOfTerm(g, summary)
	n.checkCommitHasQuorum(g, summary)
	key := replicaKey{g.id, summary.ReplicaId}
	checkedIndex := n.checkedIndexes[key]
	if summary.AppliedIndex == checkedIndex {
		return
	}
	n.c.check(summary.AppliedIndex > checkedIndex, "applied index never decreases", "store %d, group %d: %d after %d", n.id, g.id, summary.AppliedIndex, checkedIndex)
	n.checkedIndexes[key] = summary.AppliedIndex
	n.checkAppliedEntries(g, min(max(checkedIndex+1, summary.FirstIndex), g.getLast().Index+1), summary.AppliedIndex)
	if n.c.skipsViewChecks {
		return
	}
	n.set.GetView(g.getTarget(), api.Consistency_CONSISTENCY_FOLLOWER, func(view *replica.View, err *api.Error) {
		if err == nil {
			n.checkViewIsCommitted(g, view)
		}
	})
}

// checkOneLeaderPerTerm also fails if one store wins the same term before and after a restart.
func (n *node) checkOneLeaderPerTerm(g *group, term uint64) {
	if g.leaderBoots[term] == 0 {
		g.leaderBoots[term] = n.bootID
	}
	n.c.check(g.leaderBoots[term] == n.bootID, "one leader per term", "store %d leads term %d of group %d, which another process led", n.id, term, g.id)
}

// checkAppliedEntries reads the entries from the main store, so they must also be durable there.
func (n *node) checkAppliedEntries(g *group, firstIndex, lastIndex uint64) {
	var entries []*logstore.Entry
	n.c.checkNoError(n.store.VisitEntries(g.id, firstIndex, lastIndex, func(entry *logstore.Entry) bool {
		entries = append(entries, entry)
		return true
	}), "read applied entries")
	for _, entry := range entries {
		if entry.Index > g.getLast().Index {
			g.commitEntry(entry)
		}
		expected := g.getEntry(entry.Index)
		n.c.check(entry.Position == expected.Position && bytes.Equal(entry.Raft.Data, expected.data), "same entry at each index",
			"store %d, group %d: applied %+v, expected %+v", n.id, g.id, entry.Position, expected.Position)
		if entry.Body.Payload != nil {
			n.checkPayloadIsPresent(sidestore.Reference{Name: sidestore.FileName{GroupID: g.id, Index: entry.Index, Term: entry.Term}, PayloadInfo: entry.Body.Payload})
		}
	}
}

// checkViewIsCommitted checks a leader or follower read against the model. After
// a snapshot, the state may be that of a later committed index than the applied one.
func (n *node) checkViewIsCommitted(g *group, view *replica.View) {
	applied := g.getEntry(view.Applied.Index)
	n.c.check(view.Applied == applied.Position && view.Base == g.getEntry(view.Base.Index).Position &&
		applied.firstOffset <= view.FirstOffset && view.FirstOffset <= g.getLast().firstOffset && view.Base.NextOffset <= view.FirstOffset,
		"reads return committed state", "store %d, group %d: view %+v, expected %+v", n.id, g.id, view, applied.Position)
	expectedSize := g.sumRecordSizes(view.FirstOffset, applied.NextOffset)
	n.c.check(view.Size == expectedSize, "sizes cover exactly the offsets", "store %d, group %d: view %+v, expected %+v", n.id, g.id, view, expectedSize)
	g.checkAgreedTime(view.Now.EarliestUnixMs)
	maxStateIndex := max(applied.Index, g.snapshotIndexes[n.id])
	n.c.check(g.hasStateSince(applied.Index, func(e *committedEntry) bool {
		return e.Index <= maxStateIndex && e.matchesView(view) && view.Sealed == (e.isSealed && e.NextOffset == applied.NextOffset)
	}), "same state at each index", "store %d, group %d: view %+v, expected %+v", n.id, g.id, view, applied.modelState)
}

// checkEqualState compares the whole state, producers included, of checkpoints and snapshots.
func (g *group) checkEqualState(state *pb.GroupState) {
	if g.states[state.Index] == nil {
		g.states[state.Index] = state.CloneVT()
	}
	g.c.check(state.EqualVT(g.states[state.Index]), "same state at each index", "group %d: state %v, expected %v", g.id, state, g.states[state.Index])
}

func (n *node) checkEnvelope(to *node, m *replica.Envelope) {
	g := n.c.getGroup(m.GroupID)
	n.c.counts[m.Kind.String()]++
	n.c.counts["envelope"]++
	n.checkCommitIndex(m)
	if m.Kind == raftgroup.KindHeartbeat || m.Kind == raftgroup.KindKeepalive {
		n.c.counts["heartbeat or keepalive"]++
	}
	switch m.Kind {
	case raftgroup.KindAppend, raftgroup.KindHeartbeat, raftgroup.KindKeepalive, raftgroup.KindCommit:
		n.checkOneLeaderPerTerm(g, m.Term)
		n.recordLeaderEnvelope(m)
	case raftgroup.KindSnapshot:
		g.knownStores[to.id] = true // A replica that starts from the state of a deleted group is never published.
		snapshot := &pb.Snapshot{}
		n.c.checkNoError(snapshot.UnmarshalVT(m.Snapshot), "decode snapshot")
		n.c.check(snapshot.Group.Index <= snapshot.Base.Index, "snapshot has the configuration of its index", "group %d: %v", g.id, snapshot)
		if snapshot.State != nil {
			g.checkEqualState(snapshot.State)
			g.snapshotIndexes[to.id] = max(g.snapshotIndexes[to.id], snapshot.State.Index)
		}
	case raftgroup.KindVote:
		n.recordVote(replicaKey{g.id, m.From}, vote{m.Term, m.From})
	case raftgroup.KindVoteResponse:
		if !m.Reject {
			n.recordVote(replicaKey{g.id, m.From}, vote{m.Term, m.To})
		}
	}
}

func (n *node) recordVote(key replicaKey, sent vote) {
	for _, previous := range n.votes[key] {
		n.c.check(sent.term != previous.term || sent == previous, "one vote per term", "store %d, group %d: sent %+v after %+v", n.id, key.groupID, sent, previous)
	}
	n.votes[key] = append(n.votes[key], sent)
}

// checkVoteIsDurable checks after a restart that no vote or vote request preceded its write (I5).
func (n *node) checkVoteIsDurable(log *logstore.Log) {
	key := replicaKey{log.GroupID(), log.ReplicaID()}
	term, candidateID, _ := log.GetHardState()
	for _, sent := range n.votes[key][len(n.votesAtRollback[key]):] {
		n.c.check(term > sent.term || sent == vote{term, candidateID}, "votes are durable (I5)",
			"store %d, group %d: recovered term %d and vote %d after sending %+v", n.id, log.GroupID(), term, candidateID, sent)
	}
}

// checkPayloadIsPresent reads the file itself, not through the side store (I1, I4).
func (n *node) checkPayloadIsPresent(reference sidestore.Reference) {
	if n.damagedUploads[string(reference.PayloadInfo.UploadId)] {
		return
	}
	file, err := n.disk.Open(getSidePath(reference.Name))
	n.c.check(err == nil, "no dangling reference", "store %d: %v", n.id, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	n.c.checkNoError(err, "read side file")
	n.c.check(bytes.Equal(data, makePayload(reference.PayloadInfo.UploadId)), "referenced payloads are synced (I1, I4)", "store %d: %s has other bytes", n.id, reference.Name)
}

// checkSizesAndReferences recounts every stored replica (I3).
func (n *node) checkSizesAndReferences() {
	groupIDs, err := n.store.ListGroups()
	n.c.checkNoError(err, "list groups")
	for _, groupID := range groupIDs {
		var references []sidestore.Reference
		result, err := n.store.Recount(groupID, 0, 0, func(reference sidestore.Reference) (uint64, error) {
			references = append(references, reference)
			return uint64(len(makePayload(reference.PayloadInfo.UploadId))), nil
		})
		n.c.checkNoError(err, "recount")
		n.c.check(len(result.Errors) == 0, "size equals recount", "store %d: %q", n.id, result.Errors)
		for _, reference := range references {
			n.checkPayloadIsPresent(reference)
		}
	}
}

// checkNoOrphans holds after recovery, and once the grace period of staged files has ended (I6).
func (n *node) checkNoOrphans() {
	names, err := n.disk.List(path.Join(dataDirectory, sidestore.DirectoryName))
	n.c.checkNoError(err, "list side directory")
	for _, reference := range n.listReferences() {
		names = slices.DeleteFunc(names, func(name string) bool { return name == reference.Name.String() })
	}
	n.c.check(len(names) == 0, "no orphan", "store %d: %q", n.id, names)
}
