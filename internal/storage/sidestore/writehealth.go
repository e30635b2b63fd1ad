package sidestore

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/disk"
)

// writeHealth observes the disk operations of staged files, because a store
// whose WAL works can still be unable to store a payload (I12).
type writeHealth struct {
	mu sync.Mutex
	// running holds the start time of each operation in progress.
	running map[*time.Time]struct{}
	// needsProbe is set by a failed operation. isFailing is set if the probe failed too.
	needsProbe, isFailing bool
	// lacksSpace means that the last failed operation found no space. wasProbeFull
	// means that the last probe found none although the space level was disk.SpaceOK.
	lacksSpace, wasProbeFull bool
}

// observe runs one operation.
func (h *writeHealth) observe(operation func() error) error {
	startTime := new(time.Now())
	h.mu.Lock()
	if h.running == nil {
		h.running = map[*time.Time]struct{}{}
	}
	h.running[startTime] = struct{}{}
	h.mu.Unlock()
	err := operation()
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.running, startTime)
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		h.needsProbe, h.lacksSpace = true, disk.IsFull(err)
	}
	return err
}

// CanStorePayloads is false while an operation on a staged file has run for
// longer than stallThreshold, or the last call of ProbeWrites failed for another cause than IsOverQuota.
func (s *Store) CanStorePayloads(stallThreshold time.Duration) bool {
	h, isStalled := &s.writeHealth, s.GetStallDuration() > stallThreshold
	h.mu.Lock()
	defer h.mu.Unlock()
	return !isStalled && (!h.isFailing || h.wasProbeFull)
}

// IsOverQuota reports whether ProbeWrites keeps finding no space at the level disk.SpaceOK.
// Such a store refuses payloads at once, as a full one does, and still stores entries.
func (s *Store) IsOverQuota() bool {
	h := &s.writeHealth
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.isFailing && h.wasProbeFull
}

// GetStallDuration returns how long the oldest running operation on a staged file has taken so far.
func (s *Store) GetStallDuration() (duration time.Duration) {
	h := &s.writeHealth
	h.mu.Lock()
	defer h.mu.Unlock()
	for startTime := range h.running {
		duration = max(duration, time.Since(*startTime))
	}
	return duration
}

// ProbeWrites stages and discards a file if an operation has failed since the
// last call. That tells a lasting failure from a single one, and notices its end.
// It returns the error with which a lasting failure begins.
func (s *Store) ProbeWrites(ctx context.Context) error {
	h := &s.writeHealth
	h.mu.Lock()
	isDue := h.needsProbe || h.isFailing
	h.needsProbe = false
	sizeBytes := disk.BlockBytes
	if h.lacksSpace {
		sizeBytes = ChunkBytes // The failed upload has freed its blocks, so one block would fit.
	}
	h.mu.Unlock()
	if !isDue {
		return nil
	}
	var err error
	if sizeBytes == disk.BlockBytes || s.side.GetSpaceLevel() == disk.SpaceOK {
		err = s.stageProbe(ctx, sizeBytes)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	// A full disk has its own state, and is no failure here. If the space level has not
	// followed by the second probe, the cause is one that statfs omits, such as a quota.
	isFull := disk.IsFull(err) && s.side.GetSpaceLevel() == disk.SpaceOK
	if errors.Is(err, disk.ErrNoSpace) && (!isFull || !h.wasProbeFull) {
		err = nil
	}
	h.wasProbeFull = isFull
	wasFailing := h.isFailing
	if h.isFailing = err != nil; wasFailing {
		return nil
	}
	return err
}

func (s *Store) stageProbe(ctx context.Context, sizeBytes int) error {
	chunk, err := s.verifyPool.Get(ctx, sizeBytes)
	if err != nil {
		return err
	}
	defer chunk.Release()
	clear(chunk.Bytes())
	chunk.Seal(sizeBytes)
	// No group has ID 0.
	payloadInfo := ComputePayloadInfo([]byte("probe"), chunk.Bytes())
	writer, err := s.Stage(StageRequest{UploadID: payloadInfo.UploadId, SizeBytes: int64(sizeBytes), Class: scheduler.ClassQuorum})
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, writer.Abort)()
	if err := writer.WriteChunk(chunk, nil); err != nil {
		return err
	}
	payload, err := writer.Finish(payloadInfo)
	if err == nil {
		payload.Discard()
	}
	return err
}
