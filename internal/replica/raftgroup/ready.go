package raftgroup

import (
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// durableState is the part of the log's state that votes and acknowledgements promise (I5).
type durableState struct{ term, vote, lastIndex uint64 }

// pendingWrite holds the messages that must wait for a write (I5).
type pendingWrite struct {
	write    *logstore.Write
	state    durableState
	messages []*raftpb.Message
}

// HandleReady stores, sends and applies what the library has ready, and reports whether there was anything.
func (g *Group) HandleReady() bool {
	g.flushAcknowledgement()
	if !g.node.HasReady() {
		return false
	}
	ready := g.node.Ready()
	g.updateStatus(&ready)
	// The log changes first, so that envelopes are labelled and checked with the entries that g.commit covers.
	for _, m := range ready.Messages {
		if m.GetType() == raftpb.MsgStorageAppend {
			g.updateLog(m)
		}
	}
	var votes []*raftpb.Message
	for _, m := range ready.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			g.submitWrite(append(m.Responses, votes...))
			votes = nil
		case raftpb.MsgStorageApply:
			lastIndex := m.Entries[len(m.Entries)-1].GetIndex()
			g.owner.ApplyEntries(m.Entries[0].GetIndex(), lastIndex)
			g.deliverMessages(m.Responses)
			g.appliedIndex = lastIndex
		case raftpb.MsgVote:
			// I5: a candidate whose term is not durable could win that term again after a restart.
			votes = append(votes, m)
		default:
			g.sendMessage(m)
		}
	}
	g.submitWrite(votes)
	for _, readState := range ready.ReadStates {
		g.owner.ConfirmRead(binary.BigEndian.Uint64(readState.RequestCtx), readState.Index)
	}
	return true
}

func (g *Group) updateStatus(ready *raft.Ready) {
	hasTermChanged := false
	if hardState := ready.HardState; hardState != nil {
		hasTermChanged = hardState.GetTerm() != g.term
		g.term, g.commit = hardState.GetTerm(), hardState.GetCommit()
	}
	if ready.SoftState != nil {
		g.leaderID = ready.Lead
	} else if !hasTermChanged {
		return
	}
	g.followers = nil
	if g.isLeader() {
		g.ledTerm = g.term
	}
	g.owner.UpdateRole(hasTermChanged)
}

// updateLog records a MsgStorageAppend in the log's next write.
func (g *Group) updateLog(m *raftpb.Message) {
	if m.Snapshot != nil {
		g.owner.RestoreSnapshot(m.Snapshot.Data)
	}
	if m.Term != nil {
		g.log.SetHardState(m.GetTerm(), m.GetVote(), m.GetCommit())
	}
	if len(m.Entries) > 0 {
		g.owner.CheckStorage(g.log.Append(m.Entries))
	}
}

// SubmitWrite submits the changes that the owner has made to the log.
func (g *Group) SubmitWrite() { g.submitWrite(nil) }

// submitWrite submits the log's changes, and delivers messages once every change so far is durable.
func (g *Group) submitWrite(messages []*raftpb.Message) {
	if write := g.log.TakeWrite(); write != nil {
		g.writes = append(g.writes, pendingWrite{write, g.getLogState(), messages})
		g.owner.Submit(write)
	} else if count := len(g.writes); count > 0 {
		g.writes[count-1].messages = append(g.writes[count-1].messages, messages...)
	} else if len(messages) > 0 {
		g.durable = g.getLogState()
		g.deliverMessages(messages)
	}
}

func (g *Group) getLogState() durableState {
	term, vote, _ := g.log.GetHardState()
	return durableState{term, vote, g.log.GetLast().Index}
}

// HasPendingWrites reports whether a submitted write is not durable yet.
func (g *Group) HasPendingWrites() bool { return len(g.writes) > 0 }

// ListPendingKeys returns the key records of the submitted writes that are not complete.
func (g *Group) ListPendingKeys() (records []*pb.KeyRecord) {
	for _, pending := range g.writes {
		records = append(records, pending.write.GetKeys()...)
	}
	return records
}

// CompleteWrite reports that the oldest submitted write is durable.
func (g *Group) CompleteWrite(write *logstore.Write) {
	completed := g.writes[0]
	if completed.write != write {
		panic(fmt.Sprintf("writes of group %d completed out of order", g.log.GroupID()))
	}
	g.writes = slices.Delete(g.writes, 0, 1)
	g.log.Complete(write)
	g.durable = completed.state
	for _, m := range completed.messages {
		if m.GetTo() == g.id {
			g.step(m)
		} else {
			g.queueResponse(m)
		}
	}
}

// queueResponse keeps a successful MsgAppResp in g.acknowledgement until HandleReady, so that the writes of one
// sync send only the last one. That message is unmodified, and Raft tolerates the loss of the earlier ones.
func (g *Group) queueResponse(m *raftpb.Message) {
	if m.GetType() != raftpb.MsgAppResp || m.GetReject() {
		g.flushAcknowledgement()
		g.sendMessage(m)
		return
	}
	if held := g.acknowledgement; held.GetTo() != m.GetTo() || held.GetTerm() != m.GetTerm() || held.GetIndex() > m.GetIndex() {
		g.flushAcknowledgement()
	}
	g.acknowledgement = m
	g.owner.MarkDirty()
}

func (g *Group) flushAcknowledgement() {
	if m := g.acknowledgement; m != nil {
		g.acknowledgement = nil
		g.sendMessage(m)
	}
}

// deliverMessages steps the messages to this member, such as a leader's acknowledgement of its own entries, and sends the others.
func (g *Group) deliverMessages(messages []*raftpb.Message) {
	for _, m := range messages {
		if m.GetTo() == g.id {
			g.step(m)
		} else {
			g.sendMessage(m)
		}
	}
}

// step passes a message to the library, which only refuses responses of removed members.
func (g *Group) step(m *raftpb.Message) {
	_ = g.node.Step(m)
	g.owner.MarkDirty()
}
