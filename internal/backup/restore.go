package backup

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// restorer restores one group.
//
// While it runs, the group has a marker cursor named after the backup's digest.
// Only an empty group, or one with that marker, is ever changed, and every step
// can be repeated. Every append names its offset, so neither a rerun nor another
// writer can shift a record.
type restorer struct {
	*Store
	directory  string
	log        *logFile
	saved      *api.GroupStatus
	group      *client.Group
	markerName string
}

// Restore creates the group targetName from the backup of the group name, with
// the same offsets, batches, metadata, cursors, snapshots, epoch, seal and
// retention. Record times and idempotency keys are not restored. It checks the
// whole backup first, and changes nothing if the target already has its records.
func (s *Store) Restore(ctx context.Context, name, targetName string) (Summary, error) {
	if err := api.ValidateName("group", name); err != nil {
		return Summary{}, err
	}
	directory := filepath.Join(s.Directory, name)
	log, err := s.openLog(directory)
	if err != nil {
		return Summary{}, err
	}
	defer log.file.Close()
	r := &restorer{Store: s, directory: directory, log: log, saved: log.status, markerName: fmt.Sprintf("restore:%x", log.digest)}
	if err := r.checkPayloads(ctx); err != nil {
		return Summary{}, err
	}
	if r.group, err = r.openTarget(ctx, targetName); err != nil {
		return Summary{}, err
	}
	return newSummary(r.group, r.saved), r.restoreGroup(ctx)
}

func (r *restorer) checkPayloads(ctx context.Context) error {
	return r.log.forEachRecord(func(record *api.Record) error {
		r.reportProgress()
		if record.GetSideloaded() && ctx.Err() == nil {
			return r.checkPayload(r.directory, record)
		}
		return ctx.Err()
	})
}

func (r *restorer) openTarget(ctx context.Context, name string) (*client.Group, error) {
	group, err := r.Client.OpenGroup(ctx, name)
	if api.GetCode(err) != api.Code_CODE_GROUP_NOT_FOUND {
		return group, err
	}
	// A group in the middle of a replica move has one extra voter.
	replicaCount := 3
	if len(r.saved.GetReplicas()) >= 5 {
		replicaCount = 5
	}
	return r.Client.CreateGroup(ctx, name, replicaCount)
}

func (r *restorer) restoreGroup(ctx context.Context) error {
	status, err := r.group.GetStatus(ctx, client.ReadOptions{})
	if err != nil {
		return err
	}
	if !hasCursor(status, r.markerName) {
		if status.GetNextOffset() > 0 || status.GetEpoch() > 0 || status.GetSealed() || len(status.GetCursors()) > 0 {
			if err := r.compareRecords(ctx); err != nil {
				return fmt.Errorf("group %s already exists and is left as it is: %w", r.group.Name(), err)
			}
			return nil
		}
		if status, err = r.group.SetCursor(ctx, r.markerName, 0); err != nil {
			return err
		}
	}
	// The saved retention is set after the comparison. If it has dropped records
	// since, an earlier run got that far.
	if status.GetFirstOffset() <= r.saved.GetFirstOffset() {
		if err := r.restoreRecords(ctx); err != nil {
			return err
		}
	} else if status.GetNextOffset() != r.saved.GetNextOffset() {
		return fmt.Errorf("group %s was truncated to offset %d during its restore; delete it and restore again", r.group.Name(), status.GetFirstOffset())
	}
	return r.restoreSettings(ctx)
}

func (r *restorer) restoreRecords(ctx context.Context) error {
	// The cluster's default retention must not drop or refuse restored records.
	status, err := r.group.SetRetention(ctx, &api.Retention{})
	if err == nil {
		status, err = r.skipTruncatedOffsets(ctx, status)
	}
	if err == nil {
		err = r.appendRecords(ctx, status.GetNextOffset())
	}
	if err != nil {
		return err
	}
	return r.compareRecords(ctx)
}

