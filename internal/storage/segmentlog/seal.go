package segmentlog

import (
	"context"
	"fmt"
	"time"
)

// Damage to the last frame looks like a torn write. This file limits the time for which
// an acknowledged frame is the last: a pause adds an empty frame, and Close a checkpoint.

// sealDelay is the shortest pause that adds an empty frame. One of twice that length always does.
const sealDelay = 100 * time.Millisecond

func (l *Log) runSealer(ctx context.Context) {
	for {
		select {
		case <-l.commitSignal:
		case <-ctx.Done():
			return
		}
		select {
		case <-time.After(sealDelay):
			l.sealIfIdle()
		case <-ctx.Done():
			return
		}
	}
}

func (l *Log) sealIfIdle() {
	l.writerToken.acquire()
	defer l.writerToken.release()
	// Without a writer, a checkpoint has ended the segment of the last frame.
	if len(l.commitSignal) > 0 || l.writer == nil || !l.canSeal() || l.isDiskFull() {
		return
	}
	// The batch leaves appliedKey unchanged, so that no start requires this frame.
	batch := l.config.DB.NewBatch()
	defer batch.Close()
	if err := l.commitFrame(&Frame{}, batch); err != nil {
		l.config.Fail(fmt.Errorf("sync an empty frame: %w", err))
	}
}

// writeFinalCheckpoint ends the tail's segment, so that the next Open reads no segment.
// It may use the reserve, because nothing else would protect the last frame while the node is stopped.
func (l *Log) writeFinalCheckpoint() {
	if space := l.config.GetSpace(); l.canSeal() && space.AvailableBytes+space.ReserveBytes >= l.config.SegmentBytes {
		l.mutex.Lock()
		// Until a commit has recorded HasDiscardedFrame, the next Open must find those bytes again.
		if !l.hasDiscardedFrame || l.startedCount > 0 {
			l.tail.segment, l.tail.offset = l.nextNumber, 0
		}
		l.mutex.Unlock()
		_ = l.writeCheckpoint() // Config.Fail receives the error.
	}
}

func (l *Log) canSeal() bool {
	return l.IsActive() && l.commitErr == nil && l.config.GetFailure() == nil
}
