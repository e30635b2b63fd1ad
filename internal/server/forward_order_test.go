package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/devcluster"
	"github.com/milvale/sidelog/internal/testing/faultnet"
)

func TestLateForwardedAppendDoesNotFollowALaterOne(t *testing.T) {
	t.Parallel()
	network := faultnet.New()
	t.Cleanup(network.Close)
	c := startForwardingCluster(testCaller{t: t}, devcluster.Config{ConfigureNode: network.AddProxy})
	log := c.dialLog(c.follower)
	stream, err := log.AppendStream(t.Context())
	require.NoError(t, err)
	require.Nil(t, appendPipelined(t, stream, 0, 1)[0].Error)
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
