package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
)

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
