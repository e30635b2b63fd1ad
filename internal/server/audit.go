package server

import (
	"context"
	"log/slog"
	"path"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/milvale/sidelog/api"
)

// isDestructive reports whether request can drop data, stop a writer or reduce redundancy or access.
func isDestructive(request any) bool {
	switch request := request.(type) {
	case *api.CommandRequest:
		return request.GetSetCursor() == nil
	case *api.RecoverGroupRequest:
		return request.AcceptDataLoss
	case *api.RecoverMetaRequest:
		return request.AcceptDataLoss
	case *api.DeleteGroupRequest, *api.SetReplicaCountRequest, *api.Retention, *api.SetNodeStateRequest, *api.RevokedCertificate:
		return true
	default:
		return false
	}
}

// auditRequest logs a destructive request with its caller and result, denied ones included.
func (s *server) auditRequest(ctx context.Context, method string, request any, err error) {
	if !isDestructive(request) {
		return
	}
	caller, failure := getSession(ctx), api.AsError(err)
	isRerouted := failure.GetOutcome() == api.Outcome_OUTCOME_REFUSED &&
		(failure.Code == api.Code_CODE_NOT_LEADER || failure.Code == api.Code_CODE_REPLICA_NOT_FOUND)
	// The node that serves a rerouted request logs it. Anonymous callers must not be able to fill the log.
	if isRerouted || caller.identity.IsAnonymous() {
		return
	}
	const maxRequestBytes = 1 << 10
	encoded, _ := protojson.MarshalOptions{UseProtoNames: true}.Marshal(request.(proto.Message)) // It fails only on invalid UTF-8.
	result := "ok"
	if failure != nil {
		result = failure.Code.Label() + " (" + failure.Outcome.Label() + ")"
	}
	s.config.Logger.LogAttrs(ctx, slog.LevelInfo, "audit", slog.String("operation", path.Base(method)),
		slog.String("caller", caller.identity.Name), slog.String("serial", caller.identity.Serial), slog.String("remote_address", caller.RemoteAddr().String()),
		slog.String("request", string(encoded[:min(len(encoded), maxRequestBytes)])), slog.String("result", result))
}
