// Package raftgroup implements Raft for one member of one group. "§" refers to the extended Raft
// paper (Ongaro and Ousterhout, 2014), and "thesis" to Ongaro's dissertation.
//
// A Group has no goroutine, timer or I/O, and no log beside its logstore.Log. An input changes the state
// and that log at once. HandleReady then sends new entries, submits the log's write and applies what has
// committed, so that the inputs of one turn share messages and writes. The owner decides when to tick, campaign
// and announce; whatever it decides, checkEnvelope lets only what obeys Raft's rules leave the node (I10).
//
//	receive.go      terms, and the dispatch of envelopes (§5.1)
//	election.go     pre-vote and vote (§5.2, §5.4.1; thesis 4.2.3, 9.6)
//	leader.go       proposals, the commit rule, the check of the quorum, transfers (§5.4.2; thesis 3.10, 6.2)
//	replication.go  what a leader sends to each follower, within the flow control of progress.go (§5.3)
//	follower.go     appends and snapshots (§5.3, §7)
//	commit.go       commit indexes that travel without entries
//	read.go         linearizable reads (thesis 6.4)
//	membership.go   changes of one member at a time (thesis 4.1)
//	durability.go   what waits for the disk (I5; thesis 10.2.1)
//
// The tests run every member beside one of go.etcd.io/raft, whose wire protocol this package shares.
package raftgroup

import (
	"fmt"
	"log/slog"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// Owner is the replica around a Group.
type Owner interface {
	// Send delivers a checked envelope, or loses it. It must not retain envelope or its slices.
	Send(envelope *Envelope)
	// Submit commits a write after the earlier ones, then calls Group.CompleteWrite.
	Submit(write *logstore.Write)
	// MarkDirty asks for a call of Group.HandleReady.
	MarkDirty()
	// UpdateRole reports a change of GetTerm or GetLeaderID. HandleReady calls it, and so does any input before
	// a new term changes the log or the commit index. So GetCommit was committed in GetTerm or an earlier term.
	UpdateRole(hasTermChanged bool)
	// ApplyEntries passes a range of entries that are committed, and durable on this node.
	ApplyEntries(firstIndex, lastIndex uint64)
	// ConfirmRead answers Group.RequestReadIndex.
	ConfirmRead(readID, index uint64)
	// MakeSnapshot encodes a snapshot at the log's base.
	MakeSnapshot() []byte
	// RestoreSnapshot replaces the log with a snapshot that the Group has accepted.
	RestoreSnapshot(data []byte)
	// CanCampaign reports whether the owner would ever call Group.Campaign in its present state.
	CanCampaign() bool
	// CheckStorage must not return if err is set.
	CheckStorage(err error)
	// CheckRead is CheckStorage, but returns false for a damaged entry.
	CheckRead(err error) (isIntact bool)
}

// Shared holds what the groups of one goroutine have in common, and the memory that they reuse.
type Shared struct {
	Logger *slog.Logger

	outgoing        Envelope
	outgoingEntries []logstore.RaftEntry
	readContext     [readContextBytes]byte
	freeQueues      []*writeQueue
}

// Group is one member of one Raft group. An idle follower owns no memory besides this struct.
type Group struct {
	shared *Shared
	owner  Owner
	log    *logstore.Log
	id     uint64

	// term never decreases. vote is 0, or the one candidate that this member supports in term.
	term, vote uint64
	// leaderID is the leader of term, or 0 if it is unknown or forgotten. It is id exactly if leader is set.
	leaderID uint64
	// The log's base <= appliedIndex <= commit <= the log's last index. Neither decreases, and no entry through commit is replaced.
	appliedIndex, commit uint64
	// reportedTerm and reportedLeaderID are term and leaderID at the last Owner.UpdateRole.
	reportedTerm, reportedLeaderID uint64

	// durable is what a restart would find.
	durable durableState
	// queue is nil unless a write is pending or a message waits for one.
	queue *writeQueue

	// At most one of leader and campaign is set. A follower has neither.
	leader   *leadership
	campaign *campaign
	// descriptor is the configuration of the last applied membership change or snapshot.
	descriptor *pb.Descriptor
	// isDirty means that HandleReady may have work.
	isDirty bool
}

// Init starts the member as a follower. descriptor is the configuration at appliedIndex, and must not change.
// The entries of log must be durable. A change of its base may still wait for SubmitWrite.
func (g *Group) Init(shared *Shared, owner Owner, log *logstore.Log, descriptor *pb.Descriptor, appliedIndex uint64) {
	*g = Group{shared: shared, owner: owner, log: log, id: log.ReplicaID()}
	g.loadState(descriptor, appliedIndex)
	g.reportedTerm, g.durable = g.term, g.getLogState()
}

// loadState takes the hard state from the log, and forgets the leader and any campaign.
func (g *Group) loadState(descriptor *pb.Descriptor, appliedIndex uint64) {
	g.term, g.vote, g.commit = g.log.GetHardState()
	g.appliedIndex = appliedIndex
	g.setDescriptor(descriptor)
	g.assert(appliedIndex <= g.commit && g.commit <= g.log.GetLast().Index, "the applied, commit and last indexes are in order")
	g.becomeFollower(g.term)
}

// GetTerm returns the term as of the last Owner.UpdateRole.
func (g *Group) GetTerm() uint64 { return g.reportedTerm }

// GetLeaderID returns the leader's replica ID as of the last Owner.UpdateRole, or 0.
func (g *Group) GetLeaderID() uint64 { return g.reportedLeaderID }

// GetCommit returns the commit index.
func (g *Group) GetCommit() uint64 { return g.commit }

// saveHardState adds a new term or vote to the log's next write. The commit index is stored only with entries.
func (g *Group) saveHardState() { g.log.SetHardState(g.term, g.vote, g.commit) }

// raiseCommit takes an index whose entry in this log is committed.
func (g *Group) raiseCommit(index uint64) {
	if index > g.commit {
		g.assert(index <= g.log.GetLast().Index, "the log holds a committed index")
		g.commit = index
		g.saveHardState()
		g.markDirty()
	}
}

// hasEntry reports whether the log, or its base, has term at index. It then equals
// every other such log through index (the log matching property, §5.3).
func (g *Group) hasEntry(index, term uint64) bool {
	ownTerm, exists := g.log.GetTerm(index)
	return exists && ownTerm == term
}

func (g *Group) markDirty() {
	g.isDirty = true
	g.owner.MarkDirty()
}

// assert panics unless the invariant holds. The owner then halts this replica (I14).
func (g *Group) assert(holds bool, invariant string) {
	if !holds {
		g.panicWithState(invariant)
	}
}

func (g *Group) panicWithState(invariant string) {
	panic(fmt.Sprintf("raft group %d, replica %d: expected that %s (term %d, leader %d, applied index %d, commit index %d, last index %d)",
		g.log.GroupID(), g.id, invariant, g.term, g.leaderID, g.appliedIndex, g.commit, g.log.GetLast().Index))
}
