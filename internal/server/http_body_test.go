package server

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// sendRaw sends text on a new connection and returns the first response, whose body is read.
func sendRaw(t *testing.T, address, text string) (*net.TCPConn, *http.Response) {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(discardTimeout+waitTimeout)))
	_, err = io.WriteString(conn, text)
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
	return conn.(*net.TCPConn), response
}

const (
	sealRequest   = "POST /v1/groups/g/seal HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n"
	refusedAppend = "POST /v1/groups/g/records?unknown=1 HTTP/1.1\r\nHost: localhost\r\n"
)

func TestUnreadBodyNeverRunsAsARequest(t *testing.T) {
	t.Parallel()
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{})
	for range 20 {
		conn, _ := sendRaw(t, c.leader.Address, refusedAppend+"Content-Length: 1000\r\n\r\nab") //nolint:bodyclose // sendRaw closes it.
		require.NoError(t, conn.SetLinger(0))
		require.NoError(t, conn.Close())
	}
	malformed, _ := sendRaw(t, c.leader.Address, refusedAppend+"Transfer-Encoding: chunked\r\n\r\nno size\r\n")        //nolint:bodyclose // sendRaw closes it.
	late, _ := sendRaw(t, c.leader.Address, refusedAppend+fmt.Sprintf("Content-Length: %d\r\n\r\n", len(sealRequest))) //nolint:bodyclose // sendRaw closes it.
	time.Sleep(discardTimeout + 2*time.Second)
	for _, conn := range []net.Conn{late, malformed} {
		_, _ = io.WriteString(conn, sealRequest) // It fails if the node has reset the connection.
		byteCount, _ := conn.Read(make([]byte, 1))
		require.Zero(t, byteCount, "the body got a response")
	}
	require.Equal(t, false, c.send("GET", c.leader.Address, "/v1/groups/g", nil).requireJSON(http.StatusOK)["sealed"])
	require.NoError(t, c.leader.CheckLog())
}

// A failed read cancels the context of every later request on the connection.
func TestFailedBodyReadClosesTheConnection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	leader, _ := c.createGroup(c.addresses[0], "g")
	for _, sizeBytes := range []int{10, 1 << 20} {
		text := fmt.Sprintf("POST /v1/groups/g/records HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\nno size\r\n", sizeBytes, make([]byte, sizeBytes))
		conn, response := sendRaw(t, leader, text) //nolint:bodyclose // sendRaw closes it.
		require.Equal(t, http.StatusBadRequest, response.StatusCode)
		require.True(t, response.Close)
		_, err := conn.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	}
}

func TestIdleBodyIsRefusedWithTimeout(t *testing.T) {
	body, sender := net.Pipe()
	defer sender.Close()
	require.NoError(t, body.SetReadDeadline(time.Now()))
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", body)
	request.ContentLength = 100
	failure := api.AsError((&httpAppend{call: &call{writer: httptest.NewRecorder(), request: request}}).bufferPrefix())
	require.Equal(t, []any{api.Code_CODE_TIMEOUT, api.Outcome_OUTCOME_REFUSED}, []any{failure.Code, failure.Outcome}, failure.Message)
}
