package transfer

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/sidestore"
)

// joinTimeout is how long a fetch waits for an upload of the same payload that writes nothing.
const joinTimeout = 5 * time.Second

var errSuperseded = errors.New("a later attempt of the same upload took over")

type payloadKey struct {
	groupID  uint64
	uploadID string
}

// claim is the exclusive right to stage one payload on this node.
type claim struct {
	table *claimTable
	key   payloadKey
	// isUpload is false for a fetch, which has its own timeouts and other sources to try.
	isUpload bool
	// ctx ends when the claim is released or superseded.
	ctx      context.Context
	cancel   context.CancelCauseFunc
	released chan struct{}
	// file is set once the owner writes.
	file atomic.Pointer[stagedFile]
}

// claimTable decides between the transfers of one payload. An upload supersedes
// whatever runs, because the client or leader behind that has moved on and its
// connection may take long to fail. A fetch joins whatever runs.
type claimTable struct {
	mu     sync.Mutex
	claims map[payloadKey]*claim
}

// tryClaim returns the claim on key, and whether it is new and belongs to the caller.
func (t *claimTable) tryClaim(ctx context.Context, key payloadKey, isUpload bool) (current *claim, isNew bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if current = t.claims[key]; current != nil {
		return current, false
	}
	if t.claims == nil {
		t.claims = map[payloadKey]*claim{}
	}
	current = &claim{table: t, key: key, isUpload: isUpload, released: make(chan struct{})}
	current.ctx, current.cancel = context.WithCancelCause(ctx)
	t.claims[key] = current
	return current, true
}

// takeClaim supersedes the owner of key, if any, and returns a claim that the caller must release.
func (t *claimTable) takeClaim(ctx context.Context, key payloadKey) (*claim, error) {
	for {
		current, isNew := t.tryClaim(ctx, key, true)
		if isNew {
			return current, nil
		}
		current.cancel(errSuperseded)
		select {
		case <-current.released:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// joinClaim waits for the current owner of key, if any, and passes an urgent
// priority on to it. It supersedes an upload that writes nothing for joinTimeout.
func (t *claimTable) joinClaim(ctx context.Context, key payloadKey, priority sidestore.Priority) error {
	t.mu.Lock()
	current := t.claims[key]
	t.mu.Unlock()
	if current == nil {
		return nil
	}
	for lastChunkCount := int64(-1); ; {
		var chunkCount int64
		if file := current.file.Load(); file != nil {
			chunkCount = file.chunkCount.Load()
			if priority == sidestore.PriorityUrgent {
				file.writer.SetPriority(priority)
			}
		}
		if current.isUpload && chunkCount == lastChunkCount {
			current.cancel(errSuperseded)
		}
		lastChunkCount = chunkCount
		select {
		case <-current.released:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(joinTimeout):
		}
	}
}

// release discards the claim's file unless it was finished.
func (c *claim) release() {
	if file := c.file.Load(); file != nil {
		file.writer.Abort()
	}
	c.cancel(nil)
	c.table.mu.Lock()
	delete(c.table.claims, c.key)
	c.table.mu.Unlock()
	close(c.released)
}
