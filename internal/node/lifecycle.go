package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/wakeup"
)

// lifecycle is what every part of a node shares: its identity, and the context and goroutines that end with it.
type lifecycle struct {
	address string
	logger  *slog.Logger
	// storeID is set once the main store is open.
	storeID uint64
	// checkFiles is identity.Directory.CheckFiles, or nil until the directory is open.
	checkFiles func() error

	// ctx ends when the node fails or closes.
	ctx        context.Context
	stop       context.CancelCauseFunc
	background sync.WaitGroup
}

func newLifecycle(address string, logger *slog.Logger) *lifecycle {
	l := &lifecycle{address: address, logger: logger}
	l.ctx, l.stop = context.WithCancelCause(context.Background())
	return l
}

// StoreID returns the ID of this store.
func (l *lifecycle) StoreID() uint64 { return l.storeID }

// fail stops the node. Only the first cause counts.
func (l *lifecycle) fail(cause error) {
	// A replaced directory explains any other cause, and no new store may start in it.
	if l.checkFiles != nil {
		cause = cmp.Or(l.checkFiles(), cause)
	}
	if errors.Is(cause, logstore.ErrDamaged) {
		cause = fmt.Errorf("%w: %w", ErrStoreLost, cause)
	}
	l.stop(cause)
}

// Done is closed when the node has failed or has been closed.
func (l *lifecycle) Done() <-chan struct{} { return l.ctx.Done() }

// Err returns the error that stopped the node, or nil.
func (l *lifecycle) Err() error {
	if err := context.Cause(l.ctx); !errors.Is(err, errClosed) {
		return err
	}
	return nil
}

// bindContext returns a context that also ends when the node stops.
func (l *lifecycle) bindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	unbind := context.AfterFunc(l.ctx, cancel)
	return ctx, func() {
		unbind()
		cancel()
	}
}

func (l *lifecycle) newStoppedError(newError func(api.Code, string, ...any) *api.Error) *api.Error {
	return newError(api.Code_CODE_UNAVAILABLE, "node %s has stopped: %v", l.address, context.Cause(l.ctx))
}

// runPeriodically calls step at most once in each interval, until the node stops.
func (l *lifecycle) runPeriodically(taskName string, interval time.Duration, step func() error) {
	l.background.Go(func() {
		for wakeup.Sleep(l.ctx, wakeup.GetDelay(l.storeID, interval)) {
			if err := step(); err != nil && l.ctx.Err() == nil {
				l.logger.Warn(taskName+" failed", "error", err)
			}
		}
	})
}
