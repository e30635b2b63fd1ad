package disk

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// readPermitTimeout is how long a read may keep other I/O out of the queue.
	readPermitTimeout = 2 * time.Second
	// maxOverdueReadCount bounds the reads that run without a permit, because each holds a thread and a buffer (I8).
	maxOverdueReadCount     = 32
	overdueReadPollInterval = 50 * time.Millisecond
)

// ReadMonitor detects a read that does not return. It takes no lock and reads no clock,
// so a pause of the process is no stall. A nil ReadMonitor ignores Begin and End.
type ReadMonitor struct {
	// New reads count in runningCounts[epoch]. Poll switches epoch once the other count is 0.
	epoch            atomic.Uint32
	runningCounts    [2]atomic.Int64
	stalledPollCount atomic.Int64
}

// Begin registers a read, and returns the argument of End.
func (m *ReadMonitor) Begin() (epoch uint32) {
	if m != nil {
		epoch = m.epoch.Load()
		m.runningCounts[epoch].Add(1)
	}
	return epoch
}

// End unregisters a read.
func (m *ReadMonitor) End(epoch uint32) {
	if m != nil {
		m.runningCounts[epoch].Add(-1)
	}
}

// Poll must be called periodically, by one goroutine.
func (m *ReadMonitor) Poll() {
	if formerEpoch := 1 - m.epoch.Load(); m.runningCounts[formerEpoch].Load() > 0 {
		m.stalledPollCount.Add(1)
	} else {
		m.epoch.Store(formerEpoch)
		m.stalledPollCount.Store(0)
	}
}

// GetStalledPollCount returns the number of intervals of Poll that the oldest running read has lasted, or less.
func (m *ReadMonitor) GetStalledPollCount() int64 { return m.stalledPollCount.Load() }

// GetReadMonitor returns the monitor for the reads of side files, segments and tables.
func (v *Volume) GetReadMonitor() *ReadMonitor { return &v.readMonitor }

// IsQueueBlocked reports whether reads keep their permits beyond readPermitTimeout.
func (v *Volume) IsQueueBlocked() bool { return v.blockingReadCount.Load() > 0 }

// RunRead runs read under a permit, which it releases after readPermitTimeout, so that one hung file stops no other I/O.
// fileOverdueCount counts such reads of the same file. While it is positive, read waits without a permit.
func (v *Volume) RunRead(ctx context.Context, request scheduler.Request, fileOverdueCount *atomic.Int32, read func() error) error {
	permit, err := v.queue.Acquire(ctx, request)
	for err == nil && fileOverdueCount.Load() > 0 {
		permit.Release()
		for fileOverdueCount.Load() > 0 && ctx.Err() == nil {
			wakeup.Sleep(ctx, overdueReadPollInterval)
		}
		permit, err = v.queue.Acquire(ctx, request)
	}
	if err != nil {
		return err
	}
	defer permit.Release()
	done := make(chan struct{})
	defer close(done)
	defer time.AfterFunc(readPermitTimeout, func() {
		fileOverdueCount.Add(1)
		defer fileOverdueCount.Add(-1)
		defer v.overdueReadCount.Add(-1)
		if v.overdueReadCount.Add(1) <= maxOverdueReadCount {
			permit.Release()
		} else {
			v.blockingReadCount.Add(1)
			defer v.blockingReadCount.Add(-1)
		}
		<-done
	}).Stop()
	return read()
}
