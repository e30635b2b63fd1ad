package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestOnlyAnAdminSuppliesTimesAndKeys(t *testing.T) {
	t.Parallel()
	directory := createCertificates(t).OutputDirectory
	c := startCluster(t, Config{CertDirectory: directory})
	leader, _ := c.createGroup(c.addresses[0], "team.a")
	admin := api.NewLogClient(c.dial(leader))
	writer := api.NewLogClient(newTLSCaller(t, directory, "writer").dial(leader))
	reader := api.NewLogClient(newTLSCaller(t, directory, "reader").dial(leader))

	step := &api.CommandRequest{Group: "team.a", Command: &api.CommandRequest_Restore{Restore: &api.Restore{Id: make([]byte, api.DigestBytes)}}}
	_, err := writer.Execute(t.Context(), step)
	requireCode(t, api.Code_CODE_PERMISSION_DENIED, err)
	_, err = admin.Execute(t.Context(), step)
	require.NoError(t, err)

	request := newAppendRequest("team.a", 0)
	request.Options = &api.AppendOptions{RestoredTimeUnixMs: new(int64(1234))}
	_, err = writer.Append(t.Context(), request)
	requireCode(t, api.Code_CODE_PERMISSION_DENIED, err)
	requireCode(t, api.Code_CODE_PERMISSION_DENIED, beginUpload(t, writer, &api.UploadHeader{Group: "team.a", Options: request.Options}).receiveError())
	stream, err := writer.AppendStream(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&api.AppendRequests{Requests: []*api.AppendRequest{request}}))
	responses, err := stream.Recv()
	require.NoError(t, err)
	require.Equal(t, api.Code_CODE_PERMISSION_DENIED, responses.Responses[0].Error.GetCode())

	_, err = admin.Append(t.Context(), request)
	require.NoError(t, err)
	page, err := reader.Read(t.Context(), &api.ReadRequest{Group: "team.a"})
	require.NoError(t, err)
	require.Len(t, page.Records, 1)
	require.EqualValues(t, 1234, page.Records[0].TimeUnixMs)
	_, err = reader.ListKeys(t.Context(), &api.ListKeysRequest{Group: "team.a"})
	require.NoError(t, err)
	step.GetRestore().Finish = true
	_, err = admin.Execute(t.Context(), step)
	require.NoError(t, err)
	_, err = reader.CheckImport(t.Context(), &api.CheckImportRequest{Group: "team.a"})
	require.NoError(t, err)
	for _, request := range []*api.CheckImportRequest{
		{Group: "other"}, {Group: "team.a", RenewsRecords: true}, {Group: "team.a", Files: []*api.ImportQuery{{AddIdAtOffset: new(uint64(0))}}},
	} {
		_, err = reader.CheckImport(t.Context(), request)
		requireCode(t, api.Code_CODE_PERMISSION_DENIED, err)
	}
	_, err = reader.ListKeys(t.Context(), &api.ListKeysRequest{Group: "other"})
	requireCode(t, api.Code_CODE_PERMISSION_DENIED, err)
}
