package server

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

func TestHTTPUploadThatCannotBeStoredNamesTheCause(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{FaultLayer: true})
	leader, _ := c.createGroup(c.addresses[0], "events")
	rule := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationSync}, PathPattern: "side/*", Error: faultfs.EIO}
	require.NoError(t, faultfs.NewControl(leader).SetFaults(t.Context(), faultfs.Faults{Rules: []faultfs.Rule{rule}}))
	result := c.send(http.MethodPost, leader, "/v1/groups/events/records", bytes.NewReader(generateBytes(1, 300<<10)))
	result.requireRefusal(http.StatusServiceUnavailable, "unavailable")
	require.Contains(t, string(result.body), "node "+leader)
	require.Contains(t, string(result.body), "input/output error")
}
