package client

// An attempt costs a gRPC stream, timers, a deep stack and, once it is slow, a goroutine that polls.
// Reads beyond a node's slots therefore wait before all that, at the cost of a parked goroutine.

import (
	"context"
	"time"

	"github.com/milvale/sidelog/api"
)

const (
	readSlotCount = 1024
	// readSlotTimeout frees the slot of an attempt that downloads, or waits for an offset or a quorum.
	readSlotTimeout = 500 * time.Millisecond
)

// readLimit bounds the read attempts in flight to one node.
type readLimit struct {
	slots   chan struct{}
	shedder shedder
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
			return target, limit.holdSlot(), nil
		default:
		}
		select {
		case limit.slots <- struct{}{}:
		case <-ctx.Done():
			return nil, nil, c.checkContext(ctx, api.Refusedf(api.Code_CODE_OVERLOADED, "%d reads are in flight to node %s", readSlotCount, target.address))
		}
		if current := router.chooseNode(); current != target {
			<-limit.slots
			target = current
		} else if limit.shedder.getLimit(time.Now()).isTooLate(ctx, readSlotCount) {
			<-limit.slots
			return nil, nil, newShedError(target)
		} else {
			return target, limit.holdSlot(), nil
		}
	}
}

func (l *readLimit) holdSlot() (release func(error)) {
	timer := time.AfterFunc(readSlotTimeout, func() { <-l.slots })
	return func(err error) {
		if timer.Stop() {
			<-l.slots
		}
		if err == nil {
			l.shedder.recordAnswers(time.Now(), 1, 0)
		} else if api.GetCode(err) == api.Code_CODE_TIMEOUT {
			l.shedder.recordAnswers(time.Now(), 0, 1)
		}
	}
}
