package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

func TestUnlistedGroupsOfARefusedStoreLoseTakenAndReplacedNames(t *testing.T) {
	f, stores := newRecoveryFixture(catalog.NewMetaDescriptor(1, 1)), []uint64{1, 2, 3}
	listed := catalog.NewDescriptor(9, "taken", stores)
	f.reportReplicas(1, listed)
	f.observeReplacement(3)
	f.observeReplacement(5)
	require.Equal(t, []uint64{2, 3}, f.ListLostNames([]*pb.ReplicaSummary{
		{Group: catalog.NewDescriptor(2, "taken", stores)},
		{Group: catalog.NewDescriptor(3, "replaced", stores)},
		{Group: catalog.NewDescriptor(4, "free", stores)},
		{Group: catalog.NewDescriptor(5, "revoked.displaced-5", stores)},
		{Group: catalog.NewDescriptor(6, "taken", stores), Deleted: true},
		{Group: catalog.NewDescriptor(2*catalog.GenerationStride, "taken", stores)},
		{Group: listed},
	}))
}
