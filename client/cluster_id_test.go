package client_test

import (
	"bytes"
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestRequestsStayInTheirClusterAfterAddressTakeover(t *testing.T) {
	t.Parallel()
	own, foreign := startFixture(t, devcluster.Config{}), startFixture(t, devcluster.Config{})
	group, foreignGroup := own.createGroup(), foreign.createGroup()
	require.Equal(t, group.ID(), foreignGroup.ID())
	require.NotEqual(t, own.client.ClusterID(), foreign.client.ClusterID())
	own.append(group, "first")
	foreign.append(foreignGroup, "foreign")

	// Each client is idle during the takeover, so that its next call goes to that address.
	victim := own.findLeader(group)
	openAtVictim := func() (*client.Client, *client.Group) {
		c := own.newClient(client.Config{Addresses: []string{victim.Address}})
		opened, err := c.OpenGroup(own.ctx, group.Name())
		require.NoError(t, err)
		own.getStatus(opened)
		return c, opened
	}
	_, uploader := openAtVictim()
	_, reader := openAtVictim()
	subscriber, followed := openAtVictim()
	admin, _ := openAtVictim()
	require.NoError(t, victim.Kill())
	intruder := foreign.cluster.Nodes[0]
	intruder.SetAddress(victim.Address)
	require.NoError(t, intruder.Restart(own.ctx))

	own.append(group, "second")
	payload := generateData(1, api.SideloadThresholdBytes)
	_, err := uploader.Upload(own.ctx, bytes.NewReader(payload), int64(len(payload)))
	require.NoError(t, err)
	require.True(t, strings.Join(own.readAll(reader), ",") == "first,second,"+string(payload), "the log lacks an acknowledged record")
	subscription := subscriber.Subscribe()
	defer subscription.Close()
	subscription.Add(followed, 0)
	event, err := subscription.Receive(own.ctx)
	require.NoError(t, err)
	require.Equal(t, "first", string(event.Page.Records[0].Data))
	status, err := admin.GetClusterStatus(own.ctx)
	require.NoError(t, err)
	require.Equal(t, own.client.ClusterID(), status.ClusterId)

	t.Run("only foreign nodes", func(t *testing.T) {
		c := own.newClient(client.Config{Addresses: foreign.cluster.Addresses(), ClusterID: own.client.ClusterID()})
		_, err := c.OpenGroup(own.ctx, group.Name())
		requireRefused(t, err, api.Code_CODE_WRONG_CLUSTER)
		_, err = c.CreateGroup(own.ctx, "other", 3)
		requireRefused(t, err, api.Code_CODE_WRONG_CLUSTER)
	})
	t.Run("addresses of two clusters", func(t *testing.T) {
		mixed := []string{victim.Address, status.MetaLeader}
		_, err := own.newClient(client.Config{Addresses: mixed}).OpenGroup(own.ctx, group.Name())
		requireRefused(t, err, api.Code_CODE_WRONG_CLUSTER)
		require.ErrorContains(t, err, "belong to different clusters")
		pinned := own.reopen(group, client.Config{Addresses: mixed, ClusterID: own.client.ClusterID()})
		require.EqualValues(t, 3, own.getStatus(pinned).NextOffset)
	})
	t.Run("HTTP", func(t *testing.T) {
		ownID, path := api.FormatID(own.client.ClusterID()), "/v1/groups/"+group.Name()+"/records"
		requireHTTPStatus(t, http.StatusMisdirectedRequest, victim.Address+path+"?cluster_id="+ownID, "")
		response := requireHTTPStatus(t, http.StatusMisdirectedRequest, victim.Address+path, ownID)
		require.Equal(t, api.FormatID(foreign.client.ClusterID()), response.Get(api.ClusterIDKey))
		leader := own.findLeader(group)
		requireHTTPStatus(t, http.StatusBadRequest, leader.Address+path, "12")
		requireHTTPStatus(t, http.StatusOK, leader.Address+path+"?cluster_id="+ownID, ownID)
		for _, node := range own.cluster.Nodes {
			if node != leader && node != victim {
				redirect := requireHTTPStatus(t, http.StatusTemporaryRedirect, node.Address+path, "")
				require.Contains(t, redirect.Get("Location"), "cluster_id="+ownID)
			}
		}
	})

	own.cluster.Kill()
	require.EventuallyWithT(t, func(check *assert.CollectT) { // The timeout may precede the foreign node's answer.
		ctx, cancel := context.WithTimeout(own.ctx, time.Second)
		defer cancel()
		_, err := group.Append(ctx, []byte("third"))
		require.ErrorContains(check, err, "node "+victim.Address+" belongs to cluster "+api.FormatID(foreign.client.ClusterID()))
	}, testTimeout/2, time.Millisecond)
	require.Equal(t, []string{"foreign"}, foreign.readAll(foreignGroup))
}

// requireHTTPStatus posts a record without following redirects, and returns the response's headers.
func requireHTTPStatus(t *testing.T, expectedStatus int, target, clusterIDHeader string) http.Header {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+target, strings.NewReader("record"))
	require.NoError(t, err)
	request.Header.Set(api.RoutingKey, api.RoutingDirect)
	if clusterIDHeader != "" {
		request.Header.Set(api.ClusterIDKey, clusterIDHeader)
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, expectedStatus, response.StatusCode)
	return response.Header
}
