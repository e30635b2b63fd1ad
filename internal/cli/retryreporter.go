package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/milvale/sidelog/api"
)

const (
	// retryReportDelay exceeds an election, so that an ordinary failover prints nothing.
	retryReportDelay = 3 * time.Second
	maxRetryReports  = 5
)

// retryReporter prints why a command makes no progress, long before --timeout ends it.
type retryReporter struct {
	output   io.Writer
	watchdog *watchdog

	mutex    sync.Mutex
	messages []string
}

// interceptCall is a grpc.UnaryClientInterceptor.
func (r *retryReporter) interceptCall(ctx context.Context, method string, request, response any,
	connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	err := invoke(ctx, method, request, response, connection, options...)
	if method == grpc_health_v1.Health_Check_FullMethodName {
		return err
	}
	r.reportFailure(api.AsError(err))
	if routes, ok := response.(*api.Routes); ok && len(routes.GetRoutes()) > 0 {
		r.reportFailure(routes.GetRoutes()[0].GetError())
	}
	return err
}

// reportFailure prints each cause once.
func (r *retryReporter) reportFailure(failure *api.Error) {
	if failure.GetCode() != api.Code_CODE_UNAVAILABLE || r.watchdog.getIdleTime() < retryReportDelay {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.messages) < maxRetryReports && !slices.Contains(r.messages, failure.Message) {
		r.messages = append(r.messages, failure.Message)
		fmt.Fprintln(r.output, "retrying:", escapeLines(failure.Message))
	}
}
