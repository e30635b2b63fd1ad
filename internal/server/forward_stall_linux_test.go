package server

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestIdleTailsLeaveEachHopRoomForADownloadAndAPage(t *testing.T) {
	budget, err := memory.NewBudget(memory.MinBudgetBytes)
	require.NoError(t, err)
	m := newClientMemory("node", budget)
	for _, pool := range []*memory.Pool{m.subscriptions, m.connections} {
		for hasRoom := true; hasRoom; {
			hasRoom = pool.TryAcquire(streamCallBytes, memory.PrioritySmall)
		}
	}
	for _, pool := range []*memory.Pool{m.responses, m.relayed.responses, m.forwarded.responses} {
		for _, sizeBytes := range []int64{forwardedDownloadBytes, 2 * getResponseCost(api.MaxChunkBytes), maxForwardedPageBytes} {
			require.True(t, pool.TryAcquire(sizeBytes, memory.PriorityBulk), "%d bytes of %s", sizeBytes, pool.Name)
		}
		pool.Release(pool.GetUsedBytes())
	}
}

// startClusterWithHungLeader returns a cluster in which the leader of group "g" cannot read the side file at offset 0.
func startClusterWithHungLeader(t *testing.T) (c *budgetCluster, followers []*devcluster.Node) {
	c = &budgetCluster{testCaller: testCaller{t: t}}
	c.Cluster = devtest.StartCluster(t, devcluster.Config{FaultLayer: true, ExtraArgs: []string{"--memory", "512MiB"}})
	c.leader, followers = c.Nodes[0].Address, slices.Clone(c.Nodes[1:])
	c.createGroupLedBy(followers[0].Address, "healthy")
	c.appendRecord(followers[0].Address, "healthy", generateBytes(1, 200_000))
	c.createGroupLedBy(c.leader, "g")
	c.appendRecord(c.leader, "g", generateBytes(2, 8<<20))
	rule := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: "side/*", Stall: true}
	require.NoError(t, c.Nodes[0].GetFaultControl().SetFaults(t.Context(), faultfs.Faults{Rules: []faultfs.Rule{rule}}))
	t.Cleanup(func() {
		assert.NoError(t, c.Nodes[0].GetFaultControl().SetFaults(context.Background(), faultfs.Faults{}))
	})
	return c, followers
}

func TestDownloadsFromAHungLeaderBlockNoLocalRead(t *testing.T) {
	t.Parallel()
	const downloadCount = 100
	c, followers := startClusterWithHungLeader(t)
	c.createGroupLedBy(followers[1].Address, "third")
	c.appendRecord(followers[1].Address, "third", []byte("record"))
	log := c.dialLog(followers[0])
	for range downloadCount {
		_, err := log.ReadRecord(t.Context(), &api.ReadRecordRequest{Group: "g"})
		require.NoError(t, err)
	}
	waitUntil(t, func(check *assert.CollectT) {
		usedBytes := c.sumSeries(c.send("GET", followers[0].Address, "/metrics", nil).body, `sidelog_memory_used_bytes{pool="calls"`)
		require.GreaterOrEqual(check, int(usedBytes), downloadCount*streamCallBytes)
	})
	// The hung downloads fail after 20 s.
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	_, err := c.dialLog(followers[0]).Read(ctx, &api.ReadRequest{Group: "healthy"})
	require.NoError(t, err)
	stream, err := c.dialLog(followers[0]).ReadRecord(ctx, &api.ReadRecordRequest{Group: "third"})
	require.NoError(t, err)
	_, err = stream.Recv()
	require.NoError(t, err, "a download from a third node")
}

func TestDownloadFromAHungLeaderContinuesOnAnEntryNodeThatNowLeads(t *testing.T) {
	t.Parallel()
	c, followers := startClusterWithHungLeader(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	// Either follower can become the leader.
	var streams []api.Log_ReadRecordClient
	for _, node := range followers {
		stream, err := c.dialLog(node).ReadRecord(ctx, &api.ReadRecordRequest{Group: "g"})
		require.NoError(t, err)
		streams = append(streams, stream)
	}
	for _, stream := range streams {
		for receivedBytes := 0; receivedBytes < 8<<20; {
			response, err := stream.Recv()
			require.NoError(t, err)
			receivedBytes += len(response.Data)
		}
	}
}

// The leader's queue has stalled HTTP downloads at both ends, and in its middle the gRPC downloads that fill the link's pendingDownloads.
func TestStalledDownloadsDoNotBlockTheLaterOnesOfTheirLink(t *testing.T) {
	t.Parallel()
	const httpCountPerEnd, grpcCount = 150, 20
	c := startBudgetCluster(t, "")
	leader, entry := c.createGroup(c.leader, "g")
	c.leader = entry // The helpers address c.leader.
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(t.Context(), api.RoutingKey, api.RoutingForward))
	defer cancel()
	c.send("POST", entry, "/v1/groups/g/records", newChunkedBody(generateBytes(1, 24<<20))).requireStatus(http.StatusOK)
	stallHTTPDownloads := func() {
		for range httpCountPerEnd {
			_, err := fmt.Fprint(c.dialSocket(ctx), "GET /v1/groups/g/records/0 HTTP/1.1\r\nHost: localhost\r\n\r\n")
			require.NoError(t, err)
		}
		time.Sleep(time.Second / 2) // In another order of arrival, nothing blocks.
	}
	stallHTTPDownloads()
	conn := c.dialWith()
	for range grpcCount {
		_, _ = startCall(ctx, conn, api.Log_ReadRecord_FullMethodName, &api.ReadRecordRequest{Group: "g"})
	}
	time.Sleep(time.Second / 2)
	stallHTTPDownloads()

	log := api.NewLogClient(c.dial(entry))
	require.EventuallyWithT(t, func(check *assert.CollectT) {
		stream, err := log.ReadRecord(ctx, &api.ReadRecordRequest{Group: "g"})
		require.NoError(check, err)
		_, err = stream.Recv()
		require.NoError(check, err)
	}, hangTimeout, pollInterval)
	// The leader evicts about 45 downloads per stallTimeout. A blocked link answers only after about 260.
	evictionCount := c.sumSeries(c.send("GET", leader, "/metrics", nil).requireStatus(http.StatusOK).body, "sidelog_evictions_total")
	require.Less(t, evictionCount, 240.0)
}

func TestBlockedResponsePoolEvictsStalledCallsOfThePoolsThatShareItsReserve(t *testing.T) {
	budget, err := memory.NewBudget(memory.MinBudgetBytes)
	require.NoError(t, err)
	m := newClientMemory("node", budget)
	shortages := map[*memory.Pool]memory.Shortage{m.responses: {SizeBytes: 1, IsBlocked: true}}
	m.coverShortages(shortages)
	call := &activeCall{responses: m.forwarded.responses, unsentBytes: 1}
	require.Same(t, m.forwarded.responses, call.findStall(time.Now(), shortages).pool)
}
