package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
