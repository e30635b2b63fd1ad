package server

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// forwardingCluster has real processes and the group "g". The outsider has no replica of it.
type forwardingCluster struct {
	testCaller
	*devcluster.Cluster
	leader, follower, outsider *devcluster.Node
}

func startForwardingCluster(caller testCaller, config devcluster.Config) *forwardingCluster {
	config.NodeCount, config.TLS = 4, caller.tls
	c := &forwardingCluster{testCaller: caller, Cluster: devtest.StartCluster(caller.t, config)}
	c.createGroup(c.Nodes[0].Address, "g")
	c.findRoles()
	return c
}

func (c *forwardingCluster) findRoles() {
	status := c.send("GET", c.Nodes[0].Address, "/v1/groups/g", nil).requireJSON(http.StatusOK)
	for _, node := range c.Nodes {
		switch {
		case node.Advertise == status["leader"]:
			c.leader = node
		case slices.Contains(status["replicas"].([]any), any(node.Advertise)):
			c.follower = node
		default:
			c.outsider = node
		}
	}
}

func (c testCaller) dialLog(node *devcluster.Node) api.LogClient {
	return api.NewLogClient(c.dial(node.Address))
}

func withDirectRouting(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, api.RoutingKey, api.RoutingDirect)
}

func newRecordAppend(data []byte) *api.AppendRequest {
	return &api.AppendRequest{Group: "g", Records: []*api.NewRecord{{Data: data}}}
}

func downloadRecord(ctx context.Context, log api.LogClient, offset uint64, onMessage func()) (data []byte, err error) {
	stream, err := log.ReadRecord(ctx, &api.ReadRecordRequest{Group: "g", Offset: offset})
	for descriptionCount := 0; err == nil; onMessage() {
		var response *api.ReadRecordResponse
		response, err = stream.Recv()
		if data = append(data, response.GetData()...); response.GetRecord() != nil {
			if descriptionCount++; descriptionCount > 1 {
				return nil, errors.New("received a second description")
			}
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data, err
}

// requireEveryCallServed sends each kind of request for "g" to entry alone.
func (c testCaller) requireEveryCallServed(entry *devcluster.Node) {
	t, log := c.t, c.dialLog(entry)
	ctx, cancel := context.WithTimeout(t.Context(), 10*waitTimeout) // Covers about 50 calls.
	defer cancel()
	status, err := log.GetGroup(ctx, &api.GetGroupRequest{Group: "g"})
	require.NoError(t, err)
	subscriber, nextOffset := subscribe(ctx, t, log, "g"), status.NextOffset
	requireAppended := func(offset uint64, expected []byte) {
		require.Equal(t, nextOffset, offset)
		nextOffset++
		data, err := downloadRecord(ctx, log, offset, func() {})
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, data))
		response := c.send("GET", entry.Address, fmt.Sprint("/v1/groups/g/records/", offset), nil).requireStatus(http.StatusOK)
		require.True(t, bytes.Equal(expected, response.body))
		require.Equal(t, entry.Address, response.Request.URL.Host, "the request was redirected")
	}
	stream, err := log.AppendStream(ctx)
	require.NoError(t, err)
	for _, sizeBytes := range []int{0, 100, 2<<20 + 1} {
		data := generateBytes(byte(nextOffset), sizeBytes)
		response, err := log.Append(ctx, newRecordAppend(data))
		require.NoError(t, err)
		requireAppended(response.Offset, data)

		request := newRecordAppend(data)
		request.RequestId = 77
		require.NoError(t, stream.Send(&api.AppendRequests{Requests: []*api.AppendRequest{request}}))
		responses, err := stream.Recv()
		require.NoError(t, err)
		require.Nil(t, responses.Responses[0].Error)
		require.EqualValues(t, 77, responses.Responses[0].RequestId)
		requireAppended(responses.Responses[0].Offset, data)

		upload := beginUpload(t, log, &api.UploadHeader{Group: "g"})
		upload.sendData(data)
		upload.finish(api.ComputeDigest(data))
		require.EqualValues(t, sizeBytes, upload.receive().GetStaged().GetSizeBytes())
		upload.commit()
		requireAppended(upload.receive().GetResult().GetOffset(), data)

		for _, body := range []io.Reader{bytes.NewReader(data), newChunkedBody(data)} {
			response := c.send("POST", entry.Address, "/v1/groups/g/records", body)
			require.Equal(t, entry.Address, response.Request.URL.Host, "the request was redirected")
			requireAppended(uint64(response.requireJSON(http.StatusOK)["offset"].(float64)), data)
		}
	}
	page, err := log.Read(ctx, &api.ReadRequest{Group: "g", FromOffset: status.NextOffset})
	require.NoError(t, err)
	require.Len(t, page.Records, int(nextOffset-status.NextOffset))
	cursor := &api.CommandRequest_SetCursor{SetCursor: &api.SetCursor{Name: "c", Offset: nextOffset}}
	status, err = log.Execute(ctx, &api.CommandRequest{Group: "g", Command: cursor})
	require.NoError(t, err)
	require.Equal(t, nextOffset, status.Cursors[0].Offset)
	c.send("DELETE", entry.Address, "/v1/groups/g/cursors/c", nil).requireStatus(http.StatusOK)
	subscriber.receiveUntil(func() bool {
		return subscriber.nextOffsets["g"] == nextOffset || subscriber.lastEvents["g"].GetError() != nil
	})
	require.Nil(t, subscriber.lastEvents["g"].Error)
}

