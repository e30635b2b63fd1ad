package logmerge

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// Sink receives the merged log: one SetBase, consecutive entries, and then the keys.
type Sink interface {
	SetBase(base logstore.Position)
	// StagePayload precedes the AppendEntry of an entry with a payload, which does not follow if that is not intact.
	StagePayload(ctx context.Context, entry *logstore.Entry) (isIntact bool, err error)
	AppendEntry(entry logstore.RaftEntry) error
	PutKey(record *pb.KeyRecord) error
}

// Result is what the merged log needs besides its entries and keys.
type Result struct {
	// State is as of one of the log's entries, or its base.
	State *pb.GroupState
	// FirstOffset lies at the base or inside the entry after it. Later entries may truncate more.
	FirstOffset uint64
	// Report has the offsets and the losses.
	Report *api.RecoverGroupResponse
	// RestoreID is as in api.KeptLog.
	RestoreID []byte
}

type merger struct {
	Result
	request *pb.CloneRequest
	log     *pb.SourceLog
	sink    Sink
	// commitIndex includes the state's index, unless the state may stem from other entries than those of log.
	commitIndex uint64
	// last has the index, term and next offset of the sink's last entry. It is zero before SetBase.
	last logstore.Position
	// hasReplacedEntry means that the running totals may differ from the source's.
	hasReplacedEntry              bool
	timeUnixMs, timeUncertaintyMs int64
	restoredTimeUnixMs            *int64
	// cutIndex is last.Index when the log reached before_offset, or 0.
	cutIndex uint64
	// partialRecordCount counts the kept records of the batch that before_offset divides.
	partialRecordCount uint64
	// snapshot is the latest one in the kept entries that State covers, or nil.
	snapshot *api.Snapshot
	// unappliedSnapshot is the latest one in the kept entries after State, or nil.
	unappliedSnapshot *api.Snapshot
	// unappliedKeyCount counts the key records of the kept entries after State.
	unappliedKeyCount uint64
	// laterSettings holds the last command for each result of getSettingName.
	laterSettings map[string]laterSetting
	// laterIndex is the index of the last usable entry after before_offset, or 0.
	laterIndex uint64
	// pendingSteps holds the restore steps after both before_offset and State that have not been appended.
	pendingSteps []keyCommand
	// mayLackRestoreStep is set if an entry after both State and the latest record is lost.
	mayLackRestoreStep bool
}

var errEndOfLog = errors.New("the log has reached before_offset")

// Merge passes the described log to sink. Entries that are lost before the first intact one are
// truncated, and those after the last one are dropped. Each other lost record becomes a
// placeholder, which is empty and has api.LostRecordMetadata, so that later records keep their offsets.
func (s Sources) Merge(ctx context.Context, log *pb.SourceLog, request *pb.CloneRequest, sink Sink) (Result, error) {
	m := &merger{request: request, log: log, sink: sink, commitIndex: log.CommitIndex, laterSettings: map[string]laterSetting{}}
	if log.FindLaterTermIndex() == 0 {
		m.commitIndex = max(m.commitIndex, log.State.GetIndex())
	}
	// Index 1 is the base of a new group.
	m.State, m.Report = cmp.Or(log.State.CloneVT(), &pb.GroupState{Index: 1}), &api.RecoverGroupResponse{}
	m.RestoreID = m.State.Restore.GetId()
	hasConflict, err := s.findOffsetConflict(ctx, log)
	if err != nil {
		return Result{}, err
	}
	var omitted *api.OffsetRange
	hadSnapshot := m.State.Snapshot != nil && m.State.Snapshot.CoversBefore >= m.State.FirstOffset
	err = s.visitEntries(ctx, log, func(entry *logstore.Entry, isVerified bool) error {
		hadSnapshot = hadSnapshot || (entry.Index > m.State.Index && slices.ContainsFunc(entry.Body.Batches, func(batch *pb.Batch) bool { return batch.SnapshotCoversBefore != nil }))
		if !isVerified && hasConflict {
			if m.cutIndex == 0 {
				omitted = extendRange(omitted, computePreviousPosition(entry).NextOffset, entry.NextOffset)
			}
			return nil // Any of them may be an overwritten one, so all count as lost.
		}
		if m.cutIndex == 0 {
			if err := m.addEntry(ctx, entry, isVerified); !errors.Is(err, errEndOfLog) {
				return err
			}
			m.cutIndex = m.last.Index
		}
		m.observeLaterSetting(entry, isVerified)
		return m.appendLaterKeys(entry, isVerified)
	})
	if err != nil {
		return Result{}, err
	}
	m.reportUnverifiedSettings()
	if err := m.checkVerified(omitted); err != nil {
		return Result{}, err
	}
	if m.last.Index == 0 && log.Base == nil {
		return Result{}, api.Refusedf(api.Code_CODE_DAMAGED, "no reachable node has an intact entry of group %d", s.GroupID)
	} else if m.last.Index == 0 {
		base := logstore.NewPosition(log.Base)
		base.NextOffset = max(base.NextOffset, log.FirstOffset)
		m.setBase(base)
	}
	if m.finishState(); hadSnapshot {
		m.replaceLostSnapshot()
	}
	if err := m.appendLaterSettings(); err != nil {
		return Result{}, err
	}
	err = m.mergeKeys(ctx, s, hasConflict)
	return m.Result, err
}

