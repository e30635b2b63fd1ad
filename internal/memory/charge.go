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
	// chargeTimeout limits the wait of a caller without a deadline.
	chargeTimeout = 2 * time.Minute
)

// ChoosePriority returns the priority of a message of sizeBytes.
func ChoosePriority(sizeBytes int64) Priority {
	if sizeBytes <= MaxSmallBytes {
		return PrioritySmall
	}
	return PriorityBulk
}

// ShortageError means that the pool PoolName did not grant SizeBytes.
type ShortageError struct {
	PoolName  string
	SizeBytes int64
}

func (e ShortageError) Error() string {
	return fmt.Sprintf("no free memory for %d more bytes of %s", e.SizeBytes, e.PoolName)
}

// Charge holds the memory of a response that grows while it is built. It is for
// one goroutine. A nil Charge has no limit.
type Charge struct {
	// OnWait, if set, is called when Reserve starts, and its result when Reserve ends.
	OnWait func() (onEnd func())

	pool                 *Pool
	heldBytes, usedBytes int64
}

// NewCharge returns an empty charge on p.
func (p *Pool) NewCharge() Charge { return Charge{pool: p} }

// Use accounts for sizeBytes before they are allocated. It never waits, and fails with a ShortageError.
func (c *Charge) Use(sizeBytes int64) error {
	if c == nil {
		return nil
	}
	if missingBytes := c.usedBytes + sizeBytes - c.heldBytes; missingBytes > 0 {
		// Growing in steps keeps the ledger's mutex off the path of each item.
		missingBytes = max(missingBytes, c.heldBytes/8)
		if !c.pool.TryAcquire(missingBytes, ChoosePriority(c.heldBytes+missingBytes)) {
			return ShortageError{c.pool.Name, c.usedBytes + sizeBytes}
		}
		c.heldBytes += missingBytes
	}
	c.usedBytes += sizeBytes
	return nil
}

// Reserve releases everything, and then waits until c holds sizeBytes. It fails with a ShortageError.
func (c *Charge) Reserve(ctx context.Context, sizeBytes int64) error {
	if c == nil {
		return nil
	}
	c.Release()
	if c.OnWait != nil {
		defer c.OnWait()()
	}
	ctx, cancel := context.WithTimeout(ctx, chargeTimeout)
	defer cancel()
	err := c.pool.Acquire(ctx, sizeBytes, ChoosePriority(sizeBytes))
	if err == nil {
		c.heldBytes = sizeBytes
	}
	return err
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
		sizeBytes := max(shortage.SizeBytes, minGrantBytes)
		if ChoosePriority(shortage.SizeBytes) == PrioritySmall {
			sizeBytes = MaxSmallBytes
		}
		if err := c.Reserve(ctx, sizeBytes); err != nil {
			return err
		}
	}
}

// Take moves up to sizeBytes out of c and returns how many. The caller releases them to the pool.
func (c *Charge) Take(sizeBytes int64) int64 {
	if c == nil {
		return 0
	}
	sizeBytes = min(sizeBytes, c.heldBytes)
	c.heldBytes -= sizeBytes
	c.usedBytes = min(c.usedBytes, c.heldBytes)
	return sizeBytes
}

// Release empties c.
func (c *Charge) Release() { c.pool.Release(c.Take(c.heldBytes)) }
