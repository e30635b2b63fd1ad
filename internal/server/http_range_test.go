package server

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// requireRange requires that the Range header text selects data[startBytes:endBytes].
func (c testCaller) requireRange(address, path, text string, data []byte, startBytes, endBytes int) {
	c.t.Helper()
	response := c.send("GET", address, path, nil, "Range", text).requireStatus(http.StatusPartialContent)
	require.Equal(c.t, fmt.Sprintf("bytes %d-%d/%d", startBytes, endBytes-1, len(data)), response.Header.Get("Content-Range"), text)
	require.True(c.t, bytes.Equal(data[startBytes:endBytes], response.body), text)
}

func TestHTTPRangeSelectsBytesOfAnyRecord(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	leader, follower := c.createGroup(c.addresses[0], "g")
	for offset, size := range []int{10, 3<<20 + 5} {
		data, path := generateBytes(1, size), fmt.Sprintf("/v1/groups/g/records/%d", offset)
		c.appendRecord(leader, "g", data)
		for text, expected := range map[string][2]int{
			"bytes=0-0": {0, 1}, "bytes=3-": {3, size}, "bytes=-4": {size - 4, size}, "bytes=-99999999": {0, size},
			"bytes=2-99999999999999999999999":            {2, size},
			fmt.Sprintf("bytes=%d-%d", size/3-3, size-6): {size/3 - 3, size - 5},
		} {
			c.requireRange(follower, path, text, data, expected[0], expected[1])
		}
		for _, text := range []string{fmt.Sprintf("bytes=%d-", size), "bytes=-0"} {
			response := c.send("GET", follower, path, nil, "Range", text)
			response.requireRefusal(http.StatusRequestedRangeNotSatisfiable, "invalid_argument")
			require.Equal(t, fmt.Sprintf("bytes */%d", size), response.Header.Get("Content-Range"))
		}
		for _, text := range []string{"bytes=5-2", "bytes=0-1,4-5", "lines=0-1", "bytes=-"} {
			require.True(t, bytes.Equal(data, c.send("GET", follower, path, nil, "Range", text).requireStatus(http.StatusOK).body), text)
		}
		entityTag := c.send("HEAD", follower, path, nil).Header.Get("ETag")
		c.send("GET", follower, path, nil, "Range", "bytes=1-", "If-Range", entityTag).requireStatus(http.StatusPartialContent)
		c.send("GET", follower, path, nil, "Range", "bytes=1-", "If-Range", `"other"`).requireStatus(http.StatusOK)
	}
	c.appendRecord(leader, "g", nil)
	c.send("GET", leader, "/v1/groups/g/records/2", nil, "Range", "bytes=0-").requireStatus(http.StatusRequestedRangeNotSatisfiable)
	c.send("GET", leader, "/v1/groups/g/records/2", nil, "Range", "bytes=-1").requireStatus(http.StatusOK)
}

func TestHTTPRangeChecksItsChunksAndReadsNoOthers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	leader, _ := c.createGroup(c.addresses[0], "g")
	const path, startBytes, endBytes = "/v1/groups/g/records/0", 2<<20 + 7, 4<<20 - 7
	data := generateBytes(1, 6<<20)
	c.appendRecord(leader, "g", data)
	damageChunks := func(address string, chunkIndexes ...int) {
		paths, err := filepath.Glob(filepath.Join(c.findNode(address).config.Directory, "side", "*.payload"))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
		require.NoError(t, err)
		defer file.Close()
		for _, index := range chunkIndexes {
			_, err = file.WriteAt([]byte{^data[index<<20+100]}, int64(index<<20+100))
			require.NoError(t, err)
		}
	}
	for _, address := range c.addresses {
		c.send("HEAD", address, path+"?consistency=follower&min_offset=1", nil).requireStatus(http.StatusOK)
	}
	// The second request finds the copy marked as damaged, or repaired.
	damageChunks(leader, 3)
	for range 2 {
		c.requireRange(leader, path, fmt.Sprintf("bytes=%d-%d", startBytes, endBytes-1), data, startBytes, endBytes)
	}

	leader, _ = c.createGroup(leader, "h")
	c.send("DELETE", leader, "/v1/groups/g", nil).requireStatus(http.StatusOK)
	waitUntil(t, func(check *assert.CollectT) {
		for _, node := range c.nodes {
			paths, _ := filepath.Glob(filepath.Join(node.config.Directory, "side", "*.payload"))
			require.Empty(check, paths)
		}
	})
	c.appendRecord(leader, "h", data)
	const otherPath = "/v1/groups/h/records/0"
	for _, address := range c.addresses {
		c.send("HEAD", address, otherPath+"?consistency=follower&min_offset=1", nil).requireStatus(http.StatusOK)
		damageChunks(address, 0, 1, 4, 5)
	}
	c.requireRange(leader, otherPath, fmt.Sprintf("bytes=%d-%d", startBytes, endBytes-1), data, startBytes, endBytes)
	c.send("GET", leader, otherPath, nil, "Range", "bytes=1048576-1048580").requireRefusal(http.StatusServiceUnavailable, "damaged")
}
