package server

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

const (
	unreadCallCount  = 400
	validBatchCount  = 800
	maxIdleHeapBytes = 48 << 20
)

// budgetCluster is three processes with the smallest memory budget, and one group.
type budgetCluster struct {
	testCaller
	*devcluster.Cluster
	leader   string
	goClient *client.Client
	group    *client.Group
}

func startBudgetCluster(t *testing.T, binary string) *budgetCluster {
	if isRaceBuild {
		t.Skip("runs without -race: the nodes are never instrumented, and instrumented clients fall below the rates at which a node evicts them")
	}
	c := &budgetCluster{testCaller: testCaller{t: t}}
	c.Cluster = devtest.StartCluster(t, devcluster.Config{Binary: binary, ExtraArgs: []string{"--memory", strconv.Itoa(memory.MinBudgetBytes)}})
	c.leader, _ = c.createGroup(c.Addresses()[0], "g")
	c.goClient = devtest.NewClient(t, client.Config{Addresses: c.Addresses()})
	var err error
	c.group, err = c.goClient.OpenGroup(t.Context(), "g")
	require.NoError(t, err)
	return c
}

// dialWith returns a connection with the smallest flow-control window, so that unread responses stay on the node.
func (c *budgetCluster) dialWith(options ...grpc.DialOption) *grpc.ClientConn {
	options = append(options, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	conn, err := grpc.NewClient(c.leader, append(options, codec.DialOptions()...)...)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	return conn
}

// startCall sends one request and leaves the response unread. The node may refuse the call.
func startCall(ctx context.Context, conn *grpc.ClientConn, method string, request any) (grpc.ClientStream, error) {
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err == nil && stream.SendMsg(request) == nil {
		err = stream.CloseSend()
	}
	return stream, err
}

// sumMetric adds up the leader's series whose names and labels start with prefix.
func (c *budgetCluster) sumMetric(prefix string) float64 {
	return c.sumSeries(c.send("GET", c.leader, "/metrics", nil).body, prefix)
}

func (c *budgetCluster) sumSeries(body []byte, prefix string) (sum float64) {
	for _, match := range regexp.MustCompile(`(?m)^`+regexp.QuoteMeta(prefix)+`\S* (\S+)$`).FindAllSubmatch(body, -1) {
		value, err := strconv.ParseFloat(string(match[1]), 64)
		require.NoError(c.t, err)
		sum += value
	}
	return sum
}

func (c *budgetCluster) waitForEviction() {
	waitUntil(c.t, func(check *assert.CollectT) { require.Positive(check, c.sumMetric("sidelog_evictions_total")) })
}

// requireBudgetHeld checks each node's peak RSS, and that the ended calls have returned their memory.
func (c *budgetCluster) requireBudgetHeld() {
	c.goClient.Close()
	for _, node := range c.Nodes {
		process, err := procfs.NewProc(node.PID())
		require.NoError(c.t, err)
		status, err := process.NewStatus()
		require.NoError(c.t, err)
		c.t.Logf("peak RSS of node %d: %d MiB", node.Index, status.VmHWM>>20)
		require.LessOrEqual(c.t, status.VmHWM, uint64(memory.MinBudgetBytes))
	}
	waitUntil(c.t, func(check *assert.CollectT) {
		body := c.send("GET", c.leader, "/metrics", nil).body
		usedBytes := c.sumSeries(body, "sidelog_memory_used_bytes") - c.sumSeries(body, `sidelog_memory_used_bytes{pool="connections"`)
		require.EqualValues(check, callBytes+pageBytes, usedBytes, "only the connections and the request for the metrics hold memory")
	})
}

func TestUnreadResponsesStayWithinTheBudgetAndBlockNoReader(t *testing.T) {
	t.Parallel()
	for method, request := range map[string]any{
		api.Log_Subscribe_FullMethodName:  &api.SubscribeRequest{Add: []*api.ReadRequest{{Group: "g"}}},
		api.Log_Read_FullMethodName:       &api.ReadRequest{Group: "g", MaxBytes: 3 << 20},
		api.Log_ReadRecord_FullMethodName: &api.ReadRecordRequest{Group: "g", Offset: 8},
		"/HTTP":                           "/v1/groups/g/records/8",
		"/HTTPPage":                       "/v1/groups/g/records?max_bytes=3145728",
		"/HTTPTail":                       "/v1/groups/g/records?follow",
	} {
		t.Run(filepath.Base(method), func(t *testing.T) {
			t.Parallel()
			c := startBudgetCluster(t, "")
			inline, large := generateBytes(1, 1500<<10), generateBytes(2, 16<<20)
			for range 4 {
				_, err := api.NewLogClient(c.dial(c.leader)).Append(t.Context(), &api.AppendRequest{Group: "g", Records: []*api.NewRecord{{Data: inline}, {Data: inline}}})
				require.NoError(t, err)
			}
			c.appendRecord(c.leader, "g", large)

			ctx, cancel := context.WithCancel(t.Context())
			var conn *grpc.ClientConn
			for index := range unreadCallCount {
				if path, isHTTP := request.(string); isHTTP {
					socket := c.dialSocket(ctx)
					// One page fits into the socket's buffers, so the requests are pipelined.
					_, _ = fmt.Fprint(socket, strings.Repeat("GET "+path+" HTTP/1.1\r\nHost: localhost\r\n\r\n", 4))
					continue
				}
				if index%10 == 0 {
					conn = c.dialWith()
				}
				_, _ = startCall(ctx, conn, method, request)
			}
			c.waitForEviction()
			_, err := c.group.Append(t.Context(), []byte("small"))
			require.NoError(t, err)
			for offset, expected := range map[uint64][]byte{0: inline, 8: large} {
				var actual bytes.Buffer
				_, err := c.group.ReadRecord(t.Context(), offset, &actual, client.ReadOptions{})
				require.NoError(t, err)
				require.True(t, bytes.Equal(expected, actual.Bytes()))
			}
			cancel()
			c.requireBudgetHeld()
			waitUntil(t, func(check *assert.CollectT) {
				c.send("GET", c.leader, "/debug/pprof/heap?gc=1", nil).requireStatus(http.StatusOK)
				require.Less(check, c.sumMetric("go_memstats_heap_alloc_bytes"), float64(maxIdleHeapBytes), "the dropped responses are garbage")
			})
		})
	}
}

// dialSocket returns a connection to the leader that is closed when ctx ends.
func (c *budgetCluster) dialSocket(ctx context.Context) net.Conn {
	socket, err := net.Dial("tcp", c.leader)
	require.NoError(c.t, err)
	context.AfterFunc(ctx, func() { socket.Close() })
	return socket
}

// encodeEmptyElements returns count empty values of a repeated field.
func encodeEmptyElements(field protowire.Number, count int) []byte {
	return bytes.Repeat(append(protowire.AppendTag(nil, field, protowire.BytesType), 0), count)
}

func TestLargeRequestsAreChargedBeforeTheyAreDecoded(t *testing.T) {
	t.Parallel()
	c := startBudgetCluster(t, "")
	conn, records := c.dialWith(), encodeEmptyElements(3, 4_500_000)
	for method, encoded := range map[string][]byte{
		api.Log_Append_FullMethodName:           records,
		api.Log_AppendStream_FullMethodName:     protowire.AppendBytes([]byte{0x0a}, records),
		api.Log_Subscribe_FullMethodName:        encodeEmptyElements(1, 4_500_000),
		api.Log_CheckImport_FullMethodName:      encodeEmptyElements(4, 4_500_000),
		api.Cluster_CreateGroups_FullMethodName: encodeEmptyElements(1, 4_500_000),
	} {
		var calls sync.WaitGroup
		for range 8 {
			calls.Go(func() {
				stream, err := startCall(t.Context(), conn, method, codec.NewRaw(mem.BufferSlice{mem.SliceBuffer(encoded)}))
				// An empty message is a subscription's heartbeat.
				for message := new(codec.Raw); err == nil && message.Len() == 0; {
					err = stream.RecvMsg(message)
				}
				assert.Equal(t, api.Code_CODE_TOO_LARGE, api.GetCode(err), "%s: %v", method, err)
			})
		}
		calls.Wait()
	}
	c.requireBudgetHeld()
}

func TestUploadsThatSendNoDataHoldNoWindow(t *testing.T) {
	t.Parallel()
	c := startBudgetCluster(t, "")
	log := api.NewLogClient(c.dialWith())
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var uploads sync.WaitGroup
	var isAdmitted atomic.Bool
	for range 200 {
		uploads.Go(func() {
			stream, err := log.Upload(ctx)
			if err == nil {
				// An error shows in Recv.
				_ = stream.Send(&api.UploadRequest{Step: &api.UploadRequest_Header{Header: &api.UploadHeader{Group: "g", SizeBytes: new(uint64(1 << 20))}}})
				_, err = stream.Recv()
			}
			if err == nil && !isAdmitted.Swap(true) {
				time.AfterFunc(time.Second, cancel) // Ends the uploads that wait for admission.
			}
			assert.NotEqual(t, api.Code_CODE_OVERLOADED, api.GetCode(err), "%v", err)
		})
	}
	uploads.Wait()
	require.True(t, isAdmitted.Load())
}

// The nodes run in this process and count its heap, so the test is not parallel.
func TestFullMemoryRefusesOnlyNewCursorsAndGroups(t *testing.T) {
	c := startCluster(t, Config{MemoryBytes: memory.MinBudgetBytes})
	leader, _ := c.createGroup(c.addresses[0], "g")
	setCursor := func(name string) httpResult {
		return c.send("PUT", leader, "/v1/groups/g/cursors/"+name+"?offset=0", nil)
	}
	setCursor("existing").requireStatus(http.StatusOK)
	ballast := make([]byte, memory.MinBudgetBytes/4*3)
	runtime.GC()
	index := 0
	waitUntil(t, func(check *assert.CollectT) {
		index++
		require.Contains(check, string(setCursor("new"+strconv.Itoa(index)).body), "no free memory for a new cursor")
	})
	setCursor("existing").requireStatus(http.StatusOK)
	createGroup := func() httpResult {
		index++
		return c.send("PUT", leader, "/v1/groups/new"+strconv.Itoa(index), nil)
	}
	waitUntil(t, func(check *assert.CollectT) {
		require.Contains(check, string(createGroup().body), "no free memory for a new replica")
	})
	c.createGroup(leader, "g")
	c.appendRecord(leader, "g", []byte("record"))
	runtime.KeepAlive(ballast)
	runtime.GC()
	waitUntil(t, func(check *assert.CollectT) { require.Equal(check, http.StatusOK, createGroup().StatusCode) })
}

func TestCallEndsAfterOneRequest(t *testing.T) {
	t.Parallel()
	address, c := reserveAddress(t), testCaller{t: t}
	node := startNode(t, Config{Directory: t.TempDir(), Listen: address})
	defer func() { require.NoError(t, node.stop()) }()
	c.waitUntilReady(address)
	sendRequests := func(ctx context.Context, t require.TestingT, count int) grpc.ClientStream {
		stream, err := c.dial(address).NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, api.Cluster_GetNodeStatus_FullMethodName)
		require.NoError(t, err)
		for range count {
			require.NoError(t, stream.SendMsg(&api.GetNodeStatusRequest{}))
		}
		return stream
	}
	waitUntil(t, func(check *assert.CollectT) { // The deadline may pass before the request is sent.
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		assert.Error(t, sendRequests(ctx, check, 1).RecvMsg(&api.NodeStatus{}))
	})
	require.Contains(t, string(c.send("GET", address, "/metrics", nil).body), `errors_total{code="invalid_argument"} 0`, "a deadline is no protocol error")
	requireCode(t, api.Code_CODE_INVALID_ARGUMENT, sendRequests(t.Context(), t, 2).RecvMsg(&api.NodeStatus{}))
}

