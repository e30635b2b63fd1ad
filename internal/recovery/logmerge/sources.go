// Package logmerge builds one log from the damaged or incomplete copies of a group, for a recovery (I13).
//
// The result is the log that ends with the newest entry of any copy, as in a Raft election.
// The origins of its terms give the term at each earlier index, and two entries with one
// index and term are equal but for truncated records, so each entry can come from whichever copy has it intact.
package logmerge

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// Source reads what one node holds. Its error fails the merge, because it proves no loss.
type Source func(context.Context, *pb.SourceRequest) (*pb.SourceResponse, error)

// Sources are the nodes that hold parts of one group.
type Sources struct {
	GroupID uint64
	Nodes   []Source
}

// DescribeLog merges the nodes' descriptions.
func (s Sources) DescribeLog(ctx context.Context) (*pb.SourceLog, error) {
	merged := &pb.SourceLog{}
	for _, read := range s.Nodes {
		response, err := read(ctx, &pb.SourceRequest{GroupId: s.GroupID})
		if err != nil {
			return nil, err
		} else if response.Log != nil {
			merged.Merge(response.Log)
		}
	}
	if merged.LastIndex == 0 {
		return nil, api.Refusedf(api.Code_CODE_NOT_FOUND, "no reachable node has an intact part of the log of group %d", s.GroupID)
	}
	return merged, nil
}

// visitPages visits the union of the nodes' pages that cover the positions in (after, last]. Items beyond its Through come again in the next page.
func (s Sources) visitPages(ctx context.Context, after, last uint64, makeRequest func(after uint64) *pb.SourceRequest, visit func(*pb.SourceResponse) error) error {
	for after < last {
		union := pb.NewSourceResponse()
		for _, read := range s.Nodes {
			page, err := read(ctx, makeRequest(after))
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			union.Entries, union.Keys, union.Through = append(union.Entries, page.Entries...), append(union.Keys, page.Keys...), min(union.Through, page.Through)
		}
		if err := visit(union); err != nil {
			return err
		}
		after = union.Through
	}
	return nil
}

// visitKeys visits each key record that any node has, in the order of their sequences.
func (s Sources) visitKeys(ctx context.Context, visit func(*pb.KeyRecord) error) error {
	var visitedSequence uint64
	return s.visitPages(ctx, 0, math.MaxUint64, func(after uint64) *pb.SourceRequest {
		return &pb.SourceRequest{GroupId: s.GroupID, Part: &pb.SourceRequest_KeysAfterSequence{KeysAfterSequence: after}}
	}, func(page *pb.SourceResponse) (err error) {
		slices.SortFunc(page.Keys, func(a, b *pb.KeyRecord) int { return cmp.Compare(a.Result.GetSequence(), b.Result.GetSequence()) })
		for _, record := range page.Keys {
			if sequence := record.Result.GetSequence(); err == nil && visitedSequence < sequence && sequence <= page.Through {
				visitedSequence, err = sequence, visit(record)
			}
		}
		return err
	})
}

// visitEntries visits the entries of the described log that any node has intact, in order.
// isVerified is false for an entry that may have been overwritten.
func (s Sources) visitEntries(ctx context.Context, log *pb.SourceLog, visit func(entry *logstore.Entry, isVerified bool) error) error {
	terms, lastIndex, verifiedIndex := newTermTable(log), log.LastIndex, log.LastIndex
	// A leader whose entries are all lost has overwritten the log from this index on, and perhaps its earlier uncommitted entries.
	if index := log.FindLaterTermIndex(); index > 0 {
		lastIndex, verifiedIndex = min(lastIndex, index-1), log.CommitIndex
	}
	return s.visitPages(ctx, log.Base.GetIndex(), lastIndex, func(after uint64) *pb.SourceRequest {
		return &pb.SourceRequest{GroupId: s.GroupID, Part: &pb.SourceRequest_EntriesAfterIndex{EntriesAfterIndex: after}}
	}, func(page *pb.SourceResponse) error {
		slices.SortFunc(page.Entries, func(a, b *pb.SourceResponse_StoredEntry) int { return cmp.Compare(a.Index, b.Index) })
		var candidates []*logstore.Entry
		for i, stored := range page.Entries {
			if stored.Index > min(page.Through, lastIndex) {
				break
			}
			if entry, err := logstore.DecodeEntry(stored.Index, stored.Value); err == nil {
				candidates = append(candidates, entry)
			}
			if i+1 < len(page.Entries) && page.Entries[i+1].Index == stored.Index {
				continue
			}
			if entry := terms.takeEntry(stored.Index, candidates); entry != nil {
				if err := visit(entry, entry.Term == terms.maxTerm && entry.Index <= verifiedIndex); err != nil {
					return err
				}
			}
			candidates = nil
		}
		return nil
	})
}

// VisitChunks visits the chunks of an entry's payload, each from the first node that has it intact.
// It stops and returns false at a chunk that no node has.
func (s Sources) VisitChunks(ctx context.Context, entry *logstore.Entry, visit func([]byte) error) (isIntact bool, err error) {
	for chunkIndex, checksum := range entry.Body.Payload.ChunkChecksums {
		chunk := &pb.SourceRequest_Chunk{Index: entry.Index, Term: entry.Term, ChunkIndex: uint32(chunkIndex)}
		isFound := slices.ContainsFunc(s.Nodes, func(read Source) bool {
			var response *pb.SourceResponse
			response, err = read(ctx, &pb.SourceRequest{GroupId: s.GroupID, Part: &pb.SourceRequest_Chunk_{Chunk: chunk}})
			if err == nil && xxh3.Hash(response.Chunk) != checksum {
				return false
			} else if err == nil {
				err = visit(response.Chunk)
			}
			return true
		})
		if !isFound || err != nil {
			return false, err
		}
	}
	return true, nil
}

// HasPayload reports whether every chunk of an entry's payload is intact on some node.
func (s Sources) HasPayload(ctx context.Context, entry *logstore.Entry) (bool, error) {
	return s.VisitChunks(ctx, entry, func([]byte) error { return nil })
}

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
