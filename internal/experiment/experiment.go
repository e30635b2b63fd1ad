// Package experiment selects alternative designs through the environment, so
// that one binary can compare them. journal/import-alternatives.md has the results.
package experiment

import (
	"os"
	"strconv"
	"time"
)

var (
	// SmallPages keeps all chunks on the Go heap.
	SmallPages = getValue("SMALL_PAGES", 0) != 0
	// NoSpares unlinks every released file.
	NoSpares = getValue("NO_SPARES", 0) != 0
	// WholeUnlinks frees a file in one operation.
	WholeUnlinks = getValue("WHOLE_UNLINKS", 0) != 0
	// Buffered writes each chunk through the page cache and waits for its write-back.
	Buffered = getValue("BUFFERED", 0) != 0
	// FixedLimitBytes, if positive, replaces the adaptive bound on bytes in flight.
	FixedLimitBytes = getValue("LIMIT_KIB", 0) << 10
	// QueueDelay is what bulk I/O may add to a WAL sync.
	QueueDelay = time.Duration(getValue("DELAY_US", 3000)) * time.Microsecond
	// Proportional changes the bound in proportion to the latency error.
	Proportional = getValue("PROPORTIONAL", 0) != 0
	// SyncInSlot counts the sync of a directly written file against the bound.
	SyncInSlot = getValue("SYNC_IN_SLOT", 0) != 0
	// SyncCount replaces maxDirectSyncCount.
	SyncCount = getValue("SYNC_COUNT", 4)
	// UploadCount is the number of large uploads that a leader admits at once.
	UploadCount = getValue("UPLOADS", 5)
	// SharedSyncs replaces the sync of each side file with a shared syncfs call.
	SharedSyncs = getValue("SHARED_SYNCS", 0) != 0
	// Chain makes each replica forward an upload to the next one. It handles no failure.
	Chain = getValue("CHAIN", 0) != 0
	// Unscheduled admits all uploads at once, and writes each through the page
	// cache with one fsync at its end, outside the scheduler.
	Unscheduled = getValue("UNSCHEDULED", 0) != 0
	// Plain sends large records inside Raft entries, and lifts the limits on their bytes. It needs a high ThresholdBytes.
	Plain = getValue("PLAIN", 0) != 0
	// ThresholdBytes is the declared size from which an upload is sideloaded.
	ThresholdBytes = uint64(getValue("THRESHOLD_KIB", 256)) << 10
)

func getValue(name string, defaultValue int64) int64 {
	if value, err := strconv.ParseInt(os.Getenv("X_"+name), 10, 64); err == nil {
		return value
	}
	return defaultValue
}
