package server

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
)

// requireAllServed runs count clients at once.
func requireAllServed(t *testing.T, count int, runClient func() error) {
	t.Helper()
	failures := make(chan error, count)
	var clients sync.WaitGroup
	for range count {
		clients.Go(func() {
			if err := runClient(); err != nil {
				failures <- err
			}
		})
	}
	clients.Wait()
	close(failures)
	failureCount := len(failures)
	require.NoError(t, <-failures, "%d of %d clients failed", failureCount, count)
}

// followRedirect appends request on the new leader if err is CODE_NOT_LEADER, and returns any other err.
// A node whose commits are slower than its peers' hands over its leaderships, and forwards no call of dialWith.
func (c *budgetCluster) followRedirect(request *api.AppendRequest, err error) error {
	if api.GetCode(err) == api.Code_CODE_NOT_LEADER {
		// The Go client would retry CODE_OVERLOADED, which these tests forbid.
		conn := c.dial(cmp.Or(api.AsError(err).LeaderAddress, c.leader))
		defer conn.Close()
		_, err = api.NewLogClient(conn).Append(c.t.Context(), request)
	}
	return err
}

func TestManyStreamsOfMediumAppendsWait(t *testing.T) {
	t.Parallel()
	c := startBudgetCluster(t, "")
	log := api.NewLogClient(c.dialWith())
	message := &api.AppendRequests{Requests: []*api.AppendRequest{{Group: "g", Records: []*api.NewRecord{{Data: generateBytes(1, 48<<10)}}}}}
	ctx, cancel := context.WithCancel(t.Context())
	requireAllServed(t, 400, func() error {
		stream, err := log.AppendStream(ctx)
		for count := 0; count < 4 && err == nil; count++ {
			// An error shows in Recv.
			_ = stream.Send(message)
			var answer *api.AppendResponses
			if answer, err = stream.Recv(); err == nil && answer.Responses[0].Error != nil {
				err = c.followRedirect(message.Requests[0], answer.Responses[0].Error)
			}
		}
		return err
	})
	cancel()
	c.requireBudgetHeld()
}

func TestManyLargeBatchesWait(t *testing.T) {
	t.Parallel()
	c := startBudgetCluster(t, "")
	conn, data := c.dialWith(), generateBytes(1, 250_000)
	request := &api.AppendRequest{Group: "g", Records: []*api.NewRecord{{Data: data}, {Data: data}}}
	batch, err := request.MarshalVT()
	require.NoError(t, err)
	requireAllServed(t, validBatchCount, func() error {
		err := conn.Invoke(t.Context(), api.Log_Append_FullMethodName, codec.NewRaw(mem.BufferSlice{mem.SliceBuffer(batch)}), &api.AppendResponse{})
		return c.followRedirect(request, err)
	})
	c.requireBudgetHeld()
}

func TestManyIdleConnectionsAreServed(t *testing.T) {
	t.Parallel()
	const connectionCount = 1200
	c := startBudgetCluster(t, "")
	getLiveBytes := func() float64 {
		for range 2 { // The second collection empties the sync.Pools.
			c.send("GET", c.leader, "/debug/pprof/heap?gc=1", nil).requireStatus(http.StatusOK)
		}
		return c.sumMetric("go_memstats_heap_alloc_bytes") + c.sumMetric("go_memstats_stack_inuse_bytes")
	}
	initialBytes := getLiveBytes()
	for index := range connectionCount {
		_, err := api.NewLogClient(c.dialWith()).Read(t.Context(), &api.ReadRequest{Group: "g", Consistency: api.Consistency_CONSISTENCY_FOLLOWER})
		require.NoError(t, err, "connection %d", index)
	}
	costBytes := (getLiveBytes() - initialBytes) / connectionCount
	t.Logf("%.0f bytes per connection", costBytes)
	require.Less(t, costBytes, float64(plaintextGRPCConnectionBytes))
}

func TestMoreDownloadsThanMemoryAllFinish(t *testing.T) {
	t.Parallel()
	c, data := startBudgetCluster(t, ""), generateBytes(1, 8<<20+1)
	c.appendRecord(c.leader, "g", data)
	requireAllServed(t, 150, func() error {
		httpClient := c.newHTTPClient()
		httpClient.Timeout = 4 * waitTimeout
		response, err := httpClient.Get(c.getURL(c.leader, "/v1/groups/g/records/0"))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		// The pause outlasts a time slice.
		time.Sleep(2500 * time.Millisecond)
		buffer := make([]byte, 256<<10)
		for remaining := data; len(remaining) > 0; {
			count, err := io.ReadFull(response.Body, buffer[:min(len(buffer), len(remaining))])
			if err != nil || !bytes.HasPrefix(remaining, buffer[:count]) {
				return fmt.Errorf("status %d, wrong or missing data %d bytes before the end: %w", response.StatusCode, len(remaining), err)
			}
			remaining = remaining[count:]
		}
		return nil
	})
	c.requireBudgetHeld()
}

