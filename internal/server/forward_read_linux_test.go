package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// runCyclicReads makes each node forward readCount concurrent reads to the next one, whose group has records.
func runCyclicReads(t *testing.T, records []*api.NewRecord, readCount int, read func(log api.LogClient, group string) error) {
	c := startBudgetCluster(t, "")
	for index, node := range c.Nodes {
		group := "g" + strconv.Itoa(index)
		c.createGroupLedBy(node.Address, group)
		_, err := c.dialLog(node).Append(t.Context(), &api.AppendRequest{Group: group, Records: records})
		require.NoError(t, err)
	}
	var reads errgroup.Group
	for index, node := range c.Nodes {
		log := c.dialLog(node)
		for range readCount {
			reads.Go(func() error { return read(log, "g"+strconv.Itoa((index+1)%len(c.Nodes))) })
		}
	}
	require.NoError(t, reads.Wait())
	c.requireBudgetHeld()
}

func TestPagesThatNodesForwardToEachOtherAreServed(t *testing.T) {
	t.Parallel()
	record := &api.NewRecord{Data: generateBytes(1, 400<<10)}
	var servedCount atomic.Int64
	runCyclicReads(t, []*api.NewRecord{record, record}, 500, func(log api.LogClient, group string) error {
		_, err := log.Read(t.Context(), &api.ReadRequest{Group: group})
		if api.GetCode(err) == api.Code_CODE_OVERLOADED { // The burst can exceed the limit on waiting requests.
			return nil
		}
		servedCount.Add(1)
		return err
	})
	require.Greater(t, servedCount.Load(), int64(200))
}

func TestForwardedDownloadsGetBackpressure(t *testing.T) {
	t.Parallel()
	const sizeBytes = 3 << 20
	runCyclicReads(t, []*api.NewRecord{{Data: generateBytes(1, sizeBytes)}}, 100, func(log api.LogClient, group string) error {
		stream, err := log.ReadRecord(t.Context(), &api.ReadRecordRequest{Group: group})
		receivedBytes := 0
		for err == nil {
			var response *api.ReadRecordResponse
			response, err = stream.Recv()
			receivedBytes += len(response.GetData())
		}
		if !errors.Is(err, io.EOF) || receivedBytes != sizeBytes {
			return fmt.Errorf("after %d bytes: %w", receivedBytes, err)
		}
		return nil
	})
}

func TestForwardedDownloadsThatWaitForMinOffsetBlockNoOther(t *testing.T) {
	t.Parallel()
	c := &budgetCluster{testCaller: testCaller{t: t}}
	c.Cluster = devtest.StartCluster(t, devcluster.Config{NodeCount: 4, ExtraArgs: []string{"--memory", "512MiB"}})
	c.leader, _ = c.createGroup(c.Nodes[0].Address, "g")
	c.appendRecord(c.leader, "g", []byte("first"))
	replicas := c.send("GET", c.leader, "/v1/groups/g", nil).requireJSON(http.StatusOK)["replicas"].([]any)
	entry := c.Nodes[slices.IndexFunc(c.Nodes, func(node *devcluster.Node) bool { return !slices.Contains(replicas, any(node.Address)) })]
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	log := c.dialLog(entry)
	startDownload := func(offset uint64) api.Log_ReadRecordClient {
		stream, err := log.ReadRecord(ctx, &api.ReadRecordRequest{Group: "g", Offset: offset, MinOffset: offset + 1, Consistency: api.Consistency_CONSISTENCY_FOLLOWER})
		require.NoError(t, err)
		return stream
	}
	var waiting []api.Log_ReadRecordClient
	for range 100 {
		waiting = append(waiting, startDownload(1))
	}
	waitUntil(t, func(check *assert.CollectT) {
		usedBytes := c.sumSeries(c.send("GET", entry.Address, "/metrics", nil).body, `sidelog_memory_used_bytes{pool="calls"`)
		require.GreaterOrEqual(check, int(usedBytes), len(waiting)*(streamCallBytes+upstreamCallBytes))
	})
	_, err := startDownload(0).Recv()
	require.NoError(t, err)
	c.appendRecord(c.leader, "g", []byte("second"))
	for _, stream := range waiting {
		response, err := stream.Recv()
		require.NoError(t, err)
		require.EqualValues(t, 1, response.Record.Offset)
	}
}

// The reset comes after electionTimeout, so the router would not repeat the read.
func TestForwardedReadIsRepeatedAfterALateReset(t *testing.T) {
	t.Parallel()
	network := &proxiedNetwork{t: t, lossDelay: electionTimeout}
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{ConfigureNode: network.addProxy})
	c.appendRecord(c.leader.Address, "g", []byte("lost page"))
	// No replication of the record may match the pattern.
	for _, node := range c.Nodes {
		_, err := c.dialLog(node).Read(t.Context(), &api.ReadRequest{Group: "g", Consistency: api.Consistency_CONSISTENCY_FOLLOWER, MinOffset: 1})
		require.NoError(t, err)
	}
	network.lostResponse.Store(regexp.MustCompile("lost page"))
	_, err := c.dialLog(c.outsider).Read(t.Context(), &api.ReadRequest{Group: "g"})
	require.NoError(t, err)
	require.Nil(t, network.lostResponse.Load(), "no response was dropped")
}