// stallingConn blocks its writes after remainingBytes, until stopped is closed.
type stallingConn struct {
	net.Conn
	remainingBytes int
	stopped        <-chan struct{}
}

func (c *stallingConn) Write(data []byte) (int, error) {
	if c.remainingBytes -= len(data); c.remainingBytes < 0 {
		<-c.stopped
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}

func TestHalfSentRequestsBlockNoWriter(t *testing.T) {
	t.Parallel()
	c := startBudgetCluster(t, "")
	ctx, cancel := context.WithCancel(t.Context())
	data := generateBytes(1, 200<<10)
	request := &api.AppendRequest{Group: "g", Records: []*api.NewRecord{{Data: data}, {Data: data}, {Data: data}, {Data: data}}}
	for range 12 {
		conn := c.dialWith(grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
			return &stallingConn{Conn: c.dialSocket(ctx), remainingBytes: 100 << 10, stopped: ctx.Done()}, nil
		}))
		_, err := startCall(ctx, conn, api.Log_Append_FullMethodName, request)
		require.NoError(t, err)
	}
	c.waitForEviction()
	response, err := api.NewLogClient(c.dial(c.leader)).Append(t.Context(), request)
	require.NoError(t, err)
	require.Zero(t, response.Offset)
	cancel()
	c.requireBudgetHeld()
}

