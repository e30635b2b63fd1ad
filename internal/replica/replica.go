package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/logstore"
	"github.com/milvale/sidelog/internal/pb"
)

const (
	// checkQuorumTicks is how long a ticking leader waits for a quorum, or for a transfer.
	checkQuorumTicks = 20
	maxMessageBytes  = 512 << 10
	// maxInflightBytes and maxInflightMessages apply to each follower of each group.
	maxInflightBytes    = 8 << 20
	maxInflightMessages = 256
)

// replica is one member of one group.
type replica struct {
	set  *Set
	id   uint64
	log  *logstore.Log
	raft *raft.RawNode

	// These fields follow Raft's state as of the last Ready.
	term, commit          uint64
	leaderID, leaderStore uint64
	// leader is set while this replica leads.
	leader *leaderState

	applied logstore.Position
	state   *pb.GroupState
	// descriptors holds the configuration at the log's base and each later applied one.
	descriptors []*pb.Descriptor
	// members repeats the last descriptor's, without the pointers that every message would follow.
	members []member
	name    string
	// published is the descriptor that the host knows.
	published *pb.Descriptor
	// checkpointed is the applied position of the last checkpoint.
	checkpointed logstore.Position
	// senders locates the replicas that wrote to this one but are not in its configuration.
	senders map[uint64]uint64

	// writes holds the submitted writes that are not durable yet, in order.
	writes []pendingWrite
	// proposed holds the proposals that await the application of their entries, in index order.
	proposed []*proposal
	// decidedCount is the number of them that the running application has decided.
	decidedCount int
	// pendingBytes is the size of the proposals that await an answer.
	pendingBytes int
	watchers     []*Watcher
	election     electionState
	gate         gateState
	// damagedIndexes lists entries whose side files were found damaged before they committed.
	damagedIndexes []uint64
	lastReadID     uint64
	watchEndTick   uint64
	// nextSnapshotTick paces large snapshots.
	nextSnapshotTick uint64
	// counted is the replica's share of set.totals.
	counted Totals

	position                                 int
	isDirty, isActive, isClosed, isConfirmed bool
}

type member struct {
	replicaID, storeID uint64
	isLearner          bool
}

// pendingWrite holds the messages that must wait for a write (I5).
type pendingWrite struct {
	write    *logstore.Write
	messages []*raftpb.Message
}

func newReplica(set *Set, log *logstore.Log, checkpoint *pb.Checkpoint) *replica {
	r := &replica{set: set, id: log.ReplicaID(), log: log}
	r.term, _, r.commit = log.GetHardState()
	r.loadCheckpoint(checkpoint)
	var err error
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        r.id,
		ElectionTick:              checkQuorumTicks,
		HeartbeatTick:             1,
		Storage:                   (*raftStorage)(r),
		Applied:                   r.applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    (*raftLogger)(r),
	})
	checkStorage(err)
	return r
}

func (r *replica) getDescriptor() *pb.Descriptor { return r.descriptors[len(r.descriptors)-1] }

func (r *replica) setDescriptors(descriptors []*pb.Descriptor) {
	r.descriptors = descriptors
	current := r.getDescriptor()
	r.name, r.members = current.Name, make([]member, len(current.Members))
	for i, m := range current.Members {
		r.members[i] = member{m.ReplicaId, m.StoreId, m.Learner}
	}
}

func (r *replica) getTarget() Target { return Target{GroupID: r.log.GroupID(), Name: r.name} }

// findStore returns the store of a replica, or 0.
func (r *replica) findStore(replicaID uint64) uint64 {
	for _, member := range r.members {
		if member.replicaID == replicaID {
			return member.storeID
		}
	}
	return r.senders[replicaID]
}

func (r *replica) checkConfirmed() bool {
	r.isConfirmed = r.isConfirmed || r.set.isStoreConfirmed(r.getDescriptor())
	return r.isConfirmed
}

func (r *replica) markDirty() {
	if !r.isDirty {
		r.isDirty = true
		r.set.dirty = append(r.set.dirty, r)
	}
}

func (r *replica) activate() {
	if !r.isActive {
		r.isActive = true
		r.set.active = append(r.set.active, r)
	}
}

// step passes a message to Raft, which only refuses responses of removed members.
func (r *replica) step(m *raftpb.Message) {
	_ = r.raft.Step(m)
	r.markDirty()
}

func (r *replica) receive(fromStore uint64, envelope *Envelope) {
	if !r.checkConfirmed() {
		return
	}
	m := envelope.Message
	if r.findStore(m.GetFrom()) != fromStore {
		if r.senders == nil {
			r.senders = map[uint64]uint64{}
		}
		r.senders[m.GetFrom()] = fromStore
	}
	if r.leader != nil {
		r.observeFollower(envelope)
	} else {
		r.observeElection(envelope)
	}
	if envelope.Kind == KindCommit {
		r.receiveCommit(envelope)
	}
	if envelope.Kind != KindRaft {
		return
	}
	switch m.GetType() {
	case raftpb.MsgApp:
		if !r.admitAppend(fromStore, m) {
			return
		}
	case raftpb.MsgSnap:
		if !r.admitSnapshot(envelope) {
			return
		}
	case raftpb.MsgHeartbeat:
		r.receiveTruncationPoint(envelope)
		if r.isRedundantHeartbeat(m) {
			return
		}
	case raftpb.MsgTimeoutNow:
		if !r.canCampaign() {
			return
		}
		r.election.isTransfer = true
	}
	r.step(m)
}

// process turns queued requests into entries, and handles everything that Raft has ready.
func (r *replica) process() {
	for {
		if r.leader != nil {
			r.proposeQueued()
			r.requestReadIndex()
		}
		if !r.raft.HasReady() {
			break
		}
		r.handleReady()
	}
	if r.leader != nil {
		r.announceCommit(false)
	}
	r.submitWrite(nil)
	r.log.ReleasePayloads()
	r.updateTotals()
}

