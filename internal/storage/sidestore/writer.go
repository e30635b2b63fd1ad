package sidestore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/wakeup"
)

// UnknownSize is the StageRequest.SizeBytes of a stream of undeclared length.
const UnknownSize = -1

// maxPayloadBytes keeps size arithmetic far from overflow.
const maxPayloadBytes = 1 << 50

// errFinished is the cause of Writer.ctx after a successful upload.
var errFinished = errors.New("the upload is already finished")

// StageRequest describes a payload to write.
type StageRequest struct {
	GroupID  uint64
	UploadID []byte
	// SizeBytes is the exact size, or UnknownSize.
	SizeBytes int64
	// Class schedules the writes. ClassQuorum and ClassCatchUp may use the catch-up space reserve.
	Class scheduler.Class
	// IsPacedByClient says that the chunks may arrive at any rate, so space is reserved as they do.
	IsPacedByClient bool
	// Weight multiplies the share of the writes within Class. 0 means 1.
	Weight int64
}

// Writer stages one payload: it writes it to a temporary file, which Link later renames. One goroutine at a time calls WriteChunk and then
// Finish; any goroutine may call Abort and SetClass.
type Writer struct {
	store   *Store
	key     uploadKey
	request StageRequest
	class   atomic.Uint32
	// replacedBytes is the charge of the damaged payload that the file replaces, or 0.
	replacedBytes int64
	// usesQuorumReserve means that the payload was staged during LendQuorumReserve.
	usesQuorumReserve bool

	// ctx ends with the upload; its cause is the first error.
	ctx    context.Context
	cancel context.CancelCauseFunc
	signal chan struct{}
	// payload is the result of a successful upload. Store.mu guards it.
	payload *Payload

	// Used only by the caller of WriteChunk and Finish.
	checksums []uint64
	sizeBytes int64

	mu            sync.Mutex
	queue         []chunkWrite
	reservedBytes int64
	// requiredBytes is the space of the chunks so far, and pauseOffset its value when the reservation last shrank.
	requiredBytes, pauseOffset int64
	// payloadInfo is set by Finish, after the last chunk was queued.
	payloadInfo *pb.PayloadInfo
}

// chunkWrite is a queued chunk, of which the Writer holds one reference.
type chunkWrite struct {
	chunk     *Chunk
	offset    int64
	onWritten func()
}

func (c chunkWrite) complete() {
	c.chunk.Release()
	if c.onWritten != nil {
		c.onWritten()
	}
}

// Stage reserves space and returns a Writer, which the caller must finish or
// abort. It does no I/O, and fails with disk.ErrNoSpace or ErrInProgress instead of waiting.
func (s *Store) Stage(request StageRequest) (*Writer, error) {
	if request.SizeBytes < UnknownSize || request.SizeBytes > maxPayloadBytes {
		return nil, fmt.Errorf("stage upload %x: invalid size %d", request.UploadID, request.SizeBytes)
	}
	w := &Writer{
		store:         s,
		key:           uploadKey{request.GroupID, string(request.UploadID)},
		request:       request,
		signal:        make(chan struct{}, 1),
		reservedBytes: s.computeInitialReservation(request),
	}
	w.SetClass(request.Class)

	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.getFailure(); err != nil {
		return nil, err
	}
	if s.writers[w.key] != nil {
		return nil, fmt.Errorf("stage upload %x of group %d: %w", request.UploadID, request.GroupID, ErrInProgress)
	}
	if err := w.reserveSpaceLocked(); err != nil {
		s.dropAllRecycledFilesLocked()
		return nil, err
	}
	s.writers[w.key] = w
	w.ctx, w.cancel = context.WithCancelCause(s.ctx)
	file := &stagedFile{writer: w, name: s.addStagedNameLocked(request.GroupID)}
	s.goroutines.Go(file.run)
	return w, nil
}

// SetClass changes the class of the I/O that is not queued in the scheduler yet.
func (w *Writer) SetClass(class scheduler.Class) { w.class.Store(uint32(class)) }

// GetClass returns the current class.
func (w *Writer) GetClass() scheduler.Class { return scheduler.Class(w.class.Load()) }

// WriteChunk queues the next chunk, which must be sealed, and takes its own
// reference to it. It never waits: the chunk's pool bounds the queue (I8).
//
// If it returns nil, onWritten (optional; it must not block) is called exactly
// once, when the write has ended, successfully or not. An error ends the upload.
func (w *Writer) WriteChunk(chunk *Chunk, onWritten func()) error {
	if err := w.queueChunk(chunk, onWritten); err != nil {
		return w.abortWithError(err)
	}
	w.sizeBytes += int64(len(chunk.Bytes()))
	w.checksums = append(w.checksums, chunk.Checksum())
	return nil
}