// skipTruncatedOffsets brings the group to the backup's first offset. It stops at
// each cursor that truncation overtook, which must be set while its offset exists.
func (r *restorer) skipTruncatedOffsets(ctx context.Context, status *api.GroupStatus) (*api.GroupStatus, error) {
	for status.GetFirstOffset() < r.saved.GetFirstOffset() {
		if err := r.restoreCursors(ctx, status, status.GetFirstOffset()); err != nil {
			return nil, err
		}
		toOffset := r.saved.GetFirstOffset()
		for _, cursor := range r.saved.GetCursors() {
			if cursor.GetOffset() > status.GetFirstOffset() {
				toOffset = min(toOffset, cursor.GetOffset())
			}
		}
		var err error
		if status, err = r.group.Skip(ctx, toOffset); err != nil {
			return nil, fmt.Errorf("skip to offset %d: %w", toOffset, err)
		}
		r.reportProgress()
	}
	return status, nil
}

// restoreCursors sets the saved cursors at or below maxOffset that status lacks.
// If the marker takes the last cursor's slot, that cursor is left for later.
func (r *restorer) restoreCursors(ctx context.Context, status *api.GroupStatus, maxOffset uint64) error {
	cursors := r.saved.GetCursors()
	if hasCursor(status, r.markerName) {
		cursors = cursors[:min(len(cursors), api.MaxCursors-1)]
	}
	for _, cursor := range cursors {
		if cursor.GetOffset() <= maxOffset && !hasCursor(status, cursor.GetName()) {
			if _, err := r.group.SetCursor(ctx, cursor.GetName(), cursor.GetOffset()); err != nil {
				return fmt.Errorf("restore cursor %s: %w", cursor.GetName(), err)
			}
			r.reportProgress()
		}
	}
	return nil
}

func hasCursor(status *api.GroupStatus, name string) bool {
	return slices.ContainsFunc(status.GetCursors(), func(cursor *api.Cursor) bool { return cursor.GetName() == name })
}

// restoreSettings restores everything but the records, and removes the marker.
func (r *restorer) restoreSettings(ctx context.Context) error {
	status, err := r.group.GetStatus(ctx, client.ReadOptions{})
	if err == nil {
		err = r.restoreCursors(ctx, status, r.saved.GetNextOffset())
	}
	if err == nil && status.GetEpoch() < r.saved.GetEpoch() {
		_, err = r.group.Fence(ctx, r.saved.GetEpoch())
	}
	if err == nil && r.saved.GetSealed() && !status.GetSealed() {
		_, err = r.group.Seal(ctx, r.saved.GetEpoch())
	}
	if err == nil {
		retention := r.saved.GetRetention()
		if retention == nil || retention.GetUseClusterDefault() {
			retention = &api.Retention{UseClusterDefault: true}
		}
		_, err = r.group.SetRetention(ctx, retention)
	}
	if err == nil {
		status, err = r.group.DeleteCursor(ctx, r.markerName)
	}
	if err != nil {
		return err
	}
	return r.restoreCursors(ctx, status, r.saved.GetNextOffset())
}

// compareRecords checks that the group holds exactly the backup's records.
func (r *restorer) compareRecords(ctx context.Context) error {
	status, err := r.group.GetStatus(ctx, client.ReadOptions{})
	if err != nil {
		return err
	}
	if status.GetFirstOffset() != r.saved.GetFirstOffset() || status.GetNextOffset() != r.saved.GetNextOffset() {
		return fmt.Errorf("it holds offsets [%d, %d), and the backup [%d, %d)",
			status.GetFirstOffset(), status.GetNextOffset(), r.saved.GetFirstOffset(), r.saved.GetNextOffset())
	}
	readRecord := r.newRecordReader(ctx, r.group, status.GetFirstOffset())
	return r.log.forEachRecord(func(expected *api.Record) error {
		actual, err := readRecord()
		if err == nil && (!bytes.Equal(actual.GetDigest(), expected.GetDigest()) || !bytes.Equal(actual.GetMetadata(), expected.GetMetadata())) {
			return fmt.Errorf("its record at offset %d differs from the backup's", expected.GetOffset())
		}
		return err
	})
}