func TestPausedConsumerSurvivesSlowReplays(t *testing.T) {
	t.Parallel()
	const recordCount = 4
	c, data := startBudgetCluster(t, ""), generateBytes(1, 1<<20)
	for range recordCount / 2 {
		_, err := api.NewLogClient(c.dialWith()).Append(t.Context(), &api.AppendRequest{Group: "g", Records: []*api.NewRecord{{Data: data}, {Data: data}}})
		require.NoError(t, err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var firstConsumer sync.Once
	requireAllServed(t, 50, func() error {
		stream, err := startCall(ctx, c.dialWith(), api.Log_Subscribe_FullMethodName, &api.SubscribeRequest{Add: []*api.ReadRequest{{Group: "g"}}})
		pause := time.Second
		firstConsumer.Do(func() { pause = 3 * time.Second })
		for count := 0; count < recordCount && err == nil; count, pause = count+1, time.Second {
			time.Sleep(pause)
			// A heartbeat has no events.
			for message := new(api.SubscribeResponse); err == nil && len(message.Events) == 0; {
				err = stream.RecvMsg(message)
			}
		}
		return err
	})
	cancel()
	c.requireBudgetHeld()
}

func TestFastUploadHoldsALargeWindowUntilItEnds(t *testing.T) {
	t.Parallel()
	c := startBudgetCluster(t, "")
	requireChargedBytes := func(expectedBytes float64) {
		waitUntil(t, func(check *assert.CollectT) {
			require.InDelta(check, expectedBytes, c.sumMetric(`sidelog_memory_used_bytes{pool="large_windows"`), 0)
		})
	}
	log := api.NewLogClient(c.dialWith())
	// The second upload has the window from its start, for the rate of the first.
	for _, messageSizes := range [][]int{slices.Repeat([]int{fastUploadBytes}, 8), {fastUploadBytes / 2}} {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		stream, err := log.Upload(ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&api.UploadRequest{Step: &api.UploadRequest_Header{Header: &api.UploadHeader{Group: "g", SizeBytes: new(uint64(16 << 20))}}}))
		_, err = stream.Recv()
		require.NoError(t, err)
		for _, sizeBytes := range messageSizes {
			require.NoError(t, stream.Send(&api.UploadRequest{Step: &api.UploadRequest_Data{Data: make([]byte, sizeBytes)}}))
		}
		requireChargedBytes(largeWindowGrowthBytes)
		cancel()
		requireChargedBytes(0)
	}
}

// This is the contract of growWindow with gRPC: a client can send what the stream is charged for, and no more.
func TestStreamWindowGrowsOnlyWithItsCharge(t *testing.T) {
	t.Parallel()
	for _, growthBytes := range []uint32{0, windowGrowthBytes} {
		listener := newCountingListener(t)
		isReleased := make(chan struct{})
		grpcServer := grpc.NewServer(append(codec.ServerOptions(), grpc.StaticStreamWindowSize(initialWindowBytes), grpc.StaticConnWindowSize(connectionWindowBytes),
			grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) (err error) {
				growWindow(grpc.ServerTransportStreamFromContext(stream.Context()).(transportStream), growthBytes)
				for count := 0; count < 1000 && err == nil; count++ {
					err = stream.RecvMsg(&api.NewRecord{})
					<-isReleased
				}
				return err
			}))...)
		go func() { _ = grpcServer.Serve(listener) }()
		t.Cleanup(grpcServer.Stop)
		stream, err := testCaller{t: t}.dial(listener.Addr().String()).NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/test/Send")
		require.NoError(t, err)
		go func() {
			for err := error(nil); err == nil; {
				err = stream.SendMsg(&api.NewRecord{Data: make([]byte, 4<<10)})
			}
		}()
		expectedBytes := int64(initialWindowBytes + growthBytes)
		waitUntil(t, func(check *assert.CollectT) { require.Greater(check, listener.readBytes.Load(), expectedBytes) })
		assert.Never(t, func() bool { return listener.readBytes.Load() > expectedBytes+16<<10 }, 200*time.Millisecond, pollInterval)
		close(isReleased)
		require.ErrorIs(t, stream.RecvMsg(&api.NewRecord{}), io.EOF, "the stream ends without a flow-control error")
	}
}

// countingListener counts the bytes that are read from its connections.
type countingListener struct {
	net.Listener
	readBytes atomic.Int64
}

type countingConn struct {
	net.Conn
	readBytes *atomic.Int64
}

func newCountingListener(t *testing.T) *countingListener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return &countingListener{Listener: listener}
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return countingConn{conn, &l.readBytes}, err
}

func (c countingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.readBytes.Add(int64(count))
	return count, err
}
