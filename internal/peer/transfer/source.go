package transfer

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/rpc"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

const (
	// slowChunkTime is how long a client may take for a chunk and keep its admission.
	slowChunkTime = 50 * time.Millisecond
	// Once an upload has waited maxClientWait for its client in total, that time is
	// fastChunkTime, so a few moderately slow clients cannot keep all admissions either.
	maxClientWait = time.Second
	fastChunkTime = 5 * time.Millisecond
	// After maxChunkTime an upload releases its admission on a saturated network too,
	// or is refused if too many others are slow.
	maxChunkTime = 2 * time.Second
	// sourceIdleTimeout fails an upload whose client sends nothing.
	sourceIdleTimeout = 30 * time.Second
)

// sourceReader cuts a client's stream into chunks and checks its length.
type sourceReader struct {
	service   *Service
	source    io.Reader
	admission *admission
	// cancel fails the upload.
	cancel context.CancelCauseFunc
	// sizeBytes is the declared size, or -1.
	sizeBytes int64
	readBytes int64
	isAtEnd   bool
	// clientWait is the total time spent in waitForChunk.
	clientWait time.Duration
	// progressTime is when the current wait began, or last received progressStepBytes. It is nil between waits.
	progressTime atomic.Pointer[time.Time]
	// hasStarted is set after the first progressStepBytes.
	hasStarted atomic.Bool
}

// readChunk returns the next sealed chunk, or nil at the end of the source.
//
// The admission bounds the uploads that wait for a disk or a follower. An upload whose client
// is slow releases it, and queues again when a chunk next arrives quickly. On a
// saturated network every client looks slow, so all uploads then need admission.
func (r *sourceReader) readChunk(ctx context.Context) (*sidestore.Chunk, error) {
	if r.isAtEnd {
		return nil, nil
	}
	chunk, err := r.service.ingestPool.Get(ctx, int(max(1, min(r.getLimitBytes()-r.readBytes, sidestore.ChunkBytes))))
	if err != nil {
		return nil, err
	}
	isSlow, err := r.waitForChunk(ctx, chunk)
	if err == nil && r.readBytes <= sidestore.ChunkBytes {
		r.service.slowUploads.getStallFlag(r.sizeBytes).Store(false)
	}
	if err == nil && !r.isAtEnd && (!isSlow || r.service.transport.IsSaturated()) {
		if r.admission.checkPreemption() && r.service.slowUploads.add(r) {
			r.admission.release()
		}
		err = r.admission.acquire(ctx)
		r.service.slowUploads.remove(r)
	}
	if err != nil || len(chunk.Bytes()) == 0 {
		chunk.Release()
		return nil, err
	}
	return chunk, nil
}

func (r *sourceReader) getLimitBytes() int64 {
	if r.sizeBytes >= 0 {
		return r.sizeBytes
	}
	return r.service.maxRecordBytes
}

func (r *sourceReader) getSlowChunkTime() time.Duration {
	if r.clientWait >= maxClientWait {
		return fastChunkTime
	}
	return slowChunkTime
}

// waitForChunk fills chunk in another goroutine, because a Read cannot be
// interrupted. After an error that goroutine may still own r.
func (r *sourceReader) waitForChunk(ctx context.Context, chunk *sidestore.Chunk) (isSlow bool, err error) {
	startTime := time.Now()
	defer func() { r.clientWait += time.Since(startTime) }()
	slowTimer, idleTimer := time.NewTimer(r.getSlowChunkTime()), time.NewTimer(sourceIdleTimeout)
	defer slowTimer.Stop()
	defer idleTimer.Stop()
	filled := make(chan error, 1)
	chunk.Retain()
	go func() {
		defer chunk.Release()
		r.progressTime.Store(&startTime)
		err := r.fillChunk(ctx, chunk, idleTimer)
		r.progressTime.Store(nil)
		filled <- err
	}()
	for {
		select {
		case err := <-filled:
			return isSlow, err
		case <-ctx.Done():
			return isSlow, context.Cause(ctx)
		case <-idleTimer.C:
			remainingTime := rpc.GetActivity(ctx).GetRemainingTime(sourceIdleTimeout)
			if remainingTime == 0 {
				return isSlow, api.Refusedf(api.Code_CODE_TIMEOUT, "upload received no data for %v", sourceIdleTimeout)
			}
			idleTimer.Reset(remainingTime)
		case <-slowTimer.C:
			if isSlow, err = r.releaseAdmissionIfSlow(time.Since(startTime)); err != nil {
				return false, err
			} else if !isSlow {
				slowTimer.Reset(slowChunkTime)
			}
		}
	}
}

