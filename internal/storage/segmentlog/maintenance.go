package segmentlog

import (
	"context"
	"errors"
	"time"
)

// This file decides when to write a checkpoint, and when to rewrite segments.

const (
	maintenanceInterval = time.Second
	// Garbage must last from one round to the next before it causes a rewrite,
	// since the other entries of its segment are often dropped soon afterwards.
	roundInterval = 8 * time.Second
	// A checkpoint and a rewrite free up to maxRecycledCount segments at once. More than
	// checkpointSegmentCount are kept only within 1/recycleSpaceDivisor of the available bytes.
	maxRecycledCount, recycleSpaceDivisor = checkpointSegmentCount + maxVictimCount, 32
	// The delay after a failed rewrite of a segment doubles up to maxFailureDelay.
	maxFailureDelay = 16 * time.Second
)

// maintenanceState is guarded by maintenanceToken.
type maintenanceState struct {
	checkpoint position
	// wasClosedCleanly is immutable after Open.
	wasClosedCleanly bool
	obsolete         []*segment
	// pinned holds the victims and the new segment while a rewrite copies. They do not become obsolete.
	pinned []*segment
	loans  []ballastLoan
	// The round's fields hold the time, the tail's sequence and startedCount at the last round.
	roundTime         time.Time
	roundSequence     uint64
	roundStartedCount int
	// recycledCount is the number of segments that the last round needed. It is 0 if that was idle.
	recycledCount int
	// dropTime is when the maintenance last saw that entries were dropped.
	dropTime time.Time
	// wasIdle means that the last round had no commit.
	wasIdle bool
	sort    segmentSort
}

func (l *Log) runMaintenance(ctx context.Context) {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for l.config.GetFailure() == nil {
		select {
		case <-ticker.C:
		case <-l.maintenanceSignal:
		case <-ctx.Done():
			return
		}
		if err := l.maintain(ctx, false); err != nil && ctx.Err() == nil {
			l.config.Logger.Warn("cannot free the space of dropped entries", "error", err)
		}
	}
}

// Compact frees the space of all dropped entries that no view can reach.
func (l *Log) Compact(ctx context.Context) error { return l.maintain(ctx, true) }

// Checkpoint writes a checkpoint, and frees the segments without live entries.
func (l *Log) Checkpoint(ctx context.Context) error {
	return l.runExclusively(ctx, func() error {
		if err := l.writeCheckpoint(); err != nil {
			return err
		}
		return l.freeSegments(l.getMaxRecycledCount())
	})
}

// runExclusively skips task if the log is not active.
func (l *Log) runExclusively(ctx context.Context, task func() error) error {
	if err := l.maintenanceToken.acquireContext(ctx); err != nil {
		return err
	}
	defer l.maintenanceToken.release()
	err := l.config.GetFailure()
	if err == nil && l.IsActive() {
		err = task()
	}
	if errors.Is(err, ErrDamaged) {
		l.config.Fail(err)
	}
	return err
}

// maintain releases maintenanceToken after each rewrite, so that a repair waits for only one.
func (l *Log) maintain(ctx context.Context, isForced bool) (err error) {
	for hasRewritten := true; hasRewritten && err == nil; {
		hasRewritten = false
		err = l.runExclusively(ctx, func() (err error) {
			hasRewritten, err = l.runMaintenanceStep(ctx, isForced)
			return err
		})
	}
	return err
}

func (l *Log) runMaintenanceStep(ctx context.Context, isForced bool) (hasRewritten bool, err error) {
	policy, err := l.checkpointIfDue(ctx, isForced)
	if err != nil {
		return false, err
	}
	// A segment that cannot be removed must not stop the rewrites.
	freeErr := errors.Join(l.freeSegments(policy.recycledCount), l.returnBallast(ctx))
	if len(l.maintenance.sort.groups) > 0 && !policy.IsShort {
		return true, l.continueSort(ctx)
	}
	victims := l.selectVictims(policy)
	if len(victims) == 0 {
		l.startSortIfDue(ctx, policy)
		return false, freeErr
	}
	if err = l.rewriteSegments(ctx, victims); err != nil {
		for _, s := range victims {
			s.deferRewrite(min(max(maintenanceInterval, 2*s.retryDelay), maxFailureDelay))
		}
	}
	return err == nil, err
}

