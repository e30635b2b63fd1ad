package server

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestHTTPRecordsOfEverySizeThroughAnyNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{MaxRecordBytes: 4 << 20})
	leader, follower := c.createGroup(c.addresses[0], "g")
	var offset, inlineBytes, sideBytes int
	for _, sizeBytes := range []int{0, 1, api.SideloadThresholdBytes - 1, api.SideloadThresholdBytes, 4 << 20} {
		for _, address := range []string{leader, follower} {
			data := generateBytes(byte(offset), sizeBytes)
			for _, body := range []io.Reader{bytes.NewReader(data), newChunkedBody(data)} {
				result := c.send("POST", address, "/v1/groups/g/records", body).requireJSON(http.StatusOK)
				require.Equal(t, []any{float64(offset), false}, []any{result["offset"], result["duplicate"]})
				read := c.send("GET", address, fmt.Sprintf("/v1/groups/g/records/%d", offset), nil).requireStatus(http.StatusOK)
				require.True(t, bytes.Equal(data, read.body), "offset %d", offset)
				require.Equal(t, hex.EncodeToString(api.ComputeDigest(data)), read.Header.Get(digestHeader))
				offset++
				if sizeBytes < api.SideloadThresholdBytes {
					inlineBytes += sizeBytes
				} else {
					sideBytes += sizeBytes
				}
			}
		}
	}
	oversized := generateBytes(0, 4<<20+1)
	for _, address := range []string{leader, follower} {
		for _, body := range []io.Reader{bytes.NewReader(oversized), newChunkedBody(oversized)} {
			c.send("POST", address, "/v1/groups/g/records", body).requireRefusal(http.StatusRequestEntityTooLarge, "too_large")
		}
	}
	head := c.send("HEAD", follower, fmt.Sprintf("/v1/groups/g/records/%d", offset-1), nil).requireStatus(http.StatusOK)
	require.EqualValues(t, 4<<20, head.ContentLength)

	status := c.send("GET", follower, "/v1/groups/g", nil).requireJSON(http.StatusOK)
	for field, expected := range map[string]int{
		"first_offset": 0, "next_offset": offset, "inline_bytes": inlineBytes, "side_bytes": sideBytes,
		"log_size_bytes": inlineBytes + sideBytes, "side_file_count": 8,
	} {
		require.Equal(t, float64(expected), status[field], field)
	}
}

func TestHTTPCutOffBodyAppendsNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	leader, follower := c.createGroup(c.addresses[0], "g")
	for _, address := range []string{leader, follower} {
		for _, sizeBytes := range []int{10, 2 << 20} {
			for _, framing := range []string{
				fmt.Sprintf("Content-Length: %d\r\n\r\n", sizeBytes+1),
				fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n", sizeBytes),
			} {
				conn, err := net.Dial("tcp", address)
				require.NoError(t, err)
				_, err = fmt.Fprintf(conn, "POST /v1/groups/g/records HTTP/1.1\r\nHost: %s\r\n%s%s", address, framing, generateBytes(1, sizeBytes))
				require.NoError(t, err)
				require.NoError(t, conn.(*net.TCPConn).CloseWrite())
				response, err := io.ReadAll(conn)
				require.NoError(t, err)
				require.NotContains(t, string(response), "200 OK")
				if address == leader {
					require.Contains(t, string(response), "request body was cut off")
				}
				conn.Close()
			}
		}
	}
	require.EqualValues(t, 0, c.send("GET", leader, "/v1/groups/g", nil).requireJSON(http.StatusOK)["next_offset"])
	c.waitUntilSideDirectoriesAreEmpty()
}

func (c *testCluster) waitUntilSideDirectoriesAreEmpty() {
	waitUntil(c.t, func(check *assert.CollectT) {
		for _, node := range c.nodes {
			entries, err := os.ReadDir(filepath.Join(node.config.Directory, "side"))
			require.NoError(check, err)
			require.Empty(check, entries)
		}
	})
}

