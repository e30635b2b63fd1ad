package raftgroup

import (
	"sort"

	"github.com/milvale/sidelog/internal/pb"
)

// receiveAppend handles an append from the leader of g.term (§5.3).
func (g *Group) receiveAppend(e *Envelope) {
	if e.Index < g.commit {
		// The leader has every committed entry (§5.4), and this log may have truncated the one at e.Index.
		g.acknowledge(e.From, g.commit)
		return
	}
	if !g.hasEntry(e.Index, e.LogTerm) {
		hintIndex, hintTerm := g.findLastPossibleMatch(min(e.Index, g.log.GetLast().Index), e.LogTerm)
		g.sendWhenDurable(heldMessage{kind: KindAppendResponse, isRejection: true, to: e.From, term: g.term, index: e.Index, rejectHint: hintIndex, logTerm: hintTerm})
		return
	}
	// A delayed append must not drop the entries that have followed it, so only a conflict drops any.
	entries := e.Entries
	for len(entries) > 0 && g.hasEntry(entries[0].Index, entries[0].Term) {
		entries = entries[1:]
	}
	// The entries after lastIndex may be another leader's, whatever e.Commit is.
	lastIndex := e.Index + uint64(len(e.Entries))
	commit := max(g.commit, min(e.Commit, lastIndex))
	if len(entries) > 0 {
		g.assert(entries[0].Index > g.commit, "no committed entry is replaced")
		g.limitDurableIndex(entries[0].Index - 1)
		// Each entry stores the commit index, so that a restart is at most one membership change behind its log.
		g.log.SetHardState(g.term, g.vote, commit)
		g.owner.CheckStorage(g.log.Append(entries))
	}
	g.raiseCommit(commit)
	g.acknowledge(e.From, lastIndex)
}

// acknowledge tells the leader that this log equals its own through index, once that is durable.
func (g *Group) acknowledge(leaderID, index uint64) {
	g.sendWhenDurable(heldMessage{kind: KindAppendResponse, to: leaderID, term: g.term, index: index})
}

// findLastPossibleMatch returns the last entry through index that can equal one of another log, whose
// entry at index has at most the given term. So each rejection skips a whole term of either log (§5.3).
// The returned term is 0 if this log does not hold the returned index.
func (g *Group) findLastPossibleMatch(index, term uint64) (matchIndex, matchTerm uint64) {
	baseIndex := g.log.GetBase().Index
	if index < baseIndex || index > g.log.GetLast().Index {
		return index, 0
	}
	count := sort.Search(int(index-baseIndex+1), func(offset int) bool {
		ownTerm, _ := g.log.GetTerm(baseIndex + uint64(offset))
		return ownTerm > term
	})
	matchIndex = baseIndex + uint64(count) - 1
	matchTerm, _ = g.log.GetTerm(matchIndex)
	return matchIndex, matchTerm
}

// receiveSnapshot handles a snapshot from the leader of g.term (§7).
func (g *Group) receiveSnapshot(e *Envelope, base *pb.Position, descriptor *pb.Descriptor) {
	switch {
	case base.Index <= g.commit:
	case g.hasEntry(base.Index, base.Term):
		// The entries after base may be part of a majority, so the log stays.
		g.raiseCommit(base.Index)
	default:
		g.limitDurableIndex(base.Index)
		g.setDescriptor(descriptor)
		g.commit, g.appliedIndex = base.Index, base.Index
		g.owner.RestoreSnapshot(e.Snapshot)
		g.saveHardState()
	}
	g.acknowledge(e.From, g.commit)
}
