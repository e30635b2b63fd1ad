package logmerge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

func TestBeforeOffsetRefusesALaterSettingThatALostTermMayHaveOverwritten(t *testing.T) {
	t.Parallel()
	log := modelLog{}.addEntry(2, 1).addEntry(2, 1).addEntry(2, 0)
	setting := log[2]
	setting.Body.Batches, setting.Body.Command = nil, &pb.Command{Kind: &pb.Command_SetRetention{SetRetention: &api.Retention{}}}
	setting.Raft.Data, _ = setting.Body.MarshalVT()
	sources := Sources{Nodes: []Source{newSource(log, log, 8)}}
	described, err := sources.DescribeLog(t.Context())
	require.NoError(t, err)
	described.Merge(&pb.SourceLog{CommitIndex: 3, State: &pb.GroupState{Index: 3}, CommittedIndexes: map[uint64]uint64{2: 3, 3: 5}})
	beforeOffset := uint64(1)
	request := &pb.CloneRequest{Group: &pb.Descriptor{}, BeforeOffset: &beforeOffset}
	_, err = sources.Merge(t.Context(), described, request, &recordingSink{t: t, records: map[uint64]string{}})
	require.ErrorContains(t, err, "may have overwritten the records or commands at offsets [1, 1)")
}
