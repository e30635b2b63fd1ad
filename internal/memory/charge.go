package memory

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	// MaxSmallBytes is the largest message that has PrioritySmall.
	MaxSmallBytes = 64 << 10
	// minGrantBytes is what a builder gets after a wait, so that it produces more than its first item.
	minGrantBytes = 256 << 10
	// maxResponseWait refuses the callers deep in a queue. If they do not read either, each would stall in turn, ahead of every later caller.
	maxResponseWait = 4 * time.Second
)

// ChoosePriority returns the priority of a message of sizeBytes.
func ChoosePriority(sizeBytes int64) Priority {
	if sizeBytes <= MaxSmallBytes {
		return PrioritySmall
	}
	return PriorityBulk
}

// AcquireResponse is Acquire for a response of sizeBytes, with a limit on the wait.
func (p *Pool) AcquireResponse(ctx context.Context, sizeBytes int64) error {
	if p.TryAcquire(sizeBytes, ChoosePriority(sizeBytes)) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxResponseWait)
	defer cancel()
	return p.Acquire(ctx, sizeBytes, ChoosePriority(sizeBytes))
}

// Charge holds the memory of a response that grows while it is built. It is for
// one goroutine. A nil Charge has no limit.
type Charge struct {
	pool                 *Pool
	heldBytes, usedBytes int64
}

// ShortageError means that a Charge could not grow to SizeBytes.
type ShortageError struct{ SizeBytes int64 }

func (e ShortageError) Error() string { return fmt.Sprintf("no memory for %d bytes", e.SizeBytes) }

// NewCharge returns an empty charge on p.
func (p *Pool) NewCharge() Charge { return Charge{pool: p} }

// Use accounts for sizeBytes before they are allocated. It never waits, and fails with a ShortageError.
func (c *Charge) Use(sizeBytes int64) error {
	if c == nil {
		return nil
	}
	if missingBytes := c.usedBytes + sizeBytes - c.heldBytes; missingBytes > 0 {
		// Growing in steps keeps the shared counter off the path of each item.
		missingBytes = max(missingBytes, c.heldBytes/8)
		if !c.pool.TryAcquire(missingBytes, ChoosePriority(c.heldBytes+missingBytes)) {
			return ShortageError{c.usedBytes + sizeBytes}
		}
		c.heldBytes += missingBytes
	}
	c.usedBytes += sizeBytes
	return nil
}

// Build runs build, which uses the empty charge c. After a ShortageError it
// releases everything, waits for the missing memory, and runs build again.
func (c *Charge) Build(ctx context.Context, build func() error) error {
	for {
		err := build()
		shortage, isShortage := errors.AsType[ShortageError](err)
		if !isShortage {
			return err
		}
		c.Release()
		sizeBytes := max(shortage.SizeBytes, minGrantBytes)
		if ChoosePriority(shortage.SizeBytes) == PrioritySmall {
			sizeBytes = MaxSmallBytes
		}
		if err := c.pool.AcquireResponse(ctx, sizeBytes); err != nil {
			return fmt.Errorf("%w: %w", shortage, err)
		}
		c.heldBytes = sizeBytes
	}
}

// ReportShortage makes the pool's owner end its stalled holders.
func (c *Charge) ReportShortage() {
	if c != nil {
		c.pool.reportShortage()
	}
}

// Take moves up to sizeBytes out of c and returns how many. The caller releases them to the pool.
func (c *Charge) Take(sizeBytes int64) int64 {
	sizeBytes = min(sizeBytes, c.heldBytes)
	c.heldBytes -= sizeBytes
	c.usedBytes = min(c.usedBytes, c.heldBytes)
	return sizeBytes
}

// Release empties c.
func (c *Charge) Release() {
	if sizeBytes := c.Take(c.heldBytes); sizeBytes > 0 {
		c.pool.Release(sizeBytes)
	}
}
