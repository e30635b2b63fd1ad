package logmerge

import (
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// finishState fits the state and the report to the merged entries.
func (m *merger) finishState() {
	state, report := m.State, m.Report
	// A record that the group had truncated is no loss.
	report.LostOffsets = slices.DeleteFunc(report.LostOffsets, func(lost *api.OffsetRange) bool { return lost.NextOffset <= report.FirstOffset })
	if len(report.LostOffsets) > 0 {
		report.LostOffsets[0].FirstOffset = max(report.LostOffsets[0].FirstOffset, report.FirstOffset)
	}
	m.FirstOffset = min(m.FirstOffset, m.last.NextOffset)
	report.FirstOffset, report.NextOffset = min(max(report.FirstOffset, m.FirstOffset), m.last.NextOffset), m.last.NextOffset
	report.CommittedOffset = max(report.CommittedOffset, report.FirstOffset)

	end := m.last
	if m.cutIndex != 0 {
		end.Index = min(end.Index, max(m.cutIndex, state.Index)) // The entries of appendLaterKeys can follow the state.
	}
	clipState(state, end, m.getWholeBatchesEnd())
	state.FirstOffset = max(state.FirstOffset, min(m.FirstOffset, state.NextOffset))
	if snapshot := state.Snapshot; snapshot != nil && (m.isLost(snapshot.Offset) || snapshot.Offset >= m.getWholeBatchesEnd()) {
		state.Snapshot = m.snapshot
	}
	if state.Snapshot.GetCoversBefore() < state.FirstOffset {
		state.Snapshot = nil
	}
}

// replaceLostSnapshot adds a cursor if no snapshot is left, because truncate_consumed would then follow the other cursors alone.
func (m *merger) replaceLostSnapshot() {
	// A kept truncation that the state lacks can drop a snapshot too.
	remains := func(snapshot *api.Snapshot) bool {
		return snapshot != nil && snapshot.CoversBefore >= m.Report.FirstOffset
	}
	if state := m.State; !remains(state.Snapshot) && !remains(m.unappliedSnapshot) && m.Report.FirstOffset < m.Report.NextOffset {
		state.Cursors = slices.DeleteFunc(state.Cursors, func(cursor *api.Cursor) bool { return cursor.Name == api.LostSnapshotCursor })
		state.Cursors = append(state.Cursors, &api.Cursor{Name: api.LostSnapshotCursor, Offset: min(m.Report.FirstOffset, state.NextOffset)})
		m.Report.AddedCursor = api.LostSnapshotCursor
	}
}

// observeSnapshots takes in the batches of entry, which starts at offset, that end at or before nextOffset.
func (m *merger) observeSnapshots(entry *logstore.Entry, offset, nextOffset uint64) {
	for _, batch := range entry.Body.Batches {
		switch covers := batch.SnapshotCoversBefore; {
		case covers == nil || offset+uint64(batch.RecordCount) > nextOffset:
		case entry.Index > m.State.Index:
			m.unappliedSnapshot = &api.Snapshot{Offset: offset, CoversBefore: *covers}
		case *covers >= m.snapshot.GetCoversBefore():
			m.snapshot = &api.Snapshot{Offset: offset, CoversBefore: *covers}
		}
		offset += uint64(batch.RecordCount)
	}
}

// clipState removes every trace of the entries after last, and the results of the batches from wholeBatchesEnd on.
// The state can be ahead even of a whole log, if the replica was catching up after a snapshot.
func clipState(state *pb.GroupState, last logstore.Position, wholeBatchesEnd uint64) {
	if state.Index < last.Index {
		return
	}
	isDropped := func(result *pb.AppendResult) bool {
		return result.GetIndex() > last.Index || result.GetOffset() >= wholeBatchesEnd
	}
	state.Index, state.TruncatedIndex, state.NextOffset = last.Index, min(state.TruncatedIndex, last.Index), last.NextOffset
	offsets := []*uint64{&state.FirstOffset, &state.ExpiredOffset}
	if state.FenceOffset != nil {
		offsets = append(offsets, state.FenceOffset)
	}
	for _, cursor := range state.Cursors {
		offsets = append(offsets, &cursor.Offset)
	}
	for _, producer := range state.Producers {
		producer.Results = slices.DeleteFunc(producer.Results, isDropped)
		offsets = append(offsets, &producer.EndOffset, &producer.ExpiredOffset)
	}
	for _, offset := range offsets {
		*offset = min(*offset, last.NextOffset)
	}
}
