package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/internal/rpc"
)

const (
	// maxActiveGroups bounds the groups that move data, and so the memory.
	maxActiveGroups = 32
	// maxStartedGroups also counts the groups that wait for a leader, and so bounds their retries.
	maxStartedGroups = 4096
	// stallThreshold is how long a group keeps its slot while it waits for its first answer.
	stallThreshold = 250 * time.Millisecond
	// maxReportedCauses bounds the causes in a GroupErrors message. It names every group.
	maxReportedCauses = 10
)

// task is the work on one group. Each has its own idle timeout, so that
// unavailable groups neither end the run nor keep other groups waiting.
type task struct {
	slots       chan struct{}
	idleTimeout time.Duration
	idleTimer   *time.Timer
}

// reportProgress restarts the idle timeout. Any goroutine may call it.
func (t *task) reportProgress() { t.idleTimer.Reset(t.idleTimeout) }

// waitForGroup runs call, which waits until the group answers, and releases the
// task's slot meanwhile if that takes long.
func (t *task) waitForGroup(call func() error) error {
	stallTimer := time.AfterFunc(stallThreshold, func() { <-t.slots })
	err := call()
	if !stallTimer.Stop() {
		t.idleTimer.Stop()
		t.slots <- struct{}{}
	}
	t.reportProgress()
	return err
}

// runTasks calls run for each name. One group's failure does not stop the others.
func runTasks(ctx context.Context, names []string, idleTimeout time.Duration, run func(ctx context.Context, t *task, name string) error) GroupErrors {
	var (
		tasks errgroup.Group
		mutex sync.Mutex
	)
	tasks.SetLimit(maxStartedGroups)
	slots, failures := make(chan struct{}, maxActiveGroups), GroupErrors{}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		slots <- struct{}{}
		tasks.Go(func() error {
			if err := runTask(ctx, slots, idleTimeout, func(ctx context.Context, t *task) error { return run(ctx, t, name) }); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				failures[name] = err
			}
			return nil
		})
	}
	_ = tasks.Wait() // The functions return nil.
	return failures
}

// runTask runs one task that already has a slot.
func runTask(ctx context.Context, slots chan struct{}, idleTimeout time.Duration, run func(context.Context, *task) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	t := &task{slots: slots, idleTimeout: idleTimeout}
	t.idleTimer = time.AfterFunc(idleTimeout, func() { cancel(newIdleError(idleTimeout)) })
	defer t.idleTimer.Stop()
	defer func() { <-slots }()
	if err := context.Cause(ctx); err != nil {
		return err
	}
	return run(rpc.WithProgressReporter(ctx, t.reportProgress), t)
}

// ErrNoProgress is wrapped by the error of a group or request that timed out.
var ErrNoProgress = errors.New("no progress")

func newIdleError(idleTimeout time.Duration) error {
	return fmt.Errorf("%w for %v (--timeout)", ErrNoProgress, idleTimeout)
}

// callWithTimeout runs a request that belongs to no group.
func callWithTimeout[T any](ctx context.Context, timeout time.Duration, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, newIdleError(timeout))
	defer cancel()
	return call(ctx)
}

// GroupErrors holds the error of each group that failed.
type GroupErrors map[string]error

func (e GroupErrors) Error() string {
	names := slices.Sorted(maps.Keys(e))
	lines := []string{fmt.Sprintf("%d failed: %s", len(names), strings.Join(names, " "))}
	for _, name := range names[:min(len(names), maxReportedCauses)] {
		lines = append(lines, fmt.Sprintf("group %s: %v", name, e[name]))
	}
	return strings.Join(lines, "\n")
}

// Unwrap returns the groups' errors.
func (e GroupErrors) Unwrap() []error { return slices.Collect(maps.Values(e)) }

// asError returns nil if no group failed.
func (e GroupErrors) asError() error {
	if len(e) == 0 {
		return nil
	}
	return e
}

// formatCause returns text that a protobuf string can hold; a path may be any bytes.
func formatCause(err error) string { return strings.ToValidUTF8(err.Error(), "?") }