func TestHTTPContract(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	leader, follower := c.createGroup(c.addresses[0], "g")
	send := func(method, path, body string, headers ...string) httpResult {
		return c.send(method, follower, "/v1/groups"+path, strings.NewReader(body), headers...)
	}
	groupID := send("PUT", "/g", "").requireJSON(http.StatusOK)["group_id"]

	// Idempotency, conditions and record headers.
	require.Equal(t, false, send("POST", "/g/records", "a", idempotencyKeyHeader, "k").requireJSON(http.StatusOK)["duplicate"])
	require.Equal(t, true, send("POST", "/g/records", "a", idempotencyKeyHeader, "k").requireJSON(http.StatusOK)["duplicate"])
	send("POST", "/g/records", "b", idempotencyKeyHeader, "k").requireRefusal(http.StatusConflict, "key_conflict")
	require.EqualValues(t, 1, send("POST", "/g/records?expected_offset=0", "b").requireRefusal(http.StatusConflict, "offset_mismatch")["next_offset"])
	send("POST", "/g/records", "b", digestHeader, strings.Repeat("00", api.DigestBytes)).requireRefusal(http.StatusBadRequest, "digest_mismatch")
	send("POST", "/g/records?expected_offset=1", "b", metadataHeader, "line%0D%0Abreak").requireStatus(http.StatusOK)
	local := send("GET", "/g/records/1?consistency=follower&min_offset=2", "").requireStatus(http.StatusOK)
	require.Equal(t, []string{follower, "b", "line%0D%0Abreak"}, []string{local.Request.URL.Host, string(local.body), local.Header.Get(metadataHeader)})
	require.Equal(t, leader, send("GET", "/g/records/1", "", api.RoutingKey, api.RoutingDirect).Request.URL.Host)
	send("GET", "/g/records/2", "").requireRefusal(http.StatusNotFound, "not_written")

	// Bad input.
	send("GET", "/missing", "").requireRefusal(http.StatusNotFound, "group_not_found")
	send("GET", "/g?group_id=1", "").requireRefusal(http.StatusNotFound, "group_not_found")
	for _, request := range []string{
		"GET /_meta", "PUT /_meta", "DELETE /_meta", "PUT /a%20b", "PUT /h?replicas=4", "GET /g/records/-1", "GET /g?consistency=any",
		"POST /g/records?expected_offest=0", "POST /g/records?expected_offset=", "POST /g/truncate", "POST /g/truncate?before=1&before=2",
	} {
		method, path, _ := strings.Cut(request, " ")
		send(method, path, "").requireRefusal(http.StatusBadRequest, "invalid_argument")
	}

	// Cursors, truncation and retention.
	require.Equal(t, object{"reader": 0.0}, send("PUT", "/g/cursors/reader?offset=0", "").requireJSON(http.StatusOK)["cursors"])
	send("POST", "/g/truncate?before=1", "").requireRefusal(http.StatusConflict, "force_required")
	require.EqualValues(t, 1, send("POST", "/g/truncate?before=1&force", "").requireJSON(http.StatusOK)["first_offset"])
	require.EqualValues(t, 1, send("GET", "/g/records/0", "").requireRefusal(http.StatusGone, "truncated")["first_offset"])
	require.Empty(t, send("DELETE", "/g/cursors/reader", "").requireJSON(http.StatusOK)["cursors"])
	send("PUT", "/g/retention?max_bytes=100", "").requireStatus(http.StatusOK)
	send("POST", "/g/records", strings.Repeat("x", 101)).requireRefusal(http.StatusInsufficientStorage, "retention_limit")

	// Fence and seal.
	require.EqualValues(t, 1, send("POST", "/g/fence", "").requireJSON(http.StatusOK)["epoch"])
	send("POST", "/g/records", "c").requireRefusal(http.StatusConflict, "fenced")
	send("POST", "/g/records", "c", epochHeader, "1").requireStatus(http.StatusOK)
	require.Equal(t, true, send("POST", "/g/seal?epoch=1", "").requireJSON(http.StatusOK)["sealed"])
	send("POST", "/g/records?epoch=1", "d").requireRefusal(http.StatusConflict, "sealed")

	// Listing, deletion and reuse of the name.
	require.Len(t, send("GET", "?prefix=g", "").requireJSON(http.StatusOK)["groups"], 1)
	send("DELETE", "/g", "").requireStatus(http.StatusOK)
	send("GET", "/g", "").requireRefusal(http.StatusNotFound, "group_not_found")
	require.NotEqual(t, groupID, send("PUT", "/g", "").requireJSON(http.StatusOK)["group_id"])
	require.EqualValues(t, 0, send("POST", "/g/records", "new").requireJSON(http.StatusOK)["offset"])
}