func TestIdleConnectionsExhaustNoDescriptors(t *testing.T) {
	t.Parallel()
	const descriptorCount = 1024
	script := filepath.Join(t.TempDir(), "limited")
	require.NoError(t, os.WriteFile(script, fmt.Appendf(nil, "#!/bin/sh\nulimit -n %d\nexec %q \"$@\"\n", descriptorCount, devtest.GetBinary(t)), 0o755))
	c := startBudgetCluster(t, script)
	_, err := c.group.Append(t.Context(), []byte("first"))
	require.NoError(t, err)

	for _, prefix := range []string{"", grpcPrefix} {
		for range descriptorCount + 100 {
			_, _ = fmt.Fprint(c.dialSocket(t.Context()), prefix)
		}
		// A new connection is accepted after all of those. The record needs a file, and connections to the followers.
		c.appendRecord(c.leader, "g", generateBytes(1, 1<<20))
		require.Less(t, c.sumMetric("process_open_fds"), float64(descriptorCount/2))
	}
	for _, node := range c.Nodes {
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		require.NotContains(t, string(log), "too many open files")
		require.True(t, node.IsRunning())
	}
}

func TestProducerTablesShareOneBudget(t *testing.T) {
	t.Parallel()
	const groupCount, producerCount = 200, 500
	c := startBudgetCluster(t, "")
	names := make([]string, groupCount)
	for index := range names {
		names[index] = "p" + strconv.Itoa(index)
	}
	_, err := api.NewClusterClient(c.dial(c.leader)).CreateGroups(t.Context(), &api.CreateGroupsRequest{Groups: names})
	require.NoError(t, err)
	logs := map[string]api.LogClient{}
	for _, address := range c.Addresses() {
		logs[address] = api.NewLogClient(c.dial(address))
	}
	// appendAs returns the leader's answer.
	appendAs := func(group string, producerID, minOffset uint64) (response *api.AppendResponse, err error) {
		request := &api.AppendRequest{Group: group, Records: []*api.NewRecord{{}}, Options: &api.AppendOptions{
			Producer: &api.Producer{Id: producerID, Sequence: 1, MinSequence: 1, MinOffset: minOffset},
		}}
		for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
			for _, log := range logs {
				if response, err = log.Append(t.Context(), request); err == nil || api.GetCode(err) == api.Code_CODE_PRODUCER_EXPIRED {
					return response, err
				}
			}
		}
		return nil, err
	}
	var writers errgroup.Group
	for _, name := range names {
		writers.Go(func() (err error) {
			for index := uint64(0); index < producerCount && err == nil; index++ {
				_, err = appendAs(name, index+1, index)
			}
			return err
		})
	}
	require.NoError(t, writers.Wait())

	for _, name := range names {
		_, err := appendAs(name, 1, 0)
		requireCode(t, api.Code_CODE_PRODUCER_EXPIRED, err)
		response, err := appendAs(name, producerCount-10, producerCount-11)
		require.NoError(t, err)
		require.Equal(t, []any{true, uint64(producerCount - 11)}, []any{response.Duplicate, response.Offset})
	}
	verification, err := api.NewClusterClient(c.dial(c.leader)).Verify(t.Context(), &api.VerifyRequest{})
	require.NoError(t, err)
	require.Empty(t, strings.Join(verification.Errors, "\n"))
	c.requireBudgetHeld()
}
