package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

func makeEnvelope(messageType raftpb.MessageType, change func(*Envelope)) *Envelope {
	envelope := &Envelope{GroupID: 2, Commit: 300, Message: &raftpb.Message{
		Type: &messageType, From: new(uint64(1)), To: new(uint64(3)), Term: new(uint64(7)), LogTerm: new(uint64(6)),
		Index: new(uint64(400)), Commit: new(uint64(200)), RejectHint: new(uint64(100)), Reject: new(false),
	}}
	change(envelope)
	return envelope
}

func listValidEnvelopes() []*Envelope {
	return []*Envelope{
		makeEnvelope(raftpb.MsgApp, func(e *Envelope) {
			e.Message.Entries = []*raftpb.Entry{
				{Index: new(uint64(401)), Term: new(uint64(6)), Type: raftpb.EntryNormal.Enum()},
				{Index: new(uint64(402)), Term: new(uint64(7)), Type: raftpb.EntryConfChange.Enum(), Data: []byte("change")},
			}
		}),
		makeEnvelope(raftpb.MsgAppResp, func(e *Envelope) { e.Blocked, e.Message.Reject = true, new(true) }),
		makeEnvelope(raftpb.MsgHeartbeat, func(e *Envelope) { e.TruncatedIndex, e.FirstOffset, e.Message.Context = 50, 1<<63, []byte("8 bytes.") }),
		makeEnvelope(raftpb.MsgSnap, func(e *Envelope) { e.Message.Snapshot = &raftpb.Snapshot{Data: []byte("state")} }),
		makeEnvelope(raftpb.MsgHup, func(e *Envelope) { e.Kind = KindResume }),
	}
}

func TestFrameOfEnvelopesDecodesUnchanged(t *testing.T) {
	var frame []byte
	for _, envelope := range listValidEnvelopes() {
		frame = envelope.AppendTo(frame)
	}
	for _, expected := range listValidEnvelopes() {
		decoded, rest, err := new(Decoder).Decode(frame)
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
		frame = rest
	}
	require.Empty(t, frame)
}

func TestTruncatedEnvelopeIsRejected(t *testing.T) {
	for _, envelope := range listValidEnvelopes() {
		encoded := envelope.AppendTo(nil)
		for length := range encoded {
			_, _, err := new(Decoder).Decode(encoded[:length])
			require.ErrorIs(t, err, errMalformedEnvelope, "%d of %d bytes", length, len(encoded))
		}
	}
}

func TestEnvelopeThatRaftMustNotSeeIsRejected(t *testing.T) {
	for name, envelope := range map[string]*Envelope{
		"local message":     makeEnvelope(raftpb.MsgStorageAppendResp, func(*Envelope) {}),
		"proposal":          makeEnvelope(raftpb.MsgProp, func(*Envelope) {}),
		"no snapshot":       makeEnvelope(raftpb.MsgSnap, func(*Envelope) {}),
		"no term":           makeEnvelope(raftpb.MsgVote, func(e *Envelope) { e.Message.Term = nil }),
		"no group":          makeEnvelope(raftpb.MsgApp, func(e *Envelope) { e.GroupID = 0 }),
		"unknown kind":      makeEnvelope(raftpb.MsgApp, func(e *Envelope) { e.Kind = 200 }),
		"sent to itself":    makeEnvelope(raftpb.MsgApp, func(e *Envelope) { e.Message.To = e.Message.From }),
		"reserved sender":   makeEnvelope(raftpb.MsgApp, func(e *Envelope) { e.Message.From = new(raft.LocalAppendThread) }),
		"short read number": makeEnvelope(raftpb.MsgHeartbeatResp, func(e *Envelope) { e.Message.Context = []byte{1} }),
		"joint change": makeEnvelope(raftpb.MsgApp, func(e *Envelope) {
			e.Message.Entries = []*raftpb.Entry{{Type: raftpb.EntryConfChangeV2.Enum()}}
		}),
	} {
		_, _, err := new(Decoder).Decode(envelope.AppendTo(nil))
		require.ErrorIs(t, err, errMalformedEnvelope, name)
	}
}

// FuzzDecodeEnvelope checks that any input is rejected, or is a peer's message that encodes to an equal one.
func FuzzDecodeEnvelope(f *testing.F) {
	for _, envelope := range listValidEnvelopes() {
		f.Add(envelope.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		envelope, rest, err := new(Decoder).Decode(frame)
		if err != nil {
			require.ErrorIs(t, err, errMalformedEnvelope)
			return
		}
		require.Less(t, len(rest), len(frame))
		require.False(t, envelope.Kind == KindRaft && raft.IsLocalMsg(envelope.Message.GetType()))
		decoded, rest, err := new(Decoder).Decode(envelope.AppendTo(nil))
		require.NoError(t, err)
		require.Empty(t, rest)
		require.Equal(t, envelope, decoded)
	})
}
