package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/rpc"
)

const (
	// callBytes covers a call's stack, its headers and a request of maxUnchargedBytes.
	callBytes         = 16 << 10
	maxUnchargedBytes = 2 << 10
)

// activeCall is a gRPC call or an HTTP request. It is charged for itself, for each
// request before that is read, and for each response until that has left the process (I8).
type activeCall struct {
	memory                                   *clientMemory
	caller                                   *session
	requests                                 requestPools
	responses, uploadPrefixes, routedAppends *memory.Pool
	// response is the memory of the response that the handler builds. Only the handler uses it.
	response memory.Charge
	// activity follows the bytes of a gRPC call in both directions.
	activity rpc.Activity
	// writingConn is nil unless writeResponse runs. An eviction closes it instead of caller.
	writingConn atomic.Pointer[session]

	mutex sync.Mutex
	// abort ends the call, so that it releases its request. It is nil once the handler has returned.
	abort func(*api.Error)
	// origin is nil unless another node has forwarded the call.
	origin *origin
	// ownBytes is the charge on ownPool, held until the handler has returned and unsentBytes is 0.
	ownPool     *memory.Pool
	ownBytes    int64
	hasReturned bool
	// The current request holds requestBytes of requestPool and bufferedBytes of requests.buffered.
	requestPool                 *memory.Pool
	requestBytes, bufferedBytes int64
	// By requestDeadline, unless that is zero, the request must have arrived if isReceiving, or else be handled.
	requestDeadline time.Time
	isReceiving     bool
	// unsentBytes is the charge on responses. Some of it must be sent by sendDeadline.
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

// newCall returns an ordinary call of the session in ctx. The caller may change its pools before begin.
func (m *clientMemory) newCall(ctx context.Context) *activeCall {
	return &activeCall{
		memory: m, caller: getSession(ctx), requests: m.ordinary, responses: m.responses, response: m.responses.NewCharge(),
		ownPool: m.ordinary.buffered, ownBytes: callBytes, uploadPrefixes: m.uploadPrefixes, routedAppends: m.routedAppends,
	}
}

// useReserve moves the call to pools that ordinary calls cannot fill, and keeps a connection beyond the limit open for it.
func (c *activeCall) useReserve(pools requestPools) {
	c.requests, c.ownPool = pools, pools.buffered
	c.caller.overflow.extendLifetime()
}

// begin charges and registers the call. The caller must call finish when the handler returns.
func (c *activeCall) begin() error {
	if err := c.ownPool.AcquireNow(c.ownBytes); err != nil {
		return c.memory.convertShortage(err)
	}
	c.caller.mutex.Lock()
	defer c.caller.mutex.Unlock()
	if c.isDisconnected = c.caller.calls == nil; !c.isDisconnected {
		c.caller.calls[c] = struct{}{}
	}
	return nil
}

// moveOwnCharge charges a call that has begun to pool instead of ownPool.
func (c *activeCall) moveOwnCharge(pool *memory.Pool) error {
	if err := pool.AcquireNow(c.ownBytes); err != nil {
		return c.memory.convertShortage(err)
	}
	c.update(func() {
		c.ownPool.Release(c.ownBytes)
		c.ownPool = pool
	})
	return nil
}

// update applies change under the mutex, and ends the call once nothing of it remains.
func (c *activeCall) update(change func()) {
	c.mutex.Lock()
	change()
	ownBytes := int64(0)
	if c.hasReturned {
		// A stream's receiver can outlive the handler.
		c.releaseRequestLocked()
		if c.unsentBytes == 0 {
			ownBytes, c.ownBytes = c.ownBytes, 0
		}
	}
	c.mutex.Unlock()
	if ownBytes > 0 {
		c.ownPool.Release(ownBytes)
		c.caller.mutex.Lock()
		defer c.caller.mutex.Unlock()
		delete(c.caller.calls, c)
	}
}

func (c *activeCall) finish() { c.update(func() { c.hasReturned, c.abort = true, nil }) }

// bufferRequest charges sizeBytes that the client can send, or has sent, without waiting.
func (c *activeCall) bufferRequest(sizeBytes int64) error {
	if sizeBytes == 0 {
		return nil
	}
	err := c.requests.buffered.AcquireNow(sizeBytes)
	if err == nil {
		c.update(func() { c.bufferedBytes += sizeBytes })
	}
	return c.memory.convertShortage(err)
}

// admitRequest waits for sizeBytes of requests.small or requests.bulk, of which the call must hold
// nothing. During a wait it is charged waitingBytes for what it buffers, or is refused.
func (c *activeCall) admitRequest(ctx context.Context, sizeBytes, waitingBytes int64, priority memory.Priority) error {
	pool := c.selectRequestPool(priority)
	if c.tryAdmitRequest(pool, sizeBytes, priority) {
		return nil
	}
	if waitingBytes > 0 {
		if err := c.requests.buffered.AcquireNow(waitingBytes); err != nil {
			return c.memory.convertShortage(err)
		}
		defer c.requests.buffered.Release(waitingBytes)
	}
	c.update(func() { c.requestDeadline = time.Time{} })
	err := pool.Acquire(ctx, sizeBytes, priority)
	if err == nil {
		c.update(func() { c.requestPool, c.requestBytes = pool, c.requestBytes+sizeBytes })
	}
	return c.memory.convertShortage(err)
}

// selectRequestPool returns the pool that the current request holds, or else that of priority.
func (c *activeCall) selectRequestPool(priority memory.Priority) *memory.Pool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.requestBytes > 0:
		return c.requestPool
	case priority == memory.PriorityBulk:
		return c.requests.bulk
	default:
		return c.requests.small
	}
}

