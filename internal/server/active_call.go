package server

// Every gRPC call and HTTP request is an activeCall, which is charged for itself,
// for each request before that is read, and for each response until that has left
// the process (I8). A client can hold these charges by not sending or not reading.
// That is harmless while memory is free. Once another call waits for a pool or is
// refused by it, the calls that stall on that pool's memory are ended.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/wakeup"
)

const (
	// callBytes covers a call's stack, its headers and a request of maxUnchargedBytes.
	callBytes         = 16 << 10
	maxUnchargedBytes = 2 << 10
	// A message stalls after stallTimeout, plus the time to move it at minBytesPerSecond.
	stallTimeout      = 2 * time.Second
	minBytesPerSecond = 4 << 20
	// requestHoldTimeout is how long a call may handle one request while others need its memory.
	requestHoldTimeout = 10 * time.Second
	evictionInterval   = 250 * time.Millisecond
)

// requestPools bounds the requests of one kind of traffic.
type requestPools struct {
	// admitted holds the requests that are being read or handled.
	admitted *memory.Pool
	// waiting holds what has arrived of the requests that wait for admitted. It refuses and never waits.
	waiting *memory.Pool
}

// callMemory holds the pools of all calls.
type callMemory struct {
	address                 string
	calls, responses        *memory.Pool
	clients, uploads, peers requestPools
	shortageSignal          chan struct{}
	evictionCount           atomic.Uint64
	// ordinaryCallBytes is how much of calls every kind of call but Subscribe may fill.
	ordinaryCallBytes int64
	// unsizedUploads limits the uploads of unknown size that were told to send, and are not admitted by the node yet.
	unsizedUploads *semaphore.Weighted

	// sessions is a set of *session.
	sessions sync.Map
}

func newCallMemory(address string, budget memory.Budget) *callMemory {
	m := &callMemory{address: address, shortageSignal: make(chan struct{}, 1)}
	newPool := func(sizeBytes int64) *memory.Pool { return memory.NewPool(sizeBytes, m.shortageSignal) }
	unitBytes := budget.GetShareBytes(memory.Requests) / 18
	m.calls, m.responses = newPool(budget.GetShareBytes(memory.Calls)), newPool(budget.GetShareBytes(memory.Responses))
	m.clients = requestPools{newPool(5 * unitBytes), newPool(4 * unitBytes)}
	m.uploads = requestPools{newPool(4 * unitBytes), newPool(2 * unitBytes)}
	m.peers = requestPools{newPool(2 * unitBytes), newPool(unitBytes)}
	m.ordinaryCallBytes = budget.GetShareBytes(memory.Calls) / 8 * 7
	m.unsizedUploads = semaphore.NewWeighted(unitBytes / (api.SideloadThresholdBytes + streamWindowBytes))
	return m
}

// chooseOrdinaryPriority gives a call half of the reserve of calls, because idle subscriptions can fill the rest for good.
func (m *callMemory) chooseOrdinaryPriority() memory.Priority {
	if m.calls.GetUsedBytes() < m.ordinaryCallBytes {
		return memory.PrioritySmall
	}
	return memory.PriorityBulk
}

func (m *callMemory) listPools() map[string]*memory.Pool {
	return map[string]*memory.Pool{
		"calls": m.calls, "responses": m.responses,
		"requests": m.clients.admitted, "waiting_requests": m.clients.waiting,
		"uploads": m.uploads.admitted, "waiting_uploads": m.uploads.waiting,
		"peer_requests": m.peers.admitted, "waiting_peer_requests": m.peers.waiting,
	}
}

// convertShortage turns the failed wait of memory.Charge.Build into a refusal.
func (m *callMemory) convertShortage(err error) error {
	if _, isShortage := errors.AsType[memory.ShortageError](err); isShortage {
		return m.newShortageError("responses")
	}
	return err
}

func (m *callMemory) newShortageError(resource string) *api.Error {
	return api.Refusedf(api.Code_CODE_OVERLOADED, "node %s has no free memory for more %s; retry later, or raise its --memory", m.address, resource)
}

