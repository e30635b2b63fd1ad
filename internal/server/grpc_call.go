package server

import (
	"context"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/placement/metapb"
	"github.com/milvale/sidelog/internal/placement/routes"
)

// streamCallBytes covers the several goroutines of a streaming call.
const streamCallBytes = 2 * callBytes

// transportStream is what gRPC's ServerTransportStream offers beyond its
// interface. It is the only way to learn a message's size before gRPC opens the
// flow-control window for it and buffers it.
type transportStream interface {
	ReadMessageHeader(header []byte) error
	Read(sizeBytes int) (mem.BufferSlice, error)
	WriteStatus(*status.Status) error
}

// grpcCall is a grpc.ServerStream whose messages are charged to the memory budget.
type grpcCall struct {
	grpc.ServerStream
	// activeCall is a separate object, so that a queued message can refer to it without keeping the stream alive.
	*activeCall
	ctx       context.Context
	transport transportStream
	method    string
	isUnary   bool
	// hasManyRequests is set if the client streams.
	hasManyRequests bool
	isPeer          bool
	// router is nil unless the call is forwarded if this node cannot serve it.
	router *router

	// Only the receiving goroutine uses these.
	header [messageHeaderBytes]byte
	window receiveWindow
	sample readSample
	// onPiece, if set, is called after each piece of a message that is read in pieces.
	onPiece func()
	// isAdmittedUpload means that the node consumes the data as it arrives.
	isAdmittedUpload bool
}

func getGRPCCall(ctx context.Context) *grpcCall { return ctx.Value(activeCallKey{}).(*grpcCall) }

func (c *grpcCall) Context() context.Context { return c.ctx }

// writeStatus ends the stream's context, and with it every wait of the handler.
func (c *grpcCall) writeStatus(cause *api.Error) { _ = c.transport.WriteStatus(cause.GRPCStatus()) }

// callRegistrar registers every method as a stream, because gRPC reads and
// decodes a unary request before any interceptor runs.
type callRegistrar struct {
	*grpc.Server
	server *server
	router *router
}

func (r callRegistrar) RegisterService(service *grpc.ServiceDesc, implementation any) {
	s, converted := r.server, *service
	converted.Methods, converted.Streams = nil, nil
	add := func(stream grpc.StreamDesc, handle func(*grpcCall) error) {
		method := "/" + service.ServiceName + "/" + stream.StreamName
		isWriteStream := method == api.Log_Upload_FullMethodName || method == api.Log_AppendStream_FullMethodName
		stream.Handler = func(_ any, raw grpc.ServerStream) error {
			err := s.runCall(raw, method, &stream, r.router, handle)
			// Cancellation is how a client abandons a stream.
			if err != nil && (method == api.Log_Append_FullMethodName || isWriteStream && raw.Context().Err() == nil) {
				s.metrics.countFailedRequest(err, metadata.ValueFromIncomingContext(raw.Context(), originKey))
			}
			return err
		}
		converted.Streams = append(converted.Streams, stream)
	}
	for _, method := range service.Methods {
		add(grpc.StreamDesc{StreamName: method.MethodName}, func(call *grpcCall) error {
			defer call.response.Release()
			receive := func(request any) error { return s.metrics.countError(call.RecvMsg(request)) }
			response, err := method.Handler(implementation, call.ctx, receive, s.interceptUnary)
			if err != nil {
				return err
			}
			return call.SendMsg(response)
		})
	}
	for _, stream := range service.Streams {
		add(stream, func(call *grpcCall) error { return s.runStream(call, implementation, stream.Handler) })
	}
	r.Server.RegisterService(&converted, implementation)
}

func (s *server) runCall(stream grpc.ServerStream, method string, description *grpc.StreamDesc, router *router, handle func(*grpcCall) error) error {
	ctx := stream.Context()
	call := &grpcCall{
		activeCall: s.clientMemory.newCall(ctx), ServerStream: stream, transport: grpc.ServerTransportStreamFromContext(ctx).(transportStream), method: method,
		isUnary: !description.ClientStreams && !description.ServerStreams, hasManyRequests: description.ClientStreams,
		isPeer: strings.HasPrefix(method, peerMethodPrefix),
	}
	call.ctx = context.WithValue(ctx, activeCallKey{}, call)
	call.abort = call.writeStatus
	switch {
	case call.isPeer:
		// Clients must not reach the peers' pools.
		if err := authorizeRPC(call.caller, method, nil); err != nil {
			return s.metrics.countError(err)
		}
		call.useReserve(s.clientMemory.peers)
	case method == api.Cluster_WatchRoutes_FullMethodName:
		call.ownPool, call.ownBytes = s.clientMemory.subscriptions, streamCallBytes+routes.WatchBytes
	case isControlMethod(method):
		call.useReserve(s.clientMemory.control)
	case method == api.Log_Subscribe_FullMethodName:
		call.ownPool, call.ownBytes = s.clientMemory.subscriptions, streamCallBytes
	case method == api.Log_Upload_FullMethodName:
		// An upload is charged for its flow-control window in advance. Its client may be unable to send the data again after a refusal.
		call.requests, call.ownBytes = s.clientMemory.uploads, streamCallBytes+initialWindowBytes
	case !call.isUnary:
		call.ownBytes = streamCallBytes
	}
	if err := call.begin(); err != nil {
		return s.metrics.countError(err)
	}
	defer call.finish()
	ctx, err := s.adoptOrigin(call.ctx, call.activeCall, metadata.ValueFromIncomingContext(ctx, originKey))
	isForwardable := false
	if err == nil && strings.HasPrefix(method, logMethodPrefix) {
		isForwardable, err = mayForward(ctx)
	}
	if err != nil {
		return s.metrics.countError(err)
	}
	if call.ctx = ctx; isForwardable {
		call.router = router
	}
	return handle(call)
}

var peerMethodPrefix = "/" + metapb.Peer_ServiceDesc.ServiceName + "/"
