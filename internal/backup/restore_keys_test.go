package backup

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func refuseLastRestoreStep(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if command, _ := request.(*api.CommandRequest); command.GetRestore().GetFinish() {
		return api.Refusedf(api.Code_CODE_INVALID_ARGUMENT, "injected interruption")
	}
	return invoke(ctx, method, request, response, connection, options...)
}

func TestRestoreOfARecoveredGroupFinishesOnlyWithAllKeys(t *testing.T) {
	t.Parallel()
	const recordCount = 3
	cluster := devtest.StartCluster(t, devcluster.Config{})
	f := newFixture(t, startClient(t, client.Config{Addresses: cluster.Addresses(), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(refuseLastRestoreStep)}}))
	source := f.createGroup("source")
	f.appendRecords(source, recordCount, 10)
	_, err := source.SetCursor(t.Context(), "reader", 1)
	require.NoError(t, err)
	f.saveGroups("source")
	survivor := cluster.Nodes[0]
	expectedKeys, beforeOffsets := f.listKeys(source), map[string]uint64{"cut": recordCount - 1, "whole": recordCount}
	for name := range beforeOffsets {
		_, err := f.tryRestore(RestoreOptions{NewName: name})
		require.ErrorContains(t, err, "injected interruption")
	}
	// The survivor has applied the key steps once it has the cursor that follows them. Its clean stop writes a checkpoint.
	survivorLog := api.NewLogClient(devtest.Dial(t, survivor.Address))
	for name := range beforeOffsets {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			ctx := metadata.AppendToOutgoingContext(t.Context(), api.RoutingKey, api.RoutingDirect)
			status, err := survivorLog.GetGroup(ctx, &api.GetGroupRequest{Group: name, Consistency: api.Consistency_CONSISTENCY_FOLLOWER})
			require.NoError(collect, err)
			require.Len(collect, status.Cursors, 1)
		}, testTimeout, 20*time.Millisecond)
	}
	devtest.KillNodes(t, cluster.Nodes[1:]...)
	require.NoError(t, survivor.Stop())
	devtest.StartNodes(t, survivor)
	for range 2 {
		_, err := cluster.StartNode()
		require.NoError(t, err)
	}
	admin := api.NewClusterClient(devtest.Dial(t, survivor.Address))
	f.client = startClient(t, client.Config{Addresses: []string{survivor.Address}})
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		preview, err := admin.RecoverMeta(t.Context(), &api.RecoverMetaRequest{})
		require.NoError(collect, err)
		require.Len(collect, preview.Reachable, 3)
	}, testTimeout, 20*time.Millisecond)
	_, err = admin.RecoverMeta(t.Context(), &api.RecoverMetaRequest{AcceptDataLoss: true})
	require.NoError(t, err)
	for name, beforeOffset := range beforeOffsets {
		_, err := admin.RecoverGroup(t.Context(), &api.RecoverGroupRequest{Group: name, AcceptDataLoss: true, BeforeOffset: &beforeOffset})
		require.NoError(t, err)
	}

	f.restoreGroups(RestoreOptions{NewName: "whole"})
	require.Equal(t, expectedKeys, f.listKeys(f.openGroup("whole")))
	_, err = f.tryRestore(RestoreOptions{NewName: "cut"})
	require.ErrorContains(t, err, "delete it and restore again")
	require.True(t, isBeingRestored(f.getStatus(f.openGroup("cut"))))
}

func TestKeyComparisonIgnoresOnlyPrunableKeys(t *testing.T) {
	t.Parallel()
	// The restored group lacks the first key.
	for name, test := range map[string]struct {
		age               time.Duration
		keyCount          uint64
		isPinned, isEqual bool
		// The first streamKeyCount keys belong to one stream, and the others are then pinned.
		streamKeyCount uint64
	}{
		"recent":                  {keyCount: 2},
		"expired":                 {keyCount: 2, age: replica.KeyLifetime + time.Hour, isEqual: true},
		"unexpired import":        {keyCount: 2, age: replica.KeyLifetime + time.Hour, isPinned: true},
		"expired import":          {keyCount: 2, age: replica.PinnedKeyLifetime + time.Hour, isPinned: true, isEqual: true},
		"at the limit":            {keyCount: replica.MaxKeyCount},
		"evicted":                 {keyCount: replica.MaxKeyCount + 1, isEqual: true},
		"evicted stream run":      {keyCount: replica.MaxKeyCount + 2, streamKeyCount: 1, isEqual: true},
		"stream run at the limit": {keyCount: replica.MaxKeyCount + 1, streamKeyCount: 1},
		"former stream state":     {keyCount: 2, streamKeyCount: 2, age: replica.KeyLifetime + time.Hour, isPinned: true, isEqual: true},
		"latest stream state":     {keyCount: replica.MaxKeyCount + 2, streamKeyCount: 1, age: replica.KeyLifetime + time.Hour, isPinned: true},
	} {
		var keys []*api.SavedKey
		record := &pb.KeyRecord{MetadataHash: 1, Pinned: test.isPinned, TimeUnixMs: time.Now().Add(-test.age).UnixMilli()}
		for offset := range test.keyCount {
			record.Result = &pb.AppendResult{Sequence: offset + 1, Offset: offset}
			if offset < test.streamKeyCount {
				record.StreamRun = &api.StreamRun{}
			} else if test.streamKeyCount > 0 {
				record.StreamRun, record.Pinned = nil, true
			}
			encoded, err := record.MarshalVT()
			require.NoError(t, err)
			keys = append(keys, &api.SavedKey{Record: encoded})
		}
		newSource := func(keys []*api.SavedKey) keySource {
			return func(visit func([]*api.SavedKey) error) error { return visit(keys) }
		}
		isEqual, err := compareKeys(newSource(keys), newSource(keys[1:]))
		require.NoError(t, err)
		require.Equal(t, test.isEqual, isEqual, name)
	}
}
