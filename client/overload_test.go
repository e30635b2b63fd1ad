package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/knownbug"
	"github.com/milvale/sidelog/internal/tools/devcluster"
	"github.com/milvale/sidelog/internal/wakeup"
)

func TestEveryKindOfReadWaitsForASlot(t *testing.T) {
	t.Parallel()
	const slotCount, slotTimeout = 1024, 500 * time.Millisecond
	f := startFixture(t, devcluster.Config{})
	group := f.createGroup()
	f.append(group, "first")
	type blockKey struct{}
	var startedCount atomic.Int64
	var gate sync.WaitGroup
	gate.Add(1)
	block := func(ctx context.Context) {
		if ctx.Value(blockKey{}) != nil {
			startedCount.Add(1)
			gate.Wait()
		}
	}
	options := client.ReadOptions{Address: f.getStatus(group).Leader}
	group = f.reopen(group, client.Config{DialOptions: []grpc.DialOption{
		grpc.WithUnaryInterceptor(func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			block(ctx)
			return invoke(ctx, method, request, response, conn, options...)
		}),
		grpc.WithStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			block(ctx)
			return open(ctx, description, conn, method, options...)
		}),
	}})
	f.getStatus(group)
	ctx, start := context.WithValue(f.ctx, blockKey{}, true), time.Now()
	var reads errgroup.Group
	for range slotCount / 2 {
		reads.Go(func() error { _, err := group.Read(ctx, 0, options); return err })
		reads.Go(func() error { _, err := group.ReadRecord(ctx, 0, io.Discard, options); return err })
		reads.Go(func() error { _, err := group.FindOffset(ctx, start, options); return err })
		reads.Go(func() error { _, err := group.GetStatus(ctx, options); return err })
		reads.Go(func() error { _, err := group.LookupKey(ctx, "key"); return err })
	}
	time.Sleep(slotTimeout / 2)
	count, roundCount := startedCount.Load(), 1+int64(time.Since(start)/slotTimeout)
	gate.Done()
	require.NoError(t, reads.Wait())
	require.LessOrEqual(t, count, roundCount*slotCount)
}

// queueingSink is a sinkServer that takes serviceTime for each request, in FIFO order.
type queueingSink struct {
	sinkServer
	serviceTime time.Duration
	uploadSlot  chan struct{}
}

type queueingStream struct {
	api.Log_AppendStreamServer
	serviceTime time.Duration
}

func (s *queueingSink) AppendStream(stream api.Log_AppendStreamServer) error {
	return s.sinkServer.AppendStream(queueingStream{stream, s.serviceTime})
}

func (s queueingStream) Send(message *api.AppendResponses) error {
	for responses := range slices.Chunk(message.Responses, 16) {
		time.Sleep(s.serviceTime * time.Duration(len(responses)))
		if err := s.Log_AppendStreamServer.Send(&api.AppendResponses{Responses: responses}); err != nil {
			return err
		}
	}
	return nil
}

// Upload serves one upload at a time, and spends no more time on one whose call has ended.
func (s *queueingSink) Upload(stream api.Log_UploadServer) error {
	select {
	case s.uploadSlot <- struct{}{}:
		defer func() { <-s.uploadSlot }()
	case <-stream.Context().Done():
		return stream.Context().Err()
	}
	wakeup.Sleep(stream.Context(), s.serviceTime)
	return s.sinkServer.Upload(stream)
}

// openGroups serves s until the end of a test on virtual time, and returns the groups of a client.
func (s *queueingSink) openGroups(t *testing.T, groupCount int) []*client.Group {
	s.addresses, s.uploadSlot = []string{"sink:1"}, make(chan struct{}, 1)
	listener, server := bufconn.Listen(1<<20), grpc.NewServer(codec.ServerOptions()...)
	api.RegisterLogServer(server, s)
	api.RegisterClusterServer(server, s)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		server.Stop()
		time.Sleep(time.Minute) // The goroutines of both ends return.
	})
	c, err := client.New(client.Config{Addresses: s.addresses, ClusterID: 1, DialOptions: []grpc.DialOption{
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }),
	}})
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	names := make([]string, groupCount)
	for index := range names {
		names[index] = strconv.Itoa(index)
	}
	groups, err := c.OpenGroups(t.Context(), names)
	require.NoError(t, err)
	return groups
}

// offerKeyedAppends offers loadFactor times the capacity of a queueingSink for duration, on virtual
// time. It returns the counts of the results by code, for the calls that start after warmUpTime.
func offerKeyedAppends(t *testing.T, groupCount, loadFactor int, timeout, warmUpTime, duration time.Duration) map[api.Code]int {
	counts := map[api.Code]int{}
	synctest.Test(t, func(t *testing.T) {
		sink := &queueingSink{serviceTime: time.Millisecond}
		groups := sink.openGroups(t, groupCount)
		var mutex sync.Mutex
		var pending sync.WaitGroup
		for index, start := 0, time.Now(); time.Since(start) < duration; index++ {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			isMeasured := time.Since(start) >= warmUpTime
			pending.Add(1)
			groups[index%groupCount].AppendAsync(ctx, nil, func(_ client.AppendResult, err error) {
				defer pending.Done()
				defer cancel()
				mutex.Lock()
				defer mutex.Unlock()
				if isMeasured && err == nil && ctx.Err() != nil {
					counts[api.Code_CODE_TIMEOUT]++
				} else if isMeasured {
					counts[api.GetCode(err)]++
				}
			}, client.WithKey(strconv.Itoa(index)))
			time.Sleep(sink.serviceTime / time.Duration(loadFactor))
		}
		pending.Wait()
	})
	return counts
}

