package client_test

import (
	"bytes"
	"cmp"
	"context"
	"slices"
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

func TestOffsetProbeOutlivesTheCallThatStartedIt(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{})
	created := f.createGroup()
	f.append(created, "earlier")
	firstCtx, cancelFirst := context.WithCancel(f.ctx)
	firstErrors, isEnded, probeCount := make(chan error, 1), make(chan struct{}), atomic.Int64{}
	group := f.reopen(created, streamHooks{method: api.Log_AppendStream_FullMethodName, seesProbes: true, afterReceive: func(message any) error {
		if hasOnlyProbes(message) && probeCount.Add(1) == 1 {
			cancelFirst()
			<-isEnded
		}
		return nil
	}}.buildConfig())
	group.AppendAsync(firstCtx, []byte("first"), func(_ client.AppendResult, err error) {
		firstErrors <- err
		close(isEnded)
	})
	<-isEnded
	require.EqualValues(t, 1, f.append(group, "second").Offset)
	require.EqualValues(t, 1, probeCount.Load())
	require.Equal(t, api.Outcome_OUTCOME_REFUSED, api.AsError(<-firstErrors).Outcome)
}

func TestLostOffsetProbeIsRepeatedAndGetsTheOffsetFromAnyRelease(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{})
	group := f.createGroup()
	f.append(group, "earlier")
	for _, ignoresField := range []bool{false, true} {
		expectedOffset, failFirst := f.getStatus(group).NextOffset, failOnce(matchAny)
		var minOffset atomic.Uint64
		hooks := streamHooks{method: api.Log_AppendStream_FullMethodName, seesProbes: true, beforeSend: func(message any) error {
			requests := message.(*api.AppendRequests)
			encoded := requests.ProtoReflect().GetUnknown()
			requests.Reset()
			err := requests.UnmarshalVT(encoded)
			request := requests.Requests[0]
			request.IsOffsetProbe = request.IsOffsetProbe && !ignoresField
			minOffset.Store(request.Options.GetProducer().GetMinOffset())
			return cmp.Or(err, failFirst(message))
		}}
		require.Equal(t, expectedOffset, f.append(f.reopen(group, hooks.buildConfig()), "next").Offset)
		require.Equal(t, expectedOffset, minOffset.Load())
	}
}

func TestOffsetRefreshOfUploadAsksNoQuorumUnlessItReachesAFollower(t *testing.T) {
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
		reopened := f.reopen(group, client.Config{DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(intercept)}})
		_, err := reopened.Append(f.ctx, generateData(1, api.SideloadThresholdBytes))
		require.NoError(t, err)
		require.Equal(t, api.Consistency_CONSISTENCY_FOLLOWER, consistencies[0])
		require.Equal(t, isFollower, slices.Contains(consistencies, api.Consistency_CONSISTENCY_LEADER))
	}
}
