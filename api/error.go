// Package api holds the protobuf definitions of sidelog's public API, the code
// generated from them, and the limits that clients and servers share.
package api

//go:generate go -C .. tool -modfile=tools/buf/go.mod buf generate
//go:generate go -C .. tool -modfile=tools/buf/go.mod buf generate --template buf.gen.unsafe.yaml

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Refusedf returns an error for an attempt that was certainly not applied.
func Refusedf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...), Outcome: Outcome_OUTCOME_REFUSED}
}

// Unknownf returns an error for an attempt that may have been applied.
func Unknownf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...), Outcome: Outcome_OUTCOME_UNKNOWN}
}

// Error implements the error interface.
func (e *Error) Error() string { return e.GetMessage() }

// Label returns the code as it appears in JSON, such as "not_leader".
func (c Code) Label() string { return strings.ToLower(strings.TrimPrefix(c.String(), "CODE_")) }

// Label returns "refused" or "unknown".
func (o Outcome) Label() string { return strings.ToLower(strings.TrimPrefix(o.String(), "OUTCOME_")) }

// AsError converts any error, including a gRPC status, to an *Error. An error
// that carries no outcome is unknown. AsError(nil) is nil.
func AsError(err error) *Error {
	if err == nil {
		return nil
	}
	if apiError, ok := errors.AsType[*Error](err); ok {
		return apiError
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return Unknownf(Code_CODE_TIMEOUT, "%v", err)
	}
	grpcStatus, ok := status.FromError(err)
	if !ok {
		return Unknownf(Code_CODE_INTERNAL, "%v", err)
	}
	for _, detail := range grpcStatus.Details() {
		if apiError, ok := detail.(*Error); ok {
			return apiError
		}
	}
	switch grpcStatus.Code() {
	case codes.DeadlineExceeded, codes.Canceled:
		return Unknownf(Code_CODE_TIMEOUT, "%s", grpcStatus.Message())
	case codes.Unimplemented:
		return Refusedf(Code_CODE_UPGRADE_REQUIRED, "a node does not support this request (%s): upgrade every node", grpcStatus.Message())
	case codes.Unavailable:
		return Unknownf(Code_CODE_UNAVAILABLE, "%s", grpcStatus.Message())
	default:
		return Unknownf(Code_CODE_INTERNAL, "%s", grpcStatus.Message())
	}
}

// GetCode returns the code of err, or CODE_UNSPECIFIED if err is nil.
func GetCode(err error) Code { return AsError(err).GetCode() }

var grpcCodes = map[Code]codes.Code{
	Code_CODE_INVALID_ARGUMENT:  codes.InvalidArgument,
	Code_CODE_TOO_LARGE:         codes.InvalidArgument,
	Code_CODE_DIGEST_MISMATCH:   codes.InvalidArgument,
	Code_CODE_GROUP_NOT_FOUND:   codes.NotFound,
	Code_CODE_NOT_FOUND:         codes.NotFound,
	Code_CODE_REPLICA_NOT_FOUND: codes.Unavailable,
	Code_CODE_NOT_LEADER:        codes.Unavailable,
	Code_CODE_UNAVAILABLE:       codes.Unavailable,
	Code_CODE_WRONG_CLUSTER:     codes.Unavailable,
	Code_CODE_JOB_PAUSED:        codes.Unavailable,
	Code_CODE_OVERLOADED:        codes.ResourceExhausted,
	Code_CODE_DISK_FULL:         codes.ResourceExhausted,
	Code_CODE_RETENTION_LIMIT:   codes.ResourceExhausted,
	Code_CODE_TRUNCATED:         codes.OutOfRange,
	Code_CODE_NOT_WRITTEN:       codes.OutOfRange,
	Code_CODE_DAMAGED:           codes.DataLoss,
	Code_CODE_TIMEOUT:           codes.DeadlineExceeded,
	Code_CODE_PERMISSION_DENIED: codes.PermissionDenied,
	Code_CODE_INTERNAL:          codes.Internal,
}

// GRPCStatus lets a gRPC handler return an *Error, which travels as a status detail.
func (e *Error) GRPCStatus() *status.Status {
	code, ok := grpcCodes[e.GetCode()]
	if !ok {
		code = codes.FailedPrecondition
	}
	plain := status.New(code, e.GetMessage())
	if detailed, err := plain.WithDetails(e); err == nil {
		return detailed
	}
	return plain
}
