package server

import (
	"bytes"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/node"
	"github.com/milvale/sidelog/internal/rpc"
	"github.com/milvale/sidelog/internal/security"
)

// logService implements api.LogServer. The HTTP handlers call its unary methods
// too. Those expect an authorized request; streams authorize each message.
type logService struct {
	api.UnimplementedLogServer
	node     *node.Node
	address  string
	limits   *limits
	payloads *payloadEndpoint
	metrics  *metrics
	stopping <-chan struct{}

	smallAppends, bulkAppends appendQueue

	exportDirectory string
	linkSlots       *semaphore.Weighted
}

func (l *logService) Append(ctx context.Context, request *api.AppendRequest) (*api.AppendResponse, error) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return l.appendAndWait(ctx, request, newAppendDeadline(time.Until(deadline)))
	}
	return l.appendAndWait(ctx, request, appendDeadline{})
}

func (l *logService) appendAndWait(ctx context.Context, request *api.AppendRequest, deadline appendDeadline) (_ *api.AppendResponse, err error) {
	defer l.metrics.appendLatency.observeSuccess(time.Now(), &err)
	costBytes, err := measureAppend(request)
	if err != nil {
		return nil, err
	}
	if deadline = selectCallDeadline(request, deadline); l.isTooLate(request, deadline) {
		return nil, rpc.NewShedError(l.address)
	}
	if !isSideloaded(request) {
		if err := l.node.WaitForJobRate(ctx, request); err != nil {
			return nil, err
		}
	}
	admission, err := l.admitAppend(ctx, request, costBytes, deadline)
	if err != nil {
		return nil, err
	}
	responses := make(chan *api.AppendResponse, 1)
	l.startAppend(ctx, request, func(response *api.AppendResponse) {
		l.releaseAppend(admission)
		responses <- response
	})
	select {
	case response := <-responses:
		if response.Error != nil {
			return nil, response.Error
		}
		response.RequestId = request.RequestId
		return response, nil
	case <-ctx.Done():
		return nil, api.Unknownf(api.Code_CODE_TIMEOUT, "append to group %q was not confirmed by a majority: %v", request.Group, ctx.Err())
	}
}

func isSideloaded(request *api.AppendRequest) bool {
	return !request.IsOffsetProbe && len(request.Records) == 1 && len(request.Records[0].Data) >= api.SideloadThresholdBytes
}

// startAppend passes request to the node without blocking. done runs exactly once.
func (l *logService) startAppend(ctx context.Context, request *api.AppendRequest, done func(*api.AppendResponse)) {
	if !isSideloaded(request) {
		l.node.Append(request, done)
		return
	}
	go func() {
		record := request.Records[0]
		response, err := l.node.AppendFrom(ctx, &api.UploadHeader{
			Group: request.Group, GroupId: request.GroupId, Options: request.Options,
			Metadata: record.Metadata, Digest: record.Digest, SizeBytes: new(uint64(len(record.Data))),
		}, bytes.NewReader(record.Data))
		if err != nil {
			response = &api.AppendResponse{Error: api.AsError(err)}
		}
		done(response)
	}()
}

func (l *logService) LookupKey(ctx context.Context, request *api.LookupKeyRequest) (*api.LookupKeyResponse, error) {
	return l.node.LookupKey(ctx, request)
}

func (l *logService) LookupStream(ctx context.Context, request *api.LookupStreamRequest) (*api.LookupStreamResponse, error) {
	return l.node.LookupStream(ctx, request)
}

func (l *logService) CheckImport(ctx context.Context, request *api.CheckImportRequest) (*api.CheckImportResponse, error) {
	return l.node.CheckImport(ctx, request)
}

func (l *logService) ListKeys(ctx context.Context, request *api.ListKeysRequest) (*api.ListKeysResponse, error) {
	return l.node.ListKeys(ctx, request)
}

func (l *logService) Read(ctx context.Context, request *api.ReadRequest) (page *api.ReadResponse, err error) {
	defer l.metrics.readLatency.observeSuccess(time.Now(), &err)
	err = getActiveCall(ctx).buildResponse(ctx, func(charge *memory.Charge) (err error) {
		page, err = l.node.ReadCharged(ctx, request, charge)
		return err
	})
	return page, err
}

