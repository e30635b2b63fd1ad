package client

import "time"

// gRPC takes the next message only once it has sent the previous one, so a caller sees an upload's progress
// only for whole messages. The uploads to a node therefore use small messages until one is fast,
// and again after a slow one has failed.

const (
	// slowChunkBytes is a quarter of a stream's initial window, so the node answers each such message with credit.
	slowChunkBytes = 16 << 10
	// An upload is fast if it sends rateSampleBytes, which is more than gRPC buffers of small messages, within rateSampleTime.
	rateSampleBytes = 256 << 10
	rateSampleTime  = 2 * time.Second
)

// uploadRate measures one attempt, and maintains target.hasFastUploads.
type uploadRate struct {
	target *node
	// sampleBytes have been sent since sampleTime.
	sampleBytes int
	sampleTime  time.Time
}

func (r *uploadRate) getChunkBytes(maxBytes int) int {
	if r.target.hasFastUploads.Load() {
		return maxBytes
	}
	return min(maxBytes, slowChunkBytes)
}

func (r *uploadRate) recordChunk(sizeBytes int) {
	if r.sampleBytes += sizeBytes; r.sampleBytes < rateSampleBytes {
		return
	}
	if sizeBytes <= slowChunkBytes && time.Since(r.sampleTime) < rateSampleTime {
		r.target.hasFastUploads.Store(true)
	}
	r.sampleBytes, r.sampleTime = 0, time.Now()
}

func (r *uploadRate) recordFailure() {
	if time.Since(r.sampleTime) >= rateSampleTime {
		r.target.hasFastUploads.Store(false)
	}
}
