package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

func TestReplacedLogHasTheNewestTermAndTheFirstKeptOffset(t *testing.T) {
	replicas := map[uint64]*pb.ReplicaSummary{1: {LastTerm: 2}, 2: {LastTerm: 3}}
	log := describeReplacedLog(&pb.Descriptor{}, nil, replicas, &api.RecoverGroupResponse{FirstOffset: 7})
	require.Equal(t, []uint64{3, 7}, []uint64{log.LastTerm, log.FirstOffset})
}
