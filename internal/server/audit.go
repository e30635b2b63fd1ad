package server

import (
	"context"
	"fmt"
	"log/slog"
	"path"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/rpc"
)

// isDestructive reports whether request can drop data, stop a writer or reduce redundancy or access.
func isDestructive(request any) bool {
	switch request := request.(type) {
	case *api.CommandRequest:
		return request.GetSetCursor() == nil && request.GetRestore() == nil
	case *api.RecoverGroupRequest:
		return request.AcceptDataLoss || request.AcceptDataLossIfFenced
	case *api.RecoverMetaRequest:
		return request.AcceptDataLoss
	case *api.DeleteGroupRequest, *api.SetReplicaCountRequest, *api.Retention, *api.SetNodeStateRequest, *api.RevokedCertificate,
		*api.OmitLostNodeRequest, *api.SetMaintenanceRequest, *api.MoveLeaderRequest, *api.MoveReplicaRequest, *api.SetJobRequest:
		return true
	default:
		return false
	}
}

// auditStart logs an authorized destructive request before it can take effect, because the node may crash before the result.
// The log's reader can delay that line, so the returned context has the request's arrival. Without the line, the request is refused.
func (s *server) auditStart(ctx context.Context, method string, request any) (context.Context, error) {
	if !isDestructive(request) || getSession(ctx).origin != nil {
		return ctx, nil
	}
	ctx = rpc.WithArrival(ctx)
	if err := s.log.writeRecord(buildAuditRecord(getSession(ctx), method, request, "started"), requestTimeout/2); err != nil {
		return ctx, api.Refusedf(api.Code_CODE_UNAVAILABLE, "node %s cannot write the audit line: %v", s.config.Advertise, err)
	}
	return ctx, nil
}

// auditRequest logs a destructive request with its caller and result, denied ones included.
func (s *server) auditRequest(ctx context.Context, method string, request any, err error) {
	caller, failure := getSession(ctx), api.AsError(err)
	// A command with a revoked certificate stops at its first call, before it can send the destructive one.
	isRevokedCall := caller.isGRPC && api.GetCode(caller.refusal) == api.Code_CODE_PERMISSION_DENIED
	if !isDestructive(request) && !isRevokedCall {
		return
	}
	isRerouted := failure.GetOutcome() == api.Outcome_OUTCOME_REFUSED &&
		(failure.Code == api.Code_CODE_NOT_LEADER || failure.Code == api.Code_CODE_REPLICA_NOT_FOUND)
	// The node that serves a rerouted request logs it. Callers without a certificate must not be able to fill the log.
	if isRerouted || caller.identity.IsAnonymous() && caller.identity.Serial == "" {
		return
	}
	result := "ok"
	if failure != nil {
		result = failure.Code.Label() + " (" + failure.Outcome.Label() + ")"
	}
	_ = s.log.writeRecord(buildAuditRecord(caller, method, request, result), logTimeout) // The request has taken effect.
}

// buildAuditRecord returns a record for the handler, which no log level then omits.
func buildAuditRecord(caller *session, method string, request any, result string) slog.Record {
	var forwarder slog.Attr // The zero value is not logged.
	if caller.origin != nil {
		forwarder = slog.String("forwarded_by", caller.RemoteAddr().String())
	}
	record := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	record.AddAttrs(slog.String("operation", path.Base(method)),
		slog.String("caller", caller.identity.Name), slog.String("serial", caller.identity.Serial), slog.String("remote_address", caller.getCallerAddress()),
		slog.String("issuer", caller.identity.Issuer), slog.Any("request", describeMessage(request.(proto.Message).ProtoReflect())), slog.String("result", result), forwarder)
	return record
}

// describeMessage returns the fields that are set, each cut to a bounded length.
func describeMessage(message protoreflect.Message) slog.Value {
	var attributes []slog.Attr
	for fields, index := message.Descriptor().Fields(), 0; index < fields.Len(); index++ {
		field := fields.Get(index)
		if !message.Has(field) {
			continue
		}
		value := slog.StringValue(fmt.Sprintf("%.200v", message.Get(field).String()))
		switch content := message.Get(field).Interface().(type) {
		case protoreflect.Message:
			value = describeMessage(content)
		case protoreflect.EnumNumber:
			if known := field.Enum().Values().ByNumber(content); known != nil {
				value = slog.StringValue(string(known.Name()))
			}
		}
		attributes = append(attributes, slog.Attr{Key: string(field.Name()), Value: value})
	}
	if len(attributes) == 0 {
		return slog.StringValue("{}") // An empty group would not be logged.
	}
	return slog.GroupValue(attributes...)
}