type activeCall struct {
	memory   *callMemory
	caller   *session
	requests requestPools
	// response is the memory of the response that the handler builds. Only the handler uses it.
	response memory.Charge
	// isAdmittedUpload means that a limit on transfers or on uploads of unknown size counts the call.
	isAdmittedUpload atomic.Bool

	mutex sync.Mutex
	// abort ends the call, so that it releases its request. It is nil once the handler has returned.
	abort func(*api.Error)
	// ownBytes is the charge on memory.calls, held until the handler has returned and unsentBytes is 0.
	ownBytes    int64
	hasReturned bool
	// requestBytes is the charge on requests.admitted, which may be held until requestDeadline.
	requestBytes    int64
	requestDeadline time.Time
	// unsentBytes is the charge on memory.responses. Some of it must be sent by sendDeadline.
	unsentBytes  int64
	sendDeadline time.Time
	// isDisconnected means that the connection has ended, and has taken its unsent responses with it.
	isDisconnected bool
}

type activeCallKey struct{}

// getActiveCall returns the call of a gRPC or HTTP handler.
func getActiveCall(ctx context.Context) *activeCall {
	if call, isGRPC := ctx.Value(activeCallKey{}).(*grpcCall); isGRPC {
		return call.activeCall
	}
	return ctx.Value(activeCallKey{}).(*activeCall)
}

func getStallDeadline(sizeBytes int64) time.Time {
	return time.Now().Add(stallTimeout + time.Duration(sizeBytes)*time.Second/minBytesPerSecond)
}

// beginCall charges and registers call. The caller must call finish when the handler returns.
func (m *callMemory) beginCall(call *activeCall, sizeBytes int64, priority memory.Priority) error {
	if !m.calls.TryAcquire(sizeBytes, priority) {
		return m.newShortageError("calls")
	}
	call.memory, call.ownBytes, call.response = m, sizeBytes, m.responses.NewCharge()
	call.caller.mutex.Lock()
	defer call.caller.mutex.Unlock()
	if call.isDisconnected = call.caller.calls == nil; !call.isDisconnected {
		call.caller.calls[call] = struct{}{}
	}
	return nil
}

// update applies change under the mutex, and ends the call once nothing of it remains.
func (c *activeCall) update(change func()) {
	c.mutex.Lock()
	change()
	ownBytes := int64(0)
	if c.hasReturned && c.unsentBytes == 0 {
		ownBytes, c.ownBytes = c.ownBytes, 0
	}
	c.mutex.Unlock()
	if ownBytes > 0 {
		c.memory.calls.Release(ownBytes)
		c.caller.mutex.Lock()
		defer c.caller.mutex.Unlock()
		delete(c.caller.calls, c)
	}
}

func (c *activeCall) finish() {
	c.update(func() { c.hasReturned, c.abort = true, nil })
	c.releaseRequest()
}

// holdRequest records sizeBytes that were acquired from requests.admitted.
func (c *activeCall) holdRequest(sizeBytes int64, deadline time.Time) {
	c.mutex.Lock()
	c.requestBytes += sizeBytes
	c.requestDeadline = deadline
	hasReturned := c.hasReturned
	c.mutex.Unlock()
	// A stream's receiver can outlive the handler.
	if hasReturned {
		c.releaseRequest()
	}
}

func (c *activeCall) releaseRequest() {
	c.mutex.Lock()
	sizeBytes := c.requestBytes
	c.requestBytes = 0
	c.mutex.Unlock()
	if sizeBytes > 0 {
		c.requests.admitted.Release(sizeBytes)
	}
}

// acquireWaiting never refuses an admitted upload, whose client may be unable to send the data again.
func (c *activeCall) acquireWaiting(sizeBytes int64, priority memory.Priority) bool {
	if c.isAdmittedUpload.Load() {
		c.requests.waiting.Overdraw(sizeBytes)
		return true
	}
	return c.requests.waiting.TryAcquire(sizeBytes, priority)
}

