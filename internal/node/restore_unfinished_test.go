package node

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/testing/knownbug"
)

func newRestoreStep(id []byte, isLast bool) *api.CommandRequest {
	return &api.CommandRequest{RestoreId: id, Command: &api.CommandRequest_Restore{Restore: &api.Restore{Id: id, Finish: isLast}}}
}

func TestImportCheckIsRefusedUntilTheRestoreHasFinished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.startNodes()
		c.joinNodesAtVersion(pb.ClusterVersion4)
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

func TestRestoreFromBeforeTheUpgradeRefusesOtherCommands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.startNodes()
		c.joinNodesAtVersion(pb.ClusterVersion3)
		g, restoreID := c.createGroup(), make([]byte, api.DigestBytes)
		g.executeCommand(newRestoreStep(restoreID, false))
		for _, n := range c.nodes {
			require.NoError(t, n.RaiseClusterVersion(pb.ClusterVersion4, pb.ClusterVersion4))
		}
		fence := &api.CommandRequest{Command: &api.CommandRequest_Fence{Fence: &api.Fence{}}}
		var violation error
		if g.executeAtLeader(fence) == nil {
			violation = errors.New("an unfinished group granted an epoch at cluster version 4")
		}
		g.executeCommand(newRestoreStep(restoreID, false))
		requireCode(t, api.Code_CODE_CONFLICT, g.executeAtLeader(fence))
		knownbug.ExpectFailure(t, "A restore that was interrupted before cluster version 4 accepts other commands until its rerun", violation)
	})
}
