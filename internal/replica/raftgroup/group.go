// Package raftgroup is the only user of go.etcd.io/raft. A Group connects one
// RawNode to one log, and holds every shortcut that sends fewer messages than the
// library would. Its owner decides when to tick, campaign and announce; whatever
// it decides, checkEnvelope lets only what obeys Raft's rules leave the node (I10).
//
// contract_test.go pins each assumption about the library.
package raftgroup

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

const (
	// checkQuorumTicks is how long a ticking leader waits for a quorum, or for a transfer.
	checkQuorumTicks = 20
	maxMessageBytes  = 512 << 10
	// maxInflightBytes and maxInflightMessages apply to each follower of each group.
	maxInflightBytes    = 8 << 20
	maxInflightMessages = 256
)

// Owner is the replica around a Group.
type Owner interface {
	// Send delivers a checked envelope, or loses it. It must not retain envelope.
	Send(envelope *Envelope)
	// Submit commits a write after the earlier ones, then calls Group.CompleteWrite.
	Submit(write *logstore.Write)
	// MarkDirty asks for a call of Group.HandleReady.
	MarkDirty()
	// UpdateRole reports a change of the term, the leader or the role.
	UpdateRole(hasTermChanged bool)
	// ApplyEntries passes a range of entries that are committed, and durable on this node.
	ApplyEntries(firstIndex, lastIndex uint64)
	// ConfirmRead answers Group.RequestReadIndex.
	ConfirmRead(readID, index uint64)
	// MakeSnapshot encodes a snapshot at the log's base.
	MakeSnapshot() []byte
	// RestoreSnapshot replaces the log with a snapshot that Raft has accepted.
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

	outgoing       Envelope
	incoming       raftpb.Message
	incomingType   raftpb.MessageType
	incomingReject bool
	proposal       []byte
	// offeredEntries is set during SendEntries.
	offeredEntries []*raftpb.Entry
}

// Group is one member of one Raft group.
type Group struct {
	shared *Shared
	owner  Owner
	log    *logstore.Log
	node   *raft.RawNode
	id     uint64

	// term, commit and leaderID are the library's as of the last Ready, and so is the log.
	term, commit, leaderID uint64
	// ledTerm is the last term in which this member led, or 0.
	ledTerm uint64
	// appliedIndex never exceeds the library's.
	appliedIndex uint64
	durable      durableState
	// writes holds the submitted writes that are not durable yet, in order.
	writes []pendingWrite
	// acknowledgement is nil, or a response whose write is durable and that the next HandleReady sends.
	acknowledgement *raftpb.Message
	// followers is empty unless this member leads.
	followers      []follower
	hasEvictedRead bool
}

// New starts a member as a follower. descriptor is the configuration at appliedIndex.
func New(shared *Shared, owner Owner, log *logstore.Log, descriptor *pb.Descriptor, appliedIndex uint64) *Group {
	g := &Group{shared: shared, owner: owner, log: log, id: log.ReplicaID()}
	g.startNode(descriptor, appliedIndex)
	return g
}

func (g *Group) startNode(descriptor *pb.Descriptor, appliedIndex uint64) {
	g.term, _, g.commit = g.log.GetHardState()
	g.leaderID, g.appliedIndex = 0, appliedIndex
	config := makeConfig(g.id, &storage{g, descriptor}, (*logger)(g))
	config.Applied = appliedIndex
	var err error
	g.node, err = raft.NewRawNode(config)
	g.owner.CheckStorage(err)
}

func makeConfig(id uint64, storage raft.Storage, logger raft.Logger) *raft.Config {
	return &raft.Config{
		ID:                        id,
		ElectionTick:              checkQuorumTicks,
		HeartbeatTick:             1,
		Storage:                   storage,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    logger,
	}
}

// GetTerm returns the term as of the last HandleReady.
func (g *Group) GetTerm() uint64 { return g.term }

// GetCommit returns the commit index as of the last HandleReady.
func (g *Group) GetCommit() uint64 { return g.commit }

// GetLeaderID returns the leader's replica ID as of the last HandleReady, or 0.
func (g *Group) GetLeaderID() uint64 { return g.leaderID }

func (g *Group) isLeader() bool { return g.leaderID == g.id }

// Tick makes a leader send heartbeats, and counts towards its check of the quorum
// and the timeout of a transfer. Followers have their owner's election timer instead.
func (g *Group) Tick() {
	if g.isLeader() {
		g.node.Tick()
		g.owner.MarkDirty()
	}
}

// Campaign starts a pre-vote.
func (g *Group) Campaign() {
	_ = g.node.Campaign() // A member that must not campaign ignores the call.
	g.owner.MarkDirty()
}

// ForgetLeader lets a follower grant votes again.
func (g *Group) ForgetLeader() {
	_ = g.node.ForgetLeader() // It never fails.
	g.owner.MarkDirty()
}

// TransferLeader starts handing the leadership to a voter.
func (g *Group) TransferLeader(replicaID uint64) {
	g.node.TransferLeader(replicaID)
	g.owner.MarkDirty()
}

// IsTransferring reports whether a transfer has neither ended nor timed out.
func (g *Group) IsTransferring() bool { return g.node.BasicStatus().LeadTransferee != raft.None }

// RequestReadIndex asks a quorum to confirm the leadership. The owner must have applied an
// entry of the current term. The request is never answered if the leadership ends first.
func (g *Group) RequestReadIndex(readID uint64) {
	g.node.ReadIndex(binary.BigEndian.AppendUint64(nil, readID))
}

// Propose appends entry to the leader's log. It fails only if the member
// does not lead or is transferring the leadership. It does not retain entry.
func (g *Group) Propose(entry *pb.Entry) error {
	sizeBytes := entry.SizeVT()
	data := slices.Grow(g.shared.proposal, sizeBytes)[:sizeBytes]
	if _, err := entry.MarshalToSizedBufferVT(data); err != nil {
		panic(fmt.Sprintf("encode entry of group %d: %v", g.log.GroupID(), err))
	}
	if sizeBytes <= maxMessageBytes {
		g.shared.proposal = data[:0] // TestContractProposalIsCopied allows the reuse.
	}
	return g.node.Propose(data)
}
