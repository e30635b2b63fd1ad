package cli

import (
	"cmp"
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
	// outageStart is when streams began to fail, or zero. The watchdog is suspended while a command follows a group.
	outageStart time.Time
}

// interceptCall is a grpc.UnaryClientInterceptor.
func (r *retryReporter) interceptCall(ctx context.Context, method string, request, response any,
	connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	err := invoke(ctx, method, request, response, connection, options...)
	if method == grpc_health_v1.Health_Check_FullMethodName {
		return err
	}
	r.reportFailure(api.AsError(err), r.watchdog.getIdleTime())
	if routes, ok := response.(*api.Routes); ok && len(routes.GetRoutes()) > 0 {
		r.reportFailure(routes.GetRoutes()[0].GetError(), r.watchdog.getIdleTime())
	}
	return err
}

// interceptStream is a grpc.StreamClientInterceptor.
func (r *retryReporter) interceptStream(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn,
	method string, open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := open(ctx, description, connection, method, options...)
	r.reportFailure(api.AsError(err), r.updateOutage(err != nil))
	return stream, err
}

// updateOutage returns how long no stream could be opened.
func (r *retryReporter) updateOutage(isFailure bool) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !isFailure {
		r.outageStart = time.Time{}
		return 0
	}
	r.outageStart = cmp.Or(r.outageStart, time.Now())
	return time.Since(r.outageStart)
}

// reportFailure prints each cause once.
func (r *retryReporter) reportFailure(failure *api.Error, failingFor time.Duration) {
	if failure.GetCode() != api.Code_CODE_UNAVAILABLE || failingFor < retryReportDelay {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.messages) < maxRetryReports && !slices.Contains(r.messages, failure.Message) {
		r.messages = append(r.messages, failure.Message)
		fmt.Fprintln(r.output, "retrying:", escapeLines(failure.Message))
	}
}
