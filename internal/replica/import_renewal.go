package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// An import that lists a saved file renews its records, without rewriting them. A renewal is a key record with only a time.
// It covers a block of offsets, so a rerun writes little even if it sends one request for each file. Unlisted files of the block
// are kept longer too, which can cause a refusal but never a second copy. As key records, renewals are in snapshots, backups and recoveries.

const (
	renewalBlockOffsetCount = 1024
	// RenewalInterval is the age below which a record is not renewed. Import records outlive PinnedKeyLifetime by that much.
	RenewalInterval = 30 * time.Minute
)

// getBlockOffset returns the first offset of the block of record.
func getBlockOffset(record *pb.KeyRecord) uint64 {
	return record.Result.GetOffset() / renewalBlockOffsetCount * renewalBlockOffsetCount
}

// deriveRenewalKey has a scope that no job ID can equal, because it is not UTF-8.
func deriveRenewalKey(blockOffset uint64) []byte {
	return deriveNumericKey(keyKindImportBlock, "\xffrenewal", blockOffset)
}

// GetRenewalKey returns the hash of the renewal that covers record.
func GetRenewalKey(record *pb.KeyRecord) logstore.KeyHash {
	return logstore.KeyHash(deriveRenewalKey(getBlockOffset(record)))
}

// IsRenewal reports whether record renews a block. Its offset is that of the block, which may be a lost record's.
func IsRenewal(record *pb.KeyRecord) bool {
	return record.Pinned && len(record.Digest) == 0 && bytes.Equal(record.KeyHash, deriveRenewalKey(record.Result.GetOffset()))
}

// listDueBlocks returns the first offset of each block that must be renewed to keep records for PinnedKeyLifetime from nowUnixMs on.
func listDueBlocks(find keyFinder, records []*pb.KeyRecord, nowUnixMs int64) (blockOffsets []uint64) {
	dueUnixMs := nowUnixMs - RenewalInterval.Milliseconds()
	for _, record := range records {
		if record.TimeUnixMs < dueUnixMs {
			blockOffsets = append(blockOffsets, getBlockOffset(record))
		}
	}
	slices.Sort(blockOffsets)
	return slices.DeleteFunc(slices.Compact(blockOffsets), func(offset uint64) bool {
		return find.get(deriveRenewalKey(offset)).GetTimeUnixMs() >= dueUnixMs
	})
}

// proposeRenewal precedes an answerWhenCommitted. A duplicate must not fail for lack of space, so a renewal that does not fit is omitted.
func (s *sequencer) proposeRenewal(blockOffsets []uint64) {
	if len(blockOffsets) == 0 || isRestoring(s.tail) || s.tail.Deleted || s.set.Host.GetClusterVersion() < pb.ClusterVersion5 {
		return
	}
	requiredPriority := s.requiredPriority
	if s.checkSpace(disk.SpaceReserveLow, priorityExhausted) != nil {
		s.requiredPriority = requiredPriority
		return
	}
	records := make([]*pb.KeyRecord, len(blockOffsets))
	for index, offset := range blockOffsets {
		// A record without MetadataHash would count as one from cluster version 1.
		records[index] = &pb.KeyRecord{KeyHash: deriveRenewalKey(offset), MetadataHash: 1, TimeUnixMs: s.now.unixMs, Result: &pb.AppendResult{Offset: offset}, Pinned: true}
	}
	s.proposeCommand(&proposal{request: timeMark{}}, makeKeyCommand(records))
}

type renewalRequest struct {
	blockOffsets []uint64
	done         func(*api.Error)
}

func (s *Set) renewBlocks(target Target, blockOffsets []uint64, done func(*api.Error)) {
	if len(blockOffsets) == 0 {
		done(nil)
	} else {
		s.enqueueProposal(target, &proposal{request: &renewalRequest{blockOffsets, done}})
	}
}

func (r *renewalRequest) sequence(s *sequencer, p *proposal) {
	s.proposeRenewal(r.blockOffsets)
	s.answerWhenCommitted(p, nil)
}

func (r *renewalRequest) complete(_ *replica, err *api.Error) { r.done(err) }