func TestHTTPNeverServesDamagedBytes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	data := generateBytes(1, 3<<20)
	// createRecord returns the leader and the side file of every node.
	createRecord := func(group string) (string, map[string]string) {
		leader, _ := c.createGroup(c.addresses[0], group)
		c.appendRecord(leader, group, data)
		paths := map[string]string{}
		for _, address := range c.addresses {
			c.send("HEAD", address, "/v1/groups/"+group+"/records/0?consistency=follower&min_offset=1", nil).requireStatus(http.StatusOK)
			groupID := c.send("GET", address, "/v1/groups/"+group, nil).requireJSON(http.StatusOK)["group_id"]
			matches, err := filepath.Glob(filepath.Join(c.findNode(address).config.Directory, "side", fmt.Sprintf("g%v-*.payload", groupID)))
			require.NoError(t, err)
			require.Len(t, matches, 1)
			paths[address] = matches[0]
		}
		return leader, paths
	}
	flipByte := func(path string, position int) {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		defer file.Close()
		_, err = file.WriteAt([]byte{^data[position]}, int64(position))
		require.NoError(t, err)
	}

	for group, position := range map[string]int{"start": 0, "end": len(data) - 1} {
		leader, paths := createRecord(group)
		flipByte(paths[leader], position)
		require.True(t, bytes.Equal(data, c.send("GET", leader, "/v1/groups/"+group+"/records/0", nil).requireStatus(http.StatusOK).body))
	}

	leader, paths := createRecord("everywhere")
	for _, path := range paths {
		flipByte(path, len(data)-1)
	}
	response, err := c.newHTTPClient().Get(c.getURL(leader, "/v1/groups/everywhere/records/0"))
	require.NoError(t, err)
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.True(t, bytes.HasPrefix(data, received))
}

func TestHTTPWaitsForAnElectionAndReportsALostMajority(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Config{NodeCount: 4})
	c := testCaller{t: t}
	leader, follower := c.createGroup(cluster.Nodes[0].Address, "g")
	// One of the four nodes has no replica.
	for _, address := range cluster.Addresses() {
		c.appendRecord(address, "g", []byte("x"))
		c.send("GET", address, "/v1/groups/g?consistency=follower", nil).requireStatus(http.StatusOK)
	}

	require.NoError(t, cluster.FindNode(leader).Kill())
	c.appendRecord(follower, "g", []byte("after the election"))

	status := c.send("GET", follower, "/v1/groups/g", nil).requireJSON(http.StatusOK)
	for _, replica := range status["replicas"].([]any) {
		if replica != follower && replica != leader {
			require.NoError(t, cluster.FindNode(replica.(string)).Kill())
		}
	}
	c.send("POST", follower, "/v1/groups/g/records", strings.NewReader("x")).requireStatus(http.StatusServiceUnavailable)
	c.send("GET", follower, "/v1/groups/g/records/0?consistency=follower", nil).requireStatus(http.StatusOK)
}
