package backup

import (
	"context"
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
