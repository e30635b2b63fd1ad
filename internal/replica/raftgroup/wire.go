package raftgroup

import (
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// The wire form has fewer fields than an Envelope. Only this file knows that:
//   - a KindKeepalive is a heartbeat whose context has one byte;
//   - a KindCommit has its Commit in the field of SenderCommit;
//   - a pre-vote and its response have their SenderCommitTerm in the field of RejectHint.

// kindFormat identifies a kind on the wire: by the library's message type if signal is 0.
type kindFormat struct {
	name        string
	signal      uint64
	messageType raftpb.MessageType
}

var kindFormats = [kindCount]kindFormat{
	KindAppend:            {"Append", 0, raftpb.MsgApp},
	KindAppendResponse:    {"AppendResponse", 0, raftpb.MsgAppResp},
	KindHeartbeat:         {"Heartbeat", 0, raftpb.MsgHeartbeat},
	KindHeartbeatResponse: {"HeartbeatResponse", 0, raftpb.MsgHeartbeatResp},
	KindPreVote:           {"PreVote", 0, raftpb.MsgPreVote},
	KindPreVoteResponse:   {"PreVoteResponse", 0, raftpb.MsgPreVoteResp},
	KindVote:              {"Vote", 0, raftpb.MsgVote},
	KindVoteResponse:      {"VoteResponse", 0, raftpb.MsgVoteResp},
	KindSnapshot:          {"Snapshot", 0, raftpb.MsgSnap},
	KindTimeoutNow:        {"TimeoutNow", 0, raftpb.MsgTimeoutNow},
	KindKeepalive:         {"Keepalive", 0, raftpb.MsgHeartbeat},
	KindResume:            {name: "Resume", signal: 1},
	KindStepDown:          {name: "StepDown", signal: 2},
	KindCommit:            {name: "Commit", signal: 3},
	KindWatch:             {name: "Watch", signal: 4},
	KindLogQuery:          {name: "LogQuery", signal: 5},
	KindLogReport:         {name: "LogReport", signal: 6},
}

// findKind returns the first kind of that format, or 0. So a local message of the library has no kind.
func findKind(signal uint64, messageType raftpb.MessageType) Kind {
	for kind := KindAppend; kind < kindCount; kind++ {
		if format := &kindFormats[kind]; format.signal == signal && format.messageType == messageType {
			return kind
		}
	}
	return 0
}

const (
	keepaliveContext = "\x00"
	// readContextBytes is the size of a heartbeat's context. The library panics on a shorter one in a response.
	readContextBytes = 8
	// MaxReplicaID keeps replica IDs apart from those that the library reserves for local targets.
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
// The library's own types encode through reflection, which is several times slower.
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
		uint64(format.messageType), e.From, e.To, e.Term, e.LogTerm, e.Index, commit, rejectHint, uint64(len(e.Entries)),
	} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	buffer = protowire.AppendBytes(buffer, context)
	for _, entry := range e.Entries {
		buffer = binary.AppendUvarint(buffer, entry.GetTerm())
		buffer = binary.AppendUvarint(buffer, uint64(entry.GetType()))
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
type Decoder struct{ envelope Envelope }

type decodedEntry struct {
	entry       raftpb.Entry
	term, index uint64
	entryType   raftpb.EntryType
}

// Decode decodes the first envelope of buffer. The result aliases buffer and is valid until the next call.
func (d *Decoder) Decode(buffer []byte) (envelope *Envelope, rest []byte, err error) {
	r, e := reader{rest: buffer}, &d.envelope
	*e = Envelope{GroupID: r.readUint64()}
	signal, flags := r.readUint64(), r.readUint64()
	e.Reject, e.Blocked, e.Watched = flags&flagReject != 0, flags&flagBlocked != 0, flags&flagWatched != 0
	e.OmitsUncommitted = flags&flagUncommitted != 0
	e.SenderCommit, e.TruncatedIndex, e.FirstOffset = r.readUint64(), r.readUint64(), r.readUint64()
	messageType := raftpb.MessageType(r.readUint64())
	e.From, e.To, e.Term = r.readUint64(), r.readUint64(), r.readUint64()
	e.LogTerm, e.Index, e.Commit, e.RejectHint = r.readUint64(), r.readUint64(), r.readUint64(), r.readUint64()
	entryCount := r.readUint64()
	e.Context = r.readBytes()
	e.Entries = r.readEntries(e.Index+1, entryCount)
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

func (d *reader) readEntries(firstIndex, count uint64) []*raftpb.Entry {
	// No message of maxMessageBytes has more entries, and each takes 40 times its smallest encoding in memory (I8).
	const minEntryBytes, maxEntryCount = 3, maxMessageBytes / 2
	if count > uint64(min(len(d.rest)/minEntryBytes, maxEntryCount)) {
		d.advance(-1)
	}
	if count == 0 || d.failed {
		return nil
	}
	decoded, entries := make([]decodedEntry, count), make([]*raftpb.Entry, count)
	for i := range decoded {
		e := &decoded[i]
		e.index, e.term, e.entryType = firstIndex+uint64(i), d.readUint64(), raftpb.EntryType(d.readUint64())
		e.entry.Index, e.entry.Term, e.entry.Type, e.entry.Data = &e.index, &e.term, &e.entryType, d.readBytes()
		d.failed = d.failed || (e.entryType != raftpb.EntryNormal && e.entryType != raftpb.EntryConfChange)
		entries[i] = &e.entry
	}
	return entries
}

// isWellFormed rejects what the library would take for a local message, or would panic on.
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