func (r *replica) handleReady() {
	ready := r.raft.Ready()
	termChanged := false
	if hardState := ready.HardState; hardState != nil {
		termChanged = hardState.GetTerm() != r.term
		r.term, r.commit = hardState.GetTerm(), hardState.GetCommit()
	}
	if termChanged || ready.SoftState != nil {
		r.updateRole(ready.SoftState, termChanged)
	}
	var votes []*raftpb.Message
	for _, m := range ready.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			r.appendToLog(m, votes)
			votes = nil
		case raftpb.MsgStorageApply:
			r.applyEntries(m)
		case raftpb.MsgVote:
			// I5: a candidate that could forget its term could win that term twice.
			votes = append(votes, m)
		default:
			r.send(m)
		}
	}
	r.submitWrite(votes)
	if r.leader != nil {
		r.confirmReads(ready.ReadStates)
	}
}

// appendToLog handles a MsgStorageAppend. Its responses and votes wait for the write.
func (r *replica) appendToLog(m *raftpb.Message, votes []*raftpb.Message) {
	if m.Snapshot != nil {
		r.restoreSnapshot(m.Snapshot)
	}
	if m.Term != nil {
		r.log.SetHardState(m.GetTerm(), m.GetVote(), m.GetCommit())
	}
	if len(m.Entries) > 0 {
		checkStorage(r.log.Append(m.Entries))
	}
	r.submitWrite(append(m.Responses, votes...))
}

// submitWrite submits the log's changes, and delivers messages once every change so far is durable.
func (r *replica) submitWrite(messages []*raftpb.Message) {
	if write := r.log.TakeWrite(); write != nil {
		r.writes = append(r.writes, pendingWrite{write, messages})
		r.set.submit(write, r)
	} else if count := len(r.writes); count > 0 {
		r.writes[count-1].messages = append(r.writes[count-1].messages, messages...)
	} else {
		r.deliver(messages)
	}
}

func (r *replica) completeWrite(write *logstore.Write) {
	if r.isClosed {
		return
	}
	completed := r.writes[0]
	if completed.write != write {
		panic("writes of group " + r.getTarget().String() + " completed out of order")
	}
	r.writes = slices.Delete(r.writes, 0, 1)
	r.log.Complete(write)
	r.deliver(completed.messages)
}

func (r *replica) deliver(messages []*raftpb.Message) {
	for _, m := range messages {
		if m.GetTo() == r.id {
			r.step(m)
		} else {
			r.send(m)
		}
	}
}

func (r *replica) send(m *raftpb.Message) {
	envelope := &r.set.outgoing
	*envelope = Envelope{GroupID: r.log.GroupID(), Message: m, Commit: r.commit, Blocked: r.gate.blockedIndex != 0, Watched: r.isWatched()}
	switch m.GetType() {
	case raftpb.MsgApp:
		if r.leader != nil && r.isOnlyCommit(m) {
			return
		}
	case raftpb.MsgHeartbeatResp:
		if len(m.Context) == len(unansweredContext) {
			return
		}
	case raftpb.MsgHeartbeat:
		envelope.TruncatedIndex, envelope.FirstOffset = r.log.GetBase().Index, r.log.GetFirstOffset()
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
		if commitTerm, ok := r.log.GetTerm(r.commit); ok && (m.GetType() == raftpb.MsgPreVote || (m.GetReject() && !r.canCampaign())) {
			m.RejectHint = &commitTerm // For learnCommit.
		}
	case raftpb.MsgReadIndex, raftpb.MsgTransferLeader:
		return // Raft forwards these if it stepped down just before the request.
	case raftpb.MsgSnap:
		// If the snapshot is lost, the follower rejects the next append and gets another.
		r.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
	}
	if storeID := r.findStore(m.GetTo()); storeID != 0 && storeID != r.set.StoreID {
		r.set.Host.Send(storeID, envelope)
	}
}

// sendSignal sends an envelope that is not a Raft message.
func (r *replica) sendSignal(kind Kind, to, commit uint64) {
	if storeID := r.findStore(to); storeID != 0 {
		s := r.set
		s.outgoing = Envelope{GroupID: r.log.GroupID(), Kind: kind, Message: r.prepareMessage(to), Commit: commit}
		s.Host.Send(storeID, &s.outgoing)
	}
}

// prepareMessage returns a message in this replica's term that is valid until the next call.
func (r *replica) prepareMessage(to uint64) *raftpb.Message {
	s := r.set
	s.signal, s.signalTarget = raftpb.Message{From: &r.id, To: &s.signalTarget, Term: &r.term}, to
	return &s.signal
}

// tick reports whether the replica must stay active.
func (r *replica) tick() bool {
	isBlocked := r.tickGate()
	if r.leader != nil {
		return r.tickLeader()
	}
	r.expireProposals()
	return r.tickFollower() || isBlocked || len(r.proposed) > 0
}

// sweep catches whatever a lost wake-up left undone, and bounds the work of a restart.
func (r *replica) sweep() {
	if r.applied.Index > r.checkpointed.Index {
		r.log.SaveCheckpoint(r.takeCheckpoint())
		r.markDirty()
	}
	if r.leader != nil {
		r.sweepLeader()
	} else {
		r.sweepFollower()
	}
}

// close fails all waiting requests with refusal, or as unknown if they were proposed.
func (r *replica) close(refusal *api.Error) {
	r.isClosed = true
	r.stopLeading(refusal)
	r.failProposed(refusal.Message)
	r.notifyWatchers(refusal)
	r.updateTotals()
	r.log.ReleasePayloads()
}
