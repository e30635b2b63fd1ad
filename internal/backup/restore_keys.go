package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
)

// listGroupKeys returns the group's key table.
func (r *groupRestorer) listGroupKeys(ctx context.Context) keySource {
	return func(visit func([]*api.SavedKey) error) error {
		for afterSequence := uint64(0); ; r.reportProgress() {
			page, err := r.group.ListKeys(ctx, afterSequence)
			if err == nil {
				err = visit(page.Keys)
			}
			if err != nil || page.Status != nil {
				return err
			}
			afterSequence = page.Keys[len(page.Keys)-1].Sequence
		}
	}
}

// checkRecoveredKeys fails if the group was recovered during its restore, and has other keys than the backup.
// A recovery drops or clips the keys of the records that it loses, and the group ignores the steps that would restore them again.
func (r *groupRestorer) checkRecoveredKeys(ctx context.Context) error {
	if page, err := r.group.ListKeys(ctx, math.MaxUint64); err != nil || (page.OriginalGroupId == 0 && len(page.KeptLogs) == 0) {
		return err
	}
	if isEqual, err := compareKeys(r.reader.visitKeys, r.listGroupKeys(ctx)); err != nil || isEqual {
		return err
	}
	return errors.New("the group was recovered during its restore, and lacks some of the backup's keys; delete it and restore again")
}

// keySource passes the pages of a key table to visit.
type keySource func(visit func([]*api.SavedKey) error) error

func (s keySource) visitRecords(visit func(*pb.KeyRecord)) error {
	return s(func(keys []*api.SavedKey) error {
		for _, key := range keys {
			record := &pb.KeyRecord{}
			if err := record.UnmarshalVT(key.Record); err != nil {
				return fmt.Errorf("decode key %d: %w", key.Sequence, err)
			}
			visit(record)
		}
		return nil
	})
}

// compareKeys reports whether restored has the keys of saved, apart from those that it may have pruned, by this machine's clock.
func compareKeys(saved, restored keySource) (isEqual bool, _ error) {
	// A restore numbers the keys from 1. The last replica.MaxKeyCount unpinned ones are never evicted.
	var unpinnedSequences []uint64
	var sequence, evictableSequence, checksum uint64
	latestStreamSequences := make(map[string]uint64)
	err := saved.visitRecords(func(record *pb.KeyRecord) {
		if sequence++; !record.Pinned {
			if unpinnedSequences = append(unpinnedSequences, sequence); len(unpinnedSequences) > replica.MaxKeyCount {
				evictableSequence, unpinnedSequences = unpinnedSequences[0], unpinnedSequences[1:]
			}
		} else if record.StreamRun != nil {
			latestStreamSequences[string(record.KeyHash)] = sequence
		}
	})
	now, keyCount := time.Now(), sequence
	// The hash covers the fields that identify a record, and those that a recovery clips.
	hashRecord := func(record *pb.KeyRecord, sequence uint64) uint64 {
		if isKeyExpired(record, now) || (!mayBePinned(record) && sequence <= evictableSequence) {
			return 0
		}
		// A run or a former state of a stream is evicted by newer records of any class.
		isStreamHistory := record.StreamRun != nil && (!record.Pinned || sequence < latestStreamSequences[string(record.KeyHash)])
		if isStreamHistory && (now.Sub(time.UnixMilli(record.TimeUnixMs)) > replica.KeyLifetime || sequence+replica.MaxKeyCount < keyCount) {
			return 0
		}
		record = &pb.KeyRecord{KeyHash: record.KeyHash, StreamRun: record.StreamRun, Result: &pb.AppendResult{Offset: record.Result.GetOffset()}}
		encoded, _ := record.MarshalVT() // It has no field that can fail.
		return xxh3.Hash(encoded)
	}
	if sequence = 0; err == nil {
		err = saved.visitRecords(func(record *pb.KeyRecord) {
			sequence++
			checksum += hashRecord(record, sequence)
		})
	}
	if err == nil {
		err = restored.visitRecords(func(record *pb.KeyRecord) { checksum -= hashRecord(record, record.Result.GetSequence()) })
	}
	return checksum == 0, err
}

// mayBePinned includes a record from before cluster version 2, which may be an import's.
func mayBePinned(record *pb.KeyRecord) bool { return record.Pinned || record.MetadataHash == 0 }

func isKeyExpired(record *pb.KeyRecord, now time.Time) bool {
	age := now.Sub(time.UnixMilli(record.TimeUnixMs))
	return age > replica.PinnedKeyLifetime || (!mayBePinned(record) && age > replica.KeyLifetime)
}
