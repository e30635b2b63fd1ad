package raftgroup

import (
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/milvale/sidelog/internal/storage/logstore"
)

// listVersion1Envelopes returns one envelope of each kind, by the bytes that the release of wire version 1 sends for it.
func listVersion1Envelopes(t testing.TB) map[string]*Envelope {
	entries := makeEntries(401, 6, 7)
	entries[1].Type, entries[1].Data = logstore.EntryMembershipChange, []byte("change")
	envelopes := map[string]*Envelope{}
	for text, e := range map[string]*Envelope{
		"020000ac02000003010307069003c8010002000600000701066368616e6765":         {Kind: KindAppend, Index: 400, LogTerm: 6, Commit: 200, Entries: entries},
		"020003ac0200000401030706900300640000":                                   {Kind: KindAppendResponse, Index: 400, LogTerm: 6, RejectHint: 100, Reject: true, Blocked: true},
		"020000ac023280808080808080808001080103070000c801000008382062797465732e": {Kind: KindHeartbeat, Commit: 200, Context: []byte("8 bytes."), TruncatedIndex: 50, FirstOffset: 1 << 63},
		"020008ac02000009010307000000000008382062797465732e":                     {Kind: KindHeartbeatResponse, Context: []byte("8 bytes."), Watched: true},
		"020000ac0200001101030706900300050000":                                   {Kind: KindPreVote, Index: 400, LogTerm: 6, SenderCommitTerm: 5},
		"020001ac02000012010307000000050000":                                     {Kind: KindPreVoteResponse, Reject: true, SenderCommitTerm: 5},
		"020000ac020000050103070690030000001043616d706169676e5472616e73666572":   {Kind: KindVote, Index: 400, LogTerm: 6, Context: []byte("CampaignTransfer")},
		"020000ac02000006010307000000000000":                                     {Kind: KindVoteResponse},
		"020004ac02000007010307000000000000057374617465":                         {Kind: KindSnapshot, Snapshot: []byte("state")},
		"020000ac0200000e010307000000000000":                                     {Kind: KindTimeoutNow},
		"020000ac02323c080103070000c80100000100":                                 {Kind: KindKeepalive, Commit: 200, TruncatedIndex: 50, FirstOffset: 60},
		"020300c801000000010307000000000000":                                     {Kind: KindCommit, Commit: 200},
		"020100ac02000000010307000000000000":                                     {Kind: KindResume},
		"020200ac02000000010307000000000000":                                     {Kind: KindStepDown},
		"020400ac02000000010307000000000000":                                     {Kind: KindWatch},
	} {
		if e.GroupID, e.From, e.To, e.Term = 2, 1, 3, 7; e.Kind != KindCommit {
			e.SenderCommit = 300
		}
		encoded, err := hex.DecodeString(text)
		require.NoError(t, err)
		envelopes[string(encoded)] = e
	}
	return envelopes
}

func TestAppendKeepsItsBytesOfClusterVersion4(t *testing.T) {
	expected := &Envelope{GroupID: 2, Kind: KindAppend, From: 1, To: 3, Term: 7, Index: 4, LogTerm: 6, Commit: 5, OmitsUncommitted: true}
	encoded := expected.AppendTo(nil)
	require.Equal(t, "02001000000003010307060405000000", hex.EncodeToString(encoded))
	decoded, _, err := new(Decoder).Decode(encoded)
	require.NoError(t, err)
	require.Equal(t, expected, decoded)
}

func TestEachKindKeepsItsBytesOfWireVersion1(t *testing.T) {
	var decoder Decoder
	for encoded, expected := range listVersion1Envelopes(t) {
		require.Equal(t, []byte(encoded), expected.AppendTo(nil), expected.Kind)
		decoded, rest, err := decoder.Decode([]byte(encoded + "next"))
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
		require.Equal(t, "next", string(rest))
	}
}

func TestTruncatedEnvelopeIsRejected(t *testing.T) {
	for encoded := range listVersion1Envelopes(t) {
		for length := range len(encoded) {
			_, _, err := new(Decoder).Decode([]byte(encoded[:length]))
			require.ErrorIs(t, err, errMalformedEnvelope, "%d of %d bytes", length, len(encoded))
		}
	}
}

func TestEnvelopeWithTooManyEntriesIsRejected(t *testing.T) {
	envelope := Envelope{Kind: KindAppend, GroupID: 2, From: 1, To: 3, Term: 7, Entries: slices.Repeat(makeEntries(1, 7), maxMessageBytes)}
	_, _, err := new(Decoder).Decode(envelope.AppendTo(nil))
	require.ErrorIs(t, err, errMalformedEnvelope)
}

func TestEnvelopeThatRaftMustNotSeeIsRejected(t *testing.T) {
	encode := func(kind Kind, change func(*Envelope)) []byte {
		e := &Envelope{GroupID: 2, Kind: kind, From: 1, To: 3, Term: 7}
		change(e)
		return e.AppendTo(nil)
	}
	const signalPosition, typePosition = 1, 6
	replaceByte := func(position int, value byte) []byte {
		encoded := encode(KindAppend, func(*Envelope) {})
		encoded[position] = value
		return encoded
	}
	for name, encoded := range map[string][]byte{
		"local message":     replaceByte(typePosition, byte(raftpb.MsgStorageAppendResp)),
		"proposal":          replaceByte(typePosition, byte(raftpb.MsgProp)),
		"unknown signal":    replaceByte(signalPosition, 100),
		"no snapshot":       encode(KindSnapshot, func(*Envelope) {}),
		"no term":           encode(KindVote, func(e *Envelope) { e.Term = 0 }),
		"no group":          encode(KindAppend, func(e *Envelope) { e.GroupID = 0 }),
		"sent to itself":    encode(KindAppend, func(e *Envelope) { e.To = e.From }),
		"reserved sender":   encode(KindAppend, func(e *Envelope) { e.From = raft.LocalAppendThread }),
		"short read number": encode(KindHeartbeatResponse, func(e *Envelope) { e.Context = []byte{1} }),
		"long read number":  encode(KindHeartbeat, func(e *Envelope) { e.Context = make([]byte, readContextBytes+1) }),
		"joint change": encode(KindAppend, func(e *Envelope) {
			e.Entries = []logstore.RaftEntry{{Type: logstore.EntryType(raftpb.EntryConfChangeV2)}}
		}),
	} {
		_, _, err := new(Decoder).Decode(encoded)
		require.ErrorIs(t, err, errMalformedEnvelope, name)
	}
}

// FuzzDecodeEnvelope checks that any input is rejected, or is a peer's message that encodes to an equal one.
func FuzzDecodeEnvelope(f *testing.F) {
	for encoded := range listVersion1Envelopes(f) {
		f.Add([]byte(encoded))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		envelope, rest, err := new(Decoder).Decode(frame)
		if err != nil {
			require.ErrorIs(t, err, errMalformedEnvelope)
			return
		}
		require.Less(t, len(rest), len(frame))
		require.False(t, envelope.Kind <= KindTimeoutNow && raft.IsLocalMsg(raftpb.MessageType(kindFormats[envelope.Kind].messageType)))
		decoded, rest, err := new(Decoder).Decode(envelope.AppendTo(nil))
		require.NoError(t, err)
		require.Empty(t, rest)
		require.Equal(t, envelope, decoded)
	})
}