// checkVerified refuses to decide on intact entries that a leader may have overwritten. To keep one can show a record that was never
// acknowledged, and to omit it can destroy the only copy of one that was. omitted spans those that were not kept, or is nil. A preview passes.
func (m *merger) checkVerified(omitted *api.OffsetRange) error {
	offsets, effect := m.Report.UnverifiedOffsets, "keeps them"
	if omitted != nil {
		offsets, effect = omitted, "counts them as lost, because their offsets contradict the later entries"
	}
	if offsets == nil || m.request.AcceptUnverified || m.request.Group == nil {
		return nil
	}
	return api.Refusedf(api.Code_CODE_DAMAGED, "a leader may have overwritten the records or commands at offsets [%d, %d), and no reachable node has an intact list of "+
		"their terms; start any other node that had the group, or pass accept_unverified, which %s", offsets.FirstOffset, offsets.NextOffset, effect)
}

// extendRange returns the smallest range that covers offsets, which may be nil, and [firstOffset, nextOffset).
func extendRange(offsets *api.OffsetRange, firstOffset, nextOffset uint64) *api.OffsetRange {
	if offsets != nil {
		firstOffset, nextOffset = min(firstOffset, offsets.FirstOffset), max(nextOffset, offsets.NextOffset)
	}
	return &api.OffsetRange{FirstOffset: firstOffset, NextOffset: nextOffset}
}

func (m *merger) setBase(base logstore.Position) {
	m.sink.SetBase(base)
	m.last, m.FirstOffset = base, max(m.log.FirstOffset, base.NextOffset)
	m.Report.FirstOffset, m.Report.CommittedOffset = max(m.log.FirstOffset, m.State.FirstOffset), base.NextOffset
	m.addLostOffsets(m.log.FirstOffset, base.NextOffset)
	if m.State.Index < base.Index {
		m.Report.LostEntryCount = base.Index - m.State.Index
		m.State.Index, m.State.NextOffset = base.Index, base.NextOffset
	}
}

