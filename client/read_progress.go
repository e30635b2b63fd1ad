package client

// gRPC delivers only whole messages, which on a slow link can take longer than any timeout.
// A read therefore also watches the bytes that arrive on its connection.

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/internal/rpc"
)

// minPayloadReadBytes is more than keepalives and heartbeats take, and less than a full TCP segment.
const minPayloadReadBytes = 512

// countingConn adds its reads of at least minPayloadReadBytes to receivedBytes.
type countingConn struct {
	net.Conn
	receivedBytes *atomic.Int64
}

func (c countingConn) Read(buffer []byte) (int, error) {
	sizeBytes, err := c.Conn.Read(buffer)
	if sizeBytes >= minPayloadReadBytes {
		c.receivedBytes.Add(int64(sizeBytes))
	}
	return sizeBytes, err
}

// readProgress follows the attempts of one read. The bytes of other calls on its connection count too, because it may queue behind them.
type readProgress struct {
	mutex sync.Mutex
	// maxPositionBytes is the furthest that an attempt has come. Receiving the same bytes again is no progress.
	maxPositionBytes int64
}

// watchAttempt reports the progress of an attempt that resumes at startBytes, until stop is called.
func (p *readProgress) watchAttempt(ctx context.Context, target *node, connectionIndex int, startBytes int64) (stop func()) {
	counter := &target.receivedBytes[connectionIndex]
	lastBytes, positionBytes, isStopped := counter.Load(), startBytes, false
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var timer *time.Timer
	timer = time.AfterFunc(stallThreshold, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if isStopped {
			return
		}
		if newBytes := counter.Load() - lastBytes; newBytes > 0 {
			lastBytes, positionBytes = lastBytes+newBytes, positionBytes+newBytes
			target.recordAnswer() // A saturated link also delays pings.
			if positionBytes > p.maxPositionBytes {
				p.maxPositionBytes = positionBytes
				rpc.ReportProgress(ctx)
			}
		}
		timer.Reset(stallThreshold)
	})
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		isStopped = true
		timer.Stop()
	}
}
