package replica

import (
	"bytes"
	"fmt"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

// A stream is a sequence of batches under one key. One pinned record holds its
// length and digest, so it resumes exactly however long it is. The records of
// its runs only tell a rerun the offsets, and may be evicted.

// maxRunsPerLookup bounds the reads of one LookupStream.
const maxRunsPerLookup = 512

// HashStreamKey returns the hash of a stream's key, which differs from HashKey.
func HashStreamKey(key string) []byte { return deriveKey(keyKindStream, key, nil) }

// continueStream sets Batch.StreamRun if the batch continues its stream, and
// returns the earlier result if it repeats the stream's last batch.
func (a *Append) continueStream(s *sequencer) (*pb.AppendResult, *api.Error) {
	part, key := a.Options.Stream, s.findKey(a.Batch.KeyHash)
	last := key.GetStreamRun()
	run := &api.StreamRun{StartPosition: part.Position, EndPosition: part.Position + uint64(a.Batch.RecordCount), Offset: s.tail.NextOffset, Digest: part.Digest}
	switch {
	case last == nil && part.Position > 0 && !s.hasLineKeys(a.Options.IdempotencyKey, part.Position):
		return nil, api.Refusedf(api.Code_CODE_KEY_CONFLICT, "stream %.140q has no records; the batch follows %d records", a.Options.IdempotencyKey, part.Position)
	case last == nil:
	case last.LostEnd:
		return nil, api.Refusedf(api.Code_CODE_KEY_CONFLICT, "stream %.140q cannot continue: a recovery or restore dropped its last records", a.Options.IdempotencyKey)
	case last.EndPosition == run.EndPosition && bytes.Equal(last.Digest, part.Digest) && last.StartPosition <= part.Position:
		a.IsOwnAttempt = key.AttemptHash == hashAttempt(a.Batch)
		return &pb.AppendResult{Offset: last.Offset + part.Position - last.StartPosition, Index: key.Result.GetIndex(), Term: key.Result.GetTerm()}, nil
	case last.EndPosition != part.Position || !bytes.Equal(last.Digest, part.PreviousDigest):
		return nil, api.Refusedf(api.Code_CODE_KEY_CONFLICT, "stream %.140q has %d records with digest %x; the batch follows %d records with digest %x",
			a.Options.IdempotencyKey, last.EndPosition, last.Digest, part.Position, part.PreviousDigest)
	case last.Offset+last.EndPosition-last.StartPosition == run.Offset:
		run.Index, run.StartPosition, run.Offset = last.Index, last.StartPosition, last.Offset
	default:
		run.Index = last.Index + 1
	}
	a.Batch.StreamRun = run
	return nil, nil
}

// hasLineKeys reports whether the first lineCount records of a stream were appended below
// cluster version 2, where record n has the key "KEY:n" and keys have no metadata hash.
func (s *sequencer) hasLineKeys(key string, lineCount uint64) bool {
	first := s.findKey(HashKey(key + ":1"))
	return first != nil && first.MetadataHash == 0 && s.findKey(HashKey(fmt.Sprint(key, ":", lineCount))) != nil
}

// LookupStream passes done the stream's last run and a page of its runs. It is linearizable.
func (s *Set) LookupStream(target Target, hash []byte, fromRunIndex uint64, done func(*api.LookupStreamResponse, *api.Error)) {
	listRuns := func(find keyFinder) *api.LookupStreamResponse {
		last := find.get(hash).GetStreamRun()
		response := &api.LookupStreamResponse{LastRun: last, NextRunIndex: fromRunIndex}
		for ; last != nil && response.NextRunIndex <= last.Index && response.NextRunIndex-fromRunIndex < maxRunsPerLookup; response.NextRunIndex++ {
			run := last
			if response.NextRunIndex < last.Index {
				run = find.get(deriveRunKey(hash, response.NextRunIndex)).GetStreamRun()
			}
			if run != nil {
				response.Runs = append(response.Runs, run)
			}
		}
		return response
	}
	queryKeys(s, target, listRuns, func(_ *replica, response *api.LookupStreamResponse, refusal *api.Error) { done(response, refusal) })
}
