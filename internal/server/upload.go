package server

import (
	"errors"
	"io"
	"time"

	"google.golang.org/grpc/mem"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
	"github.com/milvale/sidelog/internal/node"
	"github.com/milvale/sidelog/internal/rpc"
)

// uploadStream runs the protocol described at api.UploadRequest. It is also the
// io.Reader of the record's bytes, which it copies from gRPC's frame buffers, or
// reads from a payload connection, into the buffer that the node passes to Read.
type uploadStream struct {
	stream   api.Log_UploadServer
	guard    idleGuard
	payloads *payloadEndpoint
	// borrowed is nil unless the next bytes arrive on a payload connection.
	borrowed *borrowedConnection
	// data holds the unread bytes of the current data message.
	data mem.Reader
	// finish is set once the finish message has arrived.
	finish *api.UploadFinish
	// hasPrefix means that the record may be inline, because header.size_bytes is unset or below
	// SideloadThresholdBytes. The node then buffers up to that many bytes before it waits for admission.
	hasPrefix bool
	// prefixBytes is the unread part of that prefix.
	prefixBytes int
}

func (l *logService) Upload(stream api.Log_UploadServer) error {
	if err := l.limits.uploads.acquire(); err != nil {
		return err
	}
	return runWithIdleGuard(&getActiveCall(stream.Context()).activity, func(guard idleGuard) error {
		defer l.limits.uploads.release()
		return l.runUpload(&uploadStream{stream: stream, guard: guard, payloads: l.payloads})
	})
}

func (l *logService) runUpload(u *uploadStream) error {
	ctx := u.stream.Context()
	header, err := u.receiveHeader()
	if err != nil {
		return err
	}
	runLocally := func() error {
		upload, err := l.node.BeginUpload(ctx, header)
		if err != nil {
			return err
		}
		defer upload.Close()
		return wrapFinal(l.receiveUpload(u, upload, header))
	}
	if call := getGRPCCall(ctx); call.router != nil {
		return call.routeUpload(u, header, runLocally)
	}
	return runLocally()
}

func (l *logService) receiveUpload(u *uploadStream, upload *node.Upload, header *api.UploadHeader) error {
	ctx := u.stream.Context()
	// The validated header is small, and limits.uploads bounds their number, so it needs no memory charge from here on.
	getActiveCall(ctx).releaseRequest()
	if duplicate := upload.GetDuplicate(); duplicate != nil {
		return u.sendResult(duplicate)
	}

	startTime := time.Now()
	releasePrefix, err := getActiveCall(ctx).reserveUploadPrefix(ctx, header)
	if err != nil {
		return err
	}
	defer releasePrefix()
	if u.hasPrefix = header.GetSizeBytes() < api.SideloadThresholdBytes; u.hasPrefix {
		u.prefixBytes = api.SideloadThresholdBytes
	}
	staged, err := upload.Stage(rpc.WithActivity(ctx, u.guard.activity), u, func() {
		if upload.NeedsData() {
			u.sendReady()
		}
	})
	if u.payloads.offers.Delete(getGRPCCall(ctx)); err != nil {
		return err
	}
	if staged.SizeBytes >= api.SideloadThresholdBytes {
		releasePrefix()
	}
	stageDuration := time.Since(startTime)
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
	l.metrics.observeUpload(result, stageDuration)
	return u.sendResult(result)
}

func (u *uploadStream) sendReady() {
	call := getGRPCCall(u.stream.Context())
	ready := &api.UploadReady{PayloadEndpointId: u.payloads.getOfferedID(call)}
	if ready.PayloadEndpointId != 0 {
		u.payloads.offers.Store(call, time.Now())
	}
	// If the send fails, so does the next receive, which reports it.
	_ = u.stream.Send(&api.UploadResponse{Step: &api.UploadResponse_Ready{Ready: ready}})
}

func (u *uploadStream) sendResult(result *api.AppendResponse) error {
	return u.stream.Send(&api.UploadResponse{Step: &api.UploadResponse_Result{Result: result}})
}

func (u *uploadStream) receiveEncoded(timeout time.Duration, raw *codec.Raw) error {
	err := u.guard.call(timeout, func() error { return u.stream.RecvMsg(raw) })
	if errors.Is(err, io.EOF) {
		// This must not be io.EOF, which would end the record early and validly.
		return newProtocolError("the stream ended before commit")
	}
	if err != nil {
		cause := api.AsError(err)
		return api.Refusedf(cause.Code, "upload was cut off: %s", cause.Message)
	}
	return nil
}

// receiveMessage returns the next message, or nil if it was data, which is then in u.data.
func (u *uploadStream) receiveMessage(timeout time.Duration) (*api.UploadRequest, error) {
	var raw codec.Raw
	defer raw.Free()
	if err := u.receiveEncoded(timeout, &raw); err != nil {
		return nil, err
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
	return nil, checkDataSize(u.data.Remaining())
}

func checkDataSize(sizeBytes int) error {
	if sizeBytes > api.MaxChunkBytes {
		return api.Refusedf(api.Code_CODE_TOO_LARGE, "data message of %d bytes exceeds the limit of %d bytes", sizeBytes, api.MaxChunkBytes)
	}
	return nil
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
func (u *uploadStream) Read(buffer []byte) (count int, err error) {
	defer func() { u.prefixBytes -= count }()
	if call := getGRPCCall(u.stream.Context()); u.prefixBytes <= 0 && !call.isAdmittedUpload {
		call.isAdmittedUpload = true
		// The node that forwards an upload waits for a second ready after the prefix.
		if u.hasPrefix && getSession(call.ctx).origin != nil {
			u.sendReady()
		}
	}
	for u.data.Remaining() == 0 && u.finish == nil {
		if u.borrowed == nil {
			err = u.receiveDataStep()
		} else if err = u.guard.call(transferIdleTimeout, func() (err error) {
			count, err = u.borrowed.readUpload(buffer)
			return err
		}); errors.Is(err, io.EOF) {
			u.borrowed, err = nil, nil
		}
		if count > 0 || err != nil {
			return count, err
		}
	}
	return u.data.Read(buffer)
}

// receiveDataStep sets u.data, u.borrowed or u.finish from the next message.
func (u *uploadStream) receiveDataStep() error {
	request, err := u.receiveMessage(transferIdleTimeout)
	if request == nil {
		return err
	}
	switch step := request.Step.(type) {
	case *api.UploadRequest_Finish:
		u.finish = step.Finish
	case *api.UploadRequest_PayloadConnectionId:
		if u.borrowed = u.payloads.borrowConnection(getGRPCCall(u.stream.Context()), step.PayloadConnectionId); u.borrowed == nil {
			return newPayloadConnectionError(errors.New("payload_connection_id names no unused connection of this caller"))
		}
	default:
		return newProtocolError("expected data or finish")
	}
	return nil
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
