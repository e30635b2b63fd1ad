package client

import "time"

// A node sees an upload's progress, and returns flow-control credit, only for whole messages. If one takes
// too long, the node's idle timeout or the client's keepalive ends an upload that is still moving.
// After such a failure, the uploads to that node use small messages until one of them is fast.

const (
	// slowChunkBytes is a quarter of a stream's initial window, so the node answers each such message with credit.
	slowChunkBytes = 16 << 10
	// An upload is fast if it sends rateSampleBytes, which is more than gRPC buffers of small messages, within rateSampleTime.
	rateSampleBytes = 512 << 10
	rateSampleTime  = 4 * time.Second
)

// uploadRate measures one attempt, and maintains target.hasSlowUploads.
type uploadRate struct {
	target *node
	// sampleBytes have been sent since sampleTime.
	sampleBytes int
	sampleTime  time.Time
}

func (r *uploadRate) getChunkBytes(maxBytes int) int {
	if r.target.hasSlowUploads.Load() {
		return min(maxBytes, slowChunkBytes)
	}
	return maxBytes
}

func (r *uploadRate) recordChunk(sizeBytes int) {
	if r.sampleBytes += sizeBytes; r.sampleBytes < rateSampleBytes {
		return
	}
	if sizeBytes <= slowChunkBytes && time.Since(r.sampleTime) < rateSampleTime {
		r.target.hasSlowUploads.Store(false)
	}
	r.sampleBytes, r.sampleTime = 0, time.Now()
}

func (r *uploadRate) recordFailure() {
	if time.Since(r.sampleTime) >= rateSampleTime {
		r.target.hasSlowUploads.Store(true)
	}
}
