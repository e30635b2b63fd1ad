package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

func TestRecoveryWaitsForWithheldVotesOnlyIfTheNewestLogCanCampaign(t *testing.T) {
	config := catalog.NewDescriptor(2, "events", []uint64{1, 2, 3})
	replicas := map[uint64]*pb.ReplicaSummary{
		1: {Group: config, LastTerm: 2, LastIndex: 5},
		2: {Group: config, LastTerm: 2, LastIndex: 4, WithholdsVote: true},
		3: {Group: config, LastTerm: 2, LastIndex: 4, WithholdsVote: true},
	}
	require.Equal(t, api.Code_CODE_UNAVAILABLE, api.GetCode(checkMajorityLost("events", replicas)))
	replicas[1].HasDamagedTail = true
	require.NoError(t, checkMajorityLost("events", replicas))
}

func TestRecoveryIgnoresTheLeaderOfARemovedReplica(t *testing.T) {
	former := catalog.NewDescriptor(2, "events", []uint64{1, 2, 3, 4})
	config := former.CloneVT()
	config.Index, config.Members = former.Index+1, config.Members[:3]
	replicas := map[uint64]*pb.ReplicaSummary{
		1: {Group: config, ReplicaId: config.FindStore(1).ReplicaId},
		4: {Group: former, ReplicaId: former.FindStore(4).ReplicaId, LeaderStoreId: 1},
	}
	require.NoError(t, checkMajorityLost("events", replicas))
	replicas[1].LeaderStoreId = 2
	require.ErrorContains(t, checkMajorityLost("events", replicas), "still has a leader")
}
