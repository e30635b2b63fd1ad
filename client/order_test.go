package client_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestOrderAfterAFailure(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	f.run("ExpiredCall", testOrderedAppenderStopsAtAnExpiredCall)
	f.run("RefusedCall", testOrderedAppenderStopsAtARefusedCall)
	f.run("Duplicate", testOrderedAppenderReportsNoDuplicateAfterAFailure)
	f.run("OversizedRecord", testOversizedOrderedAppendIsNotSent)
	f.run("LargeRecord", testLargeOrderedAppendIsSideloaded)
	f.run("LateAppend", testLateAppendDoesNotFollowAnUpload)
}

func startOrderedAppend(ctx context.Context, appender *client.OrderedAppender, data string, options ...client.AppendOption) <-chan error {
	result := make(chan error, 1)
	appender.AppendAsync(ctx, []byte(data), func(_ client.AppendResult, err error) { result <- err }, options...)
	return result
}

func testOrderedAppenderStopsAtAnExpiredCall(t *testing.T, f *fixture) {
	group, _, release := blockFirstSend(f, f.createGroup(), 0)
	appender := group.NewOrderedAppender()
	ctx, cancel := context.WithCancel(f.ctx)
	before, expired := startOrderedAppend(f.ctx, appender, "before"), startOrderedAppend(ctx, appender, "expired")
	sameBatch, nextBatch := startOrderedAppend(f.ctx, appender, "same batch"), startOrderedAppend(f.ctx, appender, "next batch", client.WithKey("key"))
	cancel()
	requireRefused(t, <-expired, api.Code_CODE_TIMEOUT)
	later := startOrderedAppend(f.ctx, appender, "later")
	release()
	require.NoError(t, <-before)
	for _, result := range []<-chan error{sameBatch, nextBatch, later} {
		requireRefused(t, <-result, api.Code_CODE_CONFLICT)
	}
	require.Equal(t, []string{"first", "before"}, f.readAll(group))
}

func testOrderedAppenderStopsAtARefusedCall(t *testing.T, f *fixture) {
	group, _, release := blockFirstSend(f, f.createGroup(), 0)
	appender := group.NewOrderedAppender()
	before := startOrderedAppend(f.ctx, appender, "before")
	var fromCallback <-chan error
	appender.AppendAsync(f.ctx, nil, func(_ client.AppendResult, err error) {
		requireRefused(t, err, api.Code_CODE_TOO_LARGE)
		fromCallback = startOrderedAppend(f.ctx, appender, "from the callback")
	}, client.WithMetadata(make([]byte, api.MaxMetadataBytes+1)))
	later := startOrderedAppend(f.ctx, appender, "later")
	release()
	require.NoError(t, <-before)
	requireRefused(t, <-fromCallback, api.Code_CODE_CONFLICT)
	requireRefused(t, <-later, api.Code_CODE_CONFLICT)
	require.Equal(t, []string{"first", "before"}, f.readAll(group))
}

// A node answers a duplicate key without checking that the previous append is in the log.
func testOrderedAppenderReportsNoDuplicateAfterAFailure(t *testing.T, f *fixture) {
	created := f.createGroup()
	for _, key := range []string{"a", "b"} {
		_, err := created.Append(f.ctx, []byte(key), client.WithKey(key))
		require.NoError(t, err)
	}
	group, _, release := blockFirstSend(f, created, 0)
	appender := group.NewOrderedAppender()
	// The node refuses "new" as out of order, and the client sends it again.
	firstDuplicate, added := startOrderedAppend(f.ctx, appender, "a", client.WithKey("a")), startOrderedAppend(f.ctx, appender, "new")
	secondDuplicate := startOrderedAppend(f.ctx, appender, "b", client.WithKey("b"))
	refused := startOrderedAppend(f.ctx, appender, "other bytes", client.WithKey("a"))
	laterDuplicate, later := startOrderedAppend(f.ctx, appender, "b", client.WithKey("b")), startOrderedAppend(f.ctx, appender, "later")
	release()
	for _, result := range []<-chan error{firstDuplicate, added, secondDuplicate} {
		require.NoError(t, <-result)
	}
	requireRefused(t, <-refused, api.Code_CODE_KEY_CONFLICT)
	requireRefused(t, <-laterDuplicate, api.Code_CODE_CONFLICT)
	requireRefused(t, <-later, api.Code_CODE_CONFLICT)
	require.Equal(t, []string{"a", "b", "first", "new"}, f.readAll(group))
}

// A node would end the stream, which the appends of other groups share.
func testOversizedOrderedAppendIsNotSent(t *testing.T, f *fixture) {
	appender := f.createGroup().NewOrderedAppender()
	requireRefused(t, <-startOrderedAppend(f.ctx, appender, string(make([]byte, 3*api.MaxBatchBytes))), api.Code_CODE_TOO_LARGE)
	requireRefused(t, <-startOrderedAppend(f.ctx, appender, "later"), api.Code_CODE_CONFLICT)
}

func testLargeOrderedAppendIsSideloaded(t *testing.T, f *fixture) {
	group, _, release := blockFirstSend(f, f.createGroup(), 0)
	appender := group.NewOrderedAppender()
	var results []<-chan error
	for _, data := range []string{"before", string(generateData(1, api.SideloadThresholdBytes)), "after"} {
		results = append(results, startOrderedAppend(f.ctx, appender, data))
	}
	release()
	for _, result := range results {
		require.NoError(t, <-result)
	}
	require.EqualValues(t, 1, f.getStatus(group).SideFileCount)
	require.Equal(t, "after", f.readAll(group)[3])
}

func testLateAppendDoesNotFollowAnUpload(t *testing.T, f *fixture) {
	isSending, gate := make(chan struct{}), make(chan struct{})
	notify := sync.OnceFunc(func() { close(isSending) })
	group := f.reopen(f.createGroup(), streamHooks{method: api.Log_AppendStream_FullMethodName, beforeSend: func(any) error {
		notify()
		<-gate
		return nil
	}}.buildConfig())
	f.getStatus(group)
	ctx, cancel := context.WithCancel(f.ctx)
	late := startAppend(ctx, group, "late")
	<-isSending
	cancel()
	_, err := late()
	requireError(t, err, api.Code_CODE_TIMEOUT, api.Outcome_OUTCOME_UNKNOWN)
	_, err = startAppend(f.ctx, group, string(generateData(1, api.SideloadThresholdBytes)))()
	close(gate)
	require.NoError(t, err)
	result, err := startAppend(f.ctx, group, "last")()
	require.NoError(t, err)
	require.EqualValues(t, 1, result.Offset, "the late append entered the log behind the upload")
}