func TestAnyNodeServesAnyRequest(t *testing.T) {
	t.Parallel()
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{})
	c.requireEveryCallServed(c.follower)
	c.requireEveryCallServed(c.outsider)
	entry, log := c.outsider.Address, c.dialLog(c.outsider)

	t.Run("errors keep their details", func(t *testing.T) {
		request := newRecordAppend(nil)
		request.Options = &api.AppendOptions{ExpectedOffset: new(uint64(0))}
		_, err := log.Append(t.Context(), request)
		requireCode(t, api.Code_CODE_OFFSET_MISMATCH, err)
		require.EqualValues(t, 30, api.AsError(err).NextOffset)
		for _, sizeBytes := range []int{1, 4 << 20} {
			failure := c.send("POST", entry, "/v1/groups/g/records?expected_offset=0", bytes.NewReader(make([]byte, sizeBytes)))
			require.EqualValues(t, 30, failure.requireRefusal(http.StatusConflict, "offset_mismatch")["next_offset"])
		}
		_, err = log.Read(t.Context(), &api.ReadRequest{Group: "missing"})
		requireCode(t, api.Code_CODE_GROUP_NOT_FOUND, err)
		upload := beginUpload(t, log, &api.UploadHeader{Group: "g"})
		upload.sendData(make([]byte, 1<<20))
		require.NoError(t, upload.stream.CloseSend())
		failure := api.AsError(upload.receiveError())
		require.Equal(t, []any{api.Code_CODE_INVALID_ARGUMENT, api.Outcome_OUTCOME_REFUSED}, []any{failure.Code, failure.Outcome})
	})
	t.Run("ranges and tails", func(t *testing.T) {
		part := c.send("GET", entry, "/v1/groups/g/records/10", nil, "Range", "bytes=5-9").requireStatus(http.StatusPartialContent)
		require.Equal(t, generateBytes(10, 10)[5:], part.body)
		tail, err := c.newHTTPClient().Get(c.getURL(entry, "/v1/groups/g/records?follow&from=30"))
		require.NoError(t, err)
		defer tail.Body.Close()
		require.Equal(t, http.StatusOK, tail.StatusCode)
		c.appendRecord(entry, "g", []byte("tail"))
		for lines := bufio.NewScanner(tail.Body); !bytes.Contains(lines.Bytes(), []byte(`"offset":30`)); {
			require.True(t, lines.Scan())
		}
	})
	t.Run("a refusal leaves a streamed body for the next node", func(t *testing.T) {
		c.createGroup(entry, "moved")
		data := generateBytes(1, 1<<20)
		replicas := c.send("GET", entry, "/v1/groups/moved", nil).requireJSON(http.StatusOK)["replicas"].([]any)
		for _, replica := range replicas {
			_, err := api.NewClusterClient(c.dial(entry)).MoveLeader(t.Context(), &api.MoveLeaderRequest{Group: "moved", ToAddress: replica.(string)})
			require.NoError(t, err)
			for _, node := range c.Nodes {
				c.send("POST", node.Address, "/v1/groups/moved/records", newChunkedBody(data), digestHeader, hex.EncodeToString(api.ComputeDigest(data))).requireStatus(http.StatusOK)
			}
		}
	})
	t.Run("routing clients get hints", func(t *testing.T) {
		_, err := c.dialLog(c.follower).Append(withDirectRouting(t.Context()), newRecordAppend(nil))
		require.Equal(t, c.leader.Advertise, api.AsError(err).GetLeaderAddress())
		// The Go clients of cluster versions 1 and 2 differ from a generated stub by this option only.
		_, err = log.Append(t.Context(), newRecordAppend(nil), grpc.ForceCodecV2(codec.Codec{}))
		requireCode(t, api.Code_CODE_REPLICA_NOT_FOUND, err)
		redirected := c.send("GET", entry, "/v1/groups/g", nil, api.RoutingKey, api.RoutingDirect).requireStatus(http.StatusOK)
		require.Equal(t, c.leader.Advertise, redirected.Request.URL.Host)
		c.send("GET", entry, "/v1/groups/g", nil, api.RoutingKey, "other").requireRefusal(http.StatusBadRequest, "invalid_argument")
	})
	t.Run("a replaced subscription starts at its own offset", func(t *testing.T) {
		subscriber := subscribe(t.Context(), t, log, "g")
		subscriber.receiveUntil(func() bool { return subscriber.nextOffsets["g"] == 31 })
		require.NoError(t, subscriber.stream.Send(&api.SubscribeRequest{Add: []*api.ReadRequest{{Group: "g", FromOffset: 7}}}))
		subscriber.nextOffsets["g"] = 7
		subscriber.receiveUntil(func() bool { return subscriber.nextOffsets["g"] == 31 })
		c.send("POST", entry, "/v1/groups/g/seal", nil).requireStatus(http.StatusOK)
		subscriber.receiveUntil(func() bool { return subscriber.lastEvents["g"].Page.Sealed })
	})
	t.Run("a download leaves a damaged copy", func(t *testing.T) {
		paths, err := filepath.Glob(filepath.Join(c.leader.Directory, "side", "g2-*.payload"))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("damage"), 3<<19)
			require.NoError(t, errors.Join(err, file.Close()))
		}
		for index, node := range []*devcluster.Node{c.leader, c.outsider} {
			data, err := downloadRecord(t.Context(), c.dialLog(node), uint64(10+index), func() {})
			require.NoError(t, err)
			require.True(t, bytes.Equal(generateBytes(10, 2<<20+1), data))
		}
	})
	t.Run("a name in use again", func(t *testing.T) {
		c.send("DELETE", entry, "/v1/groups/g?force", nil).requireStatus(http.StatusOK)
		c.createGroup(entry, "g")
		for index, node := range c.Nodes {
			response, err := c.dialLog(node).Append(t.Context(), newRecordAppend(nil))
			require.NoError(t, err)
			require.EqualValues(t, index, response.Offset)
		}
	})
}

