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
	"golang.org/x/sync/semaphore"

	"github.com/milvale/sidelog/internal/rpc"
)

const (
	// slotCount bounds the memory of the active groups. A small group mostly waits for round trips and commits, so many must be active.
	slotCount = 1024
	// A group has largeGroupSlots unless isSmallCopy holds. Before a backup knows that, it gets a page of up to 1 MiB of keys.
	largeGroupSlots, smallSaveSlots, smallRestoreSlots = 32, 4, 1
	// maxStartedGroups also counts the groups that wait for a leader, and so bounds their retries.
	maxStartedGroups = 4096
	// stallThreshold is how long a group keeps its slots while it waits for its first answer.
	stallThreshold = 250 * time.Millisecond
	// maxReportedCauses bounds the causes in a GroupErrors message. It names every group.
	maxReportedCauses = 10
)

// task is the work on one group. Each has its own idle timeout, so that
// unavailable groups neither end the run nor keep other groups waiting.
type task struct {
	slots       *semaphore.Weighted
	heldCount   int64
	idleTimeout time.Duration
	idleTimer   *time.Timer
}

// reportProgress restarts the idle timeout. Any goroutine may call it.
func (t *task) reportProgress() { t.idleTimer.Reset(t.idleTimeout) }

// waitForGroup runs call, which waits until the group answers, and releases the
// task's slots meanwhile if that takes long.
func (t *task) waitForGroup(call func() error) error {
	heldCount := t.heldCount
	stallTimer := time.AfterFunc(stallThreshold, func() { t.slots.Release(heldCount) })
	err := call()
	if !stallTimer.Stop() {
		t.acquireSlots(heldCount)
	}
	t.reportProgress()
	return err
}

// markLarge must precede the work on a copy that is not small.
func (t *task) markLarge() {
	if t.heldCount < largeGroupSlots {
		t.slots.Release(t.heldCount)
		t.acquireSlots(largeGroupSlots)
	}
}

// acquireSlots suspends the idle timeout while it waits. The task must hold no slots.
func (t *task) acquireSlots(count int64) {
	t.idleTimer.Stop()
	_ = t.slots.Acquire(context.Background(), count) // The other tasks end with the run's context.
	t.heldCount = count
	t.reportProgress()
}

// runTasks calls run for each name, with initialSlots. One group's failure does not stop the others.
func runTasks(ctx context.Context, names []string, initialSlots int64, idleTimeout time.Duration, run func(ctx context.Context, t *task, name string) error) GroupErrors {
	var (
		tasks errgroup.Group
		mutex sync.Mutex
	)
	tasks.SetLimit(maxStartedGroups)
	slots, failures := semaphore.NewWeighted(slotCount), GroupErrors{}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		_ = slots.Acquire(context.Background(), initialSlots) // Each name needs a result, also after the end of ctx.
		tasks.Go(func() error {
			t := &task{slots: slots, heldCount: initialSlots, idleTimeout: idleTimeout}
			if err := t.run(ctx, func(ctx context.Context) error { return run(ctx, t, name) }); err != nil {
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

// run releases the task's slots when work returns.
func (t *task) run(ctx context.Context, work func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	t.idleTimer = time.AfterFunc(t.idleTimeout, func() { cancel(newIdleError(t.idleTimeout)) })
	defer t.idleTimer.Stop()
	defer func() { t.slots.Release(t.heldCount) }()
	if err := context.Cause(ctx); err != nil {
		return err
	}
	return work(rpc.WithProgressReporter(ctx, t.reportProgress))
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
