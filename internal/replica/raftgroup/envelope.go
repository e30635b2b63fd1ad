package raftgroup

import "github.com/milvale/sidelog/internal/storage/logstore"

// Kind says what an Envelope means.
type Kind uint8

// The kinds through KindTimeoutNow are Raft's messages. The others save messages, or are for the owner.
const (
	KindAppend Kind = iota + 1
	KindAppendResponse
	KindHeartbeat
	KindHeartbeatResponse
	KindPreVote
	KindPreVoteResponse
	KindVote
	KindVoteResponse
	KindSnapshot
	KindTimeoutNow
	// KindKeepalive is a heartbeat that only a follower in a later term answers.
	KindKeepalive
	// KindCommit is a keepalive without a truncation point, whose purpose is its commit index.
	KindCommit
	// KindResume tells a leader that a blocked follower can take entries again.
	KindResume
	// KindStepDown tells a follower that its leader no longer leads.
	KindStepDown
	// KindWatch tells a leader that a follower has begun to serve readers.
	KindWatch
	// KindLogQuery asks for a KindLogReport, for a replica that may have forgotten writes. Context is returned with it.
	// If LogTerm and Index are the last entry of a leader, that leader also proposes an empty entry.
	KindLogQuery
	// KindLogReport has its sender's term, its last entry in LogTerm and Index, and its configuration in Snapshot.
	// Only a leader sets Commit.
	KindLogReport
	kindCount
)

func (k Kind) String() string { return kindFormats[k].name }

// Envelope is a message between two replicas of a group.
type Envelope struct {
	GroupID uint64
	Kind    Kind
	// From and To are replica IDs.
	From, To uint64

	// Term is the sender's. A pre-vote, and the response that grants it, have the next one.
	Term uint64
	// Index and LogTerm name the entry before those of an append, or a candidate's last one. An append's response has
	// the last matching index in Index. Its rejection repeats Index, and names the last possible match in RejectHint and LogTerm.
	Index, LogTerm, RejectHint uint64
	// Commit is the commit index that a leader tells its follower.
	Commit  uint64
	Reject  bool
	Entries []logstore.RaftEntry
	// Context marks a transfer's vote request, or ties a response to its heartbeat or log query.
	Context, Snapshot []byte

	// SenderCommit is the sender's commit index. It tells a leader when to stop ticking.
	SenderCommit uint64
	// SenderCommitTerm is the term of the entry at SenderCommit, on some pre-votes and their rejections.
	SenderCommitTerm uint64
	// Blocked means that the sender drops entries until it sends KindResume.
	Blocked bool
	// Watched means that the sender serves readers, and needs each commit index at once.
	Watched bool
	// OmitsUncommitted means that the leader has entries after Commit, although this KindAppend has none.
	OmitsUncommitted bool
	// TruncatedIndex and FirstOffset repeat the committed truncation point on heartbeats
	// and keepalives, because a full follower may never reach the entry that frees it.
	TruncatedIndex, FirstOffset uint64
	// IsRepair marks a KindSnapshot that the receiver requested in place of damaged entries. It is never encoded.
	IsRepair bool
}

// CutEntries keeps the first count entries of a KindAppend, and returns the others. The result
// is an append that the leader could have sent: its commit index takes effect only through its last entry.
func (e *Envelope) CutEntries(count int) (removed []logstore.RaftEntry) {
	e.Entries, removed = e.Entries[:count], e.Entries[count:]
	return removed
}

// getSenderTerm returns the term that the sender of a KindPreVote, or of its rejection, was in.
func (e *Envelope) getSenderTerm() uint64 {
	if e.Kind == KindPreVote {
		return e.Term - 1
	}
	return e.Term
}
