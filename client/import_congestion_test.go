package client_test

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devcluster"
)

// The first turn of each group times out, as on a link that is too slow for all of them.
func TestImportSendsFewerFilesAfterTimeouts(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{})
	for name, failure := range map[string]slowFailure{
		"Keepalive":    {err: errInjected},
		"IdleTimeout":  {err: api.Refusedf(api.Code_CODE_TIMEOUT, "upload received no data"), isAfterData: true},
		"AppendStream": {err: errInjected, isInline: true},
		"LostPings":    {dropsPings: true},
	} {
		f.run(name, func(t *testing.T, f *fixture) {
			require.LessOrEqual(t, f.countConcurrentRetries(failure, time.Second), int64(2))
		})
	}
}

func TestImportKeepsItsSlotsAfterRefusals(t *testing.T) {
	t.Parallel()
	refusal := slowFailure{err: api.Refusedf(api.Code_CODE_UNAVAILABLE, "no follower can store the payload")}
	require.EqualValues(t, slowFileCount, startFixture(t, devcluster.Config{}).countConcurrentRetries(refusal, 12*time.Second))
}

const slowFileCount = 8

// slowFailure describes how the first turn of each file ends.
type slowFailure struct {
	err                               error
	isAfterData, isInline, dropsPings bool
}

// countConcurrentRetries imports one file into each of slowFileCount groups, with failure after 3 s. It returns how
// many files are retried before the first is saved. Each retry waits for the others, at most for retryTimeout.
func (f *fixture) countConcurrentRetries(failure slowFailure, retryTimeout time.Duration) int64 {
	var turnCount, retryCount atomic.Int64
	var hasFailed, hasResult atomic.Bool
	allStarted, allRetried := make(chan struct{}), make(chan struct{})
	waitForTimeout := sync.OnceFunc(func() {
		select {
		case <-allStarted:
			time.Sleep(3 * time.Second)
		case <-f.ctx.Done():
		}
		hasFailed.Store(true)
	})
	startTurn := func() (isFirst bool) {
		turnNumber := turnCount.Add(1)
		if turnNumber == slowFileCount {
			close(allStarted)
		}
		if turnNumber > slowFileCount && !hasResult.Load() {
			if retryCount.Add(1) == slowFileCount {
				close(allRetried)
			}
			select {
			case <-allRetried:
			case <-time.After(retryTimeout):
			}
		}
		return turnNumber <= slowFileCount
	}
	options, sizeBytes := client.ImportOptions{JobID: "job", MaxInFlight: slowFileCount, OnDone: func(int, client.ImportResult) { hasResult.Store(true) }}, 1<<20
	hooks := streamHooks{method: api.Log_Upload_FullMethodName, afterReceive: func(message any) error {
		response, _ := message.(*api.UploadResponse)
		isFailingStep := response.GetReady() != nil
		if failure.isAfterData {
			isFailingStep = response.GetStaged() != nil
		}
		if isFailingStep && startTurn() || failure.isInline && !hasFailed.Load() {
			waitForTimeout()
			return failure.err
		}
		return nil
	}}
	if failure.isInline {
		hooks.method, sizeBytes, options.OnProgress = api.Log_AppendStream_FullMethodName, 100, func(int, int64) { startTurn() }
	}
	dropPing := func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if failure.dropsPings && method == grpc_health_v1.Health_Check_FullMethodName && turnCount.Load() >= slowFileCount && !hasFailed.Load() {
			return status.Error(codes.DeadlineExceeded, "injected ping timeout")
		}
		return invoke(ctx, method, request, reply, connection, options...)
	}
	// With lost pings, only the client's cancellation ends a first turn.
	openStream := func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		callHooks := hooks
		if failure.dropsPings && !hasFailed.Load() {
			callHooks.beforeSend = func(any) error {
				if hasFailed.Load() {
					<-ctx.Done()
				}
				return nil
			}
		}
		return callHooks.intercept(ctx, description, connection, method, open, options...)
	}
	f.client = f.newClient(client.Config{DialOptions: []grpc.DialOption{grpc.WithStreamInterceptor(openStream), grpc.WithUnaryInterceptor(dropPing)}})
	files := generateFiles(f.createGroups(slowFileCount), slowFileCount)
	for index := range files {
		files[index].Source, files[index].SizeBytes = bytes.NewReader(generateData(byte(index), sizeBytes)), int64(sizeBytes)
	}
	results, err := f.client.Import(f.ctx, files, options)
	require.NoError(f.t, err)
	f.requireImported(files, results)
	return retryCount.Load()
}
