package server

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func stallSyncs(t *testing.T, node *devcluster.Node, pathPattern string) {
	rule := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationSync}, PathPattern: pathPattern, Stall: true}
	require.NoError(t, node.SetDiskFaults(t.Context(), faultfs.Faults{Rules: []faultfs.Rule{rule}}))
	t.Cleanup(func() { devtest.KillNodes(t, node) })
}

// requireFailure waits for the node to end the upload.
func (u testUpload) requireFailure(code api.Code, outcome api.Outcome) {
	timer := time.AfterFunc(2*waitTimeout, u.cancel)
	failure := api.AsError(u.receiveError())
	require.True(u.t, timer.Stop(), "the node did not answer")
	require.Equal(u.t, []any{code, outcome}, []any{failure.Code, failure.Outcome}, failure.Message)
}

func TestUploadIsRefusedIfTheLeadersDiskHangs(t *testing.T) {
	t.Parallel()
	for name, pathPattern := range map[string]string{"WholeDisk": "", "SideFiles": "side/*"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startForwardingCluster(testCaller{t: t}, devcluster.Config{FaultLayer: true})
			upload := beginUpload(t, c.dialLog(c.follower), &api.UploadHeader{Group: "g"})
			upload.sendData(generateBytes(1, api.SideloadThresholdBytes))
			stallSyncs(t, c.leader, pathPattern)
			upload.finish(nil)
			upload.requireFailure(api.Code_CODE_UNAVAILABLE, api.Outcome_OUTCOME_REFUSED)
		})
	}
}

func TestUploadWithoutAMajorityHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{FaultLayer: true})
	data := generateBytes(1, api.SideloadThresholdBytes)
	var uploads []testUpload
	for _, record := range [][]byte{data, data[:1]} {
		upload := beginUpload(t, c.dialLog(c.leader), &api.UploadHeader{Group: "g"})
		upload.sendData(record)
		upload.finish(nil)
		require.NotNil(t, upload.receive().GetStaged())
		uploads = append(uploads, upload)
	}
	for _, node := range c.Nodes {
		if node != c.leader {
			stallSyncs(t, node, "db/*")
		}
	}
	for _, upload := range uploads {
		upload.commit()
	}
	for _, upload := range uploads {
		upload.requireFailure(api.Code_CODE_TIMEOUT, api.Outcome_OUTCOME_UNKNOWN)
	}
	// The leader answers this check only once the earlier records have committed.
	c.send("POST", c.leader.Address, "/v1/groups/g/records?expected_offset=0", bytes.NewReader(data)).requireRefusal(http.StatusServiceUnavailable, "timeout")
}

func TestTransferOfAnHTTPAppendMayOutlastTheRequestTimeout(t *testing.T) {
	t.Parallel()
	c, half, pause := startBudgetCluster(t, ""), generateBytes(1, 1<<20), make(chan struct{})
	time.AfterFunc(requestTimeout+2*time.Second, func() { close(pause) })
	c.send("POST", c.leader, "/v1/groups/g/records", io.MultiReader(bytes.NewReader(half), pausedReader(pause), bytes.NewReader(half))).requireStatus(http.StatusOK)
}

func TestSmallAppendsDoNotWaitBehindSideloadedAppends(t *testing.T) {
	t.Parallel()
	c := &budgetCluster{testCaller: testCaller{t: t}}
	c.Cluster = devtest.StartCluster(t, devcluster.Config{FaultLayer: true, ExtraArgs: []string{"--memory", "512MiB"}})
	c.leader = c.Nodes[0].Address
	c.createGroupLedBy(c.leader, "g")
	// The followers' main stores still commit, and each transfer waits 30 s for their syncs.
	for _, node := range c.Nodes[1:] {
		stallSyncs(t, node, "side/*")
	}
	const streamCount = 20
	message := &api.AppendRequests{Requests: []*api.AppendRequest{newRecordAppend(generateBytes(1, 1<<20))}}
	for range streamCount {
		stream, err := c.dialLog(c.Nodes[0]).AppendStream(withDirectRouting(t.Context()))
		require.NoError(t, err)
		require.NoError(t, stream.Send(message))
	}
	for range 10 {
		c.appendRecord(c.leader, "g", []byte("small"))
		time.Sleep(100 * time.Millisecond)
	}
	require.Positive(t, c.sumMetric(`sidelog_memory_used_bytes{pool="large_requests"`), "some sideloaded appends must still wait for admission")
}
