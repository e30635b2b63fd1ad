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
	// outageStarts holds the time at which each failing method began to fail. The
	// watchdog is suspended while a command follows a group or runs without a timeout.
	outageStarts map[string]time.Time
}

// interceptCall is a grpc.UnaryClientInterceptor.
func (r *retryReporter) interceptCall(ctx context.Context, method string, request, response any,
	connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	err := invoke(ctx, method, request, response, connection, options...)
	if method == grpc_health_v1.Health_Check_FullMethodName {
		return err
	}
	r.reportFailure(api.AsError(err), max(r.watchdog.getIdleTime(), r.updateOutage(method, err != nil)))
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
	r.reportFailure(api.AsError(err), r.updateOutage(method, err != nil))
	if err == nil && (method == api.Log_Subscribe_FullMethodName || method == api.Cluster_WatchRoutes_FullMethodName) {
		return reportedSubscription{stream, r}, nil
	}
	return stream, err
}

// reportedSubscription reports the nodes that end a subscription or a watch because they cannot deliver.
type reportedSubscription struct {
	grpc.ClientStream
	reporter *retryReporter
}

func (s reportedSubscription) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if response, ok := message.(*api.SubscribeResponse); ok && err == nil {
		for _, event := range response.GetEvents() {
			s.reporter.reportFailure(event.GetError(), retryReportDelay) // The replica has waited for an election.
		}
	} else if _, ok := message.(*api.RouteChanges); ok {
		s.reporter.reportFailure(api.AsError(err), s.reporter.updateOutage("route changes", err != nil))
	}
	return err
}

// updateOutage returns how long the calls of method have failed.
func (r *retryReporter) updateOutage(method string, isFailure bool) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !isFailure {
		delete(r.outageStarts, method)
		return 0
	}
	if r.outageStarts == nil {
		r.outageStarts = map[string]time.Time{}
	}
	r.outageStarts[method] = cmp.Or(r.outageStarts[method], time.Now())
	return time.Since(r.outageStarts[method])
}

// reportFailure prints each cause once.
func (r *retryReporter) reportFailure(failure *api.Error, failingFor time.Duration) {
	if code := failure.GetCode(); (code != api.Code_CODE_UNAVAILABLE && code != api.Code_CODE_OVERLOADED) || failingFor < retryReportDelay {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.messages) < maxRetryReports && !slices.Contains(r.messages, failure.Message) {
		r.messages = append(r.messages, failure.Message)
		fmt.Fprintln(r.output, "retrying:", escapeLines(failure.Message))
	}
}
