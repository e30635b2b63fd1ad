// Package wakeup puts goroutines to sleep and wakes them.
package wakeup

import (
	"context"
	"time"
)

// Notify wakes the receiver of a channel of capacity 1, without blocking.
// Notifications that it has not received merge.
func Notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// Sleep waits for duration. It returns false if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	return SleepUnlessNotified(ctx, duration, nil)
}

// SleepUnlessNotified is Sleep that a notification on signal ends early.
func SleepUnlessNotified(ctx context.Context, duration time.Duration, signal <-chan struct{}) bool {
	if duration > 0 {
		select {
		case <-ctx.Done():
		case <-signal:
		case <-time.After(duration):
		}
	}
	return ctx.Err() == nil
}

// GetDelay returns the time until the next multiple of period, which is in (0, period].
// It aligns a node's periodic tasks, because waking a thread costs more than most of
// them do. The phase depends on storeID, so nodes do not act in lockstep.
func GetDelay(storeID uint64, period time.Duration) time.Duration {
	return GetTickDelay(period, time.Duration(storeID>>1)%period)
}

// GetTickDelay returns the time until the next tick, which is in (0, period]. A tick comes lead before
// each multiple of period on the wall clock, so processes with the same arguments act together.
func GetTickDelay(period, lead time.Duration) time.Duration {
	return period - (time.Duration(time.Now().UnixNano())+lead)%period
}
