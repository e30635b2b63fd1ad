package cli

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/rpc"
)

// watchdog cancels a context when a timeout passes without progress. Unlike a
// deadline, it does not limit the length of a transfer that keeps moving.
type watchdog struct {
	timeout    time.Duration
	cause      error
	cancel     context.CancelCauseFunc
	isDisabled atomic.Bool

	mutex        sync.Mutex
	timer        *time.Timer
	suspendCount int
	progressTime time.Time
}

func startWatchdog(ctx context.Context, timeout time.Duration) (context.Context, *watchdog) {
	ctx, cancel := context.WithCancelCause(ctx)
	cause := fmt.Errorf("no progress for %v (--timeout)", timeout)
	timer := time.AfterFunc(timeout, func() { cancel(cause) })
	w := &watchdog{timeout: timeout, cause: cause, cancel: cancel, timer: timer, progressTime: time.Now()}
	return rpc.WithProgressReporter(ctx, w.reportProgress), w
}

func (w *watchdog) stop() {
	w.suspend()
	w.cancel(nil)
}

// disable ends the timeout for good, that of uploadWatch included.
func (w *watchdog) disable() {
	w.suspend()
	w.isDisabled.Store(true)
}

// reportProgress restarts the timeout.
func (w *watchdog) reportProgress() { w.suspend()() }

// suspend stops the timeout while the command waits for something other than
// the cluster, such as its standard input. resume restarts it.
func (w *watchdog) suspend() (resume func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.suspendCount++
	w.timer.Stop()
	return w.resume
}

func (w *watchdog) resume() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.suspendCount--; w.suspendCount == 0 {
		w.timer.Reset(w.timeout)
		w.progressTime = time.Now()
	}
}

// getIdleTime returns how much of the timeout has passed.
func (w *watchdog) getIdleTime() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.suspendCount > 0 {
		return 0
	}
	return time.Since(w.progressTime)
}

// watchedWriter, watchedReader and watchedReaderAt suspend the watchdog during each call.
type (
	watchedWriter struct {
		io.Writer
		watchdog *watchdog
	}
	watchedReader struct {
		io.Reader
		watchdog *watchdog
	}
	watchedReaderAt struct {
		io.ReaderAt
		watchdog *watchdog
	}
)

func (w watchedWriter) Write(data []byte) (int, error) {
	defer w.watchdog.suspend()()
	return w.Writer.Write(data)
}

func (r watchedReader) Read(data []byte) (int, error) {
	defer r.watchdog.suspend()()
	return r.Reader.Read(data)
}

func (r watchedReaderAt) ReadAt(data []byte, offset int64) (int, error) {
	defer r.watchdog.suspend()()
	return r.ReaderAt.ReadAt(data, offset)
}
