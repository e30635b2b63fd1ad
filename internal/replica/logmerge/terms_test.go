package logmerge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

// Entry 2 has committed in term 2, and entry 4 in term 3, of which only a checkpoint is left.
func TestMergeDropsEntriesThatALostTermHasOverwritten(t *testing.T) {
	t.Parallel()
	stale := modelLog{}.addEntry(2, 1).addEntry(2, 1).addEntry(2, 1)
	sources := Sources{Nodes: []Source{newSource(stale, stale, 8)}}
	described, err := sources.DescribeLog(t.Context())
	require.NoError(t, err)
	described.Merge(&pb.LogCopy{CommitIndex: 2, State: &pb.GroupState{Index: 4}, CommittedIndexes: map[uint64]uint64{2: 2, 3: 4}})
	sink := &recordingSink{t: t, records: map[uint64]string{}}
	result, err := sources.Merge(t.Context(), described, &pb.CloneRequest{}, sink)
	require.NoError(t, err)
	require.Equal(t, map[uint64]string{0: "2/2", 1: "3/2"}, sink.records)
	require.EqualValues(t, 1, result.Report.CommittedOffset)
	require.True(t, result.Report.UnverifiedOffsets.EqualVT(&api.OffsetRange{FirstOffset: 1, NextOffset: 2}), "%v", result.Report)
}