// appendPipelined sends the numbers from first up to end, each in its own message, and returns the responses by number.
func appendPipelined(t *testing.T, stream api.Log_AppendStreamClient, first, end uint64) map[uint64]*api.AppendResponse {
	responses, err := tryAppendPipelined(t, stream, first, end)
	require.NoError(t, err)
	return responses
}

// tryAppendPipelined is appendPipelined for a stream that may end before the last response.
func tryAppendPipelined(t *testing.T, stream api.Log_AppendStreamClient, first, end uint64) (map[uint64]*api.AppendResponse, error) {
	for number := first; number < end; number++ {
		request := newRecordAppend(strconv.AppendUint(nil, number, 10))
		request.RequestId = number
		_ = stream.Send(&api.AppendRequests{Requests: []*api.AppendRequest{request}}) // Recv reports the cause of a failure.
	}
	responses := map[uint64]*api.AppendResponse{}
	for len(responses) < int(end-first) {
		message, err := stream.Recv()
		if err != nil {
			return responses, err
		}
		for _, response := range message.Responses {
			require.NotContains(t, responses, response.RequestId)
			responses[response.RequestId] = response
		}
	}
	return responses, nil
}

func TestForwardedStreamsContinueThroughLeaderChanges(t *testing.T) {
	t.Parallel()
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{})
	log, cluster := c.dialLog(c.outsider), api.NewClusterClient(c.dial(c.outsider.Address))
	subscriber := subscribe(t.Context(), t, log, "g")
	stream, err := log.AppendStream(t.Context())
	require.NoError(t, err)
	var responses []*api.AppendResponse
	appendRound := func() (failureCount int) {
		first := uint64(len(responses))
		round := appendPipelined(t, stream, first, first+200)
		for number := first; number < first+200; number++ {
			if responses = append(responses, round[number]); round[number].Error != nil {
				failureCount++
			}
		}
		return failureCount
	}
	appendDuring := func(fault func() error) {
		result := make(chan error, 1)
		go func() { result <- fault() }()
		for len(result) == 0 {
			appendRound()
		}
		require.NoError(t, <-result)
		// One round may meet the failed leader.
		appendRound()
		require.Zero(t, appendRound())
	}
	require.Zero(t, appendRound())
	for range 4 {
		appendDuring(func() error {
			_, err := cluster.MoveLeader(t.Context(), &api.MoveLeaderRequest{Group: "g", ToAddress: c.follower.Advertise})
			return err
		})
		c.findRoles()
	}
	// The stream ends if the kill loses an append, which for the entry node might still arrive. It answers all that it has accepted.
	killResult := make(chan error, 1)
	go func() { killResult <- c.leader.Kill() }()
	var streamError error
	killNumber := len(responses)
	// As after a move, one round may meet the failed leader, and the next must succeed.
	for laterRoundCount := 0; laterRoundCount < 2 && streamError == nil; {
		laterRoundCount += len(killResult)
		var round map[uint64]*api.AppendResponse
		first := uint64(len(responses))
		round, streamError = tryAppendPipelined(t, stream, first, first+200)
		for number := first; number < first+200; number++ {
			responses = append(responses, cmp.Or(round[number], &api.AppendResponse{Error: api.Refusedf(api.Code_CODE_UNAVAILABLE, "not accepted")}))
		}
	}
	require.NoError(t, <-killResult)
	if streamError != nil {
		requireCode(t, api.Code_CODE_UNAVAILABLE, streamError)
		isLost := func(response *api.AppendResponse) bool {
			return response.Error.GetOutcome() == api.Outcome_OUTCOME_UNKNOWN
		}
		require.True(t, slices.ContainsFunc(responses[killNumber:], isLost), "the stream ended without a lost append")
		waitForLeader(t, log)
		stream, err = log.AppendStream(t.Context())
		require.NoError(t, err)
	} else {
		require.False(t, slices.ContainsFunc(responses[len(responses)-200:], func(response *api.AppendResponse) bool { return response.Error != nil }))
	}
	require.Zero(t, appendRound())

	// The log holds the numbers in order: each acknowledged one at its offset, and no refused one.
	lastNumber, savedCount := -1, uint64(0)
	for isComplete := false; !isComplete; {
		page, err := log.Read(t.Context(), &api.ReadRequest{Group: "g", FromOffset: savedCount})
		require.NoError(t, err)
		for _, record := range page.Records {
			number, err := strconv.Atoi(string(record.Data))
			require.NoError(t, err)
			require.Greater(t, number, lastNumber)
			for _, missing := range responses[lastNumber+1 : number] {
				require.NotNil(t, missing.Error)
			}
			if response := responses[number]; response.Error == nil {
				require.Equal(t, record.Offset, response.Offset)
			} else {
				require.Equal(t, api.Outcome_OUTCOME_UNKNOWN, response.Error.Outcome)
			}
			lastNumber, savedCount = number, savedCount+1
		}
		isComplete = savedCount == page.NextOffset
	}
	require.Len(t, responses, lastNumber+1)
	subscriber.receiveUntil(func() bool {
		return subscriber.nextOffsets["g"] == savedCount || subscriber.lastEvents["g"].GetError() != nil
	})
	require.Nil(t, subscriber.lastEvents["g"].Error)
}

