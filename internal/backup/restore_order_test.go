package backup

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

func TestRestoreThatStopsAtItsKeysHasTheSavedEpoch(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startClient(t, client.Config{DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			if command, _ := request.(*api.CommandRequest); len(command.GetRestore().GetKeys()) > 0 {
				return api.Refusedf(api.Code_CODE_UPGRADE_REQUIRED, "the keys need a later cluster version")
			}
			return invoke(ctx, method, request, response, connection, options...)
		})}}))
	group := f.createGroup("g")
	_, err := group.Append(t.Context(), []byte("record"), client.WithKey("key"))
	require.NoError(t, err)
	_, err = group.Fence(t.Context(), 7)
	require.NoError(t, err)
	f.saveGroups("g")

	_, err = f.tryRestore(RestoreOptions{NewName: "copy"})
	require.ErrorContains(t, err, "later cluster version")
	require.EqualValues(t, 7, f.getStatus(f.openGroup("copy")).Epoch)
}

// A recovery with --before-offset keeps the epoch and the seal, and drops records.
func TestRerunExplainsAGroupWithSettingsButWithoutRecords(t *testing.T) {
	t.Parallel()
	var isInterrupted atomic.Bool
	f := newFixture(t, startClient(t, client.Config{DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			err := invoke(ctx, method, request, response, connection, options...)
			if command, _ := request.(*api.CommandRequest); err == nil && command.GetRestore() != nil && isInterrupted.Load() {
				return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "interrupted after the first step")
			}
			return err
		})}}))
	f.appendRecords(f.createGroup("g"), 1, 10)
	f.saveGroups("g")
	for name, command := range map[string]*api.CommandRequest{
		"fenced": {Command: &api.CommandRequest_Fence{Fence: &api.Fence{Epoch: 1}}},
		"sealed": {Command: &api.CommandRequest_Seal{Seal: &api.Seal{}}},
	} {
		isInterrupted.Store(true)
		_, err := f.tryRestore(RestoreOptions{NewName: name})
		require.ErrorContains(t, err, "interrupted")
		isInterrupted.Store(false)
		group := f.openGroup(name)
		_, err = group.ExecuteForRestore(t.Context(), f.getStatus(group).Restore.Id, command)
		require.NoError(t, err)
		_, err = f.tryRestore(RestoreOptions{NewName: name})
		require.ErrorContains(t, err, "delete it and restore again", name)
	}
}
