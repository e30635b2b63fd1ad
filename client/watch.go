package client

import (
	"context"
	"errors"
	"io"
	"iter"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/api"
)

// WatchOptions selects the groups of WatchRoutes.
type WatchOptions struct {
	// Prefix selects the groups whose name starts with it.
	Prefix string
	// NodeAddress, if set, selects only the groups with a voter or a learner on the node that advertises it.
	NodeAddress string
	// Version, if set, is the Version of an earlier message with the same selection. The watch continues after it.
	Version string
}

// WatchRoutes yields the selected routes, and then their changes, about a second after they happen. It continues on
// another node after a failure. It ends with an error, when ctx ends at the latest. See api.RouteChanges for applying a message.
//
// A route says who probably leads. A writer that must be the only one calls Group.Fence.
func (c *Client) WatchRoutes(ctx context.Context, options WatchOptions) iter.Seq2[*api.RouteChanges, error] {
	return func(yield func(*api.RouteChanges, error) bool) {
		w := &routeWatch{anyNodeRouter: c.newAnyNodeRouter(), options: options, yield: yield}
		for !w.isStopped {
			if err := c.retry(ctx, w, w.attempt); err != nil {
				yield(nil, withOutcome(err, false))
				return
			}
		}
	}
}

// routeWatch is the state of one WatchRoutes call, and its router.
type routeWatch struct {
	*anyNodeRouter
	options WatchOptions
	yield   func(*api.RouteChanges, error) bool
	// isCurrent is that of the last yielded message.
	isCurrent, isStopped bool
	// heartbeatDeadline is when the node's next message is overdue. It is nil before the stream's first message.
	heartbeatDeadline atomic.Pointer[time.Time]
}

// pollStalledAttempt pings only a node that has missed a heartbeat.
func (w *routeWatch) pollStalledAttempt(target *node, stall *stall) bool {
	deadline := w.heartbeatDeadline.Load()
	return (deadline == nil || time.Now().After(*deadline)) && w.anyNodeRouter.pollStalledAttempt(target, stall)
}

// attempt returns nil once a stream that has delivered a message ends, so that the retry delays start anew.
func (w *routeWatch) attempt(ctx context.Context, target *node) error {
	w.heartbeatDeadline.Store(nil)
	connection, err := target.getConnection(readConnection)
	if err != nil {
		return err
	}
	stream, err := api.NewClusterClient(connection).WatchRoutes(ctx, &api.WatchRoutesRequest{Prefix: w.options.Prefix, NodeAddress: w.options.NodeAddress, Version: w.options.Version})
	for err == nil && !w.isStopped {
		var changes *api.RouteChanges
		if changes, err = stream.Recv(); err != nil {
			break
		}
		target.recordAnswer()
		w.heartbeatDeadline.Store(new(time.Now().Add(api.RouteHeartbeatInterval * 3 / 2)))
		w.options.Version = changes.Version
		if changes.IsReset || len(changes.Removed)+len(changes.Routes) > 0 || (changes.IsCurrent && !w.isCurrent) {
			w.isCurrent, w.isStopped = changes.IsCurrent, !w.yield(changes, nil)
		}
	}
	if w.heartbeatDeadline.Load() != nil {
		w.nodeIndex++
		return nil
	} else if errors.Is(err, io.EOF) {
		return newNoAnswerError(target)
	}
	return err
}
