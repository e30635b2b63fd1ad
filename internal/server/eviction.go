package server

// A client can hold memory by not sending or not reading. That is harmless while
// the pools serve everybody else. Once a pool has a memory.Shortage, the calls
// that have stalled on it for longest are ended, until they cover the shortage (I8).

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// A message stalls after stallTimeout, plus the time to move it at minBytesPerSecond.
	stallTimeout      = 5 * time.Second
	minBytesPerSecond = 1 << 20
	// Each progressStepBytes of a response that is sent postpones its stall to stallTimeout from then.
	progressStepBytes = 256 << 10
	// requestHoldTimeout is how long a call may handle one request while its pool is blocked.
	requestHoldTimeout = 10 * time.Second
	evictionInterval   = 250 * time.Millisecond
)

func getStallDeadline(sizeBytes int64) time.Time {
	return time.Now().Add(stallTimeout + time.Duration(sizeBytes)*time.Second/minBytesPerSecond)
}

// stalledCall is a call that has held memory beyond its deadline.
type stalledCall struct {
	caller   *session
	deadline time.Time
	// abort is nil if a response stalls. Only the end of the connection drops that, because a stream's status queues behind it.
	abort func(*api.Error)
	// sizeBytes estimates what the end of the call returns to pool.
	pool      *memory.Pool
	sizeBytes int64
}

// evictStalledCalls runs until ctx ends. It sleeps while no call waits or is refused.
func (m *clientMemory) evictStalledCalls(ctx context.Context) {
	for {
		select {
		case <-m.ledger.GetShortageSignal():
		case <-ctx.Done():
			return
		}
		for hasWaiters := true; hasWaiters && wakeup.Sleep(ctx, evictionInterval); {
			var shortages map[*memory.Pool]memory.Shortage
			if shortages, hasWaiters = m.ledger.TakeShortages(); len(shortages) > 0 {
				m.coverShortages(shortages)
			}
		}
	}
}

func (m *clientMemory) coverShortages(shortages map[*memory.Pool]memory.Shortage) {
	// The response pools share a reserve, so a stalled call of one can block another.
	responsePools := []*memory.Pool{m.responses, m.forwarded.responses, m.relayed.responses}
	for _, short := range responsePools {
		for _, pool := range responsePools {
			if shortages[short].IsBlocked && shortages[pool].SizeBytes == 0 {
				shortages[pool] = memory.Shortage{SizeBytes: shortages[short].SizeBytes}
			}
		}
	}
	freedBytes, isDisconnected := map[*memory.Pool]int64{}, map[*session]bool{}
	for _, call := range m.listStalledCalls(shortages) {
		switch {
		case isDisconnected[call.caller]:
		case freedBytes[call.pool] >= shortages[call.pool].SizeBytes:
			continue
		case call.abort == nil:
			isDisconnected[call.caller] = true
			m.disconnectSession(call.caller)
		default:
			m.evictionCount.Add(1)
			call.abort(api.Unknownf(api.Code_CODE_OVERLOADED, "node %s ended a stalled request, because other %s need its memory", m.address, call.pool.Name))
		}
		freedBytes[call.pool] += call.sizeBytes
	}
}

// listStalledCalls returns the calls that stall on a pool with a shortage, by rising deadline.
func (m *clientMemory) listStalledCalls(shortages map[*memory.Pool]memory.Shortage) (stalled []stalledCall) {
	now := time.Now()
	for _, call := range m.listCalls() {
		if candidate := call.findStall(now, shortages); shortages[candidate.pool].SizeBytes > 0 {
			stalled = append(stalled, candidate)
		}
	}
	slices.SortFunc(stalled, func(a, b stalledCall) int { return a.deadline.Compare(b.deadline) })
	return stalled
}

// findStall returns the zero value if the call is within its deadlines.
func (c *activeCall) findStall(now time.Time, shortages map[*memory.Pool]memory.Shortage) (stalled stalledCall) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isRequestLate := c.abort != nil && !c.requestDeadline.IsZero() && now.After(c.requestDeadline)
	request := stalledCall{caller: c.caller, deadline: c.requestDeadline, abort: c.abort, pool: c.requestPool, sizeBytes: c.requestBytes}
	switch {
	case c.unsentBytes > 0 && now.After(c.sendDeadline):
		// The handler usually holds the next message or a chunk too.
		stalled = stalledCall{caller: cmp.Or(c.writingConn.Load(), c.caller), deadline: c.sendDeadline, pool: c.responses, sizeBytes: c.unsentBytes + api.MaxChunkBytes}
	case isRequestLate && c.isReceiving:
		stalled = request
	case isRequestLate && c.requestBytes > 0 && shortages[request.pool].IsBlocked:
		// While the pool still grants, the request is queued in a busy node rather than stuck in a group without a majority.
		return request
	default:
		return stalledCall{}
	}
	if stalled.sizeBytes == 0 || shortages[stalled.pool].SizeBytes == 0 {
		stalled.pool, stalled.sizeBytes = c.requests.buffered, c.ownBytes+c.bufferedBytes
	}
	return stalled
}

func (m *clientMemory) disconnectSession(caller *session) {
	m.evictionCount.Add(1)
	// The reset also frees the kernel's buffers, and unlike a TLS alert it cannot block.
	_ = caller.socket.SetLinger(0)
	caller.socket.Close()
}
