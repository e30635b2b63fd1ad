package server

import (
	"testing"

	"github.com/milvale/sidelog/api"
)

func TestOnlyAnAdminSendsCommandsWithRestoreID(t *testing.T) {
	t.Parallel()
	directory := createCertificates(t).OutputDirectory
	c := startCluster(t, Config{CertDirectory: directory})
	leader, follower := c.createGroup(c.addresses[0], "team.a")
	restoreID := make([]byte, api.DigestBytes)
	for _, address := range []string{leader, follower} {
		writer := api.NewLogClient(newTLSCaller(t, directory, "writer").dial(address))
		for _, request := range []*api.CommandRequest{
			{Command: &api.CommandRequest_Seal{Seal: &api.Seal{}}},
			{Command: &api.CommandRequest_Fence{Fence: &api.Fence{}}},
			{Command: &api.CommandRequest_Truncate{Truncate: &api.Truncate{}}},
			{Command: &api.CommandRequest_SetCursor{SetCursor: &api.SetCursor{Name: "c"}}},
			{Command: &api.CommandRequest_DeleteCursor{DeleteCursor: &api.DeleteCursor{Name: "c"}}},
		} {
			request.Group, request.RestoreId = "team.a", restoreID
			_, err := writer.Execute(t.Context(), request)
			requireCode(t, api.Code_CODE_PERMISSION_DENIED, err)
		}
	}
}
