package logmerge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

func TestCursorReplacesASnapshotThatTheRecoveryDrops(t *testing.T) {
	t.Parallel()
	log := modelLog{}.addEntry(2, 2).addEntry(2, 1)
	last := log[len(log)-1]
	last.Body.Batches[0].SnapshotCoversBefore = new(uint64(0))
	last.Raft.Data, _ = last.Body.MarshalVT()
	sources := Sources{Nodes: []Source{newSource(log, log, 3)}}
	for _, state := range []*pb.GroupState{{Index: 1}, {Index: last.Index, NextOffset: 3, Snapshot: &api.Snapshot{Offset: 2}}} {
		for beforeOffset, expected := range map[uint64][]*api.Cursor{2: {{Name: "lost-snapshot"}}, 3: nil} {
			described, err := sources.DescribeLog(t.Context())
			require.NoError(t, err)
			described.State = state
			result, err := sources.Merge(t.Context(), described, &pb.CloneRequest{BeforeOffset: &beforeOffset}, &recordingSink{t: t, records: map[uint64]string{}})
			require.NoError(t, err)
			require.EqualExportedValues(t, expected, result.State.Cursors, "state index %d, before_offset %d", state.Index, beforeOffset)
		}
	}
}

func TestCursorReplacesASnapshotThatAKeptTruncationDrops(t *testing.T) {
	m := &merger{}
	m.State = &pb.GroupState{FirstOffset: 2, NextOffset: 12, Snapshot: &api.Snapshot{Offset: 10, CoversBefore: 2}}
	m.Report = &api.RecoverGroupResponse{FirstOffset: 4, NextOffset: 12}
	m.replaceLostSnapshot()
	require.EqualExportedValues(t, []*api.Cursor{{Name: api.LostSnapshotCursor, Offset: 4}}, m.State.Cursors)
}
