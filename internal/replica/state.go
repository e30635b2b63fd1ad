package replica

import (
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

// This file changes a GroupState. Every replica runs it on committed entries,
// and a leader also on its proposals, so it must be deterministic and cannot
// fail: the leader made every check before it proposed. Cursors, Snapshot and
// Retention are replaced, never modified, because views share them.

const (
	maxProducerCount   = 1024
	producerExpiration = time.Hour
)

// applyBatch advances state by one batch, and returns its key records if it has a key.
func applyBatch(state *pb.GroupState, batch *pb.Batch, index, term uint64, now entryTime) []*pb.KeyRecord {
	offset := state.NextOffset
	state.NextOffset += uint64(batch.RecordCount)
	advanceTime(state, now)
	if batch.SnapshotCoversBefore != nil && *batch.SnapshotCoversBefore >= getResumeOffset(state) {
		state.Snapshot = &api.Snapshot{Offset: offset, CoversBefore: *batch.SnapshotCoversBefore}
	}
	if batch.ProducerId != 0 {
		recordProducer(state, batch, &pb.AppendResult{Sequence: batch.Sequence, Offset: offset, Index: index, Term: term})
		expireProducers(state, state.TimeUnixMs-now.uncertaintyMs)
	}
	if len(batch.KeyHash) == 0 {
		return nil
	}
	return applyKey(state, batch, offset, index, term)
}

// getResumeOffset returns the offset from which a new consumer reads the log.
func getResumeOffset(state *pb.GroupState) uint64 {
	return max(state.FirstOffset, state.Snapshot.GetCoversBefore())
}

// findProducer returns the producer's position in the table, or -1. Busy producers are near the end.
func findProducer(state *pb.GroupState, id uint64) int {
	for position, producer := range slices.Backward(state.Producers) {
		if producer.Id == id {
			return position
		}
	}
	return -1
}

func findResult(producer *pb.ProducerState, sequence uint64) *pb.AppendResult {
	for _, result := range producer.GetResults() {
		if result.Sequence == sequence {
			return result
		}
	}
	return nil
}

func recordProducer(state *pb.GroupState, batch *pb.Batch, result *pb.AppendResult) {
	var producer *pb.ProducerState
	if position := findProducer(state, batch.ProducerId); position >= 0 {
		producer = state.Producers[position]
		state.Producers = slices.Delete(state.Producers, position, position+1)
	} else {
		producer = &pb.ProducerState{Id: batch.ProducerId, ExpiredOffset: state.ExpiredOffset}
	}
	state.Producers = append(state.Producers, producer)
	producer.MinSequence = max(producer.MinSequence, batch.MinSequence)
	producer.EndOffset, producer.TimeUnixMs = state.NextOffset, state.TimeUnixMs
	producer.Results = append(slices.DeleteFunc(producer.Results, func(result *pb.AppendResult) bool {
		return result.Sequence < producer.MinSequence
	}), result)
}

// expireProducers decides only when a producer is forgotten. Offsets decide whether a retry is safe (I9).
func expireProducers(state *pb.GroupState, agreedTimeUnixMs int64) {
	for len(state.Producers) > maxProducerCount || agreedTimeUnixMs-state.Producers[0].TimeUnixMs > producerExpiration.Milliseconds() {
		state.ExpiredOffset = state.Producers[0].EndOffset
		state.Producers = slices.Delete(state.Producers, 0, 1)
	}
}

func findCursor(state *pb.GroupState, name string) int {
	return slices.IndexFunc(state.Cursors, func(cursor *api.Cursor) bool { return cursor.Name == name })
}

// applyCommand advances state by the command of the entry at index.
func applyCommand(state *pb.GroupState, command *pb.Command, index uint64) {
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
	case *pb.Command_KeepProducerCount:
		trimProducers(state, kind.KeepProducerCount)
	case *pb.Command_MinDeletionVersion:
		state.MinDeletionVersion = kind.MinDeletionVersion
	case *pb.Command_Delete:
		state.Sealed, state.Deleted = true, true
	}
}
