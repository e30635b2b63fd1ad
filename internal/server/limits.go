package server

import (
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/rpc"
)

const (
	// maxMessageBytes limits one received gRPC message.
	maxMessageBytes = 2*api.MaxBatchBytes + 1<<20
	// maxStreams limits the Subscribe and ReadRecord calls of a node, and separately its AppendStream calls.
	maxStreams = 4096
	// maxPeerConnections is several for each node of the largest cluster.
	maxPeerConnections = 8192
	// maxStreamAppendBytes limits the appends of one stream whose responses are not yet sent.
	maxStreamAppendBytes = 16 << 20

	// transferIdleTimeout ends an upload or download whose client moves no bytes.
	transferIdleTimeout = time.Minute
	// activityStepBytes is the part of a response that restarts transferIdleTimeout.
	activityStepBytes = 64 << 10
	// commitIdleTimeout ends a staged upload that is not committed. It is long
	// because an ordered import commits a file only after all earlier ones.
	commitIdleTimeout = 10 * time.Minute
)

// limits holds the node-wide bounds on what clients can occupy.
type limits struct {
	connections, overflowConnections, peerConnections, uploads, streams, appendStreams, subscriptions *slotLimit
	// payloadConnections limits their part of connections, because a client can do without them.
	payloadConnections *slotLimit
	// appendBytes limits the appends that are accepted and not yet answered (I8). It applies backpressure; the other limits refuse.
	appendBytes *semaphore.Weighted
	// sideloadedBytes limits the part of appendBytes that sideloaded records hold during their transfers to maxSideloadedBytes.
	sideloadedBytes    *semaphore.Weighted
	maxSideloadedBytes int64
	budget             memory.Budget
}

func newLimits(config Config, budget memory.Budget, descriptors memory.DescriptorBudget, pools *clientMemory) *limits {
	newLimit := func(resource string, capacity int) *slotLimit {
		return &slotLimit{address: config.Advertise, resource: resource, capacity: int64(capacity)}
	}
	// The metrics show these capacities, so they include what the pools allow.
	connectionCount := min(config.MaxConnections, descriptors.ClientCount, int(pools.connections.MaxBytes/plaintextGRPCConnectionBytes))
	// The largest inline batch must fit beside the transfers, because small appends queue behind it.
	appendBytes := budget.GetShareBytes(memory.Appends)
	maxSideloadedBytes := min(appendBytes/2, appendBytes-maxAppendCostBytes)
	return &limits{
		budget:              budget,
		connections:         newLimit("connections", connectionCount),
		payloadConnections:  newLimit("payload connections", connectionCount/8),
		overflowConnections: newLimit("control connections", min(maxOverflowConnections, descriptors.PendingCount/8)),
		peerConnections:     newLimit("peer connections", min(maxPeerConnections, descriptors.PeerCount)),
		uploads:             newLimit("uploads", min(config.MaxUploads, descriptors.UploadCount)),
		streams:             newLimit("streams", maxStreams),
		appendStreams:       newLimit("append streams", maxStreams),
		subscriptions:       newLimit("subscriptions", min(config.MaxSubscriptions, int(pools.subscriptions.MaxBytes/subscriptionBytes))),
		appendBytes:         semaphore.NewWeighted(appendBytes),
		sideloadedBytes:     semaphore.NewWeighted(maxSideloadedBytes),
		maxSideloadedBytes:  maxSideloadedBytes,
	}
}

// slotLimit counts the users of a resource and refuses those beyond its capacity.
type slotLimit struct {
	address, resource string
	capacity          int64
	used              atomic.Int64
}

func (l *slotLimit) acquire() error {
	if l.used.Add(1) > l.capacity {
		l.release()
		return api.Refusedf(api.Code_CODE_OVERLOADED, "node %s is at its limit of %d %s", l.address, l.capacity, l.resource)
	}
	return nil
}

func (l *slotLimit) release() { l.used.Add(-1) }

// idleGuard puts a timeout on the blocking calls of a gRPC stream.
type idleGuard struct {
	expired  chan error
	activity *rpc.Activity
}

// runWithIdleGuard runs handle and returns its result, or returns as soon as a
// guarded call times out. gRPC has no deadline per message; only a return from
// the handler unblocks the call, so handle runs on its own goroutine.
func runWithIdleGuard(activity *rpc.Activity, handle func(idleGuard) error) error {
	results := make(chan error, 2)
	go func() { results <- handle(idleGuard{results, activity}) }()
	return <-results
}

// call runs operation. If it moves no bytes for timeout, the RPC fails, and so
// does call, whatever operation returned. The handler must then stop.
func (g idleGuard) call(timeout time.Duration, operation func() error) error {
	newError := func() error {
		return api.Refusedf(api.Code_CODE_TIMEOUT, "the client left the stream idle for %s", timeout)
	}
	var hasEnded atomic.Bool
	var timer *time.Timer
	timer = time.AfterFunc(math.MaxInt64, func() {
		if remainingTime := g.activity.GetRemainingTime(timeout); remainingTime > 0 && !hasEnded.Load() {
			timer.Reset(remainingTime)
		} else if !hasEnded.Swap(true) {
			g.expired <- newError()
		}
	})
	timer.Reset(timeout) // The function must not run before timer is assigned.
	defer timer.Stop()
	err := operation()
	if hasEnded.Swap(true) {
		return newError()
	}
	return err
}
