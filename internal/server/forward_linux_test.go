package server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/metadata"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/tools/devcluster"
	"github.com/milvale/sidelog/internal/wakeup"
)

// proxiedNetwork carries all connections between nodes, of every protocol.
type proxiedNetwork struct {
	t *testing.T
	// cutNodes holds the two nodes between which no byte passes.
	cutNodes atomic.Pointer[[2]*devcluster.Node]
	// otherCutNodes holds further cut links. It must be set before cutNodes.
	otherCutNodes []*[2]*devcluster.Node
	// isOneWay limits the cut to the connections that the first of cutNodes dials.
	isOneWay bool
	// hasBlocked is set once the cut has held bytes.
	hasBlocked atomic.Bool
	// connectDelay is the time.Duration that a new connection takes.
	connectDelay atomic.Int64
	// lostResponse matches the next response that is dropped with its connection.
	lostResponse atomic.Pointer[regexp.Regexp]
	// lossDelay is how long that connection is silent before.
	lossDelay    time.Duration
	interception atomic.Pointer[interception]
}

// interception answers the next request that matches pattern in place of its node.
type interception struct {
	pattern       *regexp.Regexp
	buildResponse func() string
}

// addProxy implements devcluster.Config.ConfigureNode.
func (n *proxiedNetwork) addProxy(index int, listenAddress string) (devcluster.NodeOptions, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return devcluster.NodeOptions{}, err
	}
	n.t.Cleanup(func() { listener.Close() })
	go func() {
		for dialer, err := listener.Accept(); err == nil; dialer, err = listener.Accept() {
			go n.relayConnection(dialer, index, listenAddress)
		}
	}()
	return devcluster.NodeOptions{Advertise: listener.Addr().String()}, nil
}

