package server

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestRedirectNeverChangesTheTargetOfADeletion(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	_, follower := c.createGroup(c.addresses[0], "g")
	for _, routing := range []string{api.RoutingDirect, api.RoutingForward} {
		for _, cursor := range []string{"..%2F..%2Fg", "%2E%2E"} {
			c.send("DELETE", follower, "/v1/groups/g/cursors/"+cursor, nil, api.RoutingKey, routing).requireRefusal(http.StatusBadRequest, "invalid_argument")
		}
		for _, path := range []string{"/v1/groups/g/cursors/..", "/v1/groups//g"} {
			c.send("DELETE", follower, path, nil, api.RoutingKey, routing).requireRefusal(http.StatusNotFound, "not_found")
		}
	}
	c.send("GET", follower, "/v1/groups/g", nil).requireStatus(http.StatusOK)
}

func TestEmptyBooleanIsAnError(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	leader, follower := c.createGroup(c.addresses[0], "g")
	c.appendRecord(leader, "g", nil)
	c.send("PUT", leader, "/v1/groups/g/cursors/reader?offset=0", nil).requireStatus(http.StatusOK)
	c.send("POST", follower, "/v1/groups/g/truncate?before=1&force=", nil).requireRefusal(http.StatusBadRequest, "invalid_argument")
	require.EqualValues(t, 1, c.send("POST", follower, "/v1/groups/g/truncate?before=1&force", nil).requireJSON(http.StatusOK)["first_offset"])
}

func TestEveryRouteRejectsAMalformedQuery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	for _, path := range []string{"/?group=a;b", "/readyz?cluster_id=0000000000000001;a", "/metrics?cluster_id=%", "/v1/groups?prefix=a;b"} {
		c.send("GET", c.addresses[0], path, nil).requireRefusal(http.StatusBadRequest, "invalid_argument")
	}
}
