package client_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devcluster"
)

func TestFirstAppendIsRetriedAfterOtherProducersExpired(t *testing.T) {
	const producerCount = 1030
	f := startFixture(t, devcluster.Config{})
	group := f.createGroup()
	results := make(chan error, producerCount)
	for range producerCount {
		group.NewOrderedAppender().AppendAsync(f.ctx, []byte("earlier"), func(_ client.AppendResult, err error) { results <- err })
	}
	for range producerCount {
		require.NoError(t, <-results)
	}
	hooks := streamHooks{method: api.Log_AppendStream_FullMethodName, beforeSend: failOnce(matchAny)}
	require.EqualValues(t, producerCount, f.append(f.reopen(group, hooks.buildConfig()), "first").Offset)
	require.EqualValues(t, producerCount+1, f.getStatus(group).NextOffset)
}

func TestOffsetRefreshOutlivesTheCallThatStartedIt(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	firstCtx, cancelFirst := context.WithCancel(f.ctx)
	refreshErrors := make(chan error, 1)
	var firstRefresh sync.Once
	intercept := func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if method == api.Log_GetGroup_FullMethodName {
			firstRefresh.Do(func() {
				cancelFirst()
				refreshErrors <- ctx.Err()
			})
		}
		return invoke(ctx, method, request, response, conn, options...)
	}
	group := f.reopen(f.createGroup(), client.Config{DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(intercept)}})
	group.AppendAsync(firstCtx, []byte("first"), func(client.AppendResult, error) {})
	require.NoError(t, <-refreshErrors)
	f.append(group, "second")
}
