package server

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/peer/pacing"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

// newRemoteDialer dials loopback addresses from another address of this host, so that a node paces the connection.
func newRemoteDialer(t *testing.T) *net.Dialer {
	addresses, err := net.InterfaceAddrs()
	require.NoError(t, err)
	for _, address := range addresses {
		if ip := address.(*net.IPNet).IP.To4(); ip != nil && !ip.IsLoopback() {
			return &net.Dialer{LocalAddr: &net.TCPAddr{IP: ip}}
		}
	}
	devtest.SkipUnlessCI(t, "the host has only loopback addresses")
	return nil
}

// This test fails if the uploads or downloads of plain clients are disconnected from the scheduler.
func TestClientsShareTheLink(t *testing.T) {
	t.Parallel()
	dialer, c := newRemoteDialer(t), startCluster(t, Config{})
	waitForClass := func(address, resource, class string) {
		waitUntil(t, func(check *assert.CollectT) {
			metrics := c.send("GET", address, "/metrics", nil).body
			require.True(check, bytes.Contains(metrics, []byte(`granted_bytes_total{class="`+class+`",resource="`+resource+`"}`)), "%s has no %s bytes", resource, class)
		})
	}
	data := generateBytes(1, 16*pacing.PacketBytes)

	leader, _ := c.createGroup(c.addresses[0], "g")
	httpClient := &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}}
	defer httpClient.CloseIdleConnections()
	sendRequest := func(method, path string, content []byte) []byte {
		request, err := http.NewRequestWithContext(t.Context(), method, c.getURL(leader, path), bytes.NewReader(content))
		require.NoError(t, err)
		response, err := httpClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return body
	}
	sendRequest("POST", "/v1/groups/g/records", data)
	waitForClass(leader, "link_in", "import")
	require.True(t, bytes.Equal(data, sendRequest("GET", "/v1/groups/g/records/0", nil)))
	waitForClass(leader, "link_out", "read")

	group, otherLeader := "g", leader
	for otherLeader == leader {
		group += "g"
		otherLeader, _ = c.createGroup(leader, group)
	}
	conn, err := grpc.NewClient(otherLeader, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", address)
		}))
	require.NoError(t, err)
	defer conn.Close()
	stream, err := api.NewLogClient(conn).Upload(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&api.UploadRequest{Step: &api.UploadRequest_Header{Header: &api.UploadHeader{Group: group}}}))
	require.NoError(t, stream.Send(&api.UploadRequest{Step: &api.UploadRequest_Data{Data: data}}))
	waitForClass(otherLeader, "link_in", "import")
}
