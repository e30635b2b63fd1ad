package catalog

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

func TestCatalogMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		catalog, groupIDs := New(), map[string]uint64{}
		catalog.Apply(&metapb.Mutation{Groups: []*metapb.Group{{Config: NewDescriptor(MetaGroupID, MetaGroupName, []uint64{1, 2, 3})}}})
		nextGroupID := catalog.NextGroupID
		t.Repeat(map[string]func(*rapid.T){
			"create or re-create": func(t *rapid.T) {
				name := rapid.StringMatching(`[ab]{1,3}`).Draw(t, "name")
				catalog.Apply(&metapb.Mutation{
					DeletedGroupIds: []uint64{groupIDs[name]},
					Groups:          []*metapb.Group{{Config: NewDescriptor(nextGroupID, name, []uint64{1, 2, 3})}},
					NextGroupId:     nextGroupID + 1,
				})
				groupIDs[name] = nextGroupID
				nextGroupID++
			},
			"delete": func(t *rapid.T) {
				groupID := rapid.Uint64Range(MetaGroupID+1, nextGroupID).Draw(t, "groupID")
				catalog.Apply(&metapb.Mutation{DeletedGroupIds: []uint64{groupID}})
				maps.DeleteFunc(groupIDs, func(_ string, id uint64) bool { return id == groupID })
			},
			"restore a snapshot": func(t *rapid.T) {
				data, err := catalog.BuildSnapshot().MarshalVT()
				require.NoError(t, err)
				snapshot := &metapb.Mutation{}
				require.NoError(t, snapshot.UnmarshalVT(data))
				catalog = New()
				catalog.Apply(snapshot)
			},
			"": func(t *rapid.T) {
				require.Equal(t, nextGroupID, catalog.NextGroupID)
				require.Nil(t, catalog.FindGroup(MetaGroupName))
				prefix := rapid.StringMatching(`[ab]{0,2}`).Draw(t, "prefix")
				var expected, listed []string
				for _, name := range slices.Sorted(maps.Keys(groupIDs)) {
					require.Equal(t, groupIDs[name], catalog.FindGroup(name).Config.GroupId)
					if strings.HasPrefix(name, prefix) {
						expected = append(expected, name)
					}
				}
				for after, hasMore := "", true; hasMore; {
					var page []string
					page, after = catalog.ListNames(prefix, after, 2)
					listed, hasMore = append(listed, page...), after != ""
				}
				require.Equal(t, expected, listed)
			},
		})
	})
}

func TestDirectoryDeltasAndRetentionSurviveSnapshot(t *testing.T) {
	original := New()
	original.Apply(&metapb.Mutation{
		Stores:           []*metapb.Store{{Id: 7, Address: "a:1", Version: 1}, {Id: 8, Address: "b:1", Version: 2}},
		DefaultRetention: &api.Retention{MaxBytes: 5},
	})
	original.Apply(&metapb.Mutation{Stores: []*metapb.Store{{Id: 7, Address: "c:1", Version: 3}}})
	catalog := New()
	catalog.Apply(original.BuildSnapshot())

	require.Equal(t, map[uint64]string{7: "c:1", 8: "b:1"}, catalog.ListAddresses(0))
	require.Equal(t, map[uint64]string{7: "c:1"}, catalog.ListAddresses(2))
	require.Empty(t, catalog.ListAddresses(3))
	require.EqualValues(t, 5, catalog.DefaultRetention.MaxBytes)
}

func TestIsRemovedNeedsProof(t *testing.T) {
	config := &pb.Descriptor{Members: []*pb.Member{{ReplicaId: 1}, {ReplicaId: 3, Learner: true}}, NextReplicaId: 4}
	require.False(t, IsRemoved(config, 1))
	require.True(t, IsRemoved(config, 2))
	require.False(t, IsRemoved(config, 3))
	require.False(t, IsRemoved(config, 4), "a later configuration may have added replica 4")
}
