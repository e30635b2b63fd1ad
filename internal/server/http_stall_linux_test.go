package server

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
