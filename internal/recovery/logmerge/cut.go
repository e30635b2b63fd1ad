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
	prefix, rest := &pb.Batch{RecordCount: recordCount, JobId: batch.JobId}, batch.Records
	prefix.TrimmedCount, prefix.TrimmedBytes, prefix.InlineBytes = batch.TrimmedCount, batch.TrimmedBytes, batch.TrimmedBytes
	for range recordCount - batch.TrimmedCount {
		metadata, data, next, err := pb.ConsumeRecord(rest)
		if err != nil {
			return nil, err
		}
		prefix.InlineBytes, rest = prefix.InlineBytes+uint64(len(metadata)+len(data)), next
	}
	prefix.Records = batch.Records[:len(batch.Records)-len(rest)]
	if run := batch.StreamRun; run != nil {
		run.EndPosition, run.LostEnd = run.EndPosition-uint64(batch.RecordCount-recordCount), true
		prefix.KeyHash, prefix.Digest, prefix.MetadataHash, prefix.StreamRun = batch.KeyHash, batch.Digest, batch.MetadataHash, run
	}
	return prefix, nil
}

// keyCommand is a restore step or an added import ID after before_offset.
type keyCommand struct {
	index, term uint64
	body        *pb.Entry
}

// appendLaterKeys takes an entry after before_offset, and keeps it if it is a command with the keys of earlier records.
func (m *merger) appendLaterKeys(entry *logstore.Entry, isVerified bool) error {
	if !isVerified || entry.Body.CheckApplicable() != nil {
		return nil //nolint:nilerr // The entry is dropped.
	}
	// The key steps of a restore follow its last record, so a lost entry before a record is none of them.
	m.mayLackRestoreStep = len(entry.Body.Batches) == 0 && (m.mayLackRestoreStep || entry.Index > max(m.laterIndex, m.last.Index, m.State.Index)+1)
	m.laterIndex = entry.Index
	step := entry.Body.Command.GetRestore()
	if step == nil && entry.Body.Command.GetAddImportId() == nil {
		return nil
	}
	command := keyCommand{entry.Index, entry.Term, entry.Body.CloneVT()}
	switch {
	case step != nil && entry.Index > m.State.Index:
		return m.addUnappliedStep(command)
	case len(m.pendingSteps) > 0:
		return nil // The rerun of the restore resumes at KeyCount, so no other key may raise it.
	}
	return m.appendKeyCommand(command)
}

// addUnappliedStep keeps the restore steps after the state only if the log has all of them. Otherwise the restore stays unfinished, and its rerun sends them.
func (m *merger) addUnappliedStep(step keyCommand) error {
	if m.pendingSteps = append(m.pendingSteps, step); m.mayLackRestoreStep || !step.body.Command.GetRestore().Status.GetFinished() {
		return nil
	}
	for _, pending := range m.pendingSteps {
		if err := m.appendKeyCommand(pending); err != nil {
			return err
		}
	}
	m.pendingSteps = nil
	return nil
}

// appendKeyCommand inserts empty entries before command, so that it keeps the index by which a later recovery matches it with its key records.
func (m *merger) appendKeyCommand(command keyCommand) error {
	if step := command.body.Command.GetRestore(); step != nil {
		m.fitRestoreStep(step)
	} else if added := command.body.Command.GetAddImportId(); len(m.clipKeys(added.Keys)) < len(added.Keys) {
		return nil
	}
	for m.last.Index+1 < command.index {
		if err := m.appendBody(logstore.Position{Index: m.last.Index + 1, Term: m.last.Term, NextOffset: m.last.NextOffset}, &pb.Entry{}); err != nil {
			return err
		}
	}
	return m.appendBody(logstore.Position{Index: command.index, Term: command.term, NextOffset: m.last.NextOffset}, command.body)
}

// getWholeBatchesEnd returns the offset after the last batch that the merged log has whole.
func (m *merger) getWholeBatchesEnd() uint64 { return m.last.NextOffset - m.partialRecordCount }
