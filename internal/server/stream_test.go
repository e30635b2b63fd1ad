package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func newAppendRequest(group string, requestID uint64) *api.AppendRequest {
	return &api.AppendRequest{Group: group, RequestId: requestID, Records: []*api.NewRecord{{Data: fmt.Appendf(nil, "record %d", requestID)}}}
}

func TestAppendStreamAnswersEveryRequestOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	leader, _ := c.createGroup(c.addresses[0], "g")
	log := api.NewLogClient(c.dial(leader))
	stream, err := log.AppendStream(t.Context())
	require.NoError(t, err)

	const smallCount = 2000
	var requests []*api.AppendRequest
	for requestID := range uint64(smallCount) {
		requests = append(requests, newAppendRequest("g", requestID))
	}
	large := generateBytes(1, api.SideloadThresholdBytes)
	requests = append(requests,
		&api.AppendRequest{Group: "g", RequestId: smallCount, Records: []*api.NewRecord{{Data: large}}},
		newAppendRequest("_meta", smallCount+1),
		&api.AppendRequest{GroupId: 1, RequestId: smallCount + 2, Records: requests[0].Records},
		&api.AppendRequest{Group: "g", GroupId: 1, RequestId: smallCount + 3, Records: requests[0].Records},
		&api.AppendRequest{Group: "g", RequestId: smallCount + 4, Records: []*api.NewRecord{{Data: make([]byte, api.MaxBatchBytes+1)}}},
	)
	for batch := range slices.Chunk(requests, 100) {
		require.NoError(t, stream.Send(&api.AppendRequests{Requests: batch}))
	}
	require.NoError(t, stream.CloseSend())

	responses := make([]*api.AppendResponse, len(requests))
	for {
		message, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		for _, response := range message.Responses {
			require.Nil(t, responses[response.RequestId])
			responses[response.RequestId] = response
		}
	}
	for offset, response := range responses[:smallCount+1] {
		require.Nil(t, response.Error)
		require.EqualValues(t, offset, response.Offset)
	}
	for index, expected := range []api.Code{api.Code_CODE_INVALID_ARGUMENT, api.Code_CODE_INVALID_ARGUMENT, api.Code_CODE_GROUP_NOT_FOUND, api.Code_CODE_TOO_LARGE} {
		require.Equal(t, expected, responses[smallCount+1+index].Error.GetCode())
	}
	page, err := log.Read(t.Context(), &api.ReadRequest{Group: "g", FromOffset: smallCount})
	require.NoError(t, err)
	require.True(t, page.Records[0].Sideloaded)
}

// Together the appends exceed the stream's budget, so the budget must be returned.
func TestAppendStreamReturnsItsBudget(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	leader, _ := c.createGroup(c.addresses[0], "g")
	stream, err := api.NewLogClient(c.dial(leader)).AppendStream(t.Context())
	require.NoError(t, err)
	const recordBytes = 128 << 10
	const requestCount = 2 * maxStreamAppendBytes / recordBytes
	message := &api.AppendRequests{Requests: []*api.AppendRequest{{Group: "g", Records: []*api.NewRecord{{Data: generateBytes(1, recordBytes)}}}}}
	for range requestCount {
		require.NoError(t, stream.Send(message))
	}
	for responseCount := 0; responseCount < requestCount; {
		responses, err := stream.Recv()
		require.NoError(t, err)
		responseCount += len(responses.Responses)
	}
}

// Each message overwrites the buffer that the previous one was decoded from, while that one is still in flight.
func TestAppendStreamRetainsNoMessageBuffer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	leader, _ := c.createGroup(c.addresses[0], "g")
	log := api.NewLogClient(c.dial(leader))
	stream, err := log.AppendStream(t.Context())
	require.NoError(t, err)
	const requestCount = 32
	generateRecord := func(index int) []byte { return generateBytes(byte(index), api.SideloadThresholdBytes-index%2) }
	for index := range requestCount {
		require.NoError(t, stream.Send(&api.AppendRequests{Requests: []*api.AppendRequest{{
			Group: "g", Options: &api.AppendOptions{IdempotencyKey: fmt.Sprint(index)}, Records: []*api.NewRecord{{Data: generateRecord(index)}},
		}}}))
	}
	for responseCount := 0; responseCount < requestCount; {
		responses, err := stream.Recv()
		require.NoError(t, err)
		responseCount += len(responses.Responses)
	}
	for index := range requestCount {
		key, err := log.LookupKey(t.Context(), &api.LookupKeyRequest{Group: "g", IdempotencyKey: fmt.Sprint(index)})
		require.NoError(t, err)
		require.Equal(t, api.ComputeDigest(generateRecord(index)), key.Digest, "record %d", index)
	}
}

type testUpload struct {
	t      *testing.T
	stream api.Log_UploadClient
	cancel context.CancelFunc
}

func beginUpload(t *testing.T, log api.LogClient, header *api.UploadHeader) testUpload {
	ctx, cancel := context.WithCancel(t.Context())
	stream, err := log.Upload(ctx)
	require.NoError(t, err)
	upload := testUpload{t: t, stream: stream, cancel: cancel}
	upload.send(&api.UploadRequest{Step: &api.UploadRequest_Header{Header: header}})
	return upload
}

