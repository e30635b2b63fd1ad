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

// interceptCall is a grpc.UnaryClientInterceptor. It prints each cause once.
func (r *retryReporter) interceptCall(ctx context.Context, method string, request, response any,
	connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	err := invoke(ctx, method, request, response, connection, options...)
	if err == nil || method == grpc_health_v1.Health_Check_FullMethodName || r.watchdog.getIdleTime() < retryReportDelay {
		return err
	}
	failure := api.AsError(err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if failure.Code == api.Code_CODE_UNAVAILABLE && len(r.messages) < maxRetryReports && !slices.Contains(r.messages, failure.Message) {
		r.messages = append(r.messages, failure.Message)
		fmt.Fprintln(r.output, "retrying:", escapeLines(failure.Message))
	}
	return err
}
