package raftgroup

import "github.com/milvale/sidelog/internal/storage/logstore"

// A leader does not wait for its store to read entries that are applied and evicted from memory. The owner
// reads those elsewhere, and passes them to SendEntries. They are committed, so no delay can outdate them.

const (
	// maxMessageBytes bounds the entries of an append, unless it has only one. Each counts entryOverheadBytes besides its data.
	maxMessageBytes    = 512 << 10
	entryOverheadBytes = 32
)

// receiveFromFollower handles a KindAppendResponse, KindHeartbeatResponse or KindResume of the leader's term.
func (g *Group) receiveFromFollower(e *Envelope) {
	f, lastIndex := g.findFollower(e.From), g.log.GetLast().Index
	if f == nil || e.Index > lastIndex {
		return
	}
	f.hasResponded = true
	g.markDirty()
	switch {
	case e.Kind == KindResume:
		// The follower has dropped the entries after its match index.
		if f.isReplicating {
			f.startProbing(f.match + 1)
		}
		f.isProbeSent, f.needsAppend = false, true
	case e.Kind == KindHeartbeatResponse:
		// An append or its response may have been lost.
		f.commit, f.isProbeSent, f.needsAppend = e.SenderCommit, false, f.match < lastIndex || !f.isReplicating
		g.leader.recordReadContext(f, e.Context)
	case e.Reject:
		f.commit = e.SenderCommit
		hintIndex := e.RejectHint
		if e.LogTerm != 0 {
			hintIndex, _ = g.findLastPossibleMatch(hintIndex, e.LogTerm)
		}
		f.recordRejection(e.Index, hintIndex)
	default:
		if f.commit = max(f.commit, e.SenderCommit); f.recordAcknowledgement(e.Index) {
			g.advanceCommit()
			g.continueTransfer(f)
		}
	}
}

// replicate sends a follower what its flow control allows. offered holds consecutive evicted entries, or none.
// It sends no append only for a new commit index, whose responses would be half of a quiet group's messages. See AnnounceCommit.
func (g *Group) replicate(f *progress, offered []logstore.RaftEntry) {
	for !f.isProbeSent && (f.needsAppend || (f.next <= g.log.GetLast().Index && !f.window.isFull())) {
		previousTerm, isRetained := g.log.GetTerm(f.next - 1)
		if !isRetained {
			g.sendSnapshot(f)
			return
		}
		entries, sizeBytes, isIntact := g.readEntries(f, offered)
		if !isIntact {
			// The next heartbeat response repeats the read, after a repair or not (I13).
			f.startProbing(f.next)
			f.isProbeSent = true
			return
		}
		if len(entries) == 0 && !f.needsAppend {
			return
		}
		e := g.prepareEnvelope(KindAppend, f.id)
		e.Index, e.LogTerm, e.Entries, e.Commit = f.next-1, previousTerm, entries, g.commit
		f.recordAppend(len(entries), sizeBytes)
		g.send(e)
		clear(entries) // The reused buffer must not keep their data alive.
	}
}

// readEntries returns the entries of the follower's next append, in a buffer that the next call reuses.
// isIntact is false if the first one is damaged.
func (g *Group) readEntries(f *progress, offered []logstore.RaftEntry) (entries []logstore.RaftEntry, sizeBytes int, isIntact bool) {
	entries, isIntact = g.shared.outgoingEntries[:0], true
	addEntry := func(entry *logstore.RaftEntry) bool {
		entryBytes := len(entry.Data) + entryOverheadBytes
		if len(entries) > 0 && sizeBytes+entryBytes > maxMessageBytes {
			return false
		}
		entries, sizeBytes = append(entries, *entry), sizeBytes+entryBytes
		return true
	}
	switch lastIndex := g.log.GetLast().Index; {
	case f.next > lastIndex || f.window.isFull():
	case f.next > g.GetLastEvictedIndex():
		err := g.log.VisitEntries(f.next, lastIndex, func(entry *logstore.Entry) bool { return addEntry(&entry.Raft) })
		isIntact = err == nil || g.owner.CheckRead(err) || len(entries) > 0
	case len(offered) > 0 && offered[0].Index <= f.next && f.next <= offered[len(offered)-1].Index:
		for rest := offered[f.next-offered[0].Index:]; len(rest) > 0 && addEntry(&rest[0]); {
			rest = rest[1:]
		}
	default:
		g.leader.hasEvictedRead = true
	}
	g.shared.outgoingEntries = entries
	return entries, sizeBytes, isIntact
}

// sendSnapshot sends the log's base to a follower that responds and needs truncated entries (§7). The leader then probes
// after the base. If the snapshot is lost or still being fetched, the follower rejects that probe and gets another snapshot.
func (g *Group) sendSnapshot(f *progress) {
	if !f.hasResponded {
		return
	}
	f.startProbing(g.log.GetBase().Index + 1)
	f.isProbeSent = true
	data := g.owner.MakeSnapshot()
	e := g.prepareEnvelope(KindSnapshot, f.id)
	e.Snapshot = data
	g.send(e)
}

// GetLastEvictedIndex returns the index through which a follower gets entries only from SendEntries.
// Unapplied entries are never withheld, because after a restart the commit index may depend on them.
func (g *Group) GetLastEvictedIndex() uint64 {
	return min(g.log.GetFirstCachedIndex()-1, g.appliedIndex)
}

// ConsumeEvictedRead reports whether a follower has needed an evicted entry since the last call.
func (g *Group) ConsumeEvictedRead() (hasEvictedRead bool) {
	if l := g.leader; l != nil {
		hasEvictedRead, l.hasEvictedRead = l.hasEvictedRead, false
	}
	return hasEvictedRead
}

// SendEntries offers consecutive applied entries of this log, or none, to a follower. The leader sends
// as many as its flow control allows, then those in memory, or a snapshot if they were truncated.
func (g *Group) SendEntries(replicaID uint64, entries []logstore.RaftEntry) {
	if f := g.findFollower(replicaID); f != nil && f.isReplicating {
		g.replicate(f, entries)
	}
}
