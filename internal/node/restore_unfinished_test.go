package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func newRestoreStep(id []byte, isLast bool) *api.CommandRequest {
	return &api.CommandRequest{RestoreId: id, Command: &api.CommandRequest_Restore{Restore: &api.Restore{Id: id, Finish: isLast}}}
}

func TestImportCheckIsRefusedUntilTheRestoreHasFinished(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, restoreID := c.createGroup(), make([]byte, api.DigestBytes)
		request := &api.CheckImportRequest{GroupId: g.id, JobId: "job", Files: []*api.ImportQuery{{File: &api.ImportFile{Name: []byte("a")}}}}
		g.executeCommand(newRestoreStep(restoreID, false))
		_, err := g.getLeader().CheckImport(t.Context(), request)
		requireCode(t, api.Code_CODE_CONFLICT, err)

		g.executeCommand(newRestoreStep(restoreID, true))
		response, err := g.getLeader().CheckImport(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, api.ImportCheck_STATE_MISSING, response.Files[0].State)
	})
}

// The first step of release 9e0eb49 has no restore_id, and stored no is_exclusive.
func TestRestoreOfAnEarlierReleaseRefusesOtherCommands(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, restoreID := c.createGroup(), make([]byte, api.DigestBytes)
		g.executeCommand(&api.CommandRequest{Command: &api.CommandRequest_Restore{Restore: &api.Restore{Id: restoreID}}})
		fence := &api.CommandRequest{Command: &api.CommandRequest_Fence{Fence: &api.Fence{}}}
		requireCode(t, api.Code_CODE_CONFLICT, g.executeAtLeader(fence))
		fence.RestoreId = restoreID
		g.executeCommand(fence)
	})
}
