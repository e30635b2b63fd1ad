package server

// A write to a pipe blocks while its reader is stalled. That must stop neither the workers nor the answers to requests.

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	// logTimeout is how long the writer of a line waits for it, unless it is the audit line that precedes a request.
	logTimeout = 500 * time.Millisecond
	// logStallDuration is how long a line must be overdue before the node hands its leaderships over.
	logStallDuration = 2 * time.Second
	// maxPendingLineCount bounds the lines that wait for a stalled log. Without an overdue line, the waiting writers bound them.
	maxPendingLineCount = 4096
)

var errLogStalled = errors.New("the reader of the node's log is stalled")

// logGuard is a slog.Handler that stops waiting for the wrapped one while that has an overdue line.
type logGuard struct {
	slog.Handler
	*logBacklog
}

// logBacklog counts the lines that are being written, and the omitted ones.
type logBacklog struct {
	pendingCount, droppedCount atomic.Int64
	// overdueTime is when the wait for a line that is still pending has timed out, or nil.
	overdueTime atomic.Pointer[time.Time]
}

// isStalled ignores a line that was only overdue because the process was paused.
func (b *logBacklog) isStalled() bool {
	overdueTime := b.overdueTime.Load()
	return overdueTime != nil && time.Since(*overdueTime) >= logStallDuration
}

func (g logGuard) WithAttrs(attributes []slog.Attr) slog.Handler {
	return logGuard{g.Handler.WithAttrs(attributes), g.logBacklog}
}

func (g logGuard) WithGroup(name string) slog.Handler {
	return logGuard{g.Handler.WithGroup(name), g.logBacklog}
}

func (g logGuard) Handle(_ context.Context, record slog.Record) error {
	return g.writeRecord(record, logTimeout)
}

// writeRecord returns errLogStalled unless the write has ended within timeout, which includes the age of an overdue line.
// The line is then written later, or dropped.
func (g logGuard) writeRecord(record slog.Record, timeout time.Duration) error {
	if g.overdueTime.Load() != nil && g.pendingCount.Load() >= maxPendingLineCount {
		g.droppedCount.Add(1)
		return errLogStalled
	}
	g.pendingCount.Add(1)
	record, written := record.Clone(), make(chan struct{})
	go func() {
		defer close(written)
		if count := g.droppedCount.Swap(0); count > 0 {
			slog.New(g.Handler).Error("log lines were dropped, because the log's reader was stalled", "lines", count)
		}
		_ = g.Handler.Handle(context.Background(), record) // A failure cannot be logged.
		g.pendingCount.Add(-1)
	}()
	if overdueTime := g.overdueTime.Load(); overdueTime != nil {
		timeout -= logTimeout + time.Since(*overdueTime)
	}
	select {
	case <-written:
		return nil
	case <-time.After(timeout):
		if g.overdueTime.CompareAndSwap(nil, new(time.Now())) {
			go func() { <-written; g.overdueTime.Store(nil) }()
		}
		return errLogStalled
	}
}
