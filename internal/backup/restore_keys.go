package backup

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

// visitGroupKeys passes the pages of the group's key records to visit.
func (r *groupRestorer) visitGroupKeys(ctx context.Context, visit func([]*api.SavedKey) error) error {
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

// checkRecoveredKeys fails if the group was recovered during its restore, and has other keys than the backup.
// A recovery drops or clips the keys of the records that it loses, and the group ignores the steps that would restore them again.
func (r *groupRestorer) checkRecoveredKeys(ctx context.Context) error {
	if page, err := r.group.ListKeys(ctx, math.MaxUint64); err != nil || (page.OriginalGroupId == 0 && len(page.KeptLogs) == 0) {
		return err
	}
	var expected, actual keyChecksum
	if err := r.reader.visitKeys(expected.addKeys); err != nil {
		return err
	}
	if err := r.visitGroupKeys(ctx, actual.addKeys); err != nil || actual == expected {
		return err
	}
	return errors.New("the group was recovered during its restore, and lacks some of the backup's keys; delete it and restore again")
}

// keyChecksum sums the hashes of key records. It covers the fields that identify a record, and those that a recovery clips.
type keyChecksum uint64

func (c *keyChecksum) addKeys(keys []*api.SavedKey) error {
	for _, key := range keys {
		record, err := decodeSavedKey(key)
		if err != nil {
			return err
		}
		record = &pb.KeyRecord{KeyHash: record.KeyHash, StreamRun: record.StreamRun, Result: &pb.AppendResult{Offset: record.Result.GetOffset()}}
		encoded, _ := record.MarshalVT() // It has no field that can fail.
		*c += keyChecksum(xxh3.Hash(encoded))
	}
	return nil
}

func decodeSavedKey(key *api.SavedKey) (*pb.KeyRecord, error) {
	record := &pb.KeyRecord{}
	if err := record.UnmarshalVT(key.Record); err != nil {
		return nil, fmt.Errorf("decode key %d: %w", key.Sequence, err)
	}
	return record, nil
}
