package client_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestBulkAppends(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{NodeCount: 3})
	f.run("do-not-delay-small-appends", testSmallAppendsPassStalledBulkAppends)
	f.run("keep-the-order-of-calls", testOrderAcrossSizes)
}

// The bulk appends would fill the client's budget, and the stream that carries them has stopped.
func testSmallAppendsPassStalledBulkAppends(t *testing.T, f *fixture) {
	const bulkBytes, bulkCount, smallCount = 100 << 10, 40, 50
	stalled, gate := make(chan struct{}), make(chan struct{})
	reportStall, release := sync.OnceFunc(func() { close(stalled) }), sync.OnceFunc(func() { close(gate) })
	config := streamHooks{method: api.Log_AppendStream_FullMethodName, beforeSend: func(message any) error {
		if proto.Size(message.(proto.Message)) >= bulkBytes {
			reportStall()
			<-gate
		}
		return nil
	}}.buildConfig()
	config.MaxBufferedBytes = 2 << 20
	group := f.reopen(f.createGroup(), config)
	t.Cleanup(release)
	_, err := startAppend(f.ctx, group, "first")()
	require.NoError(t, err)

	var bulkAppends errgroup.Group
	for range bulkCount {
		bulkAppends.Go(func() error {
			_, err := group.Append(f.ctx, make([]byte, bulkBytes))
			return err
		})
	}
	<-stalled
	for index := range uint64(smallCount) {
		require.Equal(t, 1+index, f.append(group, "small").Offset)
	}
	release()
	require.NoError(t, bulkAppends.Wait())
	require.EqualValues(t, 1+smallCount+bulkCount, f.getStatus(group).NextOffset)
}

// A blocking call also follows the asynchronous calls before it.
func testOrderAcrossSizes(t *testing.T, f *fixture) {
	group, random := f.createGroup(), rand.New(rand.NewPCG(1, 1))
	var expected []string
	var results []func() (client.AppendResult, error)
	for index := range 300 {
		data := fmt.Sprint(index) + strings.Repeat("x", []int{0, 0, 5 << 10, 40 << 10, 200 << 10}[random.IntN(5)])
		expected = append(expected, data)
		if random.IntN(10) == 0 {
			require.EqualValues(t, index, f.append(group, data).Offset)
		} else {
			results = append(results, startAppend(f.ctx, group, data))
		}
	}
	for _, getResult := range results {
		_, err := getResult()
		require.NoError(t, err)
	}
	actual := f.readAll(group)
	require.Len(t, actual, len(expected))
	for offset := range expected {
		require.True(t, expected[offset] == actual[offset], "offset %d holds %.8q", offset, actual[offset])
	}
}
