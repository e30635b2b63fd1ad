package node

import (
	"context"
	"io"
	"sync/atomic"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/wakeup"
)

// watchedSource records whether an upload makes progress.
type watchedSource struct {
	source  io.Reader
	hasRead atomic.Bool
}

func (s *watchedSource) Read(buffer []byte) (int, error) {
	defer s.hasRead.Store(true)
	return s.source.Read(buffer)
}

// watchDisk returns a context that ends once the disk hangs and no read of the returned source has finished for
// stallThreshold. An upload that is slow, or queued behind others, thus has no time limit. The caller must end ctx.
func (a *appender) watchDisk(ctx context.Context, source io.Reader) (context.Context, io.Reader) {
	ctx, cancel := context.WithCancelCause(ctx)
	watched := &watchedSource{source: source}
	go func() {
		var err error
		for err == nil && wakeup.Sleep(ctx, stallThreshold) {
			if !watched.hasRead.Swap(false) {
				err = a.checkDiskProgress()
			}
		}
		cancel(err)
	}()
	return ctx, watched
}

func (a *appender) checkDiskProgress() error {
	if a.files.GetStallDuration() > sideWriteTimeout {
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "a write of a side file on node %s has been stalled for over %s", a.address, sideWriteTimeout)
	}
	if a.files.GetSideVolume().IsQueueBlocked() && isReadStalled(a.files) {
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "stalled reads block the disk queue of node %s", a.address)
	}
	return a.checkProgress()
}
