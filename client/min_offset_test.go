package client_test

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func (f *fixture) addProducers(group *client.Group, producerCount int) {
	results := make(chan error, producerCount)
	for range producerCount {
		group.NewOrderedAppender().AppendAsync(f.ctx, []byte("earlier"), func(_ client.AppendResult, err error) { results <- err })
	}
	for range producerCount {
		require.NoError(f.t, <-results)
	}
}

// The group forgets its oldest producers between the attempts, so the first one gets no refusal from which to learn an offset.
func TestFirstUploadIsRetriedAfterOtherProducersExpired(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{})
	group, data, hooks := f.createGroup(), generateData(1, api.SideloadThresholdBytes), buildLostCommitHooks()
	f.addProducers(group, 1000)
	hooks.onError = func(error) { f.addProducers(group, 30) }
	_, err := f.reopen(group, hooks.buildConfig()).Upload(f.ctx, bytes.NewReader(data), int64(len(data)))
	require.NoError(t, err)
	require.EqualValues(t, 1, f.getStatus(group).SideFileCount)
}

func TestFirstAppendIsRetriedAfterOtherProducersExpired(t *testing.T) {
	const producerCount = 1030
	f := startFixture(t, devcluster.Config{})
	group := f.createGroup()
	var failsAppend atomic.Bool
	idle := f.reopen(group, streamHooks{method: api.Log_AppendStream_FullMethodName, beforeSend: failOnce(func(any) bool { return failsAppend.Load() })}.buildConfig())
	f.append(idle, "before the idle time")
	offsetExpiry := time.After(10 * time.Second)
	f.addProducers(group, producerCount)
	hooks := streamHooks{method: api.Log_AppendStream_FullMethodName, beforeSend: failOnce(matchAny)}
	require.EqualValues(t, producerCount+1, f.append(f.reopen(group, hooks.buildConfig()), "first").Offset)

	results := make(chan error, 1)
	f.reopen(group, streamHooks{method: hooks.method, beforeSend: failOnce(matchAny)}.buildConfig()).NewOrderedAppender().
		AppendAsync(f.ctx, []byte("ordered"), func(_ client.AppendResult, err error) { results <- err })
	require.NoError(t, <-results, "OrderedAppender")

	<-offsetExpiry
	failsAppend.Store(true)
	_, err := idle.Append(f.ctx, []byte("after the idle time"))
	require.NoError(t, err, "idle handle")
	require.EqualValues(t, producerCount+4, f.getStatus(group).NextOffset)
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

func TestOffsetRefreshAsksNoQuorumUnlessItReachesAFollower(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{})
	for _, isFollower := range []bool{false, true} {
		group := f.createGroup()
		f.append(group, "first")
		var consistencies []api.Consistency
		intercept := func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			err := invoke(ctx, method, request, response, conn, options...)
			if status, isStatus := response.(*api.GroupStatus); isStatus && err == nil && status.Leader != "" {
				consistencies = append(consistencies, request.(*api.GetGroupRequest).Consistency)
				if isFollower {
					status.Leader = "another-node:7400"
				}
			}
			return err
		}
		f.append(f.reopen(group, client.Config{DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(intercept)}}), "second")
		require.Equal(t, api.Consistency_CONSISTENCY_FOLLOWER, consistencies[0])
		require.Equal(t, isFollower, slices.Contains(consistencies, api.Consistency_CONSISTENCY_LEADER))
	}
}
