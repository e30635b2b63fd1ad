package replica

import (
	"fmt"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/disk"
)

// A store at disk.SpaceReserveLow keeps the rest of its reserve for votes and for the commands that free space (I15).
// The meta group is exempt, because deletions need its controller.

// minFreedBytes is what a truncation must free to use that reserve. Its commits and its checkpoint take
// about a block, and its records leave the disk only together with enough other garbage.
const minFreedBytes = 32 << 10

// checkReserve refuses a command that frees too little while it would need that reserve.
func (s *sequencer) checkReserve(command *pb.Command) *api.Error {
	if s.log.GroupID() == MetaGroupID || s.mayUseReserve(command) {
		return nil
	}
	err := s.checkSpace(disk.SpaceReserveLow, priorityExhausted)
	if err.GetCode() == api.Code_CODE_DISK_FULL {
		err.Message += fmt.Sprintf("; a truncation of at least %d KiB can still commit", minFreedBytes>>10)
	}
	return err
}

// mayUseReserve reports whether command can lead to a truncation, or cannot be repeated.
func (s *sequencer) mayUseReserve(command *pb.Command) bool {
	switch kind := command.Kind.(type) {
	case *pb.Command_Fence:
		return false
	case *pb.Command_SetCursor:
		return s.freesConsumedRecords(kind.SetCursor)
	case *pb.Command_DeleteCursor:
		return findCursor(s.tail, kind.DeleteCursor) >= 0
	case *pb.Command_SetRetention:
		return !isRetentionInEffect(s.tail, kind.SetRetention)
	case *pb.Command_Truncate:
		return s.tail.FirstOffset < s.tail.NextOffset && s.freesEnough(kind.Truncate) // A skip drops no record.
	default:
		return true
	}
}

// freesEnough reports whether truncation is worth a part of the reserve. One that
// drops all records cannot be repeated, so a block is enough. So is an unknown size.
func (r *replica) freesEnough(truncation *pb.Truncation) bool {
	sizeBytes, err := r.log.MeasureTruncation(truncation)
	return err != nil || sizeBytes >= minFreedBytes || (sizeBytes >= disk.BlockBytes && truncation.BeforeOffset >= r.applied.NextOffset)
}

// freesConsumedRecords reports whether moved advances a lowest cursor of a group that truncates
// consumed records, to the end, past a side file or by about a block, which exceeds the entries that it causes.
func (s *sequencer) freesConsumedRecords(moved *api.Cursor) bool {
	tail, index := s.tail, findCursor(s.tail, moved.Name)
	if !s.getRetention(tail).GetTruncateConsumed() || (index < 0 && len(tail.Cursors) > 0) {
		return false
	}
	formerOffset := tail.FirstOffset
	if index >= 0 {
		formerOffset = max(formerOffset, tail.Cursors[index].Offset)
	}
	if moved.Offset <= formerOffset || (tail.Snapshot != nil && tail.Snapshot.CoversBefore <= formerOffset) {
		return false
	}
	for _, cursor := range tail.Cursors {
		if max(cursor.Offset, tail.FirstOffset) < formerOffset {
			return false
		}
	}
	if end := s.log.FindFirstPayloadEnd(); formerOffset < end && end <= moved.Offset {
		return true
	}
	share := float64(moved.Offset-formerOffset) / float64(tail.NextOffset-tail.FirstOffset)
	return moved.Offset == tail.NextOffset || share*float64(s.log.GetSize().TotalBytes()) >= disk.BlockBytes
}

// defersWrites reports whether this follower omits the writes that free too little.
// Without a quorum of other stores, every later entry waits for them, even if they have committed.
func (r *replica) defersWrites() bool {
	return r.log.GroupID() != MetaGroupID && r.set.Host.GetStore(r.set.StoreID).Space >= disk.SpaceReserveLow &&
		(r.hasQuorumOfOtherStores() || r.hasMissedMoreThanBallasts())
}

// hasMissedMoreThanBallasts reports whether storing the missed entries would only stall every group of the store.
func (r *replica) hasMissedMoreThanBallasts() bool {
	const minStoredEntryBytes = 32
	missedCount := int64(r.gate.stall.leaderCommit) - int64(r.log.GetLast().Index)
	return missedCount*minStoredEntryBytes > r.log.GetSpaceAccount().GetCommitRoomBytes()
}

// defersCommand reports whether this follower stores command only once its quorum waits for it.
func (r *replica) defersCommand(command *pb.Command) bool {
	if truncation := command.GetTruncate(); truncation != nil {
		return r.defersTruncation(truncation)
	}
	return (command.GetFence() != nil || command.GetSetCursor() != nil || command.GetSettingChange() != nil) && r.defersWrites()
}

// defersTruncation reports whether this follower waits for a larger truncation. Heartbeats
// repeat a truncation and its measurement may read an entry, so the result is cached.
func (r *replica) defersTruncation(truncation *pb.Truncation) bool {
	if !r.defersWrites() || (!truncation.EqualVT(r.gate.deferredTruncation) && r.freesEnough(truncation)) {
		r.gate.deferredTruncation = nil
		return false
	}
	r.gate.deferredTruncation = truncation
	return true
}

// defersSnapshot reports whether this follower ignores a snapshot, which truncates its whole log.
func (r *replica) defersSnapshot(term uint64, snapshot *pb.Snapshot) bool {
	if r.set.Host.GetClusterVersion() < pb.ClusterVersion4 || !r.defersWrites() {
		return false
	}
	r.gate.uncommitted.observeIndex(snapshot.UncommittedIndex, term, r.set.tickCount)
	return !r.isNeededByQuorum() && !r.freesEnough(&pb.Truncation{BeforeOffset: snapshot.Base.NextOffset, ThroughIndex: r.log.GetLast().Index})
}
