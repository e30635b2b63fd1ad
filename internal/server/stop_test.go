package server

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// callbackReader is an empty reader that runs a function when it is reached.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

// startUpload sends the first half of data, and the rest once resume is closed.
func (c testCaller) startUpload(calls *sync.WaitGroup, address, group string, data []byte, hasLength bool, resume <-chan struct{}) {
	halfSent := make(chan struct{})
	body := io.MultiReader(bytes.NewReader(data[:len(data)/2]), callbackReader(func() {
		close(halfSent)
		<-resume
	}), bytes.NewReader(data[len(data)/2:]))
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, c.getURL(address, "/v1/groups/"+group+"/records"), body)
	require.NoError(c.t, err)
	if hasLength {
		request.ContentLength = int64(len(data))
	}
	calls.Go(func() {
		if response, err := c.newHTTPClient().Do(request); assert.NoError(c.t, err) {
			defer response.Body.Close()
			content, _ := io.ReadAll(response.Body)
			assert.Equal(c.t, http.StatusOK, response.StatusCode, "%s", content)
		}
	})
	<-halfSent
}

// uploadBytes makes each half of an upload exceed a chunk. More data would starve the failure
// detectors of all nodes in this process under the race detector.
const uploadBytes = 2*api.MaxChunkBytes + 2

// startUploads starts an upload with and without a length at each address, of which the first leads
// the group. It returns their number once all of them have begun on the leader.
func (c testCaller) startUploads(calls *sync.WaitGroup, group string, data []byte, resume <-chan struct{}, addresses ...string) int {
	for _, address := range addresses {
		c.startUpload(calls, address, group, data, true, resume)
		c.startUpload(calls, address, group, data, false, resume)
	}
	node := api.NewClusterClient(c.dial(addresses[0]))
	waitUntil(c.t, func(check *assert.CollectT) {
		status, err := node.GetNodeStatus(c.t.Context(), &api.GetNodeStatusRequest{})
		require.NoError(check, err)
		require.EqualValues(check, 2*len(addresses), status.UploadsInFlight)
	})
	return 2 * len(addresses)
}

func (c testCaller) requireEqualRecords(address, group string, data []byte, recordCount int) {
	for offset := range recordCount {
		record := c.send("GET", address, fmt.Sprintf("/v1/groups/%s/records/%d", group, offset), nil).requireStatus(http.StatusOK)
		require.True(c.t, bytes.Equal(data, record.body), "offset %d", offset)
	}
	status := c.send("GET", address, "/v1/groups/"+group, nil).requireJSON(http.StatusOK)
	require.EqualValues(c.t, recordCount, status["next_offset"])
}

func TestHTTPUploadOutlastsAChangeOfTheLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	c.createGroupLedBy(c.addresses[0], "events")
	data, resume := generateBytes(1, uploadBytes), make(chan struct{})
	var calls sync.WaitGroup
	recordCount := c.startUploads(&calls, "events", data, resume, c.addresses...)
	c.moveLeader(c.addresses[1], "events")
	close(resume)
	calls.Wait()
	c.requireEqualRecords(c.addresses[2], "events", data, recordCount)
}

// Each transfer goes to the stopping leader itself, and through another node.
func TestGracefulStopFinishesHTTPTransfers(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	c := startCluster(t, Config{})
	c.createGroupLedBy(c.addresses[0], "events")
	c.createGroupLedBy(c.addresses[0], "uploads")
	data, resume := generateBytes(1, 32<<20), make(chan struct{}) // A download must exceed the sockets' buffers.
	c.appendRecord(c.addresses[0], "events", data)
	var calls sync.WaitGroup
	for _, address := range c.addresses[:2] {
		response, err := c.newHTTPClient().Get(c.getURL(address, "/v1/groups/events/records/0"))
		require.NoError(t, err)
		calls.Go(func() {
			defer response.Body.Close()
			<-resume
			content, err := io.ReadAll(response.Body)
			assert.NoError(t, err)
			assert.True(t, bytes.Equal(data, content), "the download from %s has %d bytes", address, len(content))
		})
	}
	recordCount := c.startUploads(&calls, "uploads", data[:uploadBytes], resume, c.addresses[:2]...)
	calls.Go(func() { assert.NoError(t, c.nodes[0].stop()) })
	time.Sleep(stopTimeout + 2*time.Second)
	close(resume)
	calls.Wait()
	c.requireEqualRecords(c.addresses[2], "events", data, 1)
	c.requireEqualRecords(c.addresses[2], "uploads", data[:uploadBytes], recordCount)
}

// The leader's request ends once its last bytes are in the sockets' buffers, and the entry node's probes then fail.
func TestForwardedDownloadOutlastsTheStopOfTheLeader(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	c := startCluster(t, Config{})
	c.createGroupLedBy(c.addresses[0], "events")
	data := generateBytes(1, 32<<20)
	c.appendRecord(c.addresses[0], "events", data)
	response, err := c.newHTTPClient().Get(c.getURL(c.addresses[1], "/v1/groups/events/records/0"))
	require.NoError(t, err)
	defer response.Body.Close()
	stopped := make(chan error, 1)
	go func() { stopped <- c.nodes[0].stop() }()
	var content bytes.Buffer
	for len(stopped) == 0 {
		_, _ = io.CopyN(&content, response.Body, 128<<10) // The last read reports any error.
		time.Sleep(20 * time.Millisecond)
	}
	require.NoError(t, <-stopped)
	time.Sleep(3 * probeInterval)
	_, err = content.ReadFrom(response.Body)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, content.Bytes()))
}