func (m *merger) addEntry(ctx context.Context, entry *logstore.Entry, isVerified bool) (err error) {
	previous := computePreviousPosition(entry)
	if m.last.Index == 0 && m.log.Base.GetIndex() == previous.Index {
		m.setBase(logstore.NewPosition(m.log.Base))
	} else if m.last.Index == 0 {
		m.setBase(previous)
	}
	// The offsets of the entry's truncated records are not used again, whatever before_offset is.
	truncatedEnd := max(m.FirstOffset, entry.GetTrimmedEnd())
	beforeOffset := max(m.request.GetBeforeOffset(), truncatedEnd)
	isLast := m.request.BeforeOffset != nil && entry.NextOffset > beforeOffset
	if isLast && (len(entry.Body.Batches) == 0 || beforeOffset <= previous.NextOffset || entry.Body.CheckApplicable() != nil) {
		return errEndOfLog
	}
	if len(entry.Body.Batches) > 0 {
		m.timeUnixMs, m.timeUncertaintyMs, m.restoredTimeUnixMs = entry.Body.TimeUnixMs, entry.Body.TimeUncertaintyMs, entry.Body.RestoredTimeUnixMs
	}
	if err := m.replaceEntries(previous); err != nil {
		return err
	}
	// An entry that cannot be applied would halt the new group too (I14).
	isUsable := entry.Body.CheckApplicable() == nil
	if isUsable && entry.Body.Payload != nil {
		if isUsable, err = m.sink.StagePayload(ctx, entry); err != nil {
			return err
		}
	}
	if !isUsable {
		return m.replaceEntries(entry.Position)
	}
	// A trimmed entry proves a committed truncation, which the copies may lack.
	if end := entry.GetTrimmedEnd(); end > 0 {
		m.State.FirstOffset, m.State.TruncatedIndex = max(m.State.FirstOffset, end), max(m.State.TruncatedIndex, previous.Index)
		m.Report.FirstOffset = max(m.Report.FirstOffset, end)
	}
	nextOffset := entry.NextOffset
	if isLast {
		nextOffset = beforeOffset
	}
	// The kept part has only truncated records, so the new replica drops the entry when it applies its log.
	if isLast && beforeOffset == truncatedEnd {
		m.State.FirstOffset, m.State.TruncatedIndex = max(m.State.FirstOffset, beforeOffset), max(m.State.TruncatedIndex, entry.Index)
		m.Report.FirstOffset, m.FirstOffset = max(m.Report.FirstOffset, beforeOffset), min(m.FirstOffset, previous.NextOffset)
	}
	if entry.Index > m.State.Index {
		m.unappliedKeyCount += uint64(len(replica.ListEntryKeys(entry)))
	}
	m.observeSnapshots(entry, previous.NextOffset, nextOffset)
	if !isVerified {
		m.Report.UnverifiedOffsets, m.hasReplacedEntry = extendRange(m.Report.UnverifiedOffsets, previous.NextOffset, nextOffset), true
	}
	if isLast {
		return cmp.Or(m.appendEntryPrefix(entry, previous.NextOffset, nextOffset), errEndOfLog)
	}
	truncation := entry.Body.Command.GetTruncate()
	m.Report.FirstOffset = max(m.Report.FirstOffset, truncation.GetBeforeOffset())
	if truncation.GetThrough() != nil && m.hasReplacedEntry {
		body := entry.Body.CloneVT()
		body.Command.GetTruncate().Through, body.Command.GetTruncate().SkippedBytes = nil, 0
		return m.appendBody(entry.Position, body)
	}
	// The ID of a lost record would make a rerun of its import a duplicate.
	if keys := entry.Body.Command.GetAddImportId().GetKeys(); len(keys) > 0 && !replica.IsRenewal(keys[0]) && m.isLost(keys[0].Result.Offset) {
		return m.appendBody(entry.Position, &pb.Entry{})
	}
	if entry.Body.Command.GetRestore() != nil {
		body := entry.Body.CloneVT()
		m.RestoreID = body.Command.GetRestore().Status.GetId()
		m.fitRestoreStep(body.Command.GetRestore())
		return m.appendBody(entry.Position, body)
	}
	return m.appendEntry(entry.Position, replica.CloneEntry(entry))
}

// computePreviousPosition gives the previous entry the term of entry, which is an upper bound.
func computePreviousPosition(entry *logstore.Entry) logstore.Position {
	previous := entry.Position
	previous.Index, previous.NextOffset = entry.Index-1, entry.NextOffset-entry.CountRecords()
	for _, batch := range entry.Body.Batches {
		previous.InlineBytes -= batch.InlineBytes
	}
	if payloadInfo := entry.Body.Payload; payloadInfo != nil {
		previous.SideBytes, previous.SideFileCount = entry.SideBytes-payloadInfo.SizeBytes, entry.SideFileCount-1
	}
	return previous
}

