package server

import (
	"context"
	"reflect"
	"sync"
	"time"

	"google.golang.org/grpc/mem"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
)

// A client can fill a stream's flow-control window whenever it likes, so the window
// is the cost of making that stream wait. Every stream therefore starts with the
// smallest one, and a stream that moves much data gets a larger one while memory is free (I8).
//
// gRPC has only one window size for all streams of a server. receiveWindow raises
// the size of one stream in gRPC's own state, and gRPC then sends the WINDOW_UPDATE.
// TestStreamWindowGrowsOnlyWithItsCharge checks this against the library.

const (
	initialWindowBytes = 64 << 10
	// windowGrowthBytes is added once a stream announces busyStreamBytes within busyStreamInterval.
	windowGrowthBytes  = 448 << 10
	busyStreamBytes    = 128 << 10
	busyStreamInterval = 500 * time.Millisecond
	// largeWindowGrowthBytes is added too once an upload announces fastUploadBytes in that time.
	// A window of 512 KiB carries only 75 MiB/s when the round trip is 5 ms.
	largeWindowGrowthBytes = 1536 << 10
	fastUploadBytes        = 1 << 20
	// largeWindowGrowthBytes is added again for each largeWindowRoundTrip of the path.
	// maxLargeGrowthCount additions exceed the 4 MiB that Linux lets a sender have in flight by default.
	largeWindowRoundTrip = 20 * time.Millisecond
	maxLargeGrowthCount  = 4
)

// receiveWindow decides when the window of a stream grows.
type receiveWindow struct {
	hasGrown, isLarge, isFast bool
	// recentBytes counts the messages since intervalStartTime.
	recentBytes       int64
	intervalStartTime time.Time
}

// growWindowIfBusy takes the size of the message that is read next.
func (c *grpcCall) growWindowIfBusy(sizeBytes int64) {
	w, isUpload := &c.window, c.method == api.Log_Upload_FullMethodName
	if w.isLarge && w.isFast || w.hasGrown && !isUpload {
		return
	}
	if now := time.Now(); now.Sub(w.intervalStartTime) > busyStreamInterval {
		w.recentBytes, w.intervalStartTime = 0, now
	}
	// An AppendStream can keep its window for days, so part of the pool is left to uploads.
	priority := memory.PriorityBulk
	if isUpload {
		priority = memory.PrioritySmall
	}
	if w.recentBytes += sizeBytes; !w.hasGrown && w.recentBytes >= busyStreamBytes {
		w.hasGrown = c.tryGrowWindow(c.memory.windows, windowGrowthBytes, priority)
	}
	if isUpload && !w.isFast && w.recentBytes > fastUploadBytes {
		w.isFast = true
		c.caller.hadFastUpload.Store(true)
	}
	// That takes several round trips, so each fast upload lets one more on its connection start with a large window.
	if isUpload && w.hasGrown && !w.isLarge && (w.isFast || c.caller.hadFastUpload.Swap(false)) {
		for range min(1+c.caller.flow.GetMinRoundTrip()/largeWindowRoundTrip, maxLargeGrowthCount) {
			w.isLarge = c.tryGrowWindow(c.memory.largeWindows, largeWindowGrowthBytes, memory.PriorityBulk) || w.isLarge
		}
	}
}

// tryGrowWindow charges growthBytes to pool until the call ends, and reports whether pool had room.
func (c *grpcCall) tryGrowWindow(pool *memory.Pool, growthBytes uint32, priority memory.Priority) bool {
	if !pool.TryAcquire(int64(growthBytes), priority) {
		return false
	}
	context.AfterFunc(c.ctx, func() { pool.Release(int64(growthBytes)) })
	growWindow(c.transport, growthBytes)
	return true
}

// growWindow adds growthBytes to the limit of stream and to the credit that it owes the client, which its next read sends.
func growWindow(stream transportStream, growthBytes uint32) {
	flow := reflect.ValueOf(stream).Elem().FieldByName("fc")
	mutex := getField[sync.Mutex](flow, "mu")
	mutex.Lock()
	defer mutex.Unlock()
	*getField[uint32](flow, "limit") += growthBytes
	*getField[uint32](flow, "pendingUpdate") += growthBytes
}

// getField returns the address of an unexported field. It panics unless that exists and has the type T.
func getField[T any](structure reflect.Value, name string) *T {
	field := structure.FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}

// gRPC gives a client the flow-control credit for a whole read at once, and then sends nothing until that
// is complete. On a slow link, the client's keepalive and the node's idle timeouts would end a message
// whose bytes move. So a message is read in pieces, each of which returns credit. They grow with the connection's rate.

const (
	// pieceBytes is the amount for which gRPC returns the credit of initialWindowBytes.
	pieceBytes = initialWindowBytes / 4
	// A connection is fast for fastValidity after a call has read fastSampleBytes within fastSampleTime.
	// Only half of those can have waited in its window.
	fastSampleBytes = 2 * initialWindowBytes
	fastSampleTime  = time.Second
	fastValidity    = 5 * time.Second
	fastPieceTime   = 2 * time.Second
)

// readSample counts the bytes that a call has read since startTime.
type readSample struct {
	sizeBytes int64
	startTime time.Time
}

// fastRate is the result of a fast readSample.
type fastRate struct {
	// pieceBytes take fastPieceTime at that rate.
	pieceBytes int64
	expiryTime time.Time
}

// readPieces reads the body of a message of sizeBytes.
func (c *grpcCall) readPieces(sizeBytes int64) (body mem.BufferSlice, _ error) {
	for remainingBytes := sizeBytes; remainingBytes > 0; {
		readBytes := min(remainingBytes, pieceBytes)
		if rate := c.caller.fastRate.Load(); rate != nil && time.Now().Before(rate.expiryTime) {
			if readBytes = min(remainingBytes, rate.pieceBytes); c.hasManyRequests {
				c.growWindowIfBusy(readBytes)
			}
		}
		piece, err := c.readPiece(readBytes)
		if err != nil || readBytes == sizeBytes {
			body.Free()
			return piece, err
		}
		body, remainingBytes = append(body, piece...), remainingBytes-readBytes
		if c.onPiece != nil {
			c.onPiece()
		}
	}
	return body, nil
}

func (c *grpcCall) readPiece(sizeBytes int64) (mem.BufferSlice, error) {
	if time.Since(c.sample.startTime) > fastSampleTime {
		c.sample = readSample{startTime: time.Now()}
	}
	piece, err := c.transport.Read(int(sizeBytes))
	if err != nil {
		return nil, err
	}
	c.activity.Record()
	if c.sample.sizeBytes += sizeBytes; c.sample.sizeBytes < fastSampleBytes {
		return piece, nil
	}
	if duration := time.Since(c.sample.startTime); duration <= fastSampleTime {
		c.caller.fastRate.Store(&fastRate{c.sample.sizeBytes * int64(fastPieceTime/max(duration, time.Millisecond)), time.Now().Add(fastValidity)})
	}
	c.sample = readSample{}
	return piece, nil
}
