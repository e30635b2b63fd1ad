// Package wakeup aligns a node's periodic tasks, so that they share their
// wake-ups. Waking a thread costs more than most of those tasks do.
package wakeup

import "time"

// GetDelay returns the time until the next multiple of period, which is in
// (0, period]. The phase depends on storeID, so nodes do not act in lockstep.
func GetDelay(storeID uint64, period time.Duration) time.Duration {
	return period - time.Duration((uint64(time.Now().UnixNano())+storeID>>1)%uint64(period))
}
