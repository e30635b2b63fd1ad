package transfer

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/scheduler"
)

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
	// successor, guarded by table.mu, is the upload that waits for this claim. It becomes the
	// owner at the release, or a superseded fetch could claim the key again before it.
	successor *claim
}

// claimTable decides between the transfers of one payload. An upload supersedes
// whatever runs, because the client or leader behind that has moved on and its
// connection may take long to fail. A fetch joins whatever runs.
type claimTable struct {
	mu     sync.Mutex
	claims map[payloadKey]*claim
}

func (t *claimTable) newClaim(ctx context.Context, key payloadKey, isUpload bool) *claim {
	c := &claim{table: t, key: key, isUpload: isUpload, released: make(chan struct{})}
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	return c
}

// addClaim makes c the owner of its key, or returns the current owner, which an upload supersedes.
func (t *claimTable) addClaim(c *claim) (current *claim) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.claims == nil {
		t.claims = map[payloadKey]*claim{}
	}
	if current = t.claims[c.key]; current == nil {
		t.claims[c.key] = c
	} else if c.isUpload {
		if current.successor != nil {
			current.successor.cancel(errSuperseded)
		}
		current.successor = c
		current.cancel(errSuperseded)
	}
	return current
}

// tryClaim returns a fetch's claim that the caller must release, or nil if key has an owner.
func (t *claimTable) tryClaim(ctx context.Context, key payloadKey) *claim {
	c := t.newClaim(ctx, key, false)
	if t.addClaim(c) != nil {
		c.release()
		return nil
	}
	return c
}

// takeClaim supersedes the owner of key, if any, and returns a claim that the caller must release.
func (t *claimTable) takeClaim(ctx context.Context, key payloadKey) (*claim, error) {
	c := t.newClaim(ctx, key, true)
	if current := t.addClaim(c); current != nil {
		select {
		case <-current.released:
		case <-c.ctx.Done():
		}
	}
	if err := context.Cause(c.ctx); err != nil {
		c.release()
		return nil, err
	}
	return c, nil
}

// joinClaim waits for the current owner of key, if any, and passes ClassQuorum
// on to it. It supersedes an upload whose source sends nothing for sourceTimeout.
func (t *claimTable) joinClaim(ctx context.Context, key payloadKey, class scheduler.Class) error {
	t.mu.Lock()
	current := t.claims[key]
	t.mu.Unlock()
	if current == nil {
		return nil
	}
	for lastChunkCount := int64(-1); ; {
		chunkCount, isBusy := int64(0), false
		if file := current.file.Load(); file != nil {
			chunkCount, isBusy = file.chunkCount.Load(), len(file.pendingWrites) > 0 || file.isReceiving.Load()
			if class == scheduler.ClassQuorum {
				file.writer.SetClass(class)
			}
		}
		if current.isUpload && chunkCount == lastChunkCount && !isBusy {
			current.cancel(errSuperseded)
		}
		lastChunkCount = chunkCount
		select {
		case <-current.released:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(sourceTimeout):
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
	switch owner := c.table.claims[c.key]; {
	case owner == c && c.successor != nil:
		c.table.claims[c.key] = c.successor
	case owner == c:
		delete(c.table.claims, c.key)
	case owner != nil && owner.successor == c:
		owner.successor = nil
	}
	c.table.mu.Unlock()
	close(c.released)
}