// releaseAdmissionIfSlow moves the upload to slowUploads, unless the network is the cause of waitTime or that set is full.
// waitTime is the wait for the current chunk so far.
func (r *sourceReader) releaseAdmissionIfSlow(waitTime time.Duration) (isSlow bool, err error) {
	slow := &r.service.slowUploads
	isOverdue, isStalled := waitTime >= maxChunkTime, r.getStallTime() >= stallTimeout
	if !r.hasStarted.Load() {
		// Only the first of a series of uploads that send nothing keeps its admission for stallTimeout.
		isAfterStall := slow.getStallFlag(r.sizeBytes)
		isAfterStall.CompareAndSwap(false, isStalled)
		isStalled = isAfterStall.Load()
	}
	switch {
	case !isOverdue && !isStalled && r.service.transport.IsSaturated():
		return false, nil
	case slow.add(r):
		r.admission.release()
		return true, nil
	case isOverdue:
		return false, api.Refusedf(api.Code_CODE_OVERLOADED, "the node is at its limit of %d slow uploads", slow.maxCount)
	default:
		return false, nil
	}
}

// getStallTime returns how long the upload has waited for its client's next progressStepBytes. Any goroutine may call it.
func (r *sourceReader) getStallTime() time.Duration {
	if progressTime := r.progressTime.Load(); progressTime != nil {
		return time.Since(*progressTime)
	}
	return 0
}

// fillChunk reads until chunk is full or the source ends, and seals it.
func (r *sourceReader) fillChunk(ctx context.Context, chunk *sidestore.Chunk, idleTimer *time.Timer) error {
	buffer, lengthBytes := chunk.Bytes(), 0
	// At the limit, the source must end: one more byte is an error.
	for !r.isAtEnd && (lengthBytes < len(buffer) || r.readBytes == r.getLimitBytes()) {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		target := buffer[lengthBytes:]
		if len(target) == 0 {
			target = make([]byte, 1)
		}
		readBytes, err := r.source.Read(target)
		if readBytes > 0 {
			idleTimer.Reset(sourceIdleTimeout)
		}
		if (lengthBytes+readBytes)/progressStepBytes > lengthBytes/progressStepBytes {
			r.progressTime.Store(new(time.Now()))
			r.hasStarted.Store(true)
		}
		lengthBytes += readBytes
		r.readBytes += int64(readBytes)
		r.isAtEnd = errors.Is(err, io.EOF)
		if err := r.checkRead(err); err != nil {
			return err
		}
	}
	chunk.Seal(lengthBytes)
	return nil
}

// checkRead returns the refusal for the state after a Read that returned readError.
func (r *sourceReader) checkRead(readError error) error {
	switch {
	case r.sizeBytes >= 0 && r.readBytes > r.sizeBytes:
		return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "upload is longer than its declared size of %d bytes", r.sizeBytes)
	case r.readBytes > r.getLimitBytes():
		return api.Refusedf(api.Code_CODE_TOO_LARGE, "upload exceeds the record limit of %d bytes", r.service.maxRecordBytes)
	case r.isAtEnd && r.readBytes < r.sizeBytes:
		return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "upload ended after %d of its declared %d bytes", r.readBytes, r.sizeBytes)
	case r.isAtEnd || readError == nil:
		return nil
	}
	code := api.GetCode(readError)
	if code == api.Code_CODE_INTERNAL {
		code = api.Code_CODE_INVALID_ARGUMENT // The error is the client's stream's, and has no code of its own.
	}
	return api.Refusedf(code, "upload was cut off after %d bytes: %v", r.readBytes, readError)
}
