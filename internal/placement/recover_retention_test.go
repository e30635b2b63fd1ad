package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

func TestReplacedLogHasTheNewestTermAndTheFirstKeptOffset(t *testing.T) {
	replicas := map[uint64]*pb.ReplicaSummary{1: {LastTerm: 2}, 2: {LastTerm: 3}}
	log := describeReplacedLog(&pb.Descriptor{}, nil, replicas, &api.RecoverGroupResponse{FirstOffset: 7}, 0, 0)
	require.Equal(t, []uint64{3, 7}, []uint64{log.LastTerm, log.FirstOffset})
}

func TestReplacedLogHasTheLastTermOfALostStore(t *testing.T) {
	former, replicas := &pb.Descriptor{GroupId: 7}, map[uint64]*pb.ReplicaSummary{1: {LastTerm: 2}}
	require.EqualValues(t, 3, describeReplacedLog(former, nil, replicas, &api.RecoverGroupResponse{}, 7, 3).LastTerm)
	require.EqualValues(t, 2, describeReplacedLog(former, nil, replicas, &api.RecoverGroupResponse{}, 5, 3).LastTerm, "the source is a predecessor")
}
