package server

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestDownloadContinuesOnlyInTheGroupOfItsSource(t *testing.T) {
	const sourceGroupID = 7
	for _, groupID := range []uint64{sourceGroupID, 0} {
		for name, source := range map[string]func(*routedDownload) error{
			"damage": func(d *routedDownload) error {
				return d.convertDamage(&api.Error{Code: api.Code_CODE_DAMAGED, GroupId: groupID})
			},
			"first message": func(d *routedDownload) error {
				return d.sendResponse(&api.ReadRecordResponse{Record: &api.Record{}, GroupId: groupID})
			},
		} {
			d := &routedDownload{routed: &routedCall{isPinUnconfirmed: true}, request: &api.ReadRecordRequest{Group: "g"}, send: func(any) error { return nil }}
			_ = source(d)
			isPinned := d.routed.groupID == sourceGroupID && !d.routed.isPinUnconfirmed
			require.Equal(t, groupID != 0, isPinned, name)
			require.Equal(t, isPinned, d.request.Consistency == api.Consistency_CONSISTENCY_FOLLOWER, name)
		}
	}
}

func TestDownloadNamesTheGroupOfItsSource(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	leader, _ := c.createGroup(c.addresses[0], "g")
	c.appendRecord(leader, "g", generateBytes(1, api.SideloadThresholdBytes))
	groupID := c.send("GET", leader, "/v1/groups/g", nil).requireJSON(http.StatusOK)["group_id"]
	receiveFirstMessage := func() (*api.ReadRecordResponse, error) {
		stream, err := api.NewLogClient(c.dial(leader)).ReadRecord(t.Context(), &api.ReadRecordRequest{Group: "g"})
		require.NoError(t, err)
		return stream.Recv()
	}
	response, err := receiveFirstMessage()
	require.NoError(t, err)
	require.EqualValues(t, groupID, response.GroupId)

	var paths []string
	for _, node := range c.nodes {
		c.send("HEAD", node.config.Listen, "/v1/groups/g/records/0?consistency=follower&min_offset=1", nil).requireStatus(http.StatusOK)
		matches, err := filepath.Glob(filepath.Join(node.config.Directory, "side", "*.payload"))
		require.NoError(t, err)
		paths = append(paths, matches...)
	}
	for _, path := range paths {
		require.NoError(t, os.Truncate(path, 0))
	}
	_, err = receiveFirstMessage()
	requireCode(t, api.Code_CODE_DAMAGED, err)
	require.EqualValues(t, groupID, api.AsError(err).GroupId)
}
