package raftgroup

import (
	"encoding/binary"
	"io"
	"log"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// oracle is a member that go.etcd.io/raft runs, configured as in the releases of format 4 and earlier.
type oracle struct {
	*raft.RawNode
	t       *testing.T
	id      uint64
	storage *raft.MemoryStorage
	// readIndexes holds the confirmed reads by ID.
	readIndexes map[uint64]uint64
}

// unansweredContext marks a heartbeat that stands for an envelope without a response.
const unansweredContext = "unanswered"

func startOracle(t *testing.T, id uint64, image *diskImage) *oracle {
	o := &oracle{t: t, id: id, storage: raft.NewMemoryStorage(), readIndexes: map[uint64]uint64{}}
	require.NoError(t, o.storage.ApplySnapshot(o.convertSnapshot(encodeTestSnapshot(t, image.base, image.descriptor))))
	for _, entry := range image.entries {
		require.NoError(t, o.storage.Append(convertEntries([]logstore.RaftEntry{entry.Raft})))
	}
	require.NoError(t, o.storage.SetHardState(&raftpb.HardState{Term: &image.term, Vote: &image.vote, Commit: new(image.getCommit())}))
	var err error
	o.RawNode, err = raft.NewRawNode(&raft.Config{
		ID: id, Storage: o.storage, Applied: image.base.Index, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
		ElectionTick: checkQuorumTicks, HeartbeatTick: 1, MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: 256, MaxInflightBytes: maxInflightBytes,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
	})
	require.NoError(t, err)
	return o
}

func convertEntries(entries []logstore.RaftEntry) (converted []*raftpb.Entry) {
	for _, entry := range entries {
		converted = append(converted, &raftpb.Entry{Index: &entry.Index, Term: &entry.Term, Type: raftpb.EntryType(entry.Type).Enum(), Data: entry.Data})
	}
	return converted
}

// convertSnapshot lists a receiver that is no member as a learner, because the library would ignore the snapshot.
func (o *oracle) convertSnapshot(data []byte) *raftpb.Snapshot {
	snapshot, confState := decodeTestSnapshot(o.t, data), &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range snapshot.Group.Members {
		if member.Learner {
			confState.Learners = append(confState.Learners, member.ReplicaId)
		} else {
			confState.Voters = append(confState.Voters, member.ReplicaId)
		}
	}
	if snapshot.Group.FindReplica(o.id) == nil {
		confState.Learners = append(confState.Learners, o.id)
	}
	return &raftpb.Snapshot{Data: data, Metadata: &raftpb.SnapshotMetadata{Index: &snapshot.Base.Index, Term: &snapshot.Base.Term, ConfState: confState}}
}

// receive translates an envelope. last is the log's last entry, which limits a commit index as in receiveHeartbeat.
func (o *oracle) receive(e Envelope, last logstore.Position) {
	term := o.BasicStatus().GetTerm()
	switch {
	case e.Kind == KindResume && e.Term == term:
		o.ReportUnreachable(e.From)
		e.Kind = KindHeartbeatResponse
	case e.Kind == KindResume:
		return
	case e.Kind == KindSnapshot && e.Term < term:
		e.Kind = KindHeartbeat // The library tells a former leader the term only after a heartbeat or an append.
	case e.Kind == KindKeepalive || e.Kind == KindCommit:
		e.Kind, e.Context = KindHeartbeat, []byte(unansweredContext)
	}
	if e.Kind == KindHeartbeat {
		e.Commit = min(e.Commit, encodeFlag(last.Term == e.Term, last.Index))
	}
	m := &raftpb.Message{
		Type: raftpb.MessageType(kindFormats[e.Kind].messageType).Enum(), From: &e.From, To: &e.To, Term: &e.Term, LogTerm: &e.LogTerm, Index: &e.Index,
		Commit: &e.Commit, Reject: &e.Reject, RejectHint: &e.RejectHint, Entries: convertEntries(e.Entries), Context: e.Context,
	}
	if e.Kind == KindSnapshot {
		m.Snapshot = o.convertSnapshot(e.Snapshot)
	}
	o.step(m)
}

// step loses a pre-vote that was granted for another term than the next, which the library would count.
func (o *oracle) step(m *raftpb.Message) {
	if m.GetType() == raftpb.MsgPreVoteResp && !m.GetReject() && m.GetTerm() != o.BasicStatus().GetTerm()+1 {
		return
	}
	if err := o.Step(m); err != nil {
		require.ErrorIs(o.t, err, raft.ErrStepPeerNotFound)
	}
}

// takeReady handles one Ready. It returns the messages to send now, and those that wait for the writes so far.
func (o *oracle) takeReady() (immediate, held []*raftpb.Message) {
	ready := o.Ready()
	for _, read := range ready.ReadStates {
		o.readIndexes[binary.BigEndian.Uint64(read.RequestCtx)] = read.Index
	}
	for _, m := range ready.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			if m.Snapshot != nil {
				require.NoError(o.t, o.storage.ApplySnapshot(m.Snapshot))
			}
			require.NoError(o.t, o.storage.Append(m.Entries))
			held = append(held, m.Responses...)
		case raftpb.MsgStorageApply:
			o.step(m.Responses[0])
		case raftpb.MsgVote:
			held = append(held, m)
		case raftpb.MsgSnap:
			o.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
			fallthrough
		default:
			if string(m.Context) != unansweredContext {
				immediate = append(immediate, m)
			}
		}
	}
	return immediate, held
}

func convertMessage(m *raftpb.Message) Envelope {
	e := Envelope{
		GroupID: testGroupID, Kind: findKind(0, uint64(m.GetType())), From: m.GetFrom(), To: m.GetTo(), Term: m.GetTerm(), Index: m.GetIndex(), LogTerm: m.GetLogTerm(),
		Commit: m.GetCommit(), Reject: m.GetReject(), RejectHint: m.GetRejectHint(), Context: m.Context, Snapshot: m.Snapshot.GetData(),
	}
	for _, entry := range m.Entries {
		e.Entries = append(e.Entries, logstore.RaftEntry{Index: entry.GetIndex(), Term: entry.GetTerm(), Type: logstore.EntryType(entry.GetType()), Data: entry.Data})
	}
	return e
}

func (o *oracle) proposeMembership(next *pb.Descriptor, replicaID uint64) error {
	changeType := raftpb.ConfChangeAddNode
	if member := next.FindReplica(replicaID); member == nil {
		changeType = raftpb.ConfChangeRemoveNode
	} else if member.Learner {
		changeType = raftpb.ConfChangeAddLearnerNode
	}
	context, err := next.MarshalVT()
	require.NoError(o.t, err)
	return o.ProposeConfChange(&raftpb.ConfChange{Type: &changeType, NodeId: &replicaID, Context: context})
}

// applyMembership returns the voters that result from the kind of change and the changed member, which a Group does not read.
func (o *oracle) applyMembership(data []byte) (voterIDs []uint64) {
	change := &raftpb.ConfChange{}
	require.NoError(o.t, proto.Unmarshal(data, change))
	return o.ApplyConfChange(change).Voters
}

func (o *oracle) truncate(snapshotData []byte) {
	snapshot := o.convertSnapshot(snapshotData)
	_, err := o.storage.CreateSnapshot(snapshot.Metadata.GetIndex(), snapshot.Metadata.ConfState, snapshotData)
	require.NoError(o.t, err)
	require.NoError(o.t, o.storage.Compact(snapshot.Metadata.GetIndex()))
}
