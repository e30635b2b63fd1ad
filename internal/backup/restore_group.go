package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

const (
	markerPrefix = "restore:"
	// maxKeyStepBytes keeps a step with keys at the size of an ordinary entry.
	maxKeyStepBytes = 256 << 10
)

// groupRestorer restores one group.
//
// The first and the last api.Restore step enclose its work. Only an empty group,
// or one between those steps with the same ID, is ever changed, and every step
// can be repeated. Every append names its offset, so a rerun cannot shift a record.
//
// A cluster of version 1 has no such steps. There a marker cursor, named after the
// ID, encloses the work, and times, job IDs and keys are not restored.
type groupRestorer struct {
	*Restore
	*task
	reader     *copyReader
	saved      *api.GroupStatus
	id         []byte
	usesMarker bool
	group      *client.Group
}

func (r *groupRestorer) getMarkerName() string { return fmt.Sprintf("%s%x", markerPrefix, r.id) }

func isBeingRestored(status *api.GroupStatus) bool {
	return (status.GetRestore() != nil && !status.Restore.Finished) || slices.ContainsFunc(status.GetCursors(), func(cursor *api.Cursor) bool {
		return strings.HasPrefix(cursor.Name, markerPrefix) && len(cursor.Name) == len(markerPrefix)+2*api.DigestBytes
	})
}

func (r *groupRestorer) restoreCopy(ctx context.Context, name string) error {
	status, err := r.getTargetStatus(ctx, func() (*client.Group, error) { return r.client.OpenGroup(ctx, name) })
	if err != nil && api.GetCode(err) != api.Code_CODE_GROUP_NOT_FOUND {
		return err
	}
	hasMarker, hasSameID := hasCursor(status, r.getMarkerName()), bytes.Equal(status.GetRestore().GetId(), r.id)
	r.usesMarker = hasMarker || (r.usesMarker && !hasSameID)
	switch {
	case hasSameID && status.Restore.Finished:
		return r.checkFinishedRestore(status)
	case hasSameID || hasMarker:
	case isBeingRestored(status):
		return fmt.Errorf("group %s holds an unfinished restore of another copy; rerun that one (--generation), or delete the group", name)
	case status.GetNextOffset() > 0 || status.GetEpoch() > 0 || status.GetSealed() || len(status.GetCursors()) > 0:
		if err := r.compareRecords(ctx, false); err != nil {
			return fmt.Errorf("group %s already exists and is left as it is: %w", name, err)
		}
		return nil
	}
	if err := r.reader.checkFiles(ctx, r.directory.checkPayload); err != nil {
		return err
	}
	if err := r.checkRetention(); err != nil {
		return err
	}
	if status == nil {
		if status, err = r.getTargetStatus(ctx, func() (*client.Group, error) { return r.client.CreateGroup(ctx, name, r.getReplicaCount()) }); err != nil {
			return err
		}
	}
	return r.fillGroup(ctx, status)
}

func (r *groupRestorer) getTargetStatus(ctx context.Context, openGroup func() (*client.Group, error)) (status *api.GroupStatus, err error) {
	err = r.waitForGroup(func() (err error) {
		if r.group, err = openGroup(); err == nil {
			status, err = r.group.GetStatus(ctx, client.ReadOptions{})
		}
		return err
	})
	return status, err
}

// getReplicaCount allows for the extra voter of a group that was saved in the middle of a replica move.
func (r *groupRestorer) getReplicaCount() int {
	if len(r.saved.Replicas) >= 5 {
		return 5
	}
	return 3
}

// checkFinishedRestore accepts whatever the group's retention has dropped since, but
// not a truncation without one: the caller would believe that those records are back.
func (r *groupRestorer) checkFinishedRestore(status *api.GroupStatus) error {
	isTruncated := status.FirstOffset > r.saved.FirstOffset
	if status.NextOffset < r.saved.NextOffset || (isTruncated && !status.Retention.IsTruncating()) {
		return fmt.Errorf("group %s already exists and is left as it is: it was restored earlier, and now holds only offsets [%d, %d)", status.Group, status.FirstOffset, status.NextOffset)
	}
	if isTruncated {
		r.addWarning("group %s was restored earlier, and its retention has dropped the records below offset %d since", status.Group, status.FirstOffset)
	}
	return nil
}

func (r *groupRestorer) fillGroup(ctx context.Context, status *api.GroupStatus) error {
	status, err := r.beginRestore(ctx, status)
	if err != nil {
		return err
	}
	if status.FirstOffset <= r.saved.FirstOffset {
		err = r.restoreRecords(ctx, status)
	} else if !r.usesMarker || status.NextOffset != r.saved.NextOffset {
		// With a marker, the retention takes effect just before the last step.
		err = fmt.Errorf("group %s was truncated to offset %d during its restore; delete it and restore again", status.Group, status.FirstOffset)
	}
	if err == nil && !r.usesMarker {
		err = r.restoreKeys(ctx)
	}
	if err == nil {
		err = r.restoreSettings(ctx)
	}
	if err == nil {
		err = r.finishRestore(ctx)
	}
	return err
}

// beginRestore suspends the group's retention, the cluster's default included.
func (r *groupRestorer) beginRestore(ctx context.Context, status *api.GroupStatus) (*api.GroupStatus, error) {
	if !r.usesMarker {
		return r.group.Restore(ctx, &api.Restore{Id: r.id})
	}
	if !hasCursor(status, r.getMarkerName()) {
		if _, err := r.group.SetCursor(ctx, r.getMarkerName(), 0); err != nil {
			return nil, err
		}
	}
	return r.group.SetRetention(ctx, &api.Retention{})
}

