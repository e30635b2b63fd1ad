package replica

// A cursor or retention command can name the setting version that its caller read before the first attempt.
// If that setting has changed since, the change was the call's own, or ran during or after the call. The
// command then counts as having taken effect just before it, so no attempt undoes a later command.

import (
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

// maxSettingChangeCount covers the retention, every cursor, and some deleted cursors.
const maxSettingChangeCount = api.MaxCursors + 64

func getSettingVersion(state *pb.GroupState) uint64 {
	if count := len(state.SettingChanges); count > 0 {
		return state.SettingChanges[count-1].Version
	}
	return 0
}

// findSettingChange returns the last change of a cursor, or of the retention if cursor is "". It is nil if none is known.
func findSettingChange(state *pb.GroupState, cursor string) *pb.SettingChange {
	if index := slices.IndexFunc(state.SettingChanges, func(change *pb.SettingChange) bool { return change.Cursor == cursor }); index >= 0 {
		return state.SettingChanges[index]
	}
	return nil
}

func applySettingChange(state *pb.GroupState, change *pb.SettingChange) {
	state.SettingChanges = append(slices.DeleteFunc(state.SettingChanges, func(other *pb.SettingChange) bool { return other.Cursor == change.Cursor }), change)
	if len(state.SettingChanges) > maxSettingChangeCount {
		state.ForgottenSettingVersion = state.SettingChanges[0].Version
		state.SettingChanges = slices.Delete(state.SettingChanges, 0, 1)
	}
}

// planSetting plans a request that sets the retention, or sets or deletes a cursor.
func planSetting(s *sequencer, request *api.CommandRequest) (*pb.Command, *api.Error) {
	setCursor, cursor := request.GetSetCursor(), request.GetSetCursor().GetName()+request.GetDeleteCursor().GetName()
	last, isReset := findSettingChange(s.tail, cursor), setCursor == nil || setCursor.Rewind
	switch version := request.SettingVersion; {
	case version == nil:
	case *version < s.tail.ForgottenSettingVersion:
		return nil, s.newRangeError(api.Code_CODE_CONFLICT, "has changed more than %d cursors since setting version %d: check the setting, and repeat the request if needed", maxSettingChangeCount, *version)
	case last.GetResetVersion() > *version, last.GetVersion() > *version && setCursor == nil:
		return nil, nil
	case last.GetVersion() > *version:
		// The cursor has only advanced since. It ends at the higher of the two offsets.
		setCursor, isReset = &api.SetCursor{Name: cursor, Offset: setCursor.Offset, AtSnapshot: setCursor.AtSnapshot}, false
	}
	isVersioned := s.set.Host.GetClusterVersion() >= pb.ClusterVersion4
	command := &pb.Command{}
	switch position := findCursor(s.tail, cursor); {
	case setCursor != nil:
		var err *api.Error
		if command, err = planCursor(s, setCursor); err != nil || (command == nil && (!isReset || !isVersioned)) {
			return nil, err
		} else if command == nil {
			// A reset that changes nothing still supersedes the earlier requests.
			command = &pb.Command{Kind: &pb.Command_SetCursor{SetCursor: s.tail.Cursors[position]}}
		}
	case request.GetDeleteCursor() == nil:
		command.Kind = &pb.Command_SetRetention{SetRetention: pb.CopyRetention(request.GetSetRetention())}
	case position < 0 && (!isVersioned || api.ValidateName("cursor", cursor) != nil):
		return nil, nil
	default:
		command.Kind = &pb.Command_DeleteCursor{DeleteCursor: cursor}
	}
	if isVersioned {
		command.SettingChange = &pb.SettingChange{Cursor: cursor, Version: getSettingVersion(s.tail) + 1, ResetVersion: last.GetResetVersion()}
		if isReset {
			command.SettingChange.ResetVersion = command.SettingChange.Version
		}
	}
	return command, nil
}
