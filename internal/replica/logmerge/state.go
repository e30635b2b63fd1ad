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

	clipState(state, m.last)
	state.FirstOffset = max(state.FirstOffset, min(m.FirstOffset, state.NextOffset))
	if snapshot := state.Snapshot; snapshot != nil && (m.isLost(snapshot.Offset) || snapshot.CoversBefore < state.FirstOffset) {
		state.Snapshot = nil
	}
}

// clipState removes every trace of the entries after last. The state can be ahead
// even of a whole log, if the replica was catching up after a snapshot.
func clipState(state *pb.GroupState, last logstore.Position) {
	if state.Index <= last.Index {
		return
	}
	isDropped := func(result *pb.AppendResult) bool { return result.GetIndex() > last.Index }
	state.Index, state.TruncatedIndex, state.NextOffset = last.Index, min(state.TruncatedIndex, last.Index), last.NextOffset
	offsets := []*uint64{&state.FirstOffset, &state.ExpiredOffset}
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
	if state.Snapshot.GetOffset() >= last.NextOffset {
		state.Snapshot = nil
	}
}