func TestAppendsAtThreeTimesTheCapacityKeepTheGoodput(t *testing.T) {
	for _, groupCount := range []int{1, 100} {
		counts := offerKeyedAppends(t, groupCount, 3, time.Second, 4*time.Second, 24*time.Second)
		require.Greater(t, counts[api.GetCode(nil)], 20_000*8/10, "%d groups: %v", groupCount, counts)
		require.Greater(t, counts[api.Code_CODE_OVERLOADED], 10*counts[api.Code_CODE_TIMEOUT], "%d groups: %v", groupCount, counts)
		t.Log(counts)
	}
}

func TestBurstOfAppendsWithinItsDeadlineIsNotShed(t *testing.T) {
	counts := offerKeyedAppends(t, 100, 10, time.Second, 0, 100*time.Millisecond)
	require.Equal(t, map[api.Code]int{api.GetCode(nil): 1000}, counts)
}

func TestShedAppendsStayOutOfTheLogAndKeepItsOrder(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{})
	groups := f.createGroups(20)
	writer := f.newClient(streamHooks{method: api.Log_AppendStream_FullMethodName, afterReceive: func(message any) error {
		time.Sleep(time.Duration(len(message.(*api.AppendResponses).Responses)) * time.Millisecond)
		return nil
	}}.buildConfig())
	type outcome struct {
		result client.AppendResult
		err    error
	}
	outcomes := make([][]*outcome, len(groups))
	var shedCount, laterSuccessCount atomic.Int64
	var pending sync.WaitGroup
	for index, group := range groups {
		group, err := writer.OpenGroup(f.ctx, group.Name())
		require.NoError(t, err)
		pending.Go(func() {
			for number := 0; (shedCount.Load() < 2000 || laterSuccessCount.Load() < 2000) && f.ctx.Err() == nil; number++ {
				var options []client.AppendOption
				if number%8 < 4 {
					options = append(options, client.WithKey(strconv.Itoa(number)))
				}
				// Calls of one batch differ in their timeouts, so some batches are shed in part.
				ctx, cancel := context.WithTimeout(f.ctx, time.Duration(1+number%3)*100*time.Millisecond)
				current := new(outcome)
				outcomes[index] = append(outcomes[index], current)
				pending.Add(1)
				group.AppendAsync(ctx, []byte(strconv.Itoa(number)), func(result client.AppendResult, err error) {
					if *current = (outcome{result, err}); api.GetCode(err) == api.Code_CODE_OVERLOADED {
						shedCount.Add(1)
					} else if err == nil && shedCount.Load() > 0 {
						laterSuccessCount.Add(1)
					}
					cancel()
					pending.Done()
				}, options...)
				time.Sleep(time.Millisecond)
			}
		})
	}
	pending.Wait()
	require.NoError(t, f.ctx.Err(), "%d calls were shed, and %d succeeded after the first", shedCount.Load(), laterSuccessCount.Load())
	for index, group := range groups {
		records, previous := f.readAll(group), -1
		for _, record := range records {
			number, err := strconv.Atoi(record)
			require.NoError(t, err)
			require.Greater(t, number, previous)
			if previous, err = number, outcomes[index][number].err; err != nil {
				requireError(t, err, api.Code_CODE_TIMEOUT, api.Outcome_OUTCOME_UNKNOWN)
			}
		}
		for number, current := range outcomes[index] {
			if current.err == nil {
				require.Equal(t, strconv.Itoa(number), records[current.result.Offset])
			} else if api.GetCode(current.err) != api.Code_CODE_TIMEOUT {
				requireRefused(t, current.err, api.Code_CODE_OVERLOADED)
			}
		}
	}
}

func TestUploadsAtThreeTimesTheCapacityKeepTheGoodput(t *testing.T) {
	const timeout, warmUpTime, duration = 2 * time.Second, 10 * time.Second, 30 * time.Second
	synctest.Test(t, func(t *testing.T) {
		sink := &queueingSink{serviceTime: 100 * time.Millisecond}
		group, data := sink.openGroups(t, 1)[0], make([]byte, 256<<10)
		_, err := group.Upload(t.Context(), bytes.NewReader(data), int64(len(data)))
		require.NoError(t, err)
		var savedCount atomic.Int64
		var pending sync.WaitGroup
		for start := time.Now(); time.Since(start) < duration; time.Sleep(sink.serviceTime / 3) {
			isMeasured := time.Since(start) >= warmUpTime
			pending.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				if _, err := group.Upload(ctx, bytes.NewReader(data), int64(len(data))); err == nil && isMeasured {
					savedCount.Add(1)
				}
			})
		}
		pending.Wait()
		var violation error
		if capacity := int64((duration - warmUpTime) / sink.serviceTime); savedCount.Load() < capacity/2 {
			violation = fmt.Errorf("%d uploads succeeded, although the node can serve %d", savedCount.Load(), capacity)
		}
		knownbug.ExpectFailure(t, "Under a lasting overload, uploads and small HTTP or gRPC `Append` calls can all time out", violation)
	})
}
