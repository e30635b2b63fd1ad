package replica

import (
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// Kind says what an Envelope means.
type Kind uint8

const (
	// KindRaft carries a Raft message.
	KindRaft Kind = iota
	// KindResume tells a leader that a blocked follower can take entries again.
	KindResume
	// KindStepDown tells a follower that its leader no longer leads.
	KindStepDown
	// KindCommit tells a follower a commit index, Envelope.Commit, and is not answered.
	KindCommit
	// KindWatch tells a leader that a follower has begun to serve readers.
	KindWatch
)

// Envelope is a message between two replicas of a group.
type Envelope struct {
	GroupID uint64
	Kind    Kind
	// Message has at least From, To and Term.
	Message *raftpb.Message
	// Commit is the sender's commit index. It tells a leader when to stop ticking.
	Commit uint64
	// Blocked means that the sender drops entries until it sends KindResume.
	Blocked bool
	// Watched means that the sender serves readers, and needs each commit index at once.
	Watched bool
	// TruncatedIndex and FirstOffset repeat the committed truncation point on
	// heartbeats, because a full follower may never reach the entry that frees it.
	TruncatedIndex, FirstOffset uint64
}

const (
	flagReject = 1 << iota
	flagBlocked
	flagSnapshot
	flagWatched
)

func encodeFlag(isSet bool, flag uint64) uint64 {
	if isSet {
		return flag
	}
	return 0
}

// AppendTo appends the envelope's wire form: varints and length-prefixed bytes.
// Raft's own types encode through reflection, which is several times slower.
func (e *Envelope) AppendTo(buffer []byte) []byte {
	m := e.Message
	flags := encodeFlag(m.GetReject(), flagReject) | encodeFlag(e.Blocked, flagBlocked) | encodeFlag(e.Watched, flagWatched) |
		encodeFlag(m.Snapshot != nil, flagSnapshot)
	for _, value := range [...]uint64{
		e.GroupID, uint64(e.Kind), flags, e.Commit, e.TruncatedIndex, e.FirstOffset,
		uint64(m.GetType()), m.GetFrom(), m.GetTo(), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint(),
		uint64(len(m.Entries)),
	} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	buffer = protowire.AppendBytes(buffer, m.Context)
	for _, entry := range m.Entries {
		buffer = binary.AppendUvarint(buffer, entry.GetTerm())
		buffer = binary.AppendUvarint(buffer, uint64(entry.GetType()))
		buffer = protowire.AppendBytes(buffer, entry.Data)
	}
	if m.Snapshot != nil {
		buffer = protowire.AppendBytes(buffer, m.Snapshot.Data)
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
	envelope    Envelope
	message     raftpb.Message
	messageType raftpb.MessageType
	reject      bool
}

type decodedEntry struct {
	entry       raftpb.Entry
	term, index uint64
	entryType   raftpb.EntryType
}

// Decode decodes the first envelope of buffer. The result aliases buffer and is
// valid until the next call, which suffices for Set.Receive.
func (d *Decoder) Decode(buffer []byte) (envelope *Envelope, rest []byte, err error) {
	r, e, m := reader{rest: buffer}, &d.envelope, &d.message
	e.GroupID = r.readUint64()
	kind, flags := r.readUint64(), r.readUint64()
	e.Kind, e.Message, e.Blocked, e.Watched = Kind(kind), m, flags&flagBlocked != 0, flags&flagWatched != 0
	e.Commit, e.TruncatedIndex, e.FirstOffset = r.readUint64(), r.readUint64(), r.readUint64()
	d.messageType, d.reject = raftpb.MessageType(r.readUint64()), flags&flagReject != 0
	m.Type, m.Reject, m.Snapshot = &d.messageType, &d.reject, nil
	// Raft copies these pointers into its responses, so they cannot be reused.
	values := new([7]uint64)
	for i, field := range [...]**uint64{&m.From, &m.To, &m.Term, &m.LogTerm, &m.Index, &m.Commit, &m.RejectHint} {
		values[i] = r.readUint64()
		*field = &values[i]
	}
	entryCount := r.readUint64()
	m.Context = r.readBytes()
	m.Entries = r.readEntries(m.GetIndex()+1, entryCount)
	if flags&flagSnapshot != 0 {
		m.Snapshot = &raftpb.Snapshot{Data: r.readBytes()}
	}
	if r.failed || kind > uint64(KindWatch) || !e.isValid() {
		return nil, nil, fmt.Errorf("%w: group %d, kind %d, type %d", errMalformedEnvelope, e.GroupID, kind, d.messageType)
	}
	return e, r.rest, nil
}

func (d *reader) readEntries(firstIndex, count uint64) []*raftpb.Entry {
	const minEntryBytes = 3
	if count > uint64(len(d.rest)/minEntryBytes) {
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

// isValid rejects what Raft would take for a local message, or would panic on.
func (e *Envelope) isValid() bool {
	m := e.Message
	if e.GroupID == 0 || m.GetFrom() == 0 || m.GetTo() == 0 || m.GetFrom() == m.GetTo() || max(m.GetFrom(), m.GetTo()) > maxReplicaID {
		return false
	}
	if e.Kind != KindRaft {
		return m.GetTerm() != 0
	}
	switch m.GetType() {
	case raftpb.MsgHeartbeat:
		return m.GetTerm() != 0 && (len(m.Context) <= len(unansweredContext) || len(m.Context) == 8)
	case raftpb.MsgHeartbeatResp:
		return m.GetTerm() != 0 && (len(m.Context) == 0 || len(m.Context) == 8)
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow:
		return m.GetTerm() != 0
	case raftpb.MsgSnap:
		return m.GetTerm() != 0 && m.Snapshot != nil
	default:
		return false
	}
}

// maxReplicaID keeps replica IDs apart from those that Raft reserves for local targets.
const maxReplicaID = 1 << 62
