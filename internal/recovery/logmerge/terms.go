package logmerge

import (
	"context"
	"slices"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// termTable tells the entries of one log from overwritten ones, for ascending indexes.
type termTable struct {
	// starts holds the terms that are still ahead, the next one last.
	starts []*pb.TermStart
	// The current index has a term in [minTerm, maxTerm]. They differ only before
	// the first known origin, if every copy has lost the LogState with the earlier ones.
	minTerm, maxTerm uint64
}

func newTermTable(log *pb.SourceLog) *termTable {
	t := &termTable{minTerm: log.Base.GetTerm(), maxTerm: log.LastTerm}
	for t.maxTerm > t.minTerm {
		origin := log.TermOrigins[t.maxTerm]
		if origin == nil || origin.PreviousTerm >= t.maxTerm {
			break
		}
		t.starts, t.maxTerm = append(t.starts, &pb.TermStart{Index: origin.Index, Term: t.maxTerm}), origin.PreviousTerm
	}
	return t
}

// takeEntry returns the candidate that the log has at index, or nil. Where the term
// is not known, it takes one of maxTerm, or the only term that the candidates have.
func (t *termTable) takeEntry(index uint64, candidates []*logstore.Entry) *logstore.Entry {
	for last := len(t.starts) - 1; last >= 0 && t.starts[last].Index <= index; last-- {
		t.minTerm, t.maxTerm, t.starts = t.starts[last].Term, t.starts[last].Term, t.starts[:last]
	}
	if slices.ContainsFunc(candidates, func(entry *logstore.Entry) bool { return entry.Term == t.maxTerm }) {
		t.minTerm = t.maxTerm
	}
	candidates = slices.DeleteFunc(candidates, func(entry *logstore.Entry) bool { return entry.Term < t.minTerm || entry.Term > t.maxTerm })
	if len(candidates) == 0 || slices.ContainsFunc(candidates, func(entry *logstore.Entry) bool { return entry.Term != candidates[0].Term }) {
		return nil
	}
	t.minTerm = candidates[0].Term
	return candidates[0]
}

// findOffsetConflict reports whether the offsets of an unverified entry do not fit those of the next
// entry. One of the unverified entries was overwritten then, and keeping it would shift all later records.
func (s Sources) findOffsetConflict(ctx context.Context, log *pb.SourceLog) (hasConflict bool, err error) {
	if terms := newTermTable(log); terms.minTerm >= terms.maxTerm {
		return false, nil
	}
	var unverified *logstore.Entry
	err = s.visitEntries(ctx, log, func(entry *logstore.Entry, isVerified bool) error {
		if previous := computePreviousPosition(entry); unverified != nil {
			// Lost entries and skips leave gaps.
			mayHaveGap := previous.Index > unverified.Index || entry.Body.Command.GetTruncate().GetBeforeOffset() == entry.NextOffset
			hasConflict = hasConflict || previous.NextOffset < unverified.NextOffset || (previous.NextOffset > unverified.NextOffset && !mayHaveGap)
		}
		if unverified = entry; isVerified {
			unverified = nil
		}
		return nil
	})
	return hasConflict, err
}
