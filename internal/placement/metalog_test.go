package placement

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/node"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// I14: the catalog skips no record, and the node goes on.
func TestInapplicableCatalogRecordHaltsOnlyTheMetaReplica(t *testing.T) {
	t.Parallel()
	encodeMutation := func(mutation *metapb.Mutation) []byte {
		data, err := mutation.MarshalVT()
		require.NoError(t, err)
		return data
	}
	for cause, data := range map[string][]byte{
		"does not define": protowire.AppendVarint(protowire.AppendTag(encodeMutation(&metapb.Mutation{NextGroupId: 20}), 999, protowire.VarintType), 1),
		"has state 99":    encodeMutation(&metapb.Mutation{NextGroupId: 20, Stores: []*metapb.Store{{Id: 1, State: 99}}}),
		"has no config":   encodeMutation(&metapb.Mutation{NextGroupId: 20, Groups: []*metapb.Group{{}}}),
		"unexpected EOF":  {0xff},
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			const otherGroupID = catalog.MetaGroupID + 1
			ctx := t.Context()
			n, err := node.Open(node.Config{Directory: "/data", FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)})
			require.NoError(t, err)
			defer func() { require.NoError(t, n.Close()) }()
			storeIDs := []uint64{n.StoreID()}
			require.NoError(t, n.CreateReplicas(ctx, []*pb.Descriptor{
				catalog.NewDescriptor(catalog.MetaGroupID, catalog.MetaGroupName, storeIDs), catalog.NewDescriptor(otherGroupID, "other", storeIDs),
			}))
			n.Campaign([]uint64{catalog.MetaGroupID, otherGroupID})
			s := &Service{node: n, catalog: catalog.New()}
			waitUntil := func(check func(*assert.CollectT)) {
				require.EventuallyWithT(t, check, time.Minute, 10*time.Millisecond)
			}
			waitUntil(func(t *assert.CollectT) {
				require.NoError(t, s.appendInline(ctx, encodeMutation(&metapb.Mutation{NextGroupId: 10}), nil))
			})
			require.ErrorContains(t, s.commitMutation(ctx, &metapb.Mutation{Groups: []*metapb.Group{{}}}, false), "has no config")
			require.NoError(t, s.appendInline(ctx, data, nil))
			require.NoError(t, s.appendInline(ctx, encodeMutation(&metapb.Mutation{NextGroupId: 30}), nil))

			require.ErrorContains(t, s.readCatalog(ctx, api.Consistency_CONSISTENCY_FOLLOWER), "catalog record at offset 1")
			waitUntil(func(t *assert.CollectT) {
				meta, err := n.GetReplica(ctx, catalog.MetaGroupID)
				require.NoError(t, err)
				require.Contains(t, meta.HaltCause, cause)
				require.Zero(t, meta.LeaderStoreId)
				_, err = n.GetGroup(ctx, &api.GetGroupRequest{GroupId: otherGroupID})
				require.NoError(t, err)
			})
			require.Error(t, s.readCatalog(ctx, api.Consistency_CONSISTENCY_FOLLOWER))
			require.Equal(t, []uint64{1, 10}, []uint64{s.nextOffset, s.catalog.NextGroupID})
			require.NoError(t, n.Err())
		})
	}
}