// replaceEntries extends the log through the index and the next offset of end with placeholders.
func (m *merger) replaceEntries(end logstore.Position) error {
	if end.Index == m.last.Index {
		return nil
	}
	if end.NextOffset < m.last.NextOffset || end.NextOffset-m.last.NextOffset > (end.Index-m.last.Index)*api.MaxBatchRecords {
		return api.Refusedf(api.Code_CODE_DAMAGED, "entries %d to %d are lost, and placeholders cannot fill their offsets [%d, %d); before_offset %[3]d keeps only the earlier records",
			m.last.Index+1, end.Index, m.last.NextOffset, end.NextOffset)
	}
	m.hasReplacedEntry = true
	m.addLostOffsets(m.last.NextOffset, end.NextOffset)
	for m.last.Index < end.Index {
		body, count := &pb.Entry{}, min(end.NextOffset-m.last.NextOffset, api.MaxBatchRecords)
		if count > 0 {
			records := bytes.Repeat(pb.AppendRecord(nil, []byte(api.LostRecordMetadata), nil), int(count))
			body.TimeUnixMs, body.TimeUncertaintyMs, body.RestoredTimeUnixMs = m.timeUnixMs, m.timeUncertaintyMs, m.restoredTimeUnixMs
			body.Batches = []*pb.Batch{{RecordCount: uint32(count), Records: records, InlineBytes: count * uint64(len(api.LostRecordMetadata))}}
		}
		if m.last.Index >= m.State.Index {
			m.Report.LostEntryCount++
		}
		if err := m.appendBody(logstore.Position{Index: m.last.Index + 1, Term: m.last.Term, NextOffset: m.last.NextOffset + count}, body); err != nil {
			return err
		}
	}
	return nil
}

func (m *merger) appendBody(position logstore.Position, body *pb.Entry) error {
	data, err := body.MarshalVT()
	if err != nil {
		return err
	}
	return m.appendEntry(position, logstore.RaftEntry{Index: position.Index, Term: position.Term, Data: data})
}

func (m *merger) appendEntry(position logstore.Position, entry logstore.RaftEntry) error {
	if m.last = position; position.Index <= m.commitIndex {
		m.Report.CommittedOffset = position.NextOffset
	}
	// Placeholders may be spread over their entries differently than the lost records were.
	if position.Index == m.State.Index {
		m.State.NextOffset = position.NextOffset
	}
	return m.sink.AppendEntry(entry)
}

func (m *merger) addLostOffsets(firstOffset, nextOffset uint64) {
	if ranges := m.Report.LostOffsets; len(ranges) > 0 && ranges[len(ranges)-1].NextOffset == firstOffset {
		ranges[len(ranges)-1].NextOffset = nextOffset
	} else if firstOffset < nextOffset {
		m.Report.LostOffsets = append(m.Report.LostOffsets, &api.OffsetRange{FirstOffset: firstOffset, NextOffset: nextOffset})
	}
}

func (m *merger) isLost(offset uint64) bool {
	ranges := m.Report.LostOffsets
	index, _ := slices.BinarySearchFunc(ranges, offset, func(lost *api.OffsetRange, offset uint64) int { return cmp.Compare(lost.NextOffset-1, offset) })
	return index < len(ranges) && ranges[index].FirstOffset <= offset
}

// isKeyOfLostRecord is false for a stream, which a rerun would otherwise append twice.
func (m *merger) isKeyOfLostRecord(record *pb.KeyRecord) bool {
	offset := record.Result.GetOffset()
	return record.StreamRun == nil && !replica.IsRenewal(record) && (m.isLost(offset) || offset >= m.getWholeBatchesEnd())
}

// clipKeys returns what remains of records in the merged log.
func (m *merger) clipKeys(records []*pb.KeyRecord) (kept []*pb.KeyRecord) {
	for _, record := range records {
		if record = record.Clip(m.last.NextOffset); record != nil && !m.isKeyOfLostRecord(record) {
			kept = append(kept, record)
		}
	}
	return kept
}

// fitRestoreStep fits step to the merged records.
func (m *merger) fitRestoreStep(step *pb.RestoreStep) {
	step.Keys = m.clipKeys(step.Keys)
	// A finished restore would vouch for records that the recovery may have lost.
	if step.Status.GetFinished() {
		step.Status = nil
	}
}

// addKey omits the keys that the entries after the state write again, and those of
// lost records, so that a rerun of their append or import is no duplicate.
func (m *merger) addKey(record *pb.KeyRecord) error {
	if record.Result.GetSequence() > m.State.KeyCount && record.Result.GetIndex() > m.State.Index {
		return nil
	}
	m.State.KeyCount = max(m.State.KeyCount, record.Result.GetSequence())
	if record.StreamRun == nil && m.log.IsLostLaterEntry(record.Result.GetIndex(), record.Result.GetTerm()) && record.Result.GetOffset() >= m.Report.CommittedOffset {
		return nil // Another record may have its offset.
	}
	if record = record.Clip(m.last.NextOffset); record == nil || m.isKeyOfLostRecord(record) {
		return nil
	}
	return m.sink.PutKey(record)
}
