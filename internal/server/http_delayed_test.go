package server

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

func TestDelayedHTTPRequestUndoesNoLaterCreationOrDeletion(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	address := c.addresses[0]
	cluster := api.NewClusterClient(c.dial(address))
	waitUntil(t, func(check *assert.CollectT) {
		status, err := cluster.GetClusterStatus(t.Context(), &api.GetClusterStatusRequest{})
		require.NoError(check, err)
		require.EqualValues(check, pb.MaxClusterVersion, status.ClusterVersion)
	})
	getVersionedPath := func() string {
		return fmt.Sprint("/v1/groups/g?catalog_version=", c.send("GET", address, "/v1/groups?prefix=g", nil).requireJSON(http.StatusOK)["catalog_version"])
	}
	c.createGroup(address, "g")
	delayedPath := getVersionedPath()
	c.createGroup(address, "g")
	require.Equal(t, true, c.send("DELETE", address, delayedPath, nil).requireRefusal(http.StatusConflict, "conflict")["superseded"])

	delayedPath = getVersionedPath()
	c.send("DELETE", address, delayedPath, nil).requireStatus(http.StatusOK)
	c.send("PUT", address, delayedPath, nil).requireRefusal(http.StatusConflict, "conflict")

	// Without a version, a deletion follows the creation that any node has just answered.
	for _, other := range c.addresses {
		c.send("PUT", address, "/v1/groups/g", nil).requireStatus(http.StatusOK)
		c.send("DELETE", other, "/v1/groups/g", nil).requireStatus(http.StatusOK)
	}
}
