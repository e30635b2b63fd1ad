package server

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/tools/devcluster"
	"github.com/milvale/sidelog/internal/tools/faultnet"
)

// openDirectlyForwardedStream returns a stream to the follower that has appended "0" over a connection to the leader.
// The follower uses a relay only after it has waited probeWaitTimeout for the leader, as it may on a busy machine.
func (c *forwardingCluster) openDirectlyForwardedStream() api.Log_AppendStreamClient {
	t := c.t
	stream, err := c.dialLog(c.follower).AppendStream(t.Context())
	require.NoError(t, err)
	for deadline, isDirect := time.Now().Add(waitTimeout), false; !isDirect; {
		startTime := time.Now()
		require.True(t, startTime.Before(deadline), "no append was answered within %v", probeWaitTimeout)
		require.NoError(t, stream.Send(&api.AppendRequests{Requests: []*api.AppendRequest{newRecordAppend(nil)}}))
		received, err := stream.Recv()
		require.NoError(t, err)
		require.Nil(t, received.Responses[0].Error)
		isDirect = time.Since(startTime) < probeWaitTimeout
	}
	require.Nil(t, appendPipelined(t, stream, 0, 1)[0].Error)
	return stream
}

func TestLateForwardedAppendDoesNotFollowALaterOne(t *testing.T) {
	t.Parallel()
	network := faultnet.New()
	t.Cleanup(network.Close)
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{ConfigureNode: network.AddProxy})
	log, stream := c.dialLog(c.follower), c.openDirectlyForwardedStream()
	release := network.HoldConnections(c.leader.Index)
	require.Equal(t, api.Outcome_OUTCOME_UNKNOWN, appendPipelined(t, stream, 1, 2)[1].Error.GetOutcome())
	_ = stream.Send(&api.AppendRequests{Requests: []*api.AppendRequest{newRecordAppend([]byte("2"))}}) // Recv reports the cause of a failure.
	_, streamError := stream.Recv()

	// The rate limit separates the held append from the cancellation that follows it.
	undo := network.SetSlowLink(c.leader.Index, &faultnet.SlowLink{TimePerByte: 100 * time.Microsecond})
	release()
	time.Sleep(time.Second)
	undo()
	page, err := log.Read(t.Context(), &api.ReadRequest{Group: "g"})
	require.NoError(t, err)
	var saved string
	for _, record := range page.Records {
		saved += string(record.Data)
	}
	require.Contains(t, []string{"0", "01"}, saved)
	requireCode(t, api.Code_CODE_UNAVAILABLE, streamError)

	stream, err = log.AppendStream(t.Context())
	require.NoError(t, err)
	require.Nil(t, appendPipelined(t, stream, 3, 4)[3].Error)
}

func TestRefusedConnectionIsNoProofThatALostAppendCannotArrive(t *testing.T) {
	t.Parallel()
	network := faultnet.New()
	t.Cleanup(network.Close)
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{ConfigureNode: network.AddProxy})
	stream := c.openDirectlyForwardedStream()
	// An HTTP write waits for a new probe, so the next append is sent without another one.
	c.send("POST", c.follower.Address, "/v1/groups/g/truncate?before=0", nil).requireStatus(http.StatusOK)
	defer network.HoldConnections(c.leader.Index)()
	require.NoError(t, network.RefuseConnections(c.leader.Index))
	require.Equal(t, api.Outcome_OUTCOME_UNKNOWN, appendPipelined(t, stream, 1, 2)[1].Error.GetOutcome())
	_, err := tryAppendPipelined(t, stream, 2, 3)
	require.ErrorContains(t, err, "an earlier append may still arrive")
}

func TestForwardedAppendsKeepTheirOrderIfOnlySomePinTheID(t *testing.T) {
	t.Parallel()
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{})
	status, err := c.dialLog(c.leader).GetGroup(t.Context(), &api.GetGroupRequest{Group: "g"})
	require.NoError(t, err)
	for streamIndex, entry := range []*devcluster.Node{c.follower, c.outsider} {
		const savedCount = 40
		message := &api.AppendRequests{}
		for index := range uint64(savedCount) {
			request := newRecordAppend(nil)
			request.RequestId, request.GroupId = index, status.GroupId*(index%2)
			message.Requests = append(message.Requests, request)
		}
		stream, err := c.dialLog(entry).AppendStream(t.Context())
		require.NoError(t, err)
		require.NoError(t, stream.Send(message))
		for responseCount := 0; responseCount < len(message.Requests); {
			received, err := stream.Recv()
			require.NoError(t, err)
			for _, response := range received.Responses {
				responseCount++
				require.Nil(t, response.Error)
				require.Equal(t, uint64(streamIndex*savedCount)+response.RequestId, response.Offset)
			}
		}
	}
}

func TestForwardedUploadReportsNoRoutingError(t *testing.T) {
	t.Parallel()
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{})
	upload := beginUpload(t, c.dialLog(c.outsider), &api.UploadHeader{Group: "g"})
	upload.sendData(generateBytes(1, 1<<20))
	upload.finish(nil)
	require.NotNil(t, upload.receive().GetStaged())
	_, err := api.NewClusterClient(c.dial(c.outsider.Address)).MoveLeader(t.Context(), &api.MoveLeaderRequest{Group: "g", ToAddress: c.follower.Advertise})
	require.NoError(t, err)
	upload.commit()
	requireCode(t, api.Code_CODE_UNAVAILABLE, upload.receiveError())
}

func TestForwardedUploadReportsItsFirstProtocolError(t *testing.T) {
	t.Parallel()
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{})
	upload := beginUpload(t, c.dialLog(c.outsider), &api.UploadHeader{Group: "g"})
	upload.sendData(generateBytes(1, 1<<20))
	upload.send(&api.UploadRequest{Step: &api.UploadRequest_Data{Data: make([]byte, api.MaxChunkBytes+1)}})
	require.NoError(t, upload.stream.CloseSend())
	requireCode(t, api.Code_CODE_TOO_LARGE, upload.receiveError())
}
