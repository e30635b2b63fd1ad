package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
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

// minResendCount lets an upload that takes longer than --timeout outlive two failovers.
const minResendCount = 3

// uploadWatch ends a command whose uploads have failed for --timeout without one succeeding.
// The watchdog alone would not: each retry sends the bytes again, which looks like progress.
type uploadWatch struct {
	reporter *retryReporter

	mutex sync.Mutex
	// These describe the attempts that failed after sending data, since the last saved upload.
	firstFailureTime time.Time
	failureCount     int
}

// interceptStream is a grpc.StreamClientInterceptor.
func (w *uploadWatch) interceptStream(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn,
	method string, open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := open(ctx, description, connection, method, options...)
	if err != nil || method != api.Log_Upload_FullMethodName {
		return stream, err
	}
	return &watchedUpload{ClientStream: stream, watch: w}, nil
}

func (w *uploadWatch) recordSuccess() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.failureCount = 0
}

func (w *uploadWatch) recordFailure(failure *api.Error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.failureCount++; w.failureCount == 1 {
		w.firstFailureTime = time.Now()
	}
	failingFor, watchdog := time.Since(w.firstFailureTime), w.reporter.watchdog
	w.reporter.reportFailure(failure, failingFor)
	if w.failureCount >= minResendCount && failingFor >= watchdog.timeout && !watchdog.isDisabled.Load() {
		watchdog.cancel(fmt.Errorf("no upload succeeded for %v (--timeout)", watchdog.timeout))
	}
}

// watchedUpload is one attempt of an upload.
type watchedUpload struct {
	grpc.ClientStream
	watch *uploadWatch
	// isAdmitted is set once the node has asked for the data. An earlier refusal causes no resending.
	isAdmitted atomic.Bool
}

func (u *watchedUpload) RecvMsg(message any) error {
	err := u.ClientStream.RecvMsg(message)
	response, _ := message.(*api.UploadResponse)
	switch {
	case err == nil && response.GetReady() != nil:
		u.isAdmitted.Store(true)
	case err == nil && response.GetResult() != nil:
		u.watch.recordSuccess()
	case err != nil && !errors.Is(err, io.EOF) && u.isAdmitted.Swap(false):
		u.watch.recordFailure(api.AsError(err))
	}
	return err
}
