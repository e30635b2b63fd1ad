package server

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc/mem"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
)

// uploadStream runs the protocol described at api.UploadRequest. It is also the
// io.Reader of the record's bytes, which it copies once: from gRPC's frame
// buffers into the buffer that the node passes to Read.
type uploadStream struct {
	stream api.Log_UploadServer
	guard  idleGuard
	// data holds the unread bytes of the current data message.
	data mem.Reader
	// finish is set once the finish message has arrived.
	finish *api.UploadFinish
	// readBytes counts the record's bytes that Read has returned.
	readBytes int
	// slot is nil if the header declares a size.
	slot *unsizedUploadSlot
}

// unsizedUploadSlot is a unit of callMemory.unsizedUploads. The node admits an upload
// of unknown size only after its first bytes, which may be an inline record. Without
// the slot, a burst of them would fill the pools, and be refused in the middle of their data.
type unsizedUploadSlot struct {
	release func()
	// stallTimer releases the slot of a client that is slow to send those bytes.
	stallTimer *time.Timer
}

func (c *activeCall) acquireUnsizedUploadSlot(ctx context.Context) (*unsizedUploadSlot, error) {
	m := c.memory
	if m.unsizedUploads.Acquire(ctx, 1) != nil {
		return nil, m.newShortageError("uploads")
	}
	release := sync.OnceFunc(func() { m.unsizedUploads.Release(1) })
	c.isAdmittedUpload.Store(true)
	return &unsizedUploadSlot{release: release, stallTimer: time.AfterFunc(stallTimeout, func() {
		c.isAdmittedUpload.Store(false)
		release()
	})}, nil
}

func (l *logService) Upload(stream api.Log_UploadServer) error {
	if err := l.limits.uploads.acquire(); err != nil {
		return err
	}
	return runWithIdleGuard(func(guard idleGuard) error {
		defer l.limits.uploads.release()
		return l.runUpload(&uploadStream{stream: stream, guard: guard})
	})
}

func (l *logService) runUpload(u *uploadStream) error {
	ctx := u.stream.Context()
	header, err := u.receiveHeader()
	if err != nil {
		return err
	}
	upload, err := l.node.BeginUpload(ctx, header)
	if err != nil {
		return err
	}
	defer upload.Close()
	// The header is valid, so the limit on uploads bounds it during the wait for admission.
	getGRPCCall(ctx).prefetchMessages()
	if duplicate := upload.Duplicate(); duplicate != nil {
		return u.sendResult(duplicate)
	}

	startTime := time.Now()
	if header.SizeBytes == nil && upload.NeedsData() {
		if u.slot, err = getGRPCCall(ctx).acquireUnsizedUploadSlot(ctx); err != nil {
			return err
		}
	}
	staged, err := upload.Stage(ctx, u, func() {
		if upload.NeedsData() {
			if header.GetSizeBytes() >= api.SideloadThresholdBytes {
				getGRPCCall(ctx).isAdmittedUpload.Store(true)
			}
			// If the send fails, so does the next receive, which reports it.
			_ = u.stream.Send(&api.UploadResponse{Step: &api.UploadResponse_Ready{Ready: &api.UploadReady{}}})
		}
	})
	if u.slot != nil {
		u.slot.release()
	}
	if err != nil {
		return err
	}
	l.metrics.uploadLatency.observeSince(startTime)
	if err := u.stream.Send(&api.UploadResponse{Step: &api.UploadResponse_Staged{Staged: staged}}); err != nil {
		return err
	}

	if err := u.receiveCommit(); err != nil {
		return err
	}
	result, err := upload.Commit(ctx, u.finish.GetDigest())
	if err != nil {
		return err
	}
	return u.sendResult(result)
}

func (u *uploadStream) sendResult(result *api.AppendResponse) error {
	return u.stream.Send(&api.UploadResponse{Step: &api.UploadResponse_Result{Result: result}})
}

// receiveMessage returns the next message, or nil if it was data, which is then in u.data.
func (u *uploadStream) receiveMessage(timeout time.Duration) (*api.UploadRequest, error) {
	getSession(u.stream.Context()).window.Adjust()
	var raw codec.Raw
	defer raw.Free()
	err := u.guard.call(timeout, func() error { return u.stream.RecvMsg(&raw) })
	if errors.Is(err, io.EOF) {
		// This must not be io.EOF, which would end the record early and validly.
		return nil, newProtocolError("the stream ended before commit")
	}
	if err != nil {
		cause := api.AsError(err)
		return nil, api.Refusedf(cause.Code, "upload was cut off: %s", cause.Message)
	}
	if !raw.OpenData(&u.data) {
		request := &api.UploadRequest{}
		if err := raw.Borrow(func(encoded []byte) error { return getGRPCCall(u.stream.Context()).decodeMessage(encoded, request) }); err != nil {
			return nil, err
		}
		// Data that is not in the canonical encoding takes this slower path.
		step, isData := request.Step.(*api.UploadRequest_Data)
		if !isData {
			return request, nil
		}
		u.data.Reset(mem.BufferSlice{mem.SliceBuffer(step.Data)})
	}
	if sizeBytes := u.data.Remaining(); sizeBytes > api.MaxChunkBytes {
		return nil, api.Refusedf(api.Code_CODE_TOO_LARGE, "data message of %d bytes exceeds the limit of %d bytes", sizeBytes, api.MaxChunkBytes)
	}
	return nil, nil
}

func (u *uploadStream) receiveHeader() (*api.UploadHeader, error) {
	request, err := u.receiveMessage(transferIdleTimeout)
	if err != nil {
		return nil, err
	}
	header := request.GetHeader()
	if header == nil {
		return nil, newProtocolError("expected header as the first message")
	}
	return header, getSession(u.stream.Context()).authorizeAppend(header.Group, header.Options)
}

// Read returns the record's bytes, and io.EOF after the finish message.
func (u *uploadStream) Read(buffer []byte) (int, error) {
	if u.slot != nil && u.readBytes >= api.SideloadThresholdBytes {
		// The node reads on once it has admitted the upload.
		getGRPCCall(u.stream.Context()).isAdmittedUpload.Store(true)
		u.slot.release()
	}
	for u.data.Remaining() == 0 && u.finish == nil {
		request, err := u.receiveMessage(transferIdleTimeout)
		if err != nil {
			return 0, err
		}
		if u.finish = request.GetFinish(); request != nil && u.finish == nil {
			return 0, newProtocolError("expected data or finish")
		}
	}
	count, err := u.data.Read(buffer)
	if u.readBytes += count; u.slot != nil && u.readBytes >= api.SideloadThresholdBytes {
		u.slot.stallTimer.Stop()
	}
	return count, err
}

// receiveCommit waits for commit. A finish message can precede it if the node
// did not read the source to its end, because the bytes were already staged.
func (u *uploadStream) receiveCommit() error {
	for {
		request, err := u.receiveMessage(commitIdleTimeout)
		switch {
		case err != nil:
			return err
		case u.data.Remaining() > 0:
			return newProtocolError("received data after the end of the record")
		case request.GetCommit() != nil:
			return nil
		case request.GetFinish() != nil && u.finish == nil:
			u.finish = request.GetFinish()
		default:
			return newProtocolError("expected commit")
		}
	}
}

func newProtocolError(cause string) error {
	return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "invalid upload: %s", cause)
}