func (w *Writer) queueChunk(chunk *Chunk, onWritten func()) error {
	endOffset := w.sizeBytes + int64(len(chunk.Bytes()))
	switch {
	case !chunk.sealed:
		return fmt.Errorf("chunk %d is not sealed", len(w.checksums))
	case w.sizeBytes%ChunkBytes != 0 || endOffset == w.sizeBytes:
		return fmt.Errorf("%w: chunk %d is empty or follows a partial chunk", ErrMismatch, len(w.checksums))
	case w.request.SizeBytes != UnknownSize && endOffset > w.request.SizeBytes:
		return fmt.Errorf("%w: received %d bytes, expected %d", ErrMismatch, endOffset, w.request.SizeBytes)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := context.Cause(w.ctx); err != nil {
		return err
	}
	if err := w.growReservationLocked(disk.RoundUpToBlock(endOffset)); err != nil {
		return err
	}
	chunk.Retain()
	w.queue = append(w.queue, chunkWrite{chunk, w.sizeBytes, onWritten})
	wakeup.Notify(w.signal)
	return nil
}

// ComputePayloadInfo returns the payload info of a payload that is in memory.
func ComputePayloadInfo(uploadID, data []byte) *pb.PayloadInfo {
	payloadInfo := &pb.PayloadInfo{UploadId: uploadID, SizeBytes: uint64(len(data)), Digest: api.ComputeDigest(data)}
	for chunk := range slices.Chunk(data, ChunkBytes) {
		payloadInfo.ChunkChecksums = append(payloadInfo.ChunkChecksums, xxh3.Hash(chunk))
	}
	return payloadInfo
}

// Finish waits for the writes, syncs the file and returns the pinned payload. The
// upload ID, size and chunk checksums of payloadInfo must equal what was written
// (ErrMismatch). If this node has a damaged copy of the payload, its files are durably
// replaced. On an error the file is discarded; a failed sync is never retried.
func (w *Writer) Finish(payloadInfo *pb.PayloadInfo) (*Payload, error) {
	if string(payloadInfo.GetUploadId()) != w.key.uploadID || payloadInfo.GetSizeBytes() != uint64(w.sizeBytes) ||
		!slices.Equal(payloadInfo.GetChunkChecksums(), w.checksums) {
		return nil, w.abortWithError(fmt.Errorf("%w: the %d bytes written do not match payload info %x of %d bytes",
			ErrMismatch, w.sizeBytes, payloadInfo.GetUploadId(), payloadInfo.GetSizeBytes()))
	}
	if w.request.SizeBytes != UnknownSize && w.sizeBytes != w.request.SizeBytes {
		return nil, w.abortWithError(fmt.Errorf("%w: received %d bytes, expected %d", ErrMismatch, w.sizeBytes, w.request.SizeBytes))
	}
	w.mu.Lock()
	w.payloadInfo = &pb.PayloadInfo{
		UploadId: []byte(w.key.uploadID), SizeBytes: uint64(w.sizeBytes), ChunkChecksums: w.checksums, Digest: slices.Clone(payloadInfo.GetDigest()),
	}
	w.mu.Unlock()
	wakeup.Notify(w.signal)
	<-w.ctx.Done()
	// ctx ends under Store.mu on success, so payload is final here.
	w.store.mu.Lock()
	payload := w.payload
	w.store.mu.Unlock()
	if payload == nil {
		return nil, w.abortWithError(nil)
	}
	return payload, nil
}

// Abort discards the upload in the background and frees its upload ID at once.
// It is idempotent. A concurrent Finish returns without waiting for the disk,
// and a payload that Finish returns is not affected.
func (w *Writer) Abort() { _ = w.abortWithError(ErrAborted) }

// abortWithError returns the upload's first error, which may precede err.
func (w *Writer) abortWithError(err error) error {
	w.cancel(err)
	w.store.mu.Lock()
	w.unregisterLocked()
	w.store.mu.Unlock()
	return fmt.Errorf("stage upload %x of group %d: %w", w.key.uploadID, w.key.groupID, context.Cause(w.ctx))
}

func (w *Writer) unregisterLocked() {
	if w.store.writers[w.key] == w {
		delete(w.store.writers, w.key)
	}
}
