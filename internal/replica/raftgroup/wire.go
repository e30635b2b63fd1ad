package raftgroup

import (
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// The wire form has fewer fields than an Envelope. Only this file knows that:
//   - a KindKeepalive is a heartbeat whose context has one byte;
//   - a KindCommit has its Commit in the field of SenderCommit;
//   - a pre-vote and its response have their SenderCommitTerm in the field of RejectHint.

// kindFormat identifies a kind on the wire: by messageType, whose values are those of go.etcd.io/raft, if signal is 0.
type kindFormat struct {
	name                string
	signal, messageType uint64
}

var kindFormats = [kindCount]kindFormat{
	KindAppend:            {"Append", 0, 3},
	KindAppendResponse:    {"AppendResponse", 0, 4},
	KindHeartbeat:         {"Heartbeat", 0, 8},
	KindHeartbeatResponse: {"HeartbeatResponse", 0, 9},
	KindPreVote:           {"PreVote", 0, 17},
	KindPreVoteResponse:   {"PreVoteResponse", 0, 18},
	KindVote:              {"Vote", 0, 5},
	KindVoteResponse:      {"VoteResponse", 0, 6},
	KindSnapshot:          {"Snapshot", 0, 7},
	KindTimeoutNow:        {"TimeoutNow", 0, 14},
	KindKeepalive:         {"Keepalive", 0, 8},
	KindResume:            {name: "Resume", signal: 1},
	KindStepDown:          {name: "StepDown", signal: 2},
	KindCommit:            {name: "Commit", signal: 3},
	KindWatch:             {name: "Watch", signal: 4},
	KindLogQuery:          {name: "LogQuery", signal: 5},
	KindLogReport:         {name: "LogReport", signal: 6},
}

// findKind returns the first kind of that format, or 0.
func findKind(signal, messageType uint64) Kind {
	for kind := KindAppend; kind < kindCount; kind++ {
		if format := &kindFormats[kind]; format.signal == signal && format.messageType == messageType {
			return kind
		}
	}
	return 0
}

const (
	keepaliveContext = "\x00"
	// MaxReplicaID keeps replica IDs apart from the values that tombstones reserve.
	MaxReplicaID = 1 << 62
)

const (
	flagReject = 1 << iota
	flagBlocked
	flagSnapshot
	flagWatched
	flagUncommitted
)

func encodeFlag(isSet bool, flag uint64) uint64 {
	if isSet {
		return flag
	}
	return 0
}

// AppendTo appends the envelope's wire form: varints and length-prefixed bytes.
func (e *Envelope) AppendTo(buffer []byte) []byte {
	senderCommit, commit, rejectHint, context := e.SenderCommit, e.Commit, e.RejectHint, e.Context
	switch e.Kind {
	case KindKeepalive:
		context = []byte(keepaliveContext)
	case KindCommit:
		senderCommit, commit = e.Commit, 0
	case KindPreVote, KindPreVoteResponse:
		rejectHint = e.SenderCommitTerm
	}
	format := &kindFormats[e.Kind]
	flags := encodeFlag(e.Reject, flagReject) | encodeFlag(e.Blocked, flagBlocked) | encodeFlag(e.Watched, flagWatched) |
		encodeFlag(e.Snapshot != nil, flagSnapshot) | encodeFlag(e.OmitsUncommitted, flagUncommitted)
	for _, value := range [...]uint64{
		e.GroupID, format.signal, flags, senderCommit, e.TruncatedIndex, e.FirstOffset,
		format.messageType, e.From, e.To, e.Term, e.LogTerm, e.Index, commit, rejectHint, uint64(len(e.Entries)),
	} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	buffer = protowire.AppendBytes(buffer, context)
	for _, entry := range e.Entries {
		buffer = binary.AppendUvarint(buffer, entry.Term)
		buffer = binary.AppendUvarint(buffer, uint64(entry.Type))
		buffer = protowire.AppendBytes(buffer, entry.Data)
	}
	if e.Snapshot != nil {
		buffer = protowire.AppendBytes(buffer, e.Snapshot)
	}
	return buffer
}

var errMalformedEnvelope = errors.New("malformed envelope")

// reader consumes a buffer. After an error it returns zero values.
type reader struct {
	rest   []byte
	failed bool
}

func (d *reader) advance(length int) {
	if length <= 0 {
		d.rest, d.failed = nil, true
		return
	}
	d.rest = d.rest[length:]
}

func (d *reader) readUint64() uint64 {
	value, length := binary.Uvarint(d.rest)
	d.advance(length)
	return value
}

func (d *reader) readBytes() []byte {
	value, length := protowire.ConsumeBytes(d.rest)
	d.advance(length)
	if len(value) == 0 {
		return nil
	}
	return value[:len(value):len(value)]
}

// Decoder decodes envelopes into memory that it reuses. The zero value is ready.
type Decoder struct {
	envelope Envelope
	entries  []logstore.RaftEntry
}

// Decode decodes the first envelope of buffer. The result aliases buffer and is valid until the next call.
func (d *Decoder) Decode(buffer []byte) (envelope *Envelope, rest []byte, err error) {
	r, e := reader{rest: buffer}, &d.envelope
	*e = Envelope{GroupID: r.readUint64()}
	signal, flags := r.readUint64(), r.readUint64()
	e.Reject, e.Blocked, e.Watched = flags&flagReject != 0, flags&flagBlocked != 0, flags&flagWatched != 0
	e.OmitsUncommitted = flags&flagUncommitted != 0
	e.SenderCommit, e.TruncatedIndex, e.FirstOffset = r.readUint64(), r.readUint64(), r.readUint64()
	messageType := r.readUint64()
	e.From, e.To, e.Term = r.readUint64(), r.readUint64(), r.readUint64()
	e.LogTerm, e.Index, e.Commit, e.RejectHint = r.readUint64(), r.readUint64(), r.readUint64(), r.readUint64()
	entryCount := r.readUint64()
	e.Context = r.readBytes()
	if entryCount > 0 {
		clear(d.entries)
		d.entries = r.appendEntries(d.entries[:0], e.Index+1, entryCount)
		e.Entries = d.entries
	}
	if flags&flagSnapshot != 0 {
		e.Snapshot = r.readBytes()
	}
	switch e.Kind = findKind(signal, messageType); {
	case e.Kind == KindHeartbeat && len(e.Context) == len(keepaliveContext):
		e.Kind, e.Context = KindKeepalive, nil
	case e.Kind == KindCommit:
		e.Commit, e.SenderCommit = e.SenderCommit, 0
	case e.Kind == KindPreVote || e.Kind == KindPreVoteResponse:
		e.SenderCommitTerm, e.RejectHint = e.RejectHint, 0
	}
	if r.failed || !e.isWellFormed() {
		return nil, nil, fmt.Errorf("%w: group %d, signal %d, type %d", errMalformedEnvelope, e.GroupID, signal, messageType)
	}
	return e, r.rest, nil
}

func (d *reader) appendEntries(entries []logstore.RaftEntry, firstIndex, count uint64) []logstore.RaftEntry {
	// No append has more entries, and each takes 16 times its smallest encoding in memory (I8).
	const maxEntryCount = maxMessageBytes / 2
	d.failed = d.failed || count > maxEntryCount
	for i := uint64(0); i < count && !d.failed; i++ {
		term, entryType, data := d.readUint64(), d.readUint64(), d.readBytes()
		d.failed = d.failed || entryType > uint64(logstore.EntryMembershipChange)
		entries = append(entries, logstore.RaftEntry{Index: firstIndex + i, Term: term, Type: logstore.EntryType(entryType), Data: data})
	}
	return entries
}

func (e *Envelope) isWellFormed() bool {
	if e.Kind == 0 || e.GroupID == 0 || e.Term == 0 || e.From == 0 || e.To == 0 || e.From == e.To || max(e.From, e.To) > MaxReplicaID {
		return false
	}
	switch e.Kind {
	case KindHeartbeat, KindHeartbeatResponse:
		return len(e.Context) == 0 || len(e.Context) == readContextBytes
	case KindSnapshot:
		return e.Snapshot != nil
	default:
		return true
	}
}

// The data of a membership change is a protobuf message. It holds the resulting pb.Descriptor,
// and also the kind of change and the changed member, which only releases of format 4 and earlier read.
const (
	changeKindField, changedReplicaField, descriptorField = 2, 3, 4
	changeToVoter, changeToRemoved, changeToLearner       = 0, 1, 3
)

func encodeMembershipChange(next *pb.Descriptor, replicaID uint64) ([]byte, error) {
	var changeKind uint64 = changeToVoter
	if member := next.FindReplica(replicaID); member == nil {
		changeKind = changeToRemoved
	} else if member.Learner {
		changeKind = changeToLearner
	}
	descriptor, err := next.MarshalVT()
	data := protowire.AppendVarint(protowire.AppendTag(nil, changeKindField, protowire.VarintType), changeKind)
	data = protowire.AppendVarint(protowire.AppendTag(data, changedReplicaField, protowire.VarintType), replicaID)
	return protowire.AppendBytes(protowire.AppendTag(data, descriptorField, protowire.BytesType), descriptor), err
}

// DecodeMembershipChange returns the configuration in the data of a logstore.EntryMembershipChange.
func DecodeMembershipChange(data []byte) (*pb.Descriptor, error) {
	descriptor := &pb.Descriptor{}
	for len(data) > 0 {
		number, wireType, length := protowire.ConsumeField(data)
		if length < 0 {
			return nil, fmt.Errorf("decode membership change: %w", protowire.ParseError(length))
		}
		if number == descriptorField && wireType == protowire.BytesType {
			encoded, _ := protowire.ConsumeBytes(data[protowire.SizeTag(number):])
			if err := descriptor.UnmarshalVT(encoded); err != nil {
				return nil, fmt.Errorf("decode the descriptor of a membership change: %w", err)
			}
		}
		data = data[length:]
	}
	if descriptor.CountVoters() == 0 {
		return nil, errors.New("decode membership change: its configuration has no voter")
	}
	return descriptor, nil
}
