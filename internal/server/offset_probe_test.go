package server

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestOffsetProbeAppendsNoRecordOfAnySize(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	leader, follower := c.createGroup(c.addresses[0], "events")
	c.appendRecord(leader, "events", []byte("first"))
	for _, address := range []string{leader, follower} {
		log := api.NewLogClient(c.dial(address))
		for _, sizeBytes := range []int{1, api.SideloadThresholdBytes} {
			response, err := log.Append(t.Context(), &api.AppendRequest{Group: "events", IsOffsetProbe: true, Records: []*api.NewRecord{{Data: make([]byte, sizeBytes)}}})
			require.NoError(t, err)
			require.Equal(t, [2]uint64{1, 0}, [2]uint64{response.Offset, response.Index}, "a probe with %d bytes", sizeBytes)
		}
	}
	require.EqualValues(t, 1, c.send("GET", leader, "/v1/groups/events", nil).requireJSON(http.StatusOK)["next_offset"])
}
