package client

// An attempt costs a gRPC stream, timers, a deep stack and, once it is slow, a goroutine that polls.
// Reads beyond a node's slots therefore wait before all that, at the cost of a parked goroutine.

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/rpc"
)

const (
	readSlotCount = 1024
	// readSlotTimeout frees the slot of an attempt that downloads, or waits for an offset or a quorum.
	readSlotTimeout = 500 * time.Millisecond
)

// readLimit bounds the read attempts in flight to one node.
type readLimit struct {
	slots       chan struct{}
	waiterCount atomic.Int64
	shedder     rpc.Shedder
}

// readRouter marks the router of a call whose attempts take a slot of their node's readLimit.
type readRouter struct{ router }

// startAttempt returns the node for the next attempt of a call, and the function that takes the attempt's result.
// After an error, which ends the call, the attempt must not start.
func (c *Client) startAttempt(ctx context.Context, router router) (*node, func(error), error) {
	target := router.chooseNode()
	if _, isRead := router.(readRouter); !isRead {
		return target, func(error) {}, nil
	}
	for {
		limit := &target.reads
		select {
		case limit.slots <- struct{}{}:
			return target, limit.holdSlot(ctx), nil
		default:
		}
		if err := target.waitForReadSlot(ctx); err != nil {
			return nil, nil, err
		}
		if current := router.chooseNode(); current != target {
			<-limit.slots
			target = current
		} else if limit.isTooLate(ctx, 0) {
			<-limit.slots
			return nil, nil, rpc.NewShedError(target.address)
		} else {
			return target, limit.holdSlot(ctx), nil
		}
	}
}

// waitForReadSlot refuses at once a call that would be late, because the garbage collector scans every waiting goroutine.
func (n *node) waitForReadSlot(ctx context.Context) error {
	waiterCount := int(n.reads.waiterCount.Add(1))
	defer n.reads.waiterCount.Add(-1)
	if n.reads.isTooLate(ctx, waiterCount) {
		return rpc.NewShedError(n.address)
	}
	select {
	case n.reads.slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		err := n.client.checkContext(ctx, api.Refusedf(api.Code_CODE_OVERLOADED, "%d reads are in flight to node %s", readSlotCount, n.address))
		n.reads.recordResult(ctx, err)
		return err
	}
}

// isTooLate allows for readSlotTimeout, which moves the queue of a silent node too.
func (l *readLimit) isTooLate(ctx context.Context, waiterCount int) bool {
	limit := l.shedder.GetLimit(time.Now())
	limit.TimePerRequest = min(limit.TimePerRequest, rpc.MaxShedMargin*readSlotTimeout/readSlotCount)
	deadline, _ := ctx.Deadline()
	return limit.IsTooLate(deadline, readSlotCount+waiterCount)
}

func (l *readLimit) holdSlot(ctx context.Context) (release func(error)) {
	timer := time.AfterFunc(readSlotTimeout, func() { <-l.slots })
	return func(err error) {
		if l.recordResult(ctx, err); timer.Stop() {
			<-l.slots
		}
	}
}

func (l *readLimit) recordResult(ctx context.Context, err error) {
	if hasBacklog := l.waiterCount.Load() > 0; api.GetCode(err) != api.Code_CODE_TIMEOUT {
		l.shedder.RecordAnswers(time.Now(), hasBacklog, 1, 0)
	} else if !errors.Is(ctx.Err(), context.Canceled) {
		l.shedder.RecordAnswers(time.Now(), hasBacklog, 0, 1)
	}
}
