package replica

import (
	"cmp"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

// This file changes a GroupState. Every replica runs it on committed entries,
// and a leader also on its proposals, so it must be deterministic and cannot
// fail: the leader made every check before it proposed. Cursors, Snapshot and
// Retention are replaced, never modified, because views share them.

// groupState is a pb.GroupState in the memory of its replica. It must not be copied, and only toProto returns all of it.
type groupState struct {
	// Producers replaces the embedded field, which stays nil.
	Producers producerTable
	// firstProducer is the array of Producers in a group with one writer.
	firstProducer [1]producer
	pb.GroupState
}

// load replaces state with a copy of stored.
func (state *groupState) load(stored *pb.GroupState) {
	encoded, err := stored.MarshalVT()
	*state = groupState{}
	checkStorage(cmp.Or(err, state.UnmarshalVT(encoded)))
	state.Producers, state.GroupState.Producers = producerTable(state.firstProducer[:0]).appendStored(stored.Producers), nil
}

// toProto returns a copy that shares no memory with state.
func (state *groupState) toProto() *pb.GroupState {
	stored := state.CloneVT()
	stored.Producers = state.Producers.toProto()
	return stored
}

// applyBatch advances state by one batch, and returns its key records if it has a key.
func applyBatch(state *groupState, batch *pb.Batch, index, term uint64, now entryTime) []*pb.KeyRecord {
	offset := state.NextOffset
	state.NextOffset += uint64(batch.RecordCount)
	advanceTime(state, now)
	if batch.SnapshotCoversBefore != nil && *batch.SnapshotCoversBefore >= getResumeOffset(state) {
		state.Snapshot = &api.Snapshot{Offset: offset, CoversBefore: *batch.SnapshotCoversBefore}
	}
	if batch.ProducerId != 0 {
		state.recordProducer(batch, appendResult{batch.Sequence, offset, index, term})
		state.expireProducers(state.TimeUnixMs - now.uncertaintyMs)
	}
	if len(batch.KeyHash) == 0 {
		return nil
	}
	return applyKey(state, batch, offset, index, term)
}

// getResumeOffset returns the offset from which a new consumer reads the log.
func getResumeOffset(state *groupState) uint64 {
	return max(state.FirstOffset, state.Snapshot.GetCoversBefore())
}

func findCursor(state *groupState, name string) int {
	return slices.IndexFunc(state.Cursors, func(cursor *api.Cursor) bool { return cursor.Name == name })
}

// applyCommand advances state by the command of the entry at index.
func applyCommand(state *groupState, command *pb.Command, index uint64) {
	if command.SettingChange != nil {
		applySettingChange(state, command.SettingChange)
	}
	switch kind := command.Kind.(type) {
	case *pb.Command_Truncate:
		state.FirstOffset = max(state.FirstOffset, kind.Truncate.BeforeOffset)
		state.TruncatedIndex = max(state.TruncatedIndex, kind.Truncate.ThroughIndex)
		if kind.Truncate.BeforeOffset > state.NextOffset {
			// A skip drops its own entry. The release of cluster version 2 could name the entry before it.
			state.NextOffset, state.TruncatedIndex = kind.Truncate.BeforeOffset, index
		}
		if state.Snapshot.GetCoversBefore() < state.FirstOffset {
			state.Snapshot = nil
		}
	case *pb.Command_SetCursor:
		state.Cursors = slices.Clone(state.Cursors)
		if position := findCursor(state, kind.SetCursor.Name); position >= 0 {
			state.Cursors[position] = kind.SetCursor
		} else {
			state.Cursors = append(state.Cursors, kind.SetCursor)
		}
	case *pb.Command_DeleteCursor:
		if position := findCursor(state, kind.DeleteCursor); position >= 0 {
			state.Cursors = slices.Concat(state.Cursors[:position], state.Cursors[position+1:])
		}
	case *pb.Command_Fence:
		state.Epoch, state.FenceToken, state.FenceOffset = kind.Fence.Epoch, kind.Fence.Token, command.FenceOffset
	case *pb.Command_Seal:
		state.Sealed = true
	case *pb.Command_SetRetention:
		state.Retention = kind.SetRetention
		if kind.SetRetention.UseClusterDefault {
			state.Retention = nil
		}
		if index > state.RetentionSuspensionIndex {
			state.RetentionSuspensionIndex = 0
		}
	case *pb.Command_SetPlacement:
		state.Placement = new(kind.SetPlacement)
	case *pb.Command_KeepProducerCount:
		state.trimProducers(kind.KeepProducerCount)
	case *pb.Command_MinDeletionVersion:
		state.MinDeletionVersion = kind.MinDeletionVersion
	case *pb.Command_Delete:
		state.Sealed, state.Deleted = true, true
	}
}
