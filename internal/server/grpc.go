package server

import (
	"context"
	"errors"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/stats"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
)

const (
	// connectionWindowBytes costs no memory: gRPC returns this credit on receipt.
	connectionWindowBytes = 16 << 20
	// A plaintext connection borrows these buffers only during a system call.
	readBufferBytes, writeBufferBytes = 256 << 10, 64 << 10
	// A TLS connection keeps its read buffer, and moves one record per system call anyway.
	tlsBufferBytes = 16 << 10
	// maxStreamsPerConnection exceeds the node's limits, because a client queues a further call silently instead of having it refused.
	maxStreamsPerConnection = 4 * maxStreams
	maxGRPCHeaderBytes      = 8 << 10
	// keepaliveInterval and keepaliveTimeout free the uploads and subscriptions of an unreachable client.
	keepaliveInterval = 20 * time.Second
	keepaliveTimeout  = 20 * time.Second
)

func (s *server) newGRPCServer(health grpc_health_v1.HealthServer) callRegistrar {
	readBytes, writeBytes := readBufferBytes, writeBufferBytes
	if s.credentials != nil {
		readBytes, writeBytes = tlsBufferBytes, tlsBufferBytes
	}
	grpcServer := callRegistrar{server: s}
	grpcServer.Server = grpc.NewServer(append(codec.ServerOptions(),
		grpc.Creds(sessionCredentials{insecure.NewCredentials()}),
		grpc.StatsHandler(sessionTracker{s}),
		// gRPC's estimator would grow every stream's window to 16 MiB (I8).
		grpc.StaticStreamWindowSize(initialWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.ReadBufferSize(readBytes),
		grpc.WriteBufferSize(writeBytes),
		grpc.MaxConcurrentStreams(maxStreamsPerConnection),
		grpc.MaxHeaderListSize(maxGRPCHeaderBytes),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)...)
	grpc_health_v1.RegisterHealthServer(grpcServer, progressHealth{health, s})
	reflection.Register(grpcServer)
	return grpcServer
}

// getGRPCDialOptions returns the options for calls to other nodes. TLS happens
// in the dialer, so that every new connection uses the current certificates.
func (s *server) getGRPCDialOptions() []grpc.DialOption {
	return append(codec.DialOptions(),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return s.dialNode(ctx, address, protocolGRPC)
		}),
	)
}

func (s *server) interceptUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if err := s.checkRPCCluster(ctx, info.FullMethod); err != nil {
		return nil, err
	}
	var response any
	err := authorizeRPC(getSession(ctx), info.FullMethod, request)
	if err == nil {
		ctx, err = s.auditStart(ctx, info.FullMethod, request)
	}
	if call := getGRPCCall(ctx); err == nil && call.router != nil && info.FullMethod != api.Log_LinkRecord_FullMethodName {
		response, err = call.routeUnary(request.(groupRequest), handler)
	} else if err == nil {
		response, err = handler(ctx, request)
	}
	s.auditRequest(ctx, info.FullMethod, request, err)
	if status, ok := response.(*api.ClusterStatus); ok && err == nil {
		redactClusterStatus(status, getSession(ctx).identity)
	}
	if lookup, ok := request.(*api.ResolveGroupsRequest); ok && err == nil {
		redactRoutes(lookup, response.(*api.Routes), getSession(ctx).identity)
	}
	return response, s.metrics.countError(err)
}

func (s *server) runStream(stream *grpcCall, service any, handler grpc.StreamHandler) error {
	if err := s.checkRPCCluster(stream.ctx, stream.method); err != nil {
		return err
	}
	if err := authorizeRPC(getSession(stream.ctx), stream.method, nil); err != nil {
		return s.metrics.countError(err)
	}
	var authorized grpc.ServerStream = stream
	if stream.method == api.Cluster_WatchRoutes_FullMethodName {
		authorized = routeWatchStream{stream}
	}
	err := handler(service, authorized)
	if stream.Context().Err() != nil {
		// Cancellation is how a client ends a stream, not a failure.
		return err
	}
	return s.metrics.countError(err)
}

// sessionCredentials unwraps the session that the listener has already authenticated.
type sessionCredentials struct {
	credentials.TransportCredentials
}

func (sessionCredentials) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	caller, ok := conn.(*session)
	if !ok {
		return nil, nil, errors.New("connection has no session")
	}
	caller.isGRPC = true
	return caller.Conn, caller, nil
}

// sessionTracker is the stats.Handler that begins and ends the sessions of gRPC connections.
type sessionTracker struct {
	server *server
}

func (t sessionTracker) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	remote, _ := peer.FromContext(ctx)
	return t.server.beginSession(ctx, remote.AuthInfo.(*session))
}

func (t sessionTracker) HandleConn(ctx context.Context, event stats.ConnStats) {
	if _, ended := event.(*stats.ConnEnd); ended {
		t.server.endSession(getSession(ctx))
	}
}

func (sessionTracker) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context { return ctx }

func (sessionTracker) HandleRPC(context.Context, stats.RPCStats) {}

// progressHealth fails a check of the Log service while the node's disk or a worker hangs.
// A read that waits in the kernel cannot report that itself.
type progressHealth struct {
	grpc_health_v1.HealthServer
	server *server
}

func (h progressHealth) Check(ctx context.Context, request *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	if request.Service != api.Log_ServiceDesc.ServiceName {
		return h.HealthServer.Check(ctx, request)
	}
	if current := h.server.instance.Load(); current != nil {
		if err := current.node.CheckProgress(); err != nil {
			return nil, err
		}
	}
	return h.HealthServer.Check(ctx, &grpc_health_v1.HealthCheckRequest{})
}
