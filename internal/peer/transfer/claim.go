package transfer

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

var errSuperseded = errors.New("the transfer was superseded by a later one with the same upload ID")

type payloadKey struct {
	groupID  uint64
	uploadID string
}

// claim is the exclusive right to stage one payload on this node, and the owner of its unfinished file.
type claim struct {
	table *claimTable
	key   payloadKey
	// isUpload is false for a fetch, which has its own timeouts and other sources to try.
	isUpload bool
	// jobWeight is as in StageRequest. It is set before createFile.
	jobWeight uint32
	// ctx ends when the claim is released or superseded.
	ctx      context.Context
	cancel   context.CancelCauseFunc
	released chan struct{}
	// successor, guarded by table.mu, is the upload that waits for this claim. It becomes the
	// owner at the release, or a superseded fetch could claim the key again before it.
	successor *claim

	// writer is set by createFile. joinClaim reads it and the next three fields from another goroutine.
	writer atomic.Pointer[sidestore.Writer]
	// pendingWrites holds an element for each chunk that is queued for the disk.
	pendingWrites chan struct{}
	chunkCount    atomic.Int64
	// isReceiving is set from a CHUNK message until its data is queued for the disk.
	isReceiving atomic.Bool
	reservation chunkReservation
}

// claimTable allows one running transfer per payloadKey. A new upload cancels the running transfer,
// whose sender has abandoned it and whose connection may take long to fail. A new fetch waits for it.
type claimTable struct {
	mu     sync.Mutex
	claims map[payloadKey]*claim
}

func (t *claimTable) newClaim(ctx context.Context, key payloadKey, isUpload bool) *claim {
	c := &claim{table: t, key: key, isUpload: isUpload, released: make(chan struct{}), pendingWrites: make(chan struct{}, windowChunks)}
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
		chunkCount, isBusy := current.chunkCount.Load(), len(current.pendingWrites) > 0 || current.isReceiving.Load()
		if writer := current.writer.Load(); writer != nil && class == scheduler.ClassQuorum {
			writer.SetClass(class)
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
	if writer := c.writer.Load(); writer != nil {
		writer.Abort()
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
