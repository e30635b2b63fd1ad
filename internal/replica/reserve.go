package replica

import (
	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// A store at disk.SpaceReserveLow keeps the rest of its reserve for votes and for the commands that free space (I15).
// The meta group is exempt, because deletions need its controller.

// checkReserve refuses a command that frees nothing while it would need that reserve.
func (s *sequencer) checkReserve(command *pb.Command) *api.Error {
	if s.log.GroupID() == MetaGroupID || s.mayUseReserve(command) {
		return nil
	}
	err := s.checkSpace(disk.SpaceReserveLow, priorityExhausted)
	if err != nil && command.GetTruncate() != nil && s.tail.FirstOffset < s.tail.NextOffset {
		// Clients retry this code, so a program that truncates in small steps continues once there is space.
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "%s; a truncation must now drop a side file, %d bytes or a quarter of the records", err.Message, minTruncatedBytes)
	}
	return err
}

// mayUseReserve reports whether command can lead to a truncation, or cannot be repeated.
func (s *sequencer) mayUseReserve(command *pb.Command) bool {
	switch kind := command.Kind.(type) {
	case *pb.Command_Fence, *pb.Command_SetPlacement:
		return false
	case *pb.Command_SetCursor:
		return s.freesConsumedRecords(kind.SetCursor)
	case *pb.Command_DeleteCursor:
		return findCursor(s.tail, kind.DeleteCursor) >= 0
	case *pb.Command_SetRetention:
		return !isRetentionInEffect(s.tail, kind.SetRetention)
	case *pb.Command_Truncate:
		return s.isWorthDropping(s.tail.FirstOffset, kind.Truncate.BeforeOffset, minTruncatedBytes)
	default:
		return true
	}
}

// minTruncatedBytes is about four times what the commit of one truncation takes on a full disk.
const minTruncatedBytes = 1 << 10

// isWorthDropping reports whether the records in [fromOffset, beforeOffset) hold a side file, about minBytes, or a quarter of the group's
// records. The small truncations of many groups may be all that can free space, and the quarter allows each group only a few of them.
func (s *sequencer) isWorthDropping(fromOffset, beforeOffset uint64, minBytes float64) bool {
	if beforeOffset = min(beforeOffset, s.tail.NextOffset); beforeOffset <= fromOffset {
		return false // A skip drops no record.
	}
	share, payloadEnd := float64(beforeOffset-fromOffset)/float64(s.tail.NextOffset-s.tail.FirstOffset), s.log.FindFirstPayloadEnd()
	return (fromOffset < payloadEnd && payloadEnd <= beforeOffset) || share >= 0.25 || share*float64(s.log.GetSize().TotalBytes()) >= minBytes
}

// freesConsumedRecords reports whether moved advances a lowest cursor of a group that truncates consumed records, by more than the entries that it causes.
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
	return moved.Offset == tail.NextOffset || s.isWorthDropping(formerOffset, moved.Offset, disk.BlockBytes)
}

// commandOverheadBytes is about what a command takes in a transaction of many entries, besides its data.
const commandOverheadBytes = 32

func (r *replica) hasLowReserve() bool {
	return r.log.GroupID() != MetaGroupID && r.set.Host.GetStore(r.set.StoreID).Space >= disk.SpaceReserveLow
}

// defersWrites reports whether this follower omits the commands among entries that free nothing.
// Without a quorum of other stores, every later entry waits for them, even if they have committed.
func (r *replica) defersWrites(entries []logstore.RaftEntry) bool {
	return r.hasLowReserve() && (r.hasQuorumOfOtherStores(disk.SpaceReserveLow) || r.backlogExceedsCommandReserve(entries))
}

// delaysCommand reports whether this follower stores entry only once gateState.isQuorumWaiting. The leader learns of the low reserve
// only from its next ping. Until then it may propose hundreds of commands that free nothing, and the commit of each takes a block.
func (r *replica) delaysCommand(entry logstore.RaftEntry) bool {
	return entry.Index > r.gate.stall.leaderCommit && r.hasLowReserve() && isDeferrable(decodeBody(entry).Command)
}

// backlogExceedsCommandReserve reports whether the missed entries exceed the command reserve, so that storing them
// would only stall every group of the store. It assumes that the later ones have the mean size of those in entries.
func (r *replica) backlogExceedsCommandReserve(entries []logstore.RaftEntry) bool {
	sizeBytes := r.sumMissedCommandBytes(entries)
	laterCount := max(0, int64(r.gate.stall.leaderCommit)-int64(entries[len(entries)-1].Index))
	return sizeBytes+laterCount*(sizeBytes/int64(len(entries))) > r.log.GetSpaceAccount().GetCommandReserveBytes()
}

// chargeMissedCommands charges the first count entries of m to the command reserve, unless Raft rejects m.
func (r *replica) chargeMissedCommands(m *Envelope, count int) {
	if count > 0 && r.hasLowReserve() && r.hasEntryBefore(m) {
		r.log.GetSpaceAccount().ChargeCommandReserve(r.sumMissedCommandBytes(m.Entries[:count]))
	}
}

// sumMissedCommandBytes estimates the space of the deferrable commands among entries that have committed without this replica.
func (r *replica) sumMissedCommandBytes(entries []logstore.RaftEntry) (sizeBytes int64) {
	for _, entry := range entries {
		if index := entry.Index; r.log.GetLast().Index < index && index <= r.gate.stall.leaderCommit && isDeferrable(decodeBody(entry).Command) {
			sizeBytes += int64(len(entry.Data)) + commandOverheadBytes
		}
	}
	return sizeBytes
}

// isDeferrable reports whether a follower with a low reserve stores command only once its quorum waits for it.
func isDeferrable(command *pb.Command) bool {
	return command.GetFence() != nil || command.GetSetCursor() != nil || command.GetSettingChange() != nil
}