func (r *groupRestorer) restoreRecords(ctx context.Context, status *api.GroupStatus) error {
	status, err := r.skipTruncatedOffsets(ctx, status)
	if err != nil {
		return err
	}
	for fromOffset := status.NextOffset; ; fromOffset = api.AsError(err).NextOffset {
		// A delayed append of an interrupted run can take the offset. The comparison checks what it appended.
		if err = r.appendRecords(ctx, fromOffset); api.GetCode(err) != api.Code_CODE_OFFSET_MISMATCH || api.AsError(err).NextOffset <= fromOffset {
			break
		}
	}
	if err != nil {
		return err
	}
	return r.compareRecords(ctx, !r.usesMarker)
}

// skipTruncatedOffsets brings the group to the backup's first offset. It stops at
// each cursor that truncation overtook, which must be set while its offset exists.
func (r *groupRestorer) skipTruncatedOffsets(ctx context.Context, status *api.GroupStatus) (*api.GroupStatus, error) {
	for status.FirstOffset < r.saved.FirstOffset {
		if err := r.restoreCursors(ctx, status, status.FirstOffset); err != nil {
			return nil, err
		}
		toOffset := r.saved.FirstOffset
		for _, cursor := range r.saved.Cursors {
			if cursor.Offset > status.FirstOffset {
				toOffset = min(toOffset, cursor.Offset)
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
func (r *groupRestorer) restoreCursors(ctx context.Context, status *api.GroupStatus, maxOffset uint64) error {
	cursors := r.saved.Cursors
	if hasCursor(status, r.getMarkerName()) {
		cursors = cursors[:min(len(cursors), api.MaxCursors-1)]
	}
	for _, cursor := range cursors {
		if cursor.Offset <= maxOffset && !hasCursor(status, cursor.Name) {
			if _, err := r.group.SetCursor(ctx, cursor.Name, cursor.Offset); err != nil {
				return fmt.Errorf("restore cursor %s: %w", cursor.Name, err)
			}
			r.reportProgress()
		}
	}
	return nil
}

func hasCursor(status *api.GroupStatus, name string) bool {
	return slices.ContainsFunc(status.GetCursors(), func(cursor *api.Cursor) bool { return cursor.Name == name })
}

// restoreKeys sends every step, in a rerun too. The group ignores those that it has.
func (r *groupRestorer) restoreKeys(ctx context.Context) error {
	var firstKeyIndex uint64
	return r.reader.visitKeys(func(keys []*api.SavedKey) error {
		for len(keys) > 0 {
			step := &api.Restore{Id: r.id, FirstKeyIndex: firstKeyIndex}
			for sizeBytes := 0; len(keys) > 0 && sizeBytes < maxKeyStepBytes; keys = keys[1:] {
				step.Keys, sizeBytes = append(step.Keys, keys[0].Record), sizeBytes+len(keys[0].Record)
			}
			if _, err := r.group.Restore(ctx, step); err != nil {
				return fmt.Errorf("restore the keys from index %d: %w", firstKeyIndex, err)
			}
			firstKeyIndex += uint64(len(step.Keys))
			r.reportProgress()
		}
		return nil
	})
}

// restoreSettings restores the cursors, the epoch and the seal.
func (r *groupRestorer) restoreSettings(ctx context.Context) error {
	if len(r.saved.Cursors) == 0 && r.saved.Epoch == 0 && !r.saved.Sealed {
		return nil
	}
	status, err := r.group.GetStatus(ctx, client.ReadOptions{})
	if err == nil {
		err = r.restoreCursors(ctx, status, r.saved.NextOffset)
	}
	if err == nil && status.Epoch < r.saved.Epoch {
		_, err = r.group.Fence(ctx, r.saved.Epoch)
	}
	if err == nil && r.saved.Sealed && !status.Sealed {
		_, err = r.group.Seal(ctx, r.saved.Epoch)
	}
	return err
}

// finishRestore checks the retention again, since records may have expired meanwhile.
func (r *groupRestorer) finishRestore(ctx context.Context) error {
	if err := r.checkRetention(); err != nil {
		return errors.Join(err, errors.New("the group keeps all records until a rerun finishes its restore"))
	}
	if _, err := r.group.SetRetention(ctx, r.getRetention()); err != nil {
		return err
	}
	if !r.usesMarker {
		_, err := r.group.Restore(ctx, &api.Restore{Id: r.id, Finish: true})
		return err
	}
	status, err := r.group.DeleteCursor(ctx, r.getMarkerName())
	if err != nil {
		return err
	}
	return r.restoreCursors(ctx, status, r.saved.NextOffset)
}

// compareRecords checks that the group holds exactly the backup's records.
func (r *groupRestorer) compareRecords(ctx context.Context, includesTimes bool) error {
	status, err := r.group.GetStatus(ctx, client.ReadOptions{})
	if err != nil {
		return err
	}
	if status.FirstOffset != r.saved.FirstOffset || status.NextOffset != r.saved.NextOffset {
		return fmt.Errorf("it holds offsets [%d, %d), and the backup [%d, %d)", status.FirstOffset, status.NextOffset, r.saved.FirstOffset, r.saved.NextOffset)
	}
	readRecord := newRecordReader(ctx, r.group, status.FirstOffset, r.reportProgress)
	return r.reader.visitRecords(0, func(expected *api.Record) error {
		actual, err := readRecord()
		if err == nil && (!isSameRecord(expected, actual) || (includesTimes && (actual.TimeUnixMs != expected.TimeUnixMs || actual.JobId != expected.JobId))) {
			return fmt.Errorf("its record at offset %d differs from the backup's", expected.Offset)
		}
		return err
	})
}