// admitRequest replaces the call's request charge by one of sizeBytes. If it must
// wait, it is charged waitingBytes for what it buffers meanwhile, or is refused.
func (c *activeCall) admitRequest(ctx context.Context, sizeBytes, waitingBytes int64, priority memory.Priority, getDeadline func() time.Time) error {
	if !c.requests.admitted.TryAcquire(sizeBytes, priority) {
		if !c.acquireWaiting(waitingBytes, priority) {
			return c.memory.newShortageError("requests")
		}
		defer c.requests.waiting.Release(waitingBytes)
		if c.requests.admitted.Acquire(ctx, sizeBytes, priority) != nil {
			return c.memory.newShortageError("requests")
		}
	}
	c.holdRequest(sizeBytes, getDeadline())
	return nil
}

// holdResponse records sizeBytes that were acquired from memory.responses, until releaseResponse.
func (c *activeCall) holdResponse(sizeBytes int64, deadline time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isDisconnected {
		c.memory.responses.Release(sizeBytes)
		return
	}
	if c.unsentBytes == 0 {
		c.sendDeadline = deadline
	}
	c.unsentBytes += sizeBytes
}

func (c *activeCall) releaseResponse(sizeBytes int64) {
	c.update(func() {
		if c.isDisconnected {
			return
		}
		c.memory.responses.Release(sizeBytes)
		if c.unsentBytes -= sizeBytes; c.unsentBytes > 0 {
			c.sendDeadline = getStallDeadline(c.unsentBytes)
		}
	})
}

// buildResponse runs build with the call's response charge; see memory.Charge.Build.
func (c *activeCall) buildResponse(ctx context.Context, build func(*memory.Charge) error) error {
	return c.memory.convertShortage(c.response.Build(ctx, func() error { return build(&c.response) }))
}

func (c *activeCall) getUnsentBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.unsentBytes
}

func (m *callMemory) addSession(caller *session) {
	caller.calls = map[*activeCall]struct{}{}
	m.sessions.Store(caller, nil)
}

// removeSession releases the unsent responses, which gRPC leaves to the garbage collector.
func (m *callMemory) removeSession(caller *session) {
	m.sessions.Delete(caller)
	caller.mutex.Lock()
	calls := caller.calls
	caller.calls = nil
	caller.mutex.Unlock()
	for call := range calls {
		call.update(func() {
			m.responses.Release(call.unsentBytes)
			call.unsentBytes, call.isDisconnected = 0, true
		})
	}
}

// evictStalledCalls runs until ctx ends. It sleeps while no pool is short.
func (m *callMemory) evictStalledCalls(ctx context.Context) {
	for {
		select {
		case <-m.shortageSignal:
		case <-ctx.Done():
			return
		}
		for isShort := m.takeShortages(); len(isShort) > 0; isShort = m.takeShortages() {
			for caller := range m.sessions.Range {
				m.evictFromSession(caller.(*session), isShort)
			}
			if !wakeup.Sleep(ctx, evictionInterval) {
				return
			}
		}
	}
}

func (m *callMemory) takeShortages() map[*memory.Pool]bool {
	isShort := map[*memory.Pool]bool{}
	for _, pool := range m.listPools() {
		if pool.TakeShortage() {
			isShort[pool] = true
		}
	}
	return isShort
}

func (m *callMemory) evictFromSession(caller *session, isShort map[*memory.Pool]bool) {
	caller.mutex.Lock()
	calls := slices.Collect(maps.Keys(caller.calls))
	caller.mutex.Unlock()
	now := time.Now()
	for _, call := range calls {
		call.mutex.Lock()
		abort := call.abort
		isRequestStalled := abort != nil && call.requestBytes > 0 && isShort[call.requests.admitted] && now.After(call.requestDeadline)
		isResponseStalled := call.unsentBytes > 0 && (isShort[m.responses] || isShort[m.calls]) && now.After(call.sendDeadline)
		call.mutex.Unlock()
		if isResponseStalled {
			m.disconnectSession(caller)
			return
		}
		if isRequestStalled {
			m.evictionCount.Add(1)
			abort(api.Unknownf(api.Code_CODE_OVERLOADED, "node %s ended a stalled request, because other requests need its memory", m.address))
		}
	}
}

// disconnectSession is the only way to drop a queued response, because a stream's status queues behind it.
func (m *callMemory) disconnectSession(caller *session) {
	m.evictionCount.Add(1)
	// The reset also frees the kernel's buffers, and unlike a TLS alert it cannot block.
	_ = caller.socket.SetLinger(0)
	caller.socket.Close()
}
