package server

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestHTTPDownloadContinuesOnAnotherReplicaIfTheDiskHangs(t *testing.T) {
	t.Parallel()
	c := &budgetCluster{testCaller: testCaller{t: t}}
	c.Cluster = devtest.StartCluster(t, devcluster.Config{FaultLayer: true})
	leader, data := c.Nodes[0], generateBytes(1, 5<<20)
	c.createGroupLedBy(leader.Address, "g")
	// With one peer the leader cannot become degraded, so it keeps the leadership.
	devtest.KillNodes(t, c.Nodes[2])
	c.appendRecord(leader.Address, "g", data)
	rule := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRead}, PathPattern: "side/*", Stall: true}
	require.NoError(t, leader.SetDiskFaults(t.Context(), faultfs.Faults{Rules: []faultfs.Rule{rule}}))
	defer devtest.KillNodes(t, leader)
	response := c.send("GET", leader.Address, "/v1/groups/g/records/0", nil)
	response.requireStatus(http.StatusOK)
	require.True(t, bytes.Equal(data, response.body))
}