func (c *activeCall) tryAdmitRequest(pool *memory.Pool, sizeBytes int64, priority memory.Priority) bool {
	isAdmitted := pool.TryAcquire(sizeBytes, priority)
	if isAdmitted {
		c.update(func() { c.requestPool, c.requestBytes = pool, c.requestBytes+sizeBytes })
	}
	return isAdmitted
}

// startReceiving starts the time in which the client must send sizeBytes.
func (c *activeCall) startReceiving(sizeBytes int64) {
	c.update(func() { c.isReceiving, c.requestDeadline = true, getStallDeadline(sizeBytes) })
}

// startHandling records that the request has arrived.
func (c *activeCall) startHandling(timeout time.Duration) {
	c.update(func() { c.isReceiving, c.requestDeadline = false, time.Now().Add(timeout) })
}

func (c *activeCall) releaseRequest() { c.update(c.releaseRequestLocked) }

func (c *activeCall) releaseRequestLocked() {
	c.requestPool.Release(c.requestBytes)
	c.requests.buffered.Release(c.bufferedBytes)
	c.requestBytes, c.bufferedBytes, c.requestDeadline = 0, 0, time.Time{}
}

// reserveUploadPrefix waits for the buffer in which an upload that may be an inline record is collected.
func (c *activeCall) reserveUploadPrefix(ctx context.Context, header *api.UploadHeader) (release func(), err error) {
	pool, sizeBytes := c.uploadPrefixes, int64(header.GetSizeBytes())
	switch {
	case header.SizeBytes == nil:
		// The buffer grows by doubling.
		sizeBytes = 2 * api.SideloadThresholdBytes
	case header.GetSizeBytes() >= api.SideloadThresholdBytes:
		return func() {}, nil
	}
	err = pool.Acquire(ctx, sizeBytes, memory.ChoosePriority(sizeBytes))
	return sync.OnceFunc(func() { pool.Release(sizeBytes) }), c.memory.convertShortage(err)
}

// holdResponse records sizeBytes that were acquired from responses, until releaseResponse.
func (c *activeCall) holdResponse(sizeBytes int64, deadline time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isDisconnected {
		c.responses.Release(sizeBytes)
		return
	}
	if c.unsentBytes == 0 {
		c.sendDeadline = deadline
	}
	c.unsentBytes += sizeBytes
}

// recordSendProgress records that progressStepBytes have left the process.
func (c *activeCall) recordSendProgress() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if deadline := getStallDeadline(progressStepBytes); deadline.After(c.sendDeadline) {
		c.sendDeadline = deadline
	}
}

func (c *activeCall) releaseResponse(sizeBytes int64) {
	c.update(func() {
		if c.isDisconnected {
			return
		}
		c.responses.Release(sizeBytes)
		if c.unsentBytes -= sizeBytes; c.unsentBytes > 0 {
			c.sendDeadline = getStallDeadline(c.unsentBytes)
		}
	})
}

// writeResponse passes body, whose memory is charged already, in steps to write, which returns once a step has left the process on conn.
func (c *activeCall) writeResponse(conn *session, body []byte, write func([]byte) error) error {
	c.writingConn.Store(conn)
	defer c.writingConn.Store(nil)
	// The byte that is charged here makes a blocked write count as a stall.
	c.responses.Overdraw(1)
	c.holdResponse(1, getStallDeadline(int64(len(body))))
	defer c.releaseResponse(1)
	for data := range slices.Chunk(body, progressStepBytes) {
		if err := write(data); err != nil {
			return err
		}
		c.recordSendProgress()
	}
	return nil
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

func (m *clientMemory) addSession(caller *session) {
	caller.calls = map[*activeCall]struct{}{}
	m.sessions.Store(caller, nil)
}

// removeSession releases the unsent responses, which gRPC leaves to the garbage collector.
func (m *clientMemory) removeSession(caller *session) {
	m.sessions.Delete(caller)
	caller.mutex.Lock()
	calls := caller.calls
	caller.calls = nil
	caller.mutex.Unlock()
	for call := range calls {
		call.update(func() {
			call.responses.Release(call.unsentBytes)
			call.unsentBytes, call.isDisconnected = 0, true
		})
	}
}

// listCalls returns the calls of all sessions.
func (m *clientMemory) listCalls() (calls []*activeCall) {
	for key := range m.sessions.Range {
		caller := key.(*session)
		caller.mutex.Lock()
		calls = slices.AppendSeq(calls, maps.Keys(caller.calls))
		caller.mutex.Unlock()
	}
	return calls
}