func waitForLeader(t *testing.T, log api.LogClient) {
	waitUntil(t, func(check *assert.CollectT) {
		_, err := log.GetGroup(t.Context(), &api.GetGroupRequest{Group: "g"})
		require.NoError(check, err)
	})
}

func TestIdleForwardedStreamOutlivesItsLeader(t *testing.T) {
	t.Parallel()
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{})
	log := c.dialLog(c.outsider)
	stream, err := log.AppendStream(t.Context())
	require.NoError(t, err)
	require.Nil(t, appendPipelined(t, stream, 0, 1)[0].Error)
	require.NoError(t, c.leader.Kill())
	waitForLeader(t, log)
	require.Nil(t, appendPipelined(t, stream, 1, 2)[1].Error)
}

func TestForwardingSurvivesAPausedLeader(t *testing.T) {
	t.Parallel()
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{})
	log, data := c.dialLog(c.outsider), generateBytes(1, 48<<20)
	c.appendRecord(c.outsider.Address, "g", data)
	subscriber := subscribe(t.Context(), t, log, "g")
	subscriber.receiveUntil(func() bool { return subscriber.nextOffsets["g"] == 1 })
	uncommitted, committed := beginUpload(t, log, &api.UploadHeader{Group: "g"}), beginUpload(t, log, &api.UploadHeader{Group: "g"})
	for _, upload := range []testUpload{uncommitted, committed} {
		upload.sendData(data[:1<<20])
		upload.finish(nil)
		require.NotNil(t, upload.receive().GetStaged())
	}

	isPaused := false
	downloaded, err := downloadRecord(t.Context(), log, 0, func() {
		if !isPaused {
			isPaused = assert.NoError(t, c.leader.Pause())
			committed.commit()
		}
	})
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, downloaded))
	require.Equal(t, api.Outcome_OUTCOME_REFUSED, api.AsError(uncommitted.receiveError()).Outcome)
	require.Equal(t, api.Outcome_OUTCOME_UNKNOWN, api.AsError(committed.receiveError()).Outcome)
	c.appendRecord(c.outsider.Address, "g", []byte("after"))
	subscriber.receiveUntil(func() bool { return subscriber.nextOffsets["g"] == 2 || subscriber.lastEvents["g"].Error != nil })
	require.Nil(t, subscriber.lastEvents["g"].Error)
}
