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
	described.Merge(&pb.SourceLog{CommitIndex: 2, State: &pb.GroupState{Index: 4}, CommittedIndexes: map[uint64]uint64{2: 2, 3: 4}})
	sink := &recordingSink{t: t, records: map[uint64]string{}}
	result, err := sources.Merge(t.Context(), described, &pb.CloneRequest{}, sink)
	require.NoError(t, err)
	require.Equal(t, map[uint64]string{0: "2/2", 1: "3/2"}, sink.records)
	require.EqualValues(t, 1, result.Report.CommittedOffset)
	require.True(t, result.Report.UnverifiedOffsets.EqualVT(&api.OffsetRange{FirstOffset: 1, NextOffset: 2}), "%v", result.Report)
}

func TestInheritedKeyOfALaterTermDropsNoCommittedEntry(t *testing.T) {
	t.Parallel()
	log := modelLog{}.addEntry(2, 1).addEntry(2, 1).addEntry(2, 1)
	sources := Sources{Nodes: []Source{newSource(log, log, 8)}}
	described, err := sources.DescribeLog(t.Context())
	require.NoError(t, err)
	described.Merge(&pb.SourceLog{CommitIndex: 4, CommittedIndexes: map[uint64]uint64{6: 3}})
	sink := &recordingSink{t: t, records: map[uint64]string{}}
	_, err = sources.Merge(t.Context(), described, &pb.CloneRequest{}, sink)
	require.NoError(t, err)
	require.Len(t, sink.records, 3)
	require.EqualValues(t, 6, described.GetMaxTerm())
}

// keyCountingSink accepts only keys.
type keyCountingSink struct {
	Sink
	keyCount int
}

func (s *keyCountingSink) PutKey(*pb.KeyRecord) error {
	s.keyCount++
	return nil
}

func TestKeyOfALostTermDoesNotVouchForTheRecordThatItOverwrote(t *testing.T) {
	t.Parallel()
	// Offset 0 has committed, so its key can only be an added import ID.
	for offset, expectedCount := range []int{1, 0} {
		sink := &keyCountingSink{}
		m := &merger{request: &pb.CloneRequest{}, log: &pb.SourceLog{LastTerm: 2, CommitIndex: 2}, sink: sink}
		m.State, m.Report, m.last.NextOffset = &pb.GroupState{Index: 4, KeyCount: 1}, &api.RecoverGroupResponse{CommittedOffset: 1}, 2
		require.NoError(t, m.addKey(&pb.KeyRecord{Result: &pb.AppendResult{Sequence: 1, Offset: uint64(offset), Index: 4, Term: 3}}))
		require.Equal(t, expectedCount, sink.keyCount, "offset %d", offset)
	}
}
