package server

import (
	"context"
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"github.com/prometheus/procfs"

	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// gcPercent collects a small heap a quarter as often as Go's default does.
	gcPercent = 400
	// targetRSSBytes leaves room for overshoot in a 512 MiB node.
	targetRSSBytes = 448 << 20
	// minExternalBytes is assumed for the memory outside the Go runtime.
	minExternalBytes = 64 << 20
	limitStepBytes   = 16 << 20
	// runtimeOverheadBytes estimates stacks, runtime metadata and fragmentation.
	runtimeOverheadBytes = 64 << 20
	gcTuningInterval     = 500 * time.Millisecond
)

// tuneGarbageCollector lets the heap grow freely up to a soft memory limit. The
// limit follows the live heap once that is large, because a fixed limit below
// the live heap makes the collector run continuously. GOGC or GOMEMLIMIT in the
// environment disables the tuning.
func tuneGarbageCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(targetRSSBytes - minExternalBytes))
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	limitBytes := int64(0)
	for wakeup.Sleep(ctx, gcTuningInterval) {
		runtimemetrics.Read(samples)
		liveBytes, scannedBytes := int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())
		// A collection costs in proportion to the heap with pointers, so the headroom follows that.
		headroomBytes := max(liveBytes/2, 2*min(scannedBytes, liveBytes))
		// SetMemoryLimit stops the world, so it is called only for a change.
		if next := max(targetRSSBytes-getExternalBytes(), liveBytes+headroomBytes+runtimeOverheadBytes); next != limitBytes {
			limitBytes = next
			debug.SetMemoryLimit(limitBytes)
		}
	}
}

// getExternalBytes returns the resident memory that the runtime's limit does not
// cover: the binary, payload chunks, and Pebble's buffers in a cgo build.
func getExternalBytes() int64 {
	process, err := procfs.Self()
	if err != nil {
		return minExternalBytes
	}
	status, err := process.Stat()
	if err != nil {
		return minExternalBytes
	}
	samples := []runtimemetrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	runtimemetrics.Read(samples)
	externalBytes := int64(status.ResidentMemory()) - int64(samples[0].Value.Uint64()-samples[1].Value.Uint64())
	return max(minExternalBytes, (externalBytes+limitStepBytes-1)/limitStepBytes*limitStepBytes)
}
