package raftgroup

import (
	"errors"
	"fmt"
)

// ViolationMessage is logged as an error for each envelope that checkEnvelope refuses.
const ViolationMessage = "dropped an outgoing message that violates Raft's rules (I10)"

// senderState is what checkEnvelope knows about the sender.
type senderState struct {
	id, term, commit uint64
	isLeader         bool
	durable          durableState
	// receiverMatch is a leader's match index for the envelope's receiver.
	receiverMatch uint64
	// log is read only for appends and for envelopes with a SenderCommitTerm.
	log interface{ GetTerm(uint64) (uint64, bool) }
}

// checkEnvelope returns nil if a member in state s may send e (I10). Every
// envelope passes through it. It repeats the rules independently of the code that builds them.
func checkEnvelope(e *Envelope, s *senderState) error {
	if !e.isWellFormed() || e.From != s.id {
		return fmt.Errorf("it is malformed, or not from replica %d", s.id)
	}
	if max(e.Commit, e.SenderCommit, e.TruncatedIndex) > s.commit {
		return fmt.Errorf("commit %d, sender commit %d or truncated index %d exceeds commit index %d", e.Commit, e.SenderCommit, e.TruncatedIndex, s.commit)
	}
	switch e.Kind {
	case KindAppend, KindSnapshot, KindHeartbeat, KindKeepalive, KindCommit, KindTimeoutNow:
		return checkLeaderEnvelope(e, s)
	case KindVote, KindVoteResponse, KindAppendResponse:
		return checkResponseIsDurable(e, s)
	case KindPreVote, KindPreVoteResponse:
		return checkCommitTerm(e, s)
	case KindHeartbeatResponse:
		if len(e.Context) > 0 && e.Term > s.term {
			return fmt.Errorf("it confirms a read in a term after the sender's term %d", s.term)
		}
		return nil
	case KindResume, KindStepDown, KindWatch:
		return nil // They affect only when the receiver probes, campaigns or announces.
	case KindLogQuery, KindLogReport:
		return nil // They affect only when a replica starts to vote and acknowledge.
	default:
		return errors.New("its kind has no rule")
	}
}

func checkLeaderEnvelope(e *Envelope, s *senderState) error {
	switch {
	case !s.isLeader || e.Term != s.term:
		return fmt.Errorf("the sender, in term %d, does not lead that term", s.term)
	case e.Term != s.durable.term:
		return fmt.Errorf("the leader's durable term is %d", s.durable.term)
	}
	switch e.Kind {
	case KindAppend:
		// By the log matching property, the last entry vouches for the others. It may have been truncated.
		lastIndex, lastTerm := e.Index+uint64(len(e.Entries)), e.LogTerm
		if len(e.Entries) > 0 {
			lastTerm = e.Entries[len(e.Entries)-1].Term
		}
		if term, ok := s.log.GetTerm(lastIndex); term != lastTerm && (ok || lastIndex > s.commit) {
			return fmt.Errorf("the leader's log has no entry of term %d at index %d", lastTerm, lastIndex)
		}
	case KindHeartbeat, KindKeepalive, KindCommit:
		// These name no entry, so the follower cannot tell whether its own entries are the committed ones.
		if e.Commit > s.receiverMatch {
			return fmt.Errorf("commit %d exceeds the follower's match index %d", e.Commit, s.receiverMatch)
		}
	}
	return nil
}

// checkResponseIsDurable checks that a restart cannot take back a vote or an acknowledgement (I5).
func checkResponseIsDurable(e *Envelope, s *senderState) error {
	switch {
	case e.Reject && e.Kind != KindVote:
		return nil
	case e.Term != s.durable.term:
		return fmt.Errorf("the durable term is %d", s.durable.term)
	case (e.Kind == KindVote && s.durable.vote != e.From) || (e.Kind == KindVoteResponse && s.durable.vote != e.To):
		return fmt.Errorf("the durable vote is for replica %d", s.durable.vote)
	case e.Kind == KindAppendResponse && e.Index > s.durable.lastIndex:
		return fmt.Errorf("index %d exceeds the durable last index %d", e.Index, s.durable.lastIndex)
	}
	return nil
}

// checkCommitTerm checks what LearnCommit relies on. A pre-vote promises nothing else.
func checkCommitTerm(e *Envelope, s *senderState) error {
	if e.SenderCommitTerm == 0 {
		return nil
	}
	if e.getSenderTerm() != s.term {
		return fmt.Errorf("it has a commit term, but the sender is in term %d", s.term)
	}
	if term, _ := s.log.GetTerm(e.SenderCommit); term != e.SenderCommitTerm {
		return fmt.Errorf("the entry at commit index %d has term %d, not %d", e.SenderCommit, term, e.SenderCommitTerm)
	}
	return nil
}

// admitEnvelope reports whether e may leave the node. A violation is a bug, but
// not a reason to stop the node's other groups, because the envelope's loss is safe.
func (shared *Shared) admitEnvelope(e *Envelope, s *senderState) bool {
	err := checkEnvelope(e, s)
	if err != nil {
		shared.Logger.Error(ViolationMessage, "group_id", e.GroupID, "kind", e.Kind.String(), "from", e.From, "to", e.To, "term", e.Term, "error", err)
	}
	return err == nil
}