func (l *logService) FindOffset(ctx context.Context, request *api.FindOffsetRequest) (*api.FindOffsetResponse, error) {
	return l.node.FindOffset(ctx, request)
}

// readRecord charges an inline record to the call of ctx. selectRange may be nil.
func (l *logService) readRecord(ctx context.Context, request *api.ReadRecordRequest, selectRange node.RangeSelector, emit func(*api.ReadRecordResponse) error) error {
	call := getActiveCall(ctx)
	defer call.response.Release()
	return call.buildResponse(ctx, func(charge *memory.Charge) error {
		return l.node.ReadRecordRange(ctx, request, selectRange, charge, func(response *api.ReadRecordResponse) error {
			if err := getSession(ctx).flow.WaitToSend(ctx, len(response.Data)); err != nil {
				return err
			}
			return emit(response)
		})
	})
}

func (l *logService) ReadRecord(request *api.ReadRecordRequest, stream api.Log_ReadRecordServer) error {
	if err := getSession(stream.Context()).authorizeGroup(security.RoleRead, request.Group); err != nil {
		return err
	}
	if err := l.limits.streams.acquire(); err != nil {
		return err
	}
	defer l.limits.streams.release()
	// A stalled reader pins the side file and a read buffer, hence the idle timeout.
	return runWithIdleGuard(&getActiveCall(stream.Context()).activity, func(guard idleGuard) error {
		send := func(message any) error {
			return guard.call(transferIdleTimeout, func() error { return stream.SendMsg(message) })
		}
		readLocally := func(ctx context.Context, request *api.ReadRecordRequest, emit func(*api.ReadRecordResponse) error) error {
			return l.readRecord(ctx, request, nil, emit)
		}
		if call := getGRPCCall(stream.Context()); call.router != nil {
			return call.routeReadRecord(request, readLocally, send)
		}
		return l.sendRecord(getGRPCCall(stream.Context()), request, send)
	})
}

// sendRecord sends the data of a sideloaded record on the request's payload connection, if it has one.
func (l *logService) sendRecord(call *grpcCall, request *api.ReadRecordRequest, send func(message any) error) error {
	var borrowed *borrowedConnection
	err := l.readRecord(call.ctx, request, nil, func(response *api.ReadRecordResponse) error {
		data := response.Data
		if response.Record.GetSideloaded() {
			response.PayloadEndpointId = l.payloads.getOfferedID(call)
			if borrowed = l.payloads.borrowConnection(call, request.PayloadConnectionId); borrowed != nil {
				response.Data, response.UsesPayloadConnection = nil, true
				if err := send(response); err != nil {
					return err
				}
			}
		}
		if borrowed == nil {
			return send(response)
		}
		return borrowed.writeDownload(data)
	})
	if borrowed != nil {
		borrowed.finishDownload()
	}
	return err
}

func (l *logService) Execute(ctx context.Context, request *api.CommandRequest) (_ *api.GroupStatus, err error) {
	defer l.metrics.commandLatency.observeSuccess(time.Now(), &err)
	if err := l.checkCursorMemory(ctx, request); err != nil {
		return nil, err
	}
	return l.node.Execute(ctx, request)
}

// checkCursorMemory refuses a new cursor while the memory is full (I8). An existing one can always move.
func (l *logService) checkCursorMemory(ctx context.Context, request *api.CommandRequest) error {
	name := request.GetSetCursor().GetName()
	if name == "" || !l.limits.budget.IsFull() {
		return nil
	}
	status, err := l.node.GetGroup(ctx, &api.GetGroupRequest{Group: request.Group, GroupId: request.GroupId})
	if err != nil || slices.ContainsFunc(status.Cursors, func(cursor *api.Cursor) bool { return cursor.Name == name }) {
		return err
	}
	return api.Refusedf(api.Code_CODE_OVERLOADED, "node %s has no free memory for a new cursor; delete cursors or groups, or raise its --memory", l.address)
}

func (l *logService) GetGroup(ctx context.Context, request *api.GetGroupRequest) (*api.GroupStatus, error) {
	return l.node.GetGroup(ctx, request)
}

func (l *logService) newStoppingError() error {
	return api.Unknownf(api.Code_CODE_UNAVAILABLE, "node %s is stopping", l.address)
}
