package segmentlog

import (
	"cmp"
	"context"
	"slices"
)

// The copy of a rewrite waits for the disk scheduler and for its sync, and touches no row.
// Checkpoints bound the replay and the index in memory (I8), so they go on meanwhile.

// copyBesideCheckpoints writes and syncs the copies, and leaves in r.rows those that are still live. It requires maintenanceToken.
func (r *rewrite) copyBesideCheckpoints(ctx context.Context, victims []*segment) (err error) {
	l, result := r.log, make(chan error, 1)
	l.maintenance.pinned = append(slices.Clone(victims), r.writer.segment)
	defer func() { l.maintenance.pinned = nil }()
	go func() {
		err := r.copyRows(ctx)
		if err == nil {
			err = r.writer.file.Sync()
		}
		result <- err
	}()
	for start := l.maintenance.checkpoint; ; {
		select {
		case copyErr := <-result:
			if err = cmp.Or(err, copyErr); err != nil || l.maintenance.checkpoint == start {
				return err
			}
			return r.omitDroppedEntries()
		case <-l.maintenanceSignal:
		}
		l.mutex.Lock()
		isDue := l.isCheckpointDueLocked()
		l.mutex.Unlock()
		if err = l.config.GetFailure(); isDue && err == nil {
			if err = l.writeCheckpoint(); err == nil {
				_ = l.freeSegments(l.getMaxRecycledCount()) // maintain tries again.
			}
		}
	}
}

// omitDroppedEntries cuts r.rows to what checkpoints have left of them. A checkpoint only
// shortens rows and adds new ones, and no new entry is in a victim.
func (r *rewrite) omitDroppedEntries() error {
	iterator, err := r.log.newRowIterator()
	if err != nil {
		return err
	}
	defer iterator.Close()
	var remaining []movedRow
	for _, moved := range r.rows {
		err := visitRows(iterator, moved.groupID, indexRange{moved.first, moved.getLast()}, func(current run) (bool, error) {
			if slices.ContainsFunc(current.locations, func(l location) bool { return r.victims[l.segment] }) {
				remaining = append(remaining, movedRow{moved.groupID, moved.clip(current.first, current.getLast())})
			}
			return true, nil
		})
		if err != nil {
			return err
		}
	}
	r.rows = remaining
	return nil
}
