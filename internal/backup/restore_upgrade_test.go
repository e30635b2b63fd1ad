package backup

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/backup/backuppb"
)

// node.TestListKeysDescribesTheAppendedRecords checks the field that this test sets.
func TestRerunAfterTheUpgradeFromVersion1(t *testing.T) {
	t.Parallel()
	var isFromVersion1 atomic.Bool
	f := newFixture(t, startClient(t, client.Config{DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			err := invoke(ctx, method, request, response, connection, options...)
			if page, ok := response.(*api.ListKeysResponse); ok && isFromVersion1.Load() {
				page.LastRecordFromVersion_1 = true
			}
			return err
		})}}))
	f.createAgedGroup("g", time.Hour, time.Hour)
	f.saveGroups("g")
	// Like a restore at cluster version 1, these appends keep no times and leave no restore ID.
	for name, lastData := range map[string]string{"copy": "aged", "other": "else"} {
		group := f.createGroup(name)
		for _, data := range []string{"aged", lastData} {
			_, err := group.Append(t.Context(), []byte(data))
			require.NoError(t, err)
		}
	}
	requireRefusal := func(name, expected string) {
		_, err := f.tryRestore(RestoreOptions{NewName: name})
		require.ErrorContains(t, err, expected)
	}
	requireRefusal("copy", "its record at offset 0 differs")

	isFromVersion1.Store(true)
	require.Contains(t, f.restoreGroups(RestoreOptions{NewName: "copy"}).Warnings[0], "its records lack the saved times")
	requireRefusal("other", "its record at offset 1 differs")
	f.editCopies(1, func(saved *backuppb.GroupCopy) { saved.Status.Epoch = 1 })
	requireRefusal("copy", "its epoch is 0")
	f.editCopies(1, func(saved *backuppb.GroupCopy) { f.setSavedKey(saved, 0, 1) })
	requireRefusal("copy", "differs from the backup's in its time")
}
