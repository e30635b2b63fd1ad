package server

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
	"github.com/milvale/sidelog/internal/memory"
)

func TestSmallRequestsDoNotStarveALargeOne(t *testing.T) {
	t.Parallel()
	m := newClientMemory("node", memory.Budget{})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, pools := range []requestPools{m.ordinary, m.uploads} {
		admitNow := func(sizeBytes int64) error {
			return (&activeCall{memory: m, requests: pools}).admitRequest(ctx, sizeBytes, 0, memory.ChoosePriority(sizeBytes))
		}
		for err := error(nil); err == nil; {
			err = admitNow(memory.MaxSmallBytes)
		}
		require.NoError(t, admitNow(api.MaxChunkBytes))
	}
}

func TestClosedConnectionsReturnTheirMemory(t *testing.T) {
	t.Parallel()
	const connectionCount, series = 100, `sidelog_memory_used_bytes{pool="connections"`
	c := startBudgetCluster(t, "")
	for range connectionCount {
		conn := c.dialWith()
		_, err := api.NewClusterClient(conn).GetNodeStatus(t.Context(), &api.GetNodeStatusRequest{})
		require.NoError(t, err)
		require.NoError(t, conn.Close())
	}
	waitUntil(t, func(check *assert.CollectT) {
		require.Less(check, c.sumMetric(series), float64(connectionCount/4*plaintextGRPCConnectionBytes))
	})
}

// This is also the contract with gRPC that it frees each buffer of a message as soon as that is sent.
func TestPartlySentResponseCountsAsProgress(t *testing.T) {
	t.Parallel()
	const sizeBytes = 4 << 20
	call := &activeCall{responses: newClientMemory("node", memory.Budget{}).responses}
	call.holdResponse(sizeBytes, time.Time{})
	listener := newCountingListener(t)
	grpcServer := grpc.NewServer(append(codec.ServerOptions(), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		return stream.SendMsg(codec.NewRaw(call.trackBuffers(mem.BufferSlice{make(mem.SliceBuffer, sizeBytes)}, sizeBytes)))
	}))...)
	go func() { _ = grpcServer.Serve(listener) }()
	t.Cleanup(grpcServer.Stop)

	conn, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(sizeBytes/8))
	require.NoError(t, err)
	defer conn.Close()
	startTime := time.Now()
	_, err = startCall(t.Context(), conn, "/test/Read", &api.ReadRequest{})
	require.NoError(t, err)
	shortages := map[*memory.Pool]memory.Shortage{call.responses: {SizeBytes: 1}}
	waitUntil(t, func(check *assert.CollectT) { require.Zero(check, call.findStall(startTime, shortages).sizeBytes) })
	require.Positive(t, call.findStall(time.Now().Add(time.Minute), shortages).sizeBytes, "the client reads no more than its window")
}