func (n *proxiedNetwork) relayConnection(dialer net.Conn, acceptorIndex int, acceptorAddress string) {
	defer dialer.Close()
	wakeup.Sleep(n.t.Context(), time.Duration(n.connectDelay.Load()))
	acceptor, err := net.Dial("tcp", acceptorAddress)
	if err != nil {
		return
	}
	defer acceptor.Close()
	isBetween := func(nodes *[2]*devcluster.Node) bool {
		side := slices.IndexFunc(nodes[:], func(node *devcluster.Node) bool { return node.Index == acceptorIndex })
		return (side == 1 || (side == 0 && !n.isOneWay)) && hasDialed(nodes[1-side], dialer)
	}
	isCut := sync.OnceValue(func() bool {
		return isBetween(n.cutNodes.Load()) || slices.ContainsFunc(n.otherCutNodes, isBetween)
	})
	copyStream := func(destination, source net.Conn) {
		defer destination.Close()
		_, _ = io.Copy(writerFunc(func(data []byte) (int, error) {
			if n.cutNodes.Load() != nil && isCut() {
				n.hasBlocked.Store(true)
				<-n.t.Context().Done()
			}
			if pattern := n.lostResponse.Load(); pattern != nil && pattern.Match(data) && n.lostResponse.CompareAndSwap(pattern, nil) {
				wakeup.Sleep(n.t.Context(), n.lossDelay)
				return 0, net.ErrClosed
			}
			if next := n.interception.Load(); next != nil && next.pattern.Match(data) && n.interception.CompareAndSwap(next, nil) {
				_, err := io.WriteString(source, next.buildResponse())
				return len(data), err
			}
			return destination.Write(data)
		}), source)
	}
	go copyStream(acceptor, dialer)
	copyStream(dialer, acceptor)
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// hasDialed reports whether the process of node holds the remote end of accepted. It does not read
// /proc/net/tcp, which on a busy machine blocks the connection for longer than the failure detector waits.
func hasDialed(node *devcluster.Node, accepted net.Conn) bool {
	pidfd, err := unix.PidfdOpen(node.PID(), 0)
	if err != nil {
		return false // The test has ended.
	}
	defer unix.Close(pidfd)
	process, _ := procfs.NewProc(node.PID())
	descriptors, _ := process.FileDescriptors()
	hasPort := func(address unix.Sockaddr, expected net.Addr) bool {
		actual, isIPv4 := address.(*unix.SockaddrInet4)
		return isIPv4 && actual.Port == expected.(*net.TCPAddr).Port
	}
	return slices.ContainsFunc(descriptors, func(descriptor uintptr) bool {
		socket, err := unix.PidfdGetfd(pidfd, int(descriptor), 0)
		if err != nil {
			return false
		}
		defer unix.Close(socket)
		local, _ := unix.Getsockname(socket)
		remote, _ := unix.Getpeername(socket)
		return hasPort(local, accepted.RemoteAddr()) && hasPort(remote, accepted.LocalAddr())
	})
}

func TestEveryNodeServesEveryGroupWithOneLinkCut(t *testing.T) {
	t.Parallel()
	network := &proxiedNetwork{t: t}
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{ConfigureNode: network.addProxy})
	groups := []string{"g"}
	for index := range 24 {
		groups = append(groups, fmt.Sprint("group-", index))
		c.createGroup(c.Nodes[0].Address, groups[index+1])
	}
	status, err := api.NewClusterClient(c.dial(c.Nodes[0].Address)).GetClusterStatus(t.Context(), &api.GetClusterStatusRequest{})
	require.NoError(t, err)
	metaIndex := slices.IndexFunc(c.Nodes, func(node *devcluster.Node) bool { return node.Advertise == status.MetaLeader })
	// The meta leader, or else a follower, has a replica of "g" that loses its leader.
	cluster, cutNodes := api.NewClusterClient(c.dial(c.leader.Address)), [2]*devcluster.Node{c.Nodes[metaIndex], c.leader}
	switch cutNodes[0] {
	case c.leader:
		cutNodes[1] = c.follower
	case c.outsider:
		_, err := cluster.MoveReplica(t.Context(), &api.MoveReplicaRequest{Group: "g", FromAddress: c.follower.Advertise, ToAddress: c.outsider.Advertise})
		require.NoError(t, err)
	}
	network.cutNodes.Store(&cutNodes)
	// Requests in this time can be sent into the cut link, which makes their outcome unknown.
	time.Sleep(probeValidity)

	for _, node := range c.Nodes {
		log := c.dialLog(node)
		for _, group := range groups {
			c.appendRecord(node.Address, group, []byte("http"))
			_, err := log.Append(t.Context(), &api.AppendRequest{Group: group, Records: []*api.NewRecord{{}}})
			require.NoError(t, err)
		}
	}
	// The other node hands its leaderships over, which would refuse an upload in flight. Afterwards "g" is again led from one end of the cut.
	cluster = api.NewClusterClient(c.dial(cutNodes[0].Address))
	waitUntil(t, func(check *assert.CollectT) {
		group, err := c.dialLog(cutNodes[1]).GetGroup(t.Context(), &api.GetGroupRequest{Group: "g"})
		require.NoError(check, err)
		require.NotEqual(check, cutNodes[1].Advertise, group.Leader)
		_, err = cluster.MoveLeader(t.Context(), &api.MoveLeaderRequest{Group: "g", ToAddress: cutNodes[0].Advertise})
		require.NoError(check, err)
	})
	for _, node := range cutNodes {
		c.requireEveryCallServed(node)
		c.createGroup(node.Address, fmt.Sprint("created-through-", node.Index))
	}
	require.True(t, network.hasBlocked.Load(), "the cut blocked no connection")
}

func TestForwardingToleratesSlowConnections(t *testing.T) {
	t.Parallel()
	network := &proxiedNetwork{t: t}
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{ConfigureNode: network.addProxy})
	// Only the node that created the group has connections to its leader.
	entry := c.Nodes[1+slices.IndexFunc(c.Nodes[1:], func(node *devcluster.Node) bool { return node != c.leader && node != c.outsider })]
	network.connectDelay.Store(int64(700 * time.Millisecond))
	c.appendRecord(entry.Address, "g", []byte("http"))
	_, err := c.dialLog(entry).Append(t.Context(), newRecordAppend(nil))
	require.NoError(t, err)
}

func TestLostResponseRepeatsOnlyForwardedReads(t *testing.T) {
	t.Parallel()
	network := &proxiedNetwork{t: t}
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{ConfigureNode: network.addProxy})
	send := func(method, path string, headers ...string) httpResult {
		// Only the leader's result is dropped. After the lost refusal of a follower, the write would not have run.
		statusPattern := map[string]string{"POST": `2\d\d`, "GET": "404"}[method]
		network.lostResponse.Store(regexp.MustCompile(`(?s)^HTTP/1.1 ` + statusPattern + ` .*application/json`))
		defer func() { require.Nil(t, network.lostResponse.Load()) }()
		return c.send(method, c.outsider.Address, "/v1/groups/g"+path, nil, headers...)
	}
	// net/http repeats a request without a body if it has one of these headers.
	for _, response := range []httpResult{
		send("POST", "/records", "X-Idempotency-Key", "k"), send("POST", "/records", idempotencyKeyHeader, ""), send("POST", "/fence", idempotencyKeyHeader, "k"),
	} {
		assert.Contains(t, string(response.body), `"outcome":"unknown"`)
	}
	status := c.send("GET", c.outsider.Address, "/v1/groups/g", nil).requireJSON(http.StatusOK)
	assert.Equal(t, []any{2.0, 1.0}, []any{status["next_offset"], status["epoch"]})
	require.Equal(t, status["next_offset"], send("GET", "/records/9").requireRefusal(http.StatusNotFound, "not_written")["next_offset"])
}

