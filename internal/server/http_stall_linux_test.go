package server

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/memory"
)

// An upload that loses its slot must return its chunk at once, and not after transferIdleTimeout.
func TestStalledHTTPUploadsBeyondTheChunkPoolBlockNoUpload(t *testing.T) {
	t.Parallel()
	budget, err := memory.NewBudget(memory.MinBudgetBytes)
	require.NoError(t, err)
	// A node in this process would count the heap of all parallel tests against its budget.
	c := startBudgetCluster(t, "")
	startTime := time.Now()
	for range budget.GetShareBytes(memory.Uploads)>>20 + 4 {
		conn, err := net.Dial("tcp", c.leader)
		require.NoError(t, err)
		defer conn.Close()
		_, err = fmt.Fprintf(conn, "POST /v1/groups/g/records HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", 4<<20, make([]byte, 1000))
		require.NoError(t, err)
	}
	time.Sleep(time.Second)
	c.send(http.MethodPost, c.leader, "/v1/groups/g/records", bytes.NewReader(generateBytes(1, 1<<20))).requireJSON(http.StatusOK)
	require.Less(t, time.Since(startTime), transferIdleTimeout)
}

func TestUnreadHTTPPageBlocksTheNextRequestOfItsConnection(t *testing.T) {
	t.Parallel()
	c := startBudgetCluster(t, "")
	data := generateBytes(1, 400<<10)
	_, err := api.NewLogClient(c.dial(c.leader)).Append(t.Context(), &api.AppendRequest{Group: "g", Records: []*api.NewRecord{{Data: data}, {Data: data}}})
	require.NoError(t, err)
	socket := c.dialSocket(t.Context())
	require.NoError(t, socket.(*net.TCPConn).SetReadBuffer(64<<10))
	_, err = fmt.Fprint(socket, "GET /v1/groups/g/records HTTP/1.1\r\nHost: localhost\r\n\r\nPOST /v1/groups/g/seal HTTP/1.1\r\nHost: localhost\r\n\r\n")
	require.NoError(t, err)
	reader := bufio.NewReader(socket)
	_, err = reader.Peek(1)
	require.NoError(t, err)
	time.Sleep(time.Second)
	status, err := c.group.GetStatus(t.Context(), client.ReadOptions{})
	require.NoError(t, err)
	require.False(t, status.Sealed, "the kernel has buffered the whole page")
	for range 2 {
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.StatusCode)
		require.NoError(t, response.Body.Close())
	}
}
