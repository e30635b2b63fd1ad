package server

// SendMsg returns once gRPC has queued a message, and a handler can end long
// before its client reads. A response therefore stays charged until gRPC frees its
// buffer, or the connection ends (I8).

import (
	"runtime"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
	"github.com/milvale/sidelog/internal/memory"
)

const (
	// minTrackedBytes is the smallest buffer whose release gRPC reports.
	minTrackedBytes = 1<<10 + 1
	// sendQuotaBytes is how much gRPC queues for a stream before SendMsg blocks.
	sendQuotaBytes = 64 << 10
	// An AppendStream that is blocked for blockedAppendTimeout is charged blockedAppendBytes.
	blockedAppendTimeout = 500 * time.Millisecond
	blockedAppendBytes   = maxStreamAppendBytes / 2
)

func getEncodedSize(message any) int64 {
	switch message := message.(type) {
	case *codec.Raw:
		return int64(message.Len())
	case interface{ SizeVT() int }:
		return int64(message.SizeVT())
	default:
		return int64(proto.Size(message.(proto.Message)))
	}
}

// getResponseCost allows for the unused capacity of a pooled buffer.
func getResponseCost(sizeBytes int64) int64 { return max(sizeBytes, minTrackedBytes) * 5 / 4 }

func (c *grpcCall) SendMsg(message any) error {
	if c.method == api.Log_AppendStream_FullMethodName && c.getUnsentBytes() >= sendQuotaBytes {
		defer c.watchBlockedAppends()()
	}
	if c.method == api.Log_ReadRecord_FullMethodName {
		// The download keeps its charge, which covers the copies of its messages.
		return c.sendCharged(message, nil)
	}
	return c.sendCharged(message, &c.response)
}

// sendCharged moves the memory of the encoded message out of charge, and acquires what that lacks.
func (c *grpcCall) sendCharged(message any, charge *memory.Charge) error {
	sizeBytes := getEncodedSize(message)
	costBytes, pool := getResponseCost(sizeBytes), c.responses
	switch takenBytes := charge.Take(costBytes); {
	case takenBytes > 0, sizeBytes == 0, c.isPeer, c.method == api.Log_AppendStream_FullMethodName, c.isUnary && sizeBytes <= maxUnchargedBytes,
		c.method == api.Log_Upload_FullMethodName, c.method == api.Log_ReadRecord_FullMethodName:
		// These have another bound, and heartbeats and the answers to writes must not wait for readers.
		pool.Overdraw(costBytes - takenBytes)
	case c.isUnary:
		// The response exists already, so it cannot wait.
		if err := pool.AcquireNow(costBytes); err != nil {
			cause := api.AsError(c.memory.convertShortage(err))
			cause.Outcome = api.Outcome_OUTCOME_UNKNOWN
			return cause
		}
	default:
		if err := pool.Acquire(c.ctx, costBytes, memory.ChoosePriority(sizeBytes)); err != nil {
			return c.memory.convertShortage(err)
		}
	}
	if sizeBytes > memory.MaxSmallBytes {
		memory.WaitForCollector()
	}
	buffers, err := codec.Codec{}.Marshal(message)
	if err != nil {
		pool.Release(costBytes)
		return err
	}
	c.holdResponse(costBytes, getStallDeadline(costBytes))
	return c.ServerStream.SendMsg(codec.NewRaw(c.trackBuffers(buffers, costBytes)))
}

// queuedMessage is the mem.BufferPool of a message's last buffer, and so learns when gRPC is done with it.
type queuedMessage struct {
	data    []byte
	buffer  mem.Buffer
	release func()
	cleanup runtime.Cleanup
}

// trackBuffers must not be a method of grpcCall: a cleanup whose argument reaches the stream keeps the message alive.
func (c *activeCall) trackBuffers(buffers mem.BufferSlice, costBytes int64) mem.BufferSlice {
	if len(buffers) == 0 {
		buffers = mem.BufferSlice{mem.SliceBuffer(nil)}
	}
	last := &buffers[len(buffers)-1]
	queued := &queuedMessage{buffer: *last, data: (*last).ReadOnlyData(), release: func() { c.releaseResponse(costBytes) }}
	if cap(queued.data) < minTrackedBytes {
		queued.buffer = mem.NewBuffer(codec.Pool{}.Get(minTrackedBytes), codec.Pool{})
		queued.data = append(queued.buffer.ReadOnlyData()[:0], queued.data...)
		(*last).Free()
	}
	// gRPC drops a message without freeing it if the stream is reset at that moment.
	queued.cleanup = runtime.AddCleanup(queued, func(release func()) { release() }, queued.release)
	buffers = buffers[:len(buffers)-1]
	for endBytes := activityStepBytes; len(queued.data) >= activityStepBytes+minTrackedBytes; endBytes += activityStepBytes {
		buffers = append(buffers, mem.NewBuffer(new(queued.data[:activityStepBytes]), progressRecorder{call: c, endBytes: endBytes}))
		queued.data = queued.data[activityStepBytes:]
	}
	return append(buffers, mem.NewBuffer(&queued.data, queued))
}

// progressRecorder is the mem.BufferPool of the leading parts of a queuedMessage, which owns their memory.
type progressRecorder struct {
	mem.NopBufferPool
	call *activeCall
	// endBytes is where the part ends in the message.
	endBytes int
}

func (r progressRecorder) Put(*[]byte) {
	if r.call.activity.Record(); r.endBytes%progressStepBytes == 0 {
		r.call.recordSendProgress()
	}
}

func (*queuedMessage) Get(sizeBytes int) *[]byte { return codec.Pool{}.Get(sizeBytes) }

func (m *queuedMessage) Put(*[]byte) {
	m.cleanup.Stop()
	m.buffer.Free()
	m.release()
}

// watchBlockedAppends covers the responses that an AppendStream collects while
// its SendMsg blocks. Without memory for them it ends the connection.
func (c *grpcCall) watchBlockedAppends() (stop func()) {
	isCharged := make(chan bool, 1)
	timer := time.AfterFunc(blockedAppendTimeout, func() {
		hasMemory := c.responses.AcquireNow(blockedAppendBytes) == nil
		if hasMemory {
			c.holdResponse(blockedAppendBytes, getStallDeadline(0))
		} else {
			c.memory.disconnectSession(c.caller)
		}
		isCharged <- hasMemory
	})
	return func() {
		if !timer.Stop() && <-isCharged {
			c.releaseResponse(blockedAppendBytes)
		}
	}
}
