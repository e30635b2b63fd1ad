package logmerge

// before_offset drops records, but not the settings that follow them: an earlier retention or cursor
// could truncate the kept records, and an earlier epoch would admit a fenced writer.

import (
	"cmp"
	"maps"
	"slices"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// laterSetting is a command after both before_offset and the state.
type laterSetting struct {
	index      uint64
	body       *pb.Entry
	isVerified bool
}

// getSettingName names the setting that command replaces, or returns "". command may be nil.
func getSettingName(command *pb.Command) string {
	switch kind := command.GetKind().(type) {
	case *pb.Command_SetCursor:
		return "cursor " + kind.SetCursor.Name
	case *pb.Command_DeleteCursor:
		return "cursor " + kind.DeleteCursor
	case *pb.Command_SetRetention:
		return "retention"
	case *pb.Command_SetPlacement:
		return "placement"
	case *pb.Command_Fence:
		return "epoch"
	case *pb.Command_Seal:
		return "seal"
	default:
		return ""
	}
}

// observeLaterSetting takes in an entry that before_offset drops.
func (m *merger) observeLaterSetting(entry *logstore.Entry, isVerified bool) {
	if name := getSettingName(entry.Body.Command); name != "" && entry.Index > m.State.Index && entry.Body.CheckApplicable() == nil {
		m.laterSettings[name] = laterSetting{index: entry.Index, body: entry.Body.CloneVT(), isVerified: isVerified}
	}
}

// reportUnverifiedSettings counts the later settings that a leader may have overwritten as commands at the end of the kept log.
func (m *merger) reportUnverifiedSettings() {
	for _, setting := range m.laterSettings {
		if !setting.isVerified {
			m.Report.UnverifiedOffsets = extendRange(m.Report.UnverifiedOffsets, m.last.NextOffset, m.last.NextOffset)
		}
	}
}

// appendLaterSettings follows finishState, so the new replica applies these entries. It leaves m.last at the last entry with a source's index.
func (m *merger) appendLaterSettings() error {
	index := m.last.Index
	for _, setting := range slices.SortedFunc(maps.Values(m.laterSettings), func(a, b laterSetting) int { return cmp.Compare(a.index, b.index) }) {
		command := setting.body.Command
		if cursor := command.GetSetCursor(); cursor != nil {
			cursor.Offset = min(cursor.Offset, m.last.NextOffset)
		}
		if command.FenceOffset != nil {
			*command.FenceOffset = min(*command.FenceOffset, m.last.NextOffset)
		}
		data, err := setting.body.MarshalVT()
		if err != nil {
			return err
		}
		index++
		if err := m.sink.AppendEntry(logstore.RaftEntry{Index: index, Term: m.last.Term, Data: data}); err != nil {
			return err
		}
	}
	return nil
}
