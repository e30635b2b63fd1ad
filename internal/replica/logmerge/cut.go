package logmerge

import (
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// appendEntryPrefix appends the records of entry from firstOffset, where it starts, up to beforeOffset.
func (m *merger) appendEntryPrefix(entry *logstore.Entry, firstOffset, beforeOffset uint64) error {
	body := entry.Body.CloneVT()
	for index, batch := range body.Batches {
		if nextOffset := firstOffset + uint64(batch.RecordCount); nextOffset <= beforeOffset {
			firstOffset = nextOffset
			continue
		}
		body.Batches = body.Batches[:index]
		if firstOffset < beforeOffset {
			prefix, err := buildBatchPrefix(batch, uint32(beforeOffset-firstOffset))
			if err != nil {
				return err
			}
			body.Batches, m.partialRecordCount = append(body.Batches, prefix), beforeOffset-firstOffset
		}
		break
	}
	return m.appendBody(logstore.Position{Index: entry.Index, Term: entry.Term, NextOffset: beforeOffset}, body)
}

// buildBatchPrefix returns the first recordCount records of batch. They have no producer and
// no key, because a retry of the whole batch is no duplicate. A stream keeps its key and loses its end.
func buildBatchPrefix(batch *pb.Batch, recordCount uint32) (*pb.Batch, error) {
	prefix, rest := &pb.Batch{RecordCount: recordCount, JobId: batch.JobId}, batch.Frames
	prefix.TrimmedCount, prefix.TrimmedBytes, prefix.InlineBytes = batch.TrimmedCount, batch.TrimmedBytes, batch.TrimmedBytes
	for range recordCount - batch.TrimmedCount {
		metadata, data, next, err := pb.ConsumeRecordFrame(rest)
		if err != nil {
			return nil, err
		}
		prefix.InlineBytes, rest = prefix.InlineBytes+uint64(len(metadata)+len(data)), next
	}
	prefix.Frames = batch.Frames[:len(batch.Frames)-len(rest)]
	if run := batch.StreamRun; run != nil {
		run.EndPosition, run.LostEnd = run.EndPosition-uint64(batch.RecordCount-recordCount), true
		prefix.KeyHash, prefix.Digest, prefix.MetadataHash, prefix.StreamRun = batch.KeyHash, batch.Digest, batch.MetadataHash, run
	}
	return prefix, nil
}

// appendLaterKeys takes an entry after before_offset, and keeps it if it is a command with the keys of earlier records.
// Empty entries precede it, so that it keeps the index by which a later recovery matches it with its key records.
func (m *merger) appendLaterKeys(entry *logstore.Entry, isVerified bool) error {
	// The rerun of an unfinished restore sends the steps that the state lacks.
	isAppliedStep := entry.Body.Command.GetRestore() != nil && entry.Index <= m.State.Index
	if !isVerified || (!isAppliedStep && entry.Body.Command.GetAddImportId() == nil) || entry.Body.CheckApplicable() != nil {
		return nil //nolint:nilerr // The entry is dropped.
	}
	body := entry.Body.CloneVT()
	if step := body.Command.GetRestore(); step != nil {
		m.fitRestoreStep(step)
	} else if added := body.Command.GetAddImportId(); len(m.clipKeys(added.Keys)) < len(added.Keys) {
		return nil
	}
	for m.last.Index+1 < entry.Index {
		if err := m.appendBody(logstore.Position{Index: m.last.Index + 1, Term: m.last.Term, NextOffset: m.last.NextOffset}, &pb.Entry{}); err != nil {
			return err
		}
	}
	return m.appendBody(logstore.Position{Index: entry.Index, Term: entry.Term, NextOffset: m.last.NextOffset}, body)
}

// getWholeBatchesEnd returns the offset after the last batch that the merged log has whole.
func (m *merger) getWholeBatchesEnd() uint64 { return m.last.NextOffset - m.partialRecordCount }
