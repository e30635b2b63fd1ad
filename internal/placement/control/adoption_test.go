package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

func TestAdoptedGroupKeepsFiveReplicasWhileAVoterIsDemoted(t *testing.T) {
	f := newRecoveryFixture(catalog.NewMetaDescriptor(1, 1))
	config := catalog.NewDescriptor(5, "g", []uint64{1, 2, 3, 4, 5, 6})
	config.Members[4].Learner, config.Members[5].Learner, config.DemotedStoreId = true, true, 5
	f.AdoptFormerGroups([]*pb.Descriptor{config})
	require.Equal(t, 5, f.GetReplicaCount(config.GroupId))
}
