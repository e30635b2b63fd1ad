package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

func TestReplacedLogEndsWithTheNewestEntry(t *testing.T) {
	replicas := map[uint64]*pb.ReplicaSummary{1: {LastTerm: 2, LastIndex: 9}, 2: {LastTerm: 3, LastIndex: 7}, 3: {LastTerm: 3, LastIndex: 6}}
	log := describeReplacedLog(&pb.Descriptor{}, nil, replicas, &api.RecoverGroupResponse{})
	require.Equal(t, []uint64{3, 7}, []uint64{log.LastTerm, log.LastIndex})
}

func TestOnlyARecoveredGroupReportsEveryTruncation(t *testing.T) {
	for _, ancestorIDs := range [][]uint64{nil, {2}} {
		tracked, replica := &trackedReplica{}, &pb.ReplicaSummary{Group: &pb.Descriptor{AncestorGroupIds: ancestorIDs}}
		tracked.buildReport(replica, true, true)
		replica.FirstOffset++
		require.Equal(t, ancestorIDs != nil, tracked.buildReport(replica, true, false) != nil)
	}
}