func TestForwardedBytesStayWithinTheBudget(t *testing.T) {
	t.Parallel()
	c := startBudgetCluster(t, "")
	// The helpers address c.leader, which now is the entry node.
	_, c.leader = c.createGroup(c.leader, "g")
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(t.Context(), api.RoutingKey, api.RoutingForward))
	defer cancel()
	data := generateBytes(1, 24<<20)
	c.send("POST", c.leader, "/v1/groups/g/records", newChunkedBody(data)).requireStatus(http.StatusOK)
	log := api.NewLogClient(c.dial(c.leader))
	var calls sync.WaitGroup
	for range 16 {
		calls.Go(func() {
			_, err := log.Append(ctx, &api.AppendRequest{Group: "g", Records: []*api.NewRecord{{Data: data[:1<<20]}, {Data: data[:2<<20]}}})
			assert.NoError(t, err)
		})
	}
	calls.Wait()
	// These unread responses add up to several times the budget.
	conn := c.dialWith()
	for range 200 {
		_, _ = startCall(ctx, conn, api.Log_ReadRecord_FullMethodName, &api.ReadRecordRequest{Group: "g"})
		_, _ = startCall(ctx, conn, api.Log_Read_FullMethodName, &api.ReadRequest{Group: "g", FromOffset: 2})
		_, err := fmt.Fprint(c.dialSocket(ctx), "GET /v1/groups/g/records/0 HTTP/1.1\r\nHost: localhost\r\n\r\n")
		require.NoError(t, err)
	}
	waitUntil(t, func(check *assert.CollectT) {
		downloaded, err := downloadRecord(ctx, log, 0, func() {})
		require.NoError(check, err)
		require.True(check, bytes.Equal(data, downloaded))
	})
	cancel()
	conn.Close()
	c.requireBudgetHeld()
}

func TestAppendsThatWaitForARouteAreCharged(t *testing.T) {
	t.Parallel()
	c := startBudgetCluster(t, "")
	others := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *devcluster.Node) bool { return node.Advertise == c.leader })
	for _, node := range others {
		require.NoError(t, node.Pause())
	}
	const groupCount = 200
	stream, err := api.NewLogClient(c.dial(c.leader)).AppendStream(t.Context())
	require.NoError(t, err)
	var message api.AppendRequests
	for index := range groupCount {
		message.Requests = append(message.Requests, &api.AppendRequest{Group: fmt.Sprint("unresolved-", index), Records: []*api.NewRecord{{}}})
	}
	waitUntil(t, func(check *assert.CollectT) {
		require.NoError(check, stream.Send(&message))
		require.GreaterOrEqual(check, c.sumMetric(`sidelog_memory_used_bytes{pool="calls"`), float64(groupCount*callBytes))
	})
	for _, node := range others {
		require.NoError(t, node.Resume())
	}
	require.NoError(t, stream.CloseSend())
	for err == nil {
		_, err = stream.Recv()
	}
	require.ErrorIs(t, err, io.EOF)
	c.requireBudgetHeld()
}

func TestQueuedForwardedUploadsDoNotStarveAdmittedOnes(t *testing.T) {
	t.Parallel()
	c := startBudgetCluster(t, "")
	_, c.leader = c.createGroup(c.leader, "g")
	log, data := api.NewLogClient(c.dial(c.leader)), generateBytes(1, api.MaxChunkBytes)
	var uploads sync.WaitGroup
	for range 120 {
		// Without a size, the leader answers ready before it admits the upload.
		upload := beginUpload(t, log, &api.UploadHeader{Group: "g"})
		uploads.Go(func() {
			defer upload.cancel()
			_, err := upload.stream.Recv()
			for range 4 {
				upload.send(&api.UploadRequest{Step: &api.UploadRequest_Data{Data: data}})
			}
			upload.finish(nil)
			if assert.NoError(t, err) {
				response, err := upload.stream.Recv()
				assert.EqualValues(t, 4*len(data), response.GetStaged().GetSizeBytes(), "error: %v", err)
			}
		})
	}
	uploads.Wait()
	c.requireBudgetHeld()
}
