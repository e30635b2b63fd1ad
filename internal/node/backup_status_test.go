package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
)

func TestBackupStatusCountsADemotedVoterUntilItIsReplaced(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		descriptor := &pb.Descriptor{DemotedStoreId: 5}
		for storeID := uint64(1); storeID <= 6; storeID++ {
			descriptor.Members = append(descriptor.Members, &pb.Member{StoreId: storeID, Learner: storeID == 5})
		}
		for _, isLearner := range []bool{true, false} {
			descriptor.Members[5].Learner = isLearner
			status, err := c.nodes[0].makeBackupStatus(&replica.View{Descriptor: descriptor})
			require.NoError(t, err)
			require.Len(t, status.Replicas, 5)
		}
	})
}
