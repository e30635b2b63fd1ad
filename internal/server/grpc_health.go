package server

import (
	"context"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/milvale/sidelog/api"
)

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