// policy is what one step of maintenance bases its decisions on.
type policy struct {
	Space
	isForced, isIdle bool
	// defersCostlyRewrites is set while entries keep being dropped, which makes those rewrites
	// cheaper. One step in each round has it clear, so that the space returns in the end.
	defersCostlyRewrites bool
	recycledCount        int
}

func (l *Log) checkpointIfDue(ctx context.Context, isForced bool) (policy, error) {
	m, p := &l.maintenance, policy{Space: l.config.GetSpace(), isForced: isForced}
	isRound := time.Since(m.roundTime) >= roundInterval
	l.mutex.Lock()
	startedCount, sequence := l.startedCount, l.tail.sequence
	hasGarbage := l.active.hasDrops || l.tail.segment != m.checkpoint.segment
	isDue := l.isCheckpointDueLocked() || (hasGarbage && (isRound || p.IsShort))
	if l.active.hasDrops {
		m.dropTime = time.Now()
	}
	l.mutex.Unlock()
	p.defersCostlyRewrites = !isRound && time.Since(m.dropTime) < roundInterval
	p.isIdle = isRound && sequence == m.roundSequence
	if !isForced && !p.IsShort && !p.isIdle {
		p.recycledCount = min(l.getMaxRecycledCount(), max(m.recycledCount, startedCount-m.roundStartedCount))
	}
	// On a full disk, a checkpoint or a commit may wait for the space that is already obsolete.
	if p.IsShort {
		_ = l.freeSegments(0) // maintain tries again.
	}
	if isDue || isForced || (p.isIdle && sequence != m.checkpoint.sequence) {
		if err := l.writeCheckpoint(); err != nil {
			return p, err
		}
	}
	if isForced || p.IsShort || p.isIdle {
		_ = l.freeSegments(0)
		if err := l.closeSparseSegment(ctx, isForced); err != nil {
			return p, err
		}
	}
	if isRound {
		m.recycledCount = max(startedCount-m.roundStartedCount, int(min(sequence-m.roundSequence, 1)))
		m.wasIdle = p.isIdle
		m.roundTime, m.roundSequence, m.roundStartedCount = time.Now(), sequence, startedCount
		l.mutex.Lock()
		for _, s := range l.segments {
			if l.isIndexed(s) {
				s.agedGarbageBytes, s.recentGarbageBytes = s.recentGarbageBytes, s.sizeBytes-s.liveBytes
			}
		}
		l.mutex.Unlock()
	}
	return p, nil
}

func (l *Log) getMaxRecycledCount() int {
	return int(min(max(l.config.GetSpace().AvailableBytes/recycleSpaceDivisor/l.config.SegmentBytes, checkpointSegmentCount), maxRecycledCount))
}

// getMinGarbageBytes returns the amount of garbage below which no rewrite starts.
func (l *Log) getMinGarbageBytes() int64 { return max(l.config.SegmentBytes/32, pageBytes) }

// closeSparseSegment ends the tail's segment if it is mostly garbage, which could otherwise stay until it is full.
func (l *Log) closeSparseSegment(ctx context.Context, isForced bool) error {
	l.mutex.Lock()
	s := l.segments[l.maintenance.checkpoint.segment]
	isSparse := s != nil && !s.hasSurvivors && (isForced || int64(l.maintenance.checkpoint.offset) > 2*s.liveBytes+l.getMinGarbageBytes())
	l.mutex.Unlock()
	if !isSparse {
		return nil
	}
	// A commit that waits for space holds the token, and must not stop the maintenance.
	if !l.writerToken.tryAcquire() {
		if !isForced {
			return nil
		}
		if err := l.writerToken.acquireContext(ctx); err != nil {
			return err
		}
	}
	err := l.config.GetFailure()
	if err == nil {
		err = l.closeWriter()
		l.mutex.Lock()
		l.endTailSegmentLocked()
		l.mutex.Unlock()
	}
	l.writerToken.release()
	if err != nil {
		return err
	}
	return l.writeCheckpoint()
}
