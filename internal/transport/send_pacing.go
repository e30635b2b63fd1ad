package transport

import (
	"context"

	"github.com/milvale/sidelog/internal/tcpwindow"
	"github.com/milvale/sidelog/internal/wakeup"
)

// WaitToSend waits until sizeBytes of bulk data may go to store in frames. They share the rate
// limits of the bulk connections, so they build no queue ahead of the frames of small writes.
func (t *Transport) WaitToSend(ctx context.Context, store uint64, sizeBytes int) (err error) {
	p := t.getOrCreatePeer(store)
	if s := p.session.Load(); s == nil || tcpwindow.IsWithinHost(s.conn) {
		return nil
	}
	for ; sizeBytes > 0 && err == nil; sizeBytes -= pacedWriteBytes {
		err = t.pacer.waitForPath(ctx, p.path.controller, min(sizeBytes, pacedWriteBytes))
	}
	return err
}

// waitForPath passes at most pacedWriteBytes through a peer's rate limit, then through the node's.
func (p *pacer) waitForPath(ctx context.Context, path *rateController, sizeBytes int) error {
	if err := path.waitForBytes(ctx, sizeBytes); err != nil {
		return err
	}
	if !p.isActive.Load() {
		wakeup.Notify(p.wake)
	}
	return p.controller.waitForBytes(ctx, sizeBytes)
}