// send ignores io.EOF, which means that the next receive returns the server's error.
func (u testUpload) send(request *api.UploadRequest) {
	if err := u.stream.Send(request); !errors.Is(err, io.EOF) {
		require.NoError(u.t, err)
	}
}

func (u testUpload) receive() *api.UploadResponse {
	response, err := u.stream.Recv()
	require.NoError(u.t, err)
	return response
}

func (u testUpload) sendData(data []byte) {
	require.NotNil(u.t, u.receive().GetReady())
	for chunk := range slices.Chunk(data, 300_000) {
		u.send(&api.UploadRequest{Step: &api.UploadRequest_Data{Data: chunk}})
	}
}

func (u testUpload) finish(digest []byte) {
	u.send(&api.UploadRequest{Step: &api.UploadRequest_Finish{Finish: &api.UploadFinish{Digest: digest}}})
}

func (u testUpload) commit() {
	u.send(&api.UploadRequest{Step: &api.UploadRequest_Commit{Commit: &api.UploadCommit{}}})
}

func (u testUpload) receiveError() error {
	for {
		if _, err := u.stream.Recv(); err != nil {
			return err
		}
	}
}

func TestUploadProtocol(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	leader, follower := c.createGroup(c.addresses[0], "g")
	log := api.NewLogClient(c.dial(leader))
	data := generateBytes(1, 2<<20+17)
	digest := api.ComputeDigest(data)

	direct, err := api.NewLogClient(c.dial(follower)).Upload(withDirectRouting(t.Context()))
	require.NoError(t, err)
	upload := testUpload{t: t, stream: direct}
	upload.send(&api.UploadRequest{Step: &api.UploadRequest_Header{Header: &api.UploadHeader{Group: "g"}}})
	require.Equal(t, leader, api.AsError(upload.receiveError()).LeaderAddress)

	for _, test := range []struct {
		expected api.Code
		end      func(testUpload)
	}{
		{api.Code_CODE_INVALID_ARGUMENT, func(testUpload) {}},
		{api.Code_CODE_INVALID_ARGUMENT, testUpload.commit},
		{api.Code_CODE_INVALID_ARGUMENT, func(u testUpload) { u.finish(digest) }},
		{api.Code_CODE_DIGEST_MISMATCH, func(u testUpload) { u.finish(make([]byte, api.DigestBytes)); u.commit() }},
		{api.Code_CODE_TOO_LARGE, func(u testUpload) {
			u.send(&api.UploadRequest{Step: &api.UploadRequest_Data{Data: make([]byte, api.MaxChunkBytes+1)}})
		}},
	} {
		upload := beginUpload(t, log, &api.UploadHeader{Group: "g"})
		upload.sendData(data)
		test.end(upload)
		require.NoError(t, upload.stream.CloseSend())
		err := upload.receiveError()
		requireCode(t, test.expected, err)
		require.Equal(t, api.Outcome_OUTCOME_REFUSED, api.AsError(err).Outcome)
	}

	// A retry with the same upload ID does not send staged bytes again.
	header := &api.UploadHeader{
		Group: "g", Options: &api.AppendOptions{IdempotencyKey: "k"}, Digest: digest,
		SizeBytes: new(uint64(len(data))), UploadId: generateBytes(2, api.UploadIDBytes),
	}
	upload = beginUpload(t, log, header)
	upload.sendData(data)
	upload.finish(digest)
	require.Equal(t, digest, upload.receive().GetStaged().GetDigest())
	upload.cancel()
	upload = beginUpload(t, log, header)
	require.NotNil(t, upload.receive().GetStaged())
	upload.commit()
	result := upload.receive().GetResult()
	require.Equal(t, []any{uint64(0), false}, []any{result.Offset, result.Duplicate})
	require.True(t, beginUpload(t, log, header).receive().GetResult().GetDuplicate())

	read, err := log.ReadRecord(t.Context(), &api.ReadRecordRequest{Group: "g", SkipBytes: 5})
	require.NoError(t, err)
	var received []byte
	for response, err := read.Recv(); !errors.Is(err, io.EOF); response, err = read.Recv() {
		require.NoError(t, err)
		received = append(received, response.Data...)
	}
	require.True(t, bytes.Equal(data[5:], received))
}

func TestUploadLimitRefusesAndRecovers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{MaxUploads: 1})
	leader, _ := c.createGroup(c.addresses[0], "g")
	log := api.NewLogClient(c.dial(leader))
	data := generateBytes(1, 1<<20)
	stalled := beginUpload(t, log, &api.UploadHeader{Group: "g"})
	stalled.sendData(data)

	requireCode(t, api.Code_CODE_OVERLOADED, beginUpload(t, log, &api.UploadHeader{Group: "g"}).receiveError())
	c.send("POST", leader, "/v1/groups/g/records", bytes.NewReader(data)).requireRefusal(http.StatusTooManyRequests, "overloaded")
	c.appendRecord(leader, "g", []byte("small appends are unaffected"))

	stalled.cancel()
	c.waitUntilSideDirectoriesAreEmpty()
	waitUntil(t, func(check *assert.CollectT) {
		require.Equal(check, http.StatusOK, c.send("POST", leader, "/v1/groups/g/records", bytes.NewReader(data)).StatusCode)
	})
}
