package logmerge

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
)

// keyedLog is an applied log with its key records.
type keyedLog struct {
	entries modelLog
	keys    []*pb.KeyRecord
	state   pb.GroupState
}

// addEntry appends an entry of batchCount keyed batches of one record.
func (l *keyedLog) addEntry(day int64, batchCount int, isImport bool) {
	day += 20_000
	l.entries = l.entries.addEntry(2, batchCount)
	entry := l.entries[len(l.entries)-1]
	entry.Body.Batches, entry.Body.TimeUnixMs, entry.Body.TimeUncertaintyMs = nil, day*dayMs, 1
	for index := range batchCount {
		name := fmt.Appendf(nil, "%d/%d", entry.Index, index)
		batch := &pb.Batch{RecordCount: 1, Records: pb.AppendRecord(nil, nil, name), KeyHash: pb.HashKey(name), Digest: name, MetadataHash: 1}
		if isImport {
			batch.ImportFile = &api.ImportFile{Name: []byte("superseded")}
			l.state.PinnedCounts = append(l.state.PinnedCounts, &pb.DailyCount{Day: day, Count: 1})
		}
		entry.Body.Batches = append(entry.Body.Batches, batch)
	}
	entry.Raft.Data, _ = entry.Body.MarshalVT()
	for _, record := range replica.ListEntryKeys(entry) {
		l.state.KeyCount++
		record.Result.Sequence, l.keys = l.state.KeyCount, append(l.keys, record)
	}
	l.state.Index, l.state.NextOffset, l.state.TimeUnixMs = entry.Index, entry.NextOffset, entry.Body.TimeUnixMs
}

type keySink struct {
	recordingSink
	keys []*pb.KeyRecord
}

func (s *keySink) PutKey(record *pb.KeyRecord) error {
	s.keys = append(s.keys, record)
	return nil
}

// mergeCopy merges a copy that has truncated its first truncatedCount entries, and has only storedKeys.
func (l *keyedLog) mergeCopy(t *testing.T, truncatedCount int, storedKeys []*pb.KeyRecord, completeKeyCount uint64) ([]*pb.KeyRecord, *api.RecoverGroupResponse) {
	sources := Sources{Nodes: []Source{newSource(l.entries, l.entries[truncatedCount:], 3), func(context.Context, *pb.SourceRequest) (*pb.SourceResponse, error) {
		response, base, state := pb.NewSourceResponse(), l.entries[:truncatedCount].getLast(), l.state.CloneVT()
		state.FirstOffset = base.NextOffset
		response.Keys, response.Log = storedKeys, &pb.SourceLog{Base: base.ToProto(), FirstOffset: base.NextOffset, State: state, CompleteKeyCount: completeKeyCount}
		return response, nil
	}}}
	described, err := sources.DescribeLog(t.Context())
	require.NoError(t, err)
	sink := &keySink{recordingSink: recordingSink{t: t, records: map[uint64]string{}}}
	result, err := sources.Merge(t.Context(), described, &pb.CloneRequest{}, sink)
	require.NoError(t, err)
	return sink.keys, result.Report
}

func TestMergeRebuildsTheKeysOfKeptEntries(t *testing.T) {
	t.Parallel()
	for seed := range uint64(500) {
		random, log := rand.New(rand.NewPCG(seed, 0)), &keyedLog{}
		for range 8 {
			log.addEntry(0, 1+random.IntN(3), random.IntN(2) == 0)
		}
		truncatedCount, lossPercent := random.IntN(4), random.IntN(5)*25
		var stored, expected []*pb.KeyRecord
		for _, record := range log.keys {
			if random.IntN(100) >= lossPercent {
				stored, expected = append(stored, record), append(expected, record)
			} else if record.Result.Index >= log.entries[truncatedCount].Index {
				expected = append(expected, record)
			}
		}
		actual, report := log.mergeCopy(t, truncatedCount, stored, 0)
		require.True(t, slices.EqualFunc(expected, actual, (*pb.KeyRecord).EqualVT), "seed %d: expected %d keys, got %d", seed, len(expected), len(actual))
		require.EqualValues(t, len(log.keys)-len(expected), report.MissingKeyCount, "seed %d", seed)
	}
}

func TestMergeTellsLostKeysFromPrunedKeys(t *testing.T) {
	t.Parallel()
	// Each of days has one entry with one record. The copy lacks the keys of the record at absentOffset.
	for name, test := range map[string]struct {
		days                           []int64
		isImport                       bool
		truncatedCount                 int
		absentOffset, completeKeyCount uint64
		expectedMissing, expectedLost  uint64
	}{
		"after an unexpired key":     {days: []int64{0, 1, 2}, truncatedCount: 2, absentOffset: 1, expectedMissing: 1, expectedLost: 1},
		"of unknown age":             {days: []int64{0, 1, 2}, truncatedCount: 2, expectedMissing: 1},
		"before an expired key":      {days: []int64{0, 1, 9}, truncatedCount: 2},
		"pruned by a replica":        {days: []int64{0, 8, 9}, truncatedCount: 2, completeKeyCount: 3},
		"expired, with a kept entry": {days: []int64{0, 8, 9}},
		"unexpired import":           {days: []int64{0, 1, 20}, isImport: true, truncatedCount: 2, expectedMissing: 1, expectedLost: 1},
		"expired import":             {days: []int64{0, 20, 31}, isImport: true, truncatedCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			log := &keyedLog{}
			for _, day := range test.days {
				log.addEntry(day, 1, test.isImport)
			}
			stored := slices.DeleteFunc(log.keys, func(record *pb.KeyRecord) bool { return record.Result.Offset == test.absentOffset })
			actual, report := log.mergeCopy(t, test.truncatedCount, stored, test.completeKeyCount)
			require.Len(t, actual, len(stored))
			require.Equal(t, []uint64{test.expectedMissing, test.expectedLost}, []uint64{report.MissingKeyCount, report.LostKeyCount})
		})
	}
}

// An earlier recovery with before_offset has dropped the restore steps, and kept their key records.
func TestMergeReportsAbsentKeysOfRetainedRecordsThatNoEntryHolds(t *testing.T) {
	t.Parallel()
	const restoredCount = 3
	log := &keyedLog{entries: modelLog{}.addEntry(2, restoredCount), state: pb.GroupState{KeyCount: restoredCount, OriginalGroupId: 2}}
	log.addEntry(0, 1, true)
	actual, report := log.mergeCopy(t, 0, nil, 0)
	require.Len(t, actual, len(log.keys))
	require.Equal(t, []uint64{restoredCount, 0}, []uint64{report.MissingKeyCount, report.LostKeyCount})

	_, report = log.mergeCopy(t, 0, log.keys, log.state.KeyCount)
	require.Zero(t, report.MissingKeyCount, "an intact replica has lost no key")
}
