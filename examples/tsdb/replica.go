package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// replica applies the logs of its ranges to one store.
type replica struct {
	// name is the replica's cursor in every range.
	name       string
	store      *store
	assignment *assignment
	// checkpointInterval is the number of records between two moves of a range's cursor.
	checkpointInterval uint64
	// minSnapshotIntervalBytes is the least size of the records between two snapshots of a range.
	minSnapshotIntervalBytes uint64
}

// follow applies a range to its end and then its children. It returns only an error.
func (p *replica) follow(ctx context.Context, r *keyRange) error {
	err := p.applyWhileAssigned(ctx, r)
	for errors.Is(err, errUnassigned) {
		err = p.applyWhileAssigned(ctx, r)
	}
	if err != nil {
		return fmt.Errorf("follow range %s: %w", r.group.Name(), err)
	}
	children, err := r.waitForChildren(ctx)
	if err != nil {
		return err
	}
	followers, ctx := errgroup.WithContext(ctx)
	for _, child := range children {
		followers.Go(func() error { return p.follow(ctx, child) })
	}
	return followers.Wait()
}

var errUnassigned = errors.New("the range has left this machine's node")

// applyWhileAssigned waits until r is assigned to this machine. It returns nil at the end of a sealed range, and errUnassigned if r leaves before that.
func (p *replica) applyWhileAssigned(ctx context.Context, r *keyRange) error {
	isNeeded, _, err := p.assignment.check(ctx, r)
	if err == nil && !isNeeded {
		// The cursor would keep the log from being truncated. If r returns, a snapshot replaces what this store has missed.
		if _, err = r.group.DeleteCursor(ctx, p.name); err == nil || api.GetCode(err) == api.Code_CODE_NOT_FOUND {
			err = p.assignment.waitUntil(ctx, r, true)
		}
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		if p.assignment.waitUntil(ctx, r, false) == nil {
			cancel(errUnassigned)
		}
	}()
	for err = p.applyLog(ctx, r); api.GetCode(err) == api.Code_CODE_TRUNCATED; {
		if err = p.restoreSnapshot(ctx, r); err == nil {
			err = p.applyLog(ctx, r)
		}
	}
	return cmp.Or(context.Cause(ctx), err)
}

// applyLog returns nil at the end of a sealed range.
func (p *replica) applyLog(ctx context.Context, r *keyRange) error {
	nextOffset, err := p.store.getProgress(r)
	if err != nil {
		return err
	}
	if err := p.saveCursor(ctx, r, nextOffset); err != nil {
		return err
	}
	// A snapshot is due once the records after the last one exceed its size, so snapshots
	// cost about as many bytes as the records. A restart begins the count again.
	var snapshotBytes, bytesSinceSnapshot uint64
	for record, err := range r.group.Tail(ctx, nextOffset) {
		if err != nil {
			return err
		}
		if err := p.applyRecord(ctx, r, record); err != nil {
			return fmt.Errorf("apply record %d: %w", record.Offset, err)
		}
		nextOffset, bytesSinceSnapshot = record.Offset+1, bytesSinceSnapshot+record.SizeBytes
		switch {
		case record.SnapshotCoversBefore != nil:
			snapshotBytes, bytesSinceSnapshot = record.SizeBytes, 0
			err = p.saveCursor(ctx, r, nextOffset)
		case bytesSinceSnapshot > max(p.minSnapshotIntervalBytes, snapshotBytes):
			bytesSinceSnapshot = 0
			err = p.checkpoint(ctx, r, nextOffset)
		case nextOffset%p.checkpointInterval == 0:
			err = p.saveCursor(ctx, r, nextOffset)
		}
		if err != nil {
			return fmt.Errorf("checkpoint at offset %d: %w", nextOffset, err)
		}
	}
	return p.saveCursor(ctx, r, nextOffset)
}

func (p *replica) applyRecord(ctx context.Context, r *keyRange, record *api.Record) error {
	var points []point
	switch kind := string(record.Metadata); {
	case kind == tableRecord:
		return p.store.ingestTable(ctx, r, record, record.Offset+1)
	case kind == pointsRecord:
		var data bytes.Buffer
		if err := r.group.WriteData(ctx, record, &data); err != nil {
			return err
		}
		if err := json.Unmarshal(data.Bytes(), &points); err != nil {
			return err
		}
	case kind != splitRecord && record.SnapshotCoversBefore == nil:
		return fmt.Errorf("unknown record kind %q", kind)
	}
	return p.store.addPoints(r, points, record.Offset+1)
}

// saveCursor lets the log drop the records below nextOffset, so the store must
// not lose them any more.
func (p *replica) saveCursor(ctx context.Context, r *keyRange, nextOffset uint64) error {
	if err := p.store.sync(); err != nil {
		return err
	}
	_, err := r.group.SetCursor(ctx, p.name, nextOffset)
	return err
}

// checkpoint saves the cursor, and appends a snapshot unless the log has one that is still to be applied.
func (p *replica) checkpoint(ctx context.Context, r *keyRange, nextOffset uint64) error {
	if err := p.saveCursor(ctx, r, nextOffset); err != nil {
		return err
	}
	status, err := r.group.GetStatus(ctx, client.ReadOptions{})
	if err != nil || status.Epoch >= splitEpoch {
		return err
	}
	if status.Snapshot.GetOffset() < nextOffset {
		if err := p.appendSnapshot(ctx, r, nextOffset); err != nil {
			// A split or a newer snapshot may have come first. The next checkpoint tries again.
			slog.Warn("snapshot not appended", "range", r.group.Name(), "error", err)
			return nil
		}
	}
	// Truncation starts only now that a new replica can start from a snapshot.
	if !status.Retention.GetTruncateConsumed() {
		_, err = r.group.SetRetention(ctx, &api.Retention{TruncateConsumed: true})
	}
	return err
}

func (p *replica) appendSnapshot(ctx context.Context, r *keyRange, coversBefore uint64) error {
	path := p.store.getScratchPath(r, "snapshot")
	defer os.Remove(path)
	if err := p.store.exportRange(r, path); err != nil {
		return err
	}
	// Replicas export the same bytes at the same offset, so only one of them uploads.
	file := client.ImportFile{Group: r.group, Path: path, Name: fmt.Sprintf("snapshot-%d", coversBefore),
		Options: []client.AppendOption{client.AsSnapshot(coversBefore)}}
	_, err := r.client.Import(ctx, []client.ImportFile{file}, client.ImportOptions{})
	return err
}

// restoreSnapshot replaces a range whose log was truncated past this replica's progress.
func (p *replica) restoreSnapshot(ctx context.Context, r *keyRange) error {
	status, err := r.group.SetCursorAtSnapshot(ctx, p.name)
	if err != nil {
		return err
	}
	if status.Snapshot == nil || status.Snapshot.CoversBefore < status.FirstOffset {
		return fmt.Errorf("log starts at offset %d and no snapshot covers the records before it", status.FirstOffset)
	}
	slog.Info("restoring snapshot", "range", r.group.Name(), "covers_before", status.Snapshot.CoversBefore)
	page, err := r.group.Read(ctx, status.Snapshot.Offset, client.ReadOptions{MaxRecords: 1})
	if err != nil {
		return err
	}
	return p.store.ingestTable(ctx, r, page.Records[0], status.Snapshot.CoversBefore)
}
