package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/milvale/sidelog/api"
)

// ErrClosed is wrapped by the errors of a closed Client or Subscription.
var ErrClosed = errors.New("client is closed")

// localError is a failure that arose in this process. It is never retried, and
// errors.Is finds its cause.
type localError struct {
	apiError *api.Error
	cause    error
}

func (e *localError) Error() string   { return e.apiError.Message }
func (e *localError) Unwrap() []error { return []error{e.apiError, e.cause} }

// newLocalError returns a refusal with the message "STEP: CAUSE".
func newLocalError(code api.Code, cause error, stepFormat string, args ...any) error {
	return &localError{api.Refusedf(code, "%s: %v", fmt.Sprintf(stepFormat, args...), cause), cause}
}

// checkContext returns a refusal if ctx has ended or the client is closed.
// lastFailure, if not nil, explains why the call had not succeeded by then.
func (c *Client) checkContext(ctx context.Context, lastFailure *api.Error) error {
	var local *localError
	switch {
	case c.isClosed():
		local = &localError{api.Refusedf(api.Code_CODE_UNAVAILABLE, "%v", ErrClosed), ErrClosed}
	case ctx.Err() != nil:
		local = &localError{api.Refusedf(api.Code_CODE_TIMEOUT, "%v", context.Cause(ctx)), errors.Join(ctx.Err(), context.Cause(ctx))}
	default:
		return nil
	}
	if lastFailure != nil {
		local.apiError.Message += "; last attempt: " + lastFailure.Message
		if foreign := c.findForeignRefusal(); foreign != nil && foreign.Message != lastFailure.Message {
			local.apiError.Message += "; " + foreign.Message
		}
	}
	return local
}

// withOutcome returns a copy of err whose outcome is unknown if isUnknown, and
// refused otherwise.
func withOutcome(err error, isUnknown bool) error {
	apiError := api.AsError(err).CloneVT()
	apiError.Outcome = api.Outcome_OUTCOME_REFUSED
	if isUnknown {
		apiError.Outcome = api.Outcome_OUTCOME_UNKNOWN
	}
	if local, ok := errors.AsType[*localError](err); ok {
		return &localError{apiError, local.cause}
	}
	return apiError
}

func hasUnknownOutcome(err error) bool {
	return api.AsError(err).Outcome == api.Outcome_OUTCOME_UNKNOWN
}

// isTransient reports whether another attempt on the same node may succeed.
func isTransient(code api.Code) bool {
	switch code {
	case api.Code_CODE_UNAVAILABLE, api.Code_CODE_OVERLOADED, api.Code_CODE_TIMEOUT, api.Code_CODE_INTERNAL:
		return true
	default:
		return false
	}
}
