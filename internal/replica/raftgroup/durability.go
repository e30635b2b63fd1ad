package raftgroup

import (
	"slices"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// A restart must not take back a vote or an acknowledgement (I5). So every message about the
// member's term, vote or log waits until all earlier changes are durable. A pre-vote or a rejection
// promises nothing, but waits too: a member whose disk is stuck must not encourage further terms.

// maxFreeQueueCount and maxFreeQueueLength bound the memory in Shared.freeQueues (I8).
const maxFreeQueueCount, maxFreeQueueLength = 1024, 64

// durableState is the part of the log's state that votes and acknowledgements promise.
// The stored entries through lastIndex are those of the log, so dropping entries lowers it.
type durableState struct{ term, vote, lastIndex uint64 }

// pendingWrite is a submitted write, and the state that is durable once it completes.
type pendingWrite struct {
	write *logstore.Write
	state durableState
	// messageCount is the number of held messages whose last awaited write this is.
	messageCount int
}

// heldMessage has the fields of an Envelope that waits for a write. It was made in the member's present term.
type heldMessage struct {
	kind                                 Kind
	isRejection, isTransfer              bool
	to, term, index, logTerm, rejectHint uint64
}

func (m *heldMessage) isAcknowledgement() bool { return m.kind == KindAppendResponse && !m.isRejection }

// writeQueue holds the pending writes and the held messages of one Group, each in order.
type writeQueue struct {
	writes   []pendingWrite
	messages []heldMessage
	// The first releasedCount messages wait for no write. The last newCount ones wait for the
	// next SubmitWrite. Each of the others counts in the messageCount of one write.
	releasedCount, newCount int
	// These are the first arrays of writes and messages, so that a write usually touches one object.
	firstWrites   [2]pendingWrite
	firstMessages [2]heldMessage
}

func (g *Group) getOrAddQueue() *writeQueue {
	if free := g.shared.freeQueues; g.queue == nil && len(free) > 0 {
		g.queue, g.shared.freeQueues = free[len(free)-1], free[:len(free)-1]
	} else if g.queue == nil {
		g.queue = &writeQueue{}
		g.queue.writes, g.queue.messages = g.queue.firstWrites[:0], g.queue.firstMessages[:0]
	}
	return g.queue
}

func (g *Group) freeQueueIfEmpty() {
	if q := g.queue; len(q.writes)+len(q.messages) == 0 {
		g.queue = nil
		if len(g.shared.freeQueues) < maxFreeQueueCount && max(cap(q.writes), cap(q.messages)) <= maxFreeQueueLength {
			g.shared.freeQueues = append(g.shared.freeQueues, q)
		}
	}
}

func (g *Group) getLogState() durableState {
	return durableState{g.term, g.vote, g.log.GetLast().Index}
}

// sendWhenDurable sends m once every change of the log so far is durable.
func (g *Group) sendWhenDurable(m heldMessage) {
	q := g.getOrAddQueue()
	q.messages = append(q.messages, m)
	q.newCount++
	g.markDirty()
}

// SubmitWrite submits the log's changes, among them those that the owner has made.
func (g *Group) SubmitWrite() {
	write := g.log.TakeWrite()
	if write == nil && g.queue == nil {
		return
	}
	q := g.getOrAddQueue()
	if write != nil {
		q.writes = append(q.writes, pendingWrite{write: write, state: g.getLogState()})
	}
	if len(q.writes) > 0 {
		q.writes[len(q.writes)-1].messageCount += q.newCount
	} else {
		q.releasedCount += q.newCount
	}
	if q.newCount = 0; write != nil {
		g.owner.Submit(write)
	}
}

// CompleteWrite reports that the oldest submitted write is durable.
func (g *Group) CompleteWrite(write *logstore.Write) {
	q := g.queue
	g.assert(q.writes[0].write == write, "writes complete in order")
	g.durable = q.writes[0].state
	q.releasedCount += q.writes[0].messageCount
	q.writes = slices.Delete(q.writes, 0, 1)
	g.freeQueueIfEmpty()
	if g.leader != nil {
		g.advanceCommit()
	}
	g.markDirty()
}

// releaseMessages sends the messages whose writes are durable. Of
// consecutive acknowledgements to one leader, only the highest is needed.
func (g *Group) releaseMessages() {
	q := g.queue
	if q == nil || q.releasedCount == 0 {
		return
	}
	var ownVote heldMessage
	released := q.messages[:q.releasedCount]
	for i := range released {
		switch m, later := &released[i], released[i+1:]; {
		case m.to == g.id:
			ownVote = *m
		case len(later) > 0 && m.isAcknowledgement() && later[0].isAcknowledgement() && later[0].to == m.to && later[0].index >= m.index:
		default:
			g.sendHeld(m)
		}
	}
	q.messages, q.releasedCount = slices.Delete(q.messages, 0, len(released)), 0
	g.freeQueueIfEmpty()
	if ownVote.kind != 0 {
		g.receiveVoteResponse(&Envelope{Kind: ownVote.kind, From: g.id, Term: ownVote.term})
	}
}

// discardMessages loses the held messages, which Raft always tolerates.
func (g *Group) discardMessages() {
	if q := g.queue; q != nil {
		q.messages, q.releasedCount, q.newCount = q.messages[:0], 0, 0
		for i := range q.writes {
			q.writes[i].messageCount = 0
		}
		g.freeQueueIfEmpty()
	}
}

// limitDurableIndex records that the log has dropped its entries after index. The store
// holds them until a later write, and they must not pass for the entries that replace them.
func (g *Group) limitDurableIndex(index uint64) {
	g.durable.lastIndex = min(g.durable.lastIndex, index)
	writes := g.listPendingWrites()
	for i := range writes {
		writes[i].state.lastIndex = min(writes[i].state.lastIndex, index)
	}
}

func (g *Group) listPendingWrites() []pendingWrite {
	if g.queue == nil {
		return nil
	}
	return g.queue.writes
}

// HasPendingWrites reports whether a submitted write is not durable yet.
func (g *Group) HasPendingWrites() bool { return len(g.listPendingWrites()) > 0 }

// ListPendingKeys returns the key records that the log has, and that the store may not have yet.
func (g *Group) ListPendingKeys() (records []*pb.KeyRecord) {
	for _, pending := range g.listPendingWrites() {
		records = append(records, pending.write.GetKeys()...)
	}
	return append(records, g.log.GetUntakenKeys()...)
}
