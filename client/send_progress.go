package client

// An inline batch is one gRPC message, which on a slow link can take longer than a caller's idle timeout.

import (
	"time"

	"github.com/milvale/sidelog/internal/peer/pacing"
	"github.com/milvale/sidelog/internal/rpc"
)

const sendSampleInterval = time.Second

// sendProgress follows the bytes that leave a pipeline's connection while it gets no answer.
// Those of other calls count too, because its batches may queue behind them.
type sendProgress struct {
	// headPosition is the batch.position of the batch that the other fields describe.
	headPosition uint64
	sampleTime   time.Time
	// acknowledgedBytes is the socket's count at sampleTime.
	acknowledgedBytes uint64
	// maxPositionBytes is the furthest that an attempt has come. Sending the same bytes again is no progress.
	positionBytes, maxPositionBytes uint64
}

// reportSendProgress requires a batch in flight.
func (p *pipeline) reportSendProgress(now time.Time) {
	s := &p.sendProgress
	if now.Sub(p.stall.startTime) < sendSampleInterval || now.Sub(s.sampleTime) < sendSampleInterval {
		return
	}
	if s.headPosition != p.head.position {
		*s = sendProgress{headPosition: p.head.position}
	}
	traffic := p.target.readTraffic(p.stream.connectionIndex)
	if s.sampleTime.Before(p.stall.startTime) {
		s.positionBytes = 0
	} else if traffic.HasBacklog && traffic.AcknowledgedBytes > s.acknowledgedBytes {
		s.positionBytes += traffic.AcknowledgedBytes - s.acknowledgedBytes
	}
	if s.sampleTime, s.acknowledgedBytes = now, traffic.AcknowledgedBytes; s.positionBytes <= s.maxPositionBytes {
		return
	}
	s.maxPositionBytes = s.positionBytes
	for b := p.head; b != nil; b = b.next {
		for _, call := range b.calls {
			rpc.ReportProgress(call.ctx)
		}
	}
}

func (n *node) readTraffic(connectionIndex int) pacing.Traffic {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return pacing.ReadTraffic(n.sockets[connectionIndex])
}
