package server

import (
	"context"
	"errors"
	"io"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
	"github.com/milvale/sidelog/internal/memory"
)

const (
	// upstreamCallBytes covers the state and the goroutines of a call to another node.
	upstreamCallBytes = streamCallBytes
	// maxForwardedPageBytes covers the largest page of a read: one batch with its records' descriptions.
	maxForwardedPageBytes = api.MaxBatchBytes + 1<<20
	// maxPageAttemptCount limits the attempts of forwardUnary.
	maxPageAttemptCount = 8
)

// mayForward reports whether the gRPC call of ctx is forwarded if this node cannot serve it.
func mayForward(ctx context.Context) (bool, error) {
	if caller := getSession(ctx).origin; caller != nil {
		return caller.mayRelay, nil
	}
	getValue := func(key string) string { return strings.Join(metadata.ValueFromIncomingContext(ctx, key), ",") }
	if routing := getValue(api.RoutingKey); routing != "" {
		return parseRouting(routing)
	}
	// The released Go clients route by themselves and predate api.RoutingKey. Stubs that are generated for Go send no subtype.
	return getValue("content-type") != "application/grpc+proto" || !strings.Contains(getValue("user-agent"), "grpc-go/"), nil
}

func parseRouting(routing string) (mayForward bool, err error) {
	if routing != api.RoutingForward && routing != api.RoutingDirect {
		return false, api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "invalid %s %.100q: expected %s or %s", api.RoutingKey, routing, api.RoutingForward, api.RoutingDirect)
	}
	return routing == api.RoutingForward, nil
}

// upstream is the part of a client's gRPC call that runs on another node.
type upstream struct {
	grpc.ClientStream
	call *grpcCall
	link *peerLink
	// hasStatus is set once receive has returned an error that the other node's handler sent.
	hasStatus bool
	// close cancels the call, and must be called.
	close func()
}

// openUpstream starts the client's method on another node. Its errors are refusals.
func (c *grpcCall) openUpstream(next hop, class trafficClass) (*upstream, error) {
	pool, sizeBytes := c.ownPool, int64(upstreamCallBytes)
	// A download has waited for the memory of its window, which is part of forwardedDownloadBytes.
	if (!c.isUnary && class != trafficDownloads) || class == trafficPages {
		sizeBytes += int64(class.getWindowBytes())
	}
	if err := pool.AcquireNow(sizeBytes); err != nil {
		return nil, c.memory.convertShortage(err)
	}
	ctx, endCall := next.link.beginCall(c.ctx)
	context.AfterFunc(ctx, func() {
		endCall()
		pool.Release(sizeBytes)
	})
	ctx = metadata.NewOutgoingContext(ctx, metadata.MD{
		api.ClusterIDKey: {api.FormatID(next.link.instance.node.ClusterID())},
		originKey:        {getSession(c.ctx).encodeOrigin(next.mayRelay)},
	})
	u := &upstream{call: c, link: next.link, close: endCall}
	channel, err := next.link.getChannel(class)
	if err == nil {
		u.ClientStream, err = channel.NewStream(ctx, &grpc.StreamDesc{ClientStreams: c.hasManyRequests, ServerStreams: !c.isUnary}, c.method)
	}
	if err != nil {
		endCall()
		return nil, next.link.newConnectionError(false, err)
	}
	return u, nil
}

// startUpstream is openUpstream that also sends the first request.
func (c *grpcCall) startUpstream(next hop, class trafficClass, request any) (*upstream, error) {
	u, err := c.openUpstream(next, class)
	if err == nil {
		_ = u.SendMsg(request) // receive reports the cause of a failure.
	}
	return u, err
}

// receive returns nil, io.EOF, the other node's error, or a failure with an unknown outcome.
func (u *upstream) receive(message any) error {
	err := u.RecvMsg(message)
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	u.hasStatus = len(status.Convert(err).Details()) > 0
	switch failure := api.AsError(err); {
	case failure.Code == api.Code_CODE_WRONG_CLUSTER:
		u.link.close()
		return u.link.newConnectionError(false, failure)
	case u.hasStatus, failure.Code == api.Code_CODE_UPGRADE_REQUIRED, u.call.ctx.Err() != nil:
		return failure
	default:
		return u.link.newConnectionError(true, failure)
	}
}

// sendCharged sends message, which stays charged like a response until it has left the process.
func (u *upstream) sendCharged(message *codec.Raw) error {
	c, costBytes := u.call, getResponseCost(int64(message.Len()))
	if err := c.responses.Acquire(c.ctx, costBytes, memory.ChoosePriority(costBytes)); err != nil {
		return c.memory.convertShortage(err)
	}
	c.releaseRequest()
	c.holdResponse(costBytes, getStallDeadline(costBytes))
	buffers, _ := codec.Codec{}.Marshal(message) // It cannot fail for a *codec.Raw.
	return u.SendMsg(codec.NewRaw(c.trackBuffers(buffers, costBytes)))
}

// groupRequest is the request of a unary method of api.Log.
type groupRequest interface {
	proto.Message
	GetGroup() string
	GetGroupId() uint64
}

func pinGroup(request groupRequest, groupID uint64) {
	if request.GetGroupId() != groupID {
		message := request.ProtoReflect()
		message.Set(message.Descriptor().Fields().ByName("group_id"), protoreflect.ValueOfUint64(groupID))
	}
}

// routeUnary runs handler here, or returns the encoded response of another node.
func (c *grpcCall) routeUnary(request groupRequest, handler grpc.UnaryHandler) (response any, err error) {
	class, isRead := trafficPages, true
	switch request := request.(type) {
	case *api.AppendRequest:
		class, isRead = classifyAppend(request), false
	case *api.CommandRequest:
		class, isRead = trafficSmall, false
	case *api.GetGroupRequest, *api.LookupKeyRequest:
		class = trafficSmall
	}
	err = c.router.route(c.ctx, &routedCall{
		group: request.GetGroup(), groupID: request.GetGroupId(), isRead: isRead,
		runLocally: func(groupID uint64) (err error) {
			pinGroup(request, groupID)
			response, err = handler(c.ctx, request)
			return err
		},
		forward: func(next hop, groupID uint64) (err error) {
			pinGroup(request, groupID)
			response, err = c.forwardUnary(next, class, request)
			return err
		},
	})
	return response, err
}

func classifyAppend(request *api.AppendRequest) trafficClass {
	if request.SizeVT() > memory.MaxSmallBytes {
		return trafficBulk
	}
	return trafficSmall
}

// forwardUnary repeats a read whose connection a live node has reset. That node evicts the connection
// if any of its pages stays unread, which it does while this node waits for memory.
func (c *grpcCall) forwardUnary(next hop, class trafficClass, request any) (*codec.Raw, error) {
	isReserved := false
	for attemptCount := 1; ; attemptCount++ {
		u, err := c.startUpstream(next, class, request)
		if err != nil {
			return nil, err
		}
		// A read can wait long for min_offset, so it is charged only once its response has begun.
		if header, _ := u.Header(); header != nil && class == trafficPages && !isReserved {
			if err := c.response.Reserve(c.ctx, maxForwardedPageBytes); err != nil {
				u.close()
				return nil, c.memory.convertShortage(err)
			}
			isReserved = true
		}
		response := &codec.Raw{}
		err = u.receive(response)
		u.close()
		wasReset := api.GetCode(err) == api.Code_CODE_UNAVAILABLE && !u.hasStatus
		if class != trafficPages || !wasReset || attemptCount == maxPageAttemptCount || !next.link.confirmLiveness(c.ctx) {
			return response, err
		}
	}
}
