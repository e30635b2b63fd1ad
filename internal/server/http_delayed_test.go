package server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

func startClusterAtLatestVersion(t *testing.T, config Config) *testCluster {
	c := startCluster(t, config)
	cluster := api.NewClusterClient(c.dial(c.addresses[0]))
	waitUntil(t, func(check *assert.CollectT) {
		status, err := cluster.GetClusterStatus(t.Context(), &api.GetClusterStatusRequest{})
		require.NoError(check, err)
		require.EqualValues(check, pb.MaxClusterVersion, status.ClusterVersion)
	})
	return c
}

// stalledLog blocks the first audit line of a request until resumed is closed.
type stalledLog struct{ stalled, resumed chan struct{} }

func (l stalledLog) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("result=started")) {
		close(l.stalled)
		<-l.resumed
	}
	return len(line), nil
}

// unlockedHandler gives each line its own handler, so that the nodes of one process do not share a lock.
type unlockedHandler struct {
	slog.Handler
	output io.Writer
}

func (h unlockedHandler) Handle(ctx context.Context, record slog.Record) error {
	return slog.NewTextHandler(h.output, nil).Handle(ctx, record)
}

func TestDeletionBehindAStalledLogUndoesNoLaterCreation(t *testing.T) {
	t.Parallel()
	log := stalledLog{make(chan struct{}), make(chan struct{})}
	c := startClusterAtLatestVersion(t, Config{Logger: slog.New(unlockedHandler{slog.DiscardHandler, log})})
	c.createGroup(c.addresses[1], "g")
	cluster := api.NewClusterClient(c.dial(c.addresses[1]))
	go func() {
		defer close(log.resumed)
		<-log.stalled
		_, err := getSingleRoute(cluster.CreateGroups(t.Context(), &api.CreateGroupsRequest{Groups: []string{"g"}}))
		assert.NoError(t, err)
	}()
	require.Equal(t, true, c.send("DELETE", c.addresses[0], "/v1/groups/g", nil).requireRefusal(http.StatusServiceUnavailable, "unavailable")["superseded"])
}

func TestNoWriteReachesTheSuccessorOfItsPinnedGroup(t *testing.T) {
	t.Parallel()
	c := startClusterAtLatestVersion(t, Config{})
	formerID := fmt.Sprint("group_id=", c.send("PUT", c.addresses[0], "/v1/groups/g", nil).requireJSON(http.StatusOK)["group_id"])
	c.send("DELETE", c.addresses[0], "/v1/groups/g", nil).requireStatus(http.StatusOK)
	leader, _ := c.createGroup(c.addresses[0], "g")
	c.appendRecord(leader, "g", []byte("x"))
	expected := c.send("PUT", leader, "/v1/groups/g/cursors/c?offset=1", nil).requireJSON(http.StatusOK)
	for _, route := range []string{
		"DELETE ?force&", "POST /records?", "POST /truncate?before=1&", "PUT /cursors/c?offset=0&rewind&", "DELETE /cursors/c?", "POST /fence?", "POST /seal?", "PUT /retention?max_bytes=9&",
	} {
		method, suffix, _ := strings.Cut(route, " ")
		for _, address := range c.addresses {
			c.send(method, address, "/v1/groups/g"+suffix+formerID, nil).requireRefusal(http.StatusNotFound, "group_not_found")
		}
		if suffix != "/records?" {
			c.send(method, leader, "/v1/groups/g"+suffix, strings.NewReader(formerID)).requireRefusal(http.StatusBadRequest, "invalid_argument")
		}
	}
	actual := c.send("GET", leader, "/v1/groups/g", nil).requireJSON(http.StatusOK)
	for _, field := range []string{"group_id", "first_offset", "next_offset", "cursors", "epoch", "sealed", "retention"} {
		require.Equal(t, expected[field], actual[field], field)
	}
}

func TestHTTPCreationIgnoresNoReplicaCount(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	address := c.addresses[0]
	c.send("PUT", address, "/v1/groups/g", strings.NewReader(`{"replicas": 5}`)).requireRefusal(http.StatusBadRequest, "invalid_argument")
	require.EqualValues(t, 3, c.send("PUT", address, "/v1/groups/g", strings.NewReader("{}")).requireJSON(http.StatusOK)["replica_count"])
	require.Contains(t, c.send("PUT", address, "/v1/groups/g?replicas=5", nil).requireRefusal(http.StatusConflict, "conflict")["message"], "exists with 3 replicas")
}

func TestDelayedHTTPRequestUndoesNoLaterCreationOrDeletion(t *testing.T) {
	t.Parallel()
	c := startClusterAtLatestVersion(t, Config{})
	address := c.addresses[0]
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
