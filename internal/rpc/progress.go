package rpc

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/wakeup"
)

// This file lets a timeout see the bytes that move before their message is complete.

type reporterKey struct{}

// WithProgressReporter returns a context whose reads and inline appends call report, from any goroutine, while bytes move. report must not block.
func WithProgressReporter(ctx context.Context, report func()) context.Context {
	return context.WithValue(ctx, reporterKey{}, report)
}

// ReportProgress calls the reporter of ctx, if it has one.
func ReportProgress(ctx context.Context) {
	if report, ok := ctx.Value(reporterKey{}).(func()); ok {
		report()
	}
}

// SustainProgress reports progress until stop is called, during a step that waits for the local disk or has its own timeout.
func SustainProgress(ctx context.Context) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for wakeup.Sleep(ctx, 100*time.Millisecond) {
			ReportProgress(ctx)
		}
	}()
	return stop
}

// clockOrigin is the zero of Activity.lastTime.
var clockOrigin = time.Now()

// Activity holds when a transfer last moved bytes. Any goroutine may use it.
type Activity struct{ lastTime atomic.Int64 }

// Record notes that bytes have moved.
func (a *Activity) Record() { a.lastTime.Store(int64(time.Since(clockOrigin))) }

// GetRemainingTime returns the time until idleTimeout has passed since the last Record. It is 0 without one, or if a is nil.
func (a *Activity) GetRemainingTime(idleTimeout time.Duration) time.Duration {
	if a == nil || a.lastTime.Load() == 0 {
		return 0
	}
	return max(0, time.Duration(a.lastTime.Load())+idleTimeout-time.Since(clockOrigin))
}

type activityKey struct{}

// WithActivity returns a context for the reader of a source whose incomplete messages are recorded in activity.
func WithActivity(ctx context.Context, activity *Activity) context.Context {
	return context.WithValue(ctx, activityKey{}, activity)
}

// GetActivity returns the Activity of ctx, or nil.
func GetActivity(ctx context.Context) *Activity {
	activity, _ := ctx.Value(activityKey{}).(*Activity)
	return activity
}
