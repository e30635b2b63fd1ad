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
	"github.com/milvale/sidelog/internal/storage/logstore"
)

var testBase = logstore.Position{Index: 1, Term: 1}

// modelLog holds the entries after testBase.
type modelLog []*logstore.Entry

func (l modelLog) getLast() logstore.Position {
	if len(l) == 0 {
		return testBase
	}
	return l[len(l)-1].Position
}

// addEntry appends an entry whose records name its index and term.
func (l modelLog) addEntry(term uint64, recordCount int) modelLog {
	entry, batch := &logstore.Entry{Position: l.getLast()}, &pb.Batch{RecordCount: uint32(recordCount)}
	entry.Index, entry.Term, entry.NextOffset = entry.Index+1, term, entry.NextOffset+uint64(recordCount)
	for range recordCount {
		batch.Records = pb.AppendRecord(batch.Records, nil, fmt.Appendf(nil, "%d/%d", entry.Index, term))
	}
	entry.Body.Batches = []*pb.Batch{batch}
	data, _ := entry.Body.MarshalVT()
	entry.Raft = logstore.RaftEntry{Data: data}
	return append(slices.Clip(l), entry)
}

func listRecords(t *testing.T, data []byte) (records []string) {
	entry := &logstore.Entry{}
	require.NoError(t, entry.Body.UnmarshalVT(data))
	require.NoError(t, entry.VisitRecords(func(record logstore.Record) bool {
		records = append(records, string(record.Metadata)+string(record.Data))
		return true
	}))
	return records
}

// newSource serves the intact entries of log in pages of pageLength indexes.
func newSource(log, intact modelLog, pageLength uint64) Source {
	described := &pb.SourceLog{Base: testBase.ToProto(), LastIndex: log.getLast().Index, LastTerm: log.getLast().Term, TermOrigins: map[uint64]*pb.TermOrigin{}}
	for i, entry := range log {
		if previous := log[:i].getLast(); previous.Term != entry.Term {
			described.TermOrigins[entry.Term] = &pb.TermOrigin{Index: entry.Index, PreviousTerm: previous.Term}
		}
	}
	return func(_ context.Context, request *pb.SourceRequest) (*pb.SourceResponse, error) {
		response, after := pb.NewSourceResponse(), request.GetEntriesAfterIndex()
		if response.Log = described; after > 0 && after+pageLength < described.LastIndex {
			response.Through = after + pageLength
		}
		for _, entry := range intact {
			if after < entry.Index && entry.Index <= response.Through {
				response.Entries = append(response.Entries, &pb.SourceResponse_StoredEntry{Index: entry.Index, Value: entry.Encode()})
			}
		}
		return response, nil
	}
}

// recordingSink collects the records by offset.
type recordingSink struct {
	Sink
	t       *testing.T
	last    logstore.Position
	records map[uint64]string
}

func (s *recordingSink) SetBase(base logstore.Position) { s.last = base }

func (s *recordingSink) AppendEntry(entry logstore.RaftEntry) error {
	require.Equal(s.t, s.last.Index+1, entry.Index)
	require.LessOrEqual(s.t, s.last.Term, entry.Term)
	s.last.Index, s.last.Term = entry.Index, entry.Term
	for _, record := range listRecords(s.t, entry.Data) {
		s.records[s.last.NextOffset] = record
		s.last.NextOffset++
	}
	return nil
}

// I13: each leader extends a prefix of an earlier log, so the copies hold overwritten entries beside the right ones.
func TestMergeKeepsExactlyTheIntactRecordsOfTheNewestLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		logs, isIntact := []modelLog{nil}, map[*logstore.Entry]bool{}
		var sources Sources
		for term := range uint64(1 + random.IntN(6)) {
			log := logs[random.IntN(len(logs))]
			log = log[:max(len(log)-random.IntN(4), 0)]
			for range 1 + random.IntN(5) {
				log = log.addEntry(term+2, random.IntN(3))
			}
			intact := slices.DeleteFunc(slices.Clone(log), func(*logstore.Entry) bool { return random.IntN(3) == 0 })
			for _, entry := range intact {
				isIntact[entry] = true
			}
			logs, sources.Nodes = append(logs, log), append(sources.Nodes, newSource(log, intact, 1+random.Uint64N(8)))
		}
		described, err := sources.DescribeLog(t.Context())
		require.NoError(t, err)
		sink := &recordingSink{t: t, records: map[uint64]string{}}
		result, err := sources.Merge(t.Context(), described, &pb.CloneRequest{}, sink)
		require.NoError(t, err, "seed %d", seed)

		newest := logs[len(logs)-1]
		for len(newest) > 0 && !isIntact[newest[len(newest)-1]] {
			newest = newest[:len(newest)-1]
		}
		expected, firstIntact := map[uint64]string{}, slices.IndexFunc(newest, func(entry *logstore.Entry) bool { return isIntact[entry] })
		var expectedLost, actualLost []uint64
		for i, entry := range newest {
			for j, record := range listRecords(t, entry.Raft.Data) {
				offset := newest[:i].getLast().NextOffset + uint64(j)
				if !isIntact[entry] {
					record, expectedLost = api.LostRecordMetadata, append(expectedLost, offset)
				}
				if i >= firstIntact {
					expected[offset] = record
				}
			}
		}
		for _, lost := range result.Report.LostOffsets {
			for offset := lost.FirstOffset; offset < lost.NextOffset; offset++ {
				actualLost = append(actualLost, offset)
			}
		}
		require.Equal(t, expected, sink.records, "seed %d", seed)
		require.Equal(t, expectedLost, actualLost, "seed %d", seed)
		require.Nil(t, result.Report.UnverifiedOffsets, "seed %d", seed)
		require.Equal(t, newest.getLast().NextOffset, result.Report.NextOffset, "seed %d", seed)
		require.Len(t, expected, int(result.Report.NextOffset-result.Report.FirstOffset), "seed %d", seed)
	}
}

// Entry 3 of term 2 was overwritten in term 3. The only intact copy of that index is the overwritten one.
func TestMergeWithoutTermListsReportsWhatItCannotVerify(t *testing.T) {
	t.Parallel()
	common := modelLog{}.addEntry(2, 1)
	newest := common.addEntry(3, 1).addEntry(4, 1)
	tryMerge := func(recordCount int, request *pb.CloneRequest) (map[uint64]string, *api.RecoverGroupResponse, error) {
		stale := common.addEntry(2, recordCount)
		sources := Sources{Nodes: []Source{newSource(stale, stale, 8), newSource(newest, newest[2:], 8)}}
		described, err := sources.DescribeLog(t.Context())
		require.NoError(t, err)
		described.TermOrigins = nil
		sink := &recordingSink{t: t, records: map[uint64]string{}}
		result, err := sources.Merge(t.Context(), described, request, sink)
		return sink.records, result.Report, err
	}
	mergeWithOverwritten := func(recordCount int) (map[uint64]string, *api.RecoverGroupResponse) {
		_, preview, err := tryMerge(recordCount, &pb.CloneRequest{})
		require.NoError(t, err)
		records, report, err := tryMerge(recordCount, &pb.CloneRequest{Group: &pb.Descriptor{}, AcceptUnverified: true})
		require.NoError(t, err)
		require.True(t, preview.EqualVT(report))
		return records, report
	}
	t.Run("matching offsets", func(t *testing.T) {
		records, report := mergeWithOverwritten(1)
		require.Equal(t, map[uint64]string{0: "2/2", 1: "3/2", 2: "4/4"}, records)
		require.True(t, report.UnverifiedOffsets.EqualVT(&api.OffsetRange{NextOffset: 2}), "%v", report)
	})
	t.Run("the overwritten record is not kept", func(t *testing.T) {
		for recordCount, expected := range map[int]string{1: `\[0, 2\).*keeps them`, 2: `\[0, 3\).*counts them as lost`} {
			_, _, err := tryMerge(recordCount, &pb.CloneRequest{Group: &pb.Descriptor{}, FillLost: true})
			require.Equal(t, api.Code_CODE_DAMAGED, api.GetCode(err))
			require.Regexp(t, expected, err.Error())
		}
	})
	t.Run("contradicting offsets", func(t *testing.T) {
		records, report := mergeWithOverwritten(2)
		require.Equal(t, map[uint64]string{2: "4/4"}, records)
		require.Equal(t, "[0, 2)", api.FormatOffsetRanges(report.LostOffsets))
		require.Nil(t, report.UnverifiedOffsets)
	})
}

// The copy got entry 3 from a peer that had trimmed it, and lacks the truncation's own entry.
func TestMergeTruncatesBeforeTheRetainedRecordsOfATrimmedEntry(t *testing.T) {
	t.Parallel()
	log := modelLog{}.addEntry(2, 2).addEntry(2, 1)
	log[1].NextOffset, log[1].Body.Batches[0].RecordCount, log[1].Body.Batches[0].TrimmedCount = 6, 4, 3
	log[1].Raft.Data, _ = log[1].Body.MarshalVT()
	sources := Sources{Nodes: []Source{newSource(log, log, 8)}}
	described, err := sources.DescribeLog(t.Context())
	require.NoError(t, err)
	result, err := sources.Merge(t.Context(), described, &pb.CloneRequest{}, &recordingSink{t: t, records: map[uint64]string{}})
	require.NoError(t, err)
	require.Equal(t, []uint64{5, 6, 5, 2}, []uint64{result.Report.FirstOffset, result.Report.NextOffset, result.State.FirstOffset, result.State.TruncatedIndex})
	require.Empty(t, result.Report.LostOffsets)
}

// Both logs end inside their truncated records: one at before_offset, and one because its only entry is lost.
func TestMergeReusesNoTruncatedOffset(t *testing.T) {
	t.Parallel()
	trimmed, lost := modelLog{}.addEntry(2, 2).addEntry(2, 1), modelLog{}.addEntry(2, 6)
	trimmed[1].NextOffset, trimmed[1].Body.Batches[0].RecordCount, trimmed[1].Body.Batches[0].TrimmedCount = 6, 4, 3
	trimmed[1].Raft.Data, _ = trimmed[1].Body.MarshalVT()
	for name, test := range map[string]struct {
		source       Source
		firstOffset  uint64
		beforeOffset *uint64
	}{
		"trimmed": {newSource(trimmed, trimmed, 8), 0, new(uint64(4))},
		"lost":    {newSource(lost, nil, 8), 5, nil},
	} {
		t.Run(name, func(t *testing.T) {
			sources := Sources{Nodes: []Source{test.source}}
			described, err := sources.DescribeLog(t.Context())
			require.NoError(t, err)
			described.FirstOffset = test.firstOffset
			result, err := sources.Merge(t.Context(), described, &pb.CloneRequest{BeforeOffset: test.beforeOffset}, &recordingSink{t: t, records: map[uint64]string{}})
			require.NoError(t, err)
			require.Equal(t, []uint64{5, 5}, []uint64{result.Report.FirstOffset, result.Report.NextOffset})
		})
	}
}

// addedIDSink also collects the offsets of the records that get an ID.
type addedIDSink struct {
	recordingSink
	offsets []uint64
}

func (s *addedIDSink) AppendEntry(entry logstore.RaftEntry) error {
	body := &pb.Entry{}
	require.NoError(s.t, body.UnmarshalVT(entry.Data))
	for _, key := range body.Command.GetAddImportId().GetKeys() {
		s.offsets = append(s.offsets, key.Result.Offset)
	}
	return s.recordingSink.AppendEntry(entry)
}

func TestMergeDropsAddedIDOfLostRecord(t *testing.T) {
	t.Parallel()
	log := modelLog{}.addEntry(2, 1).addEntry(2, 1)
	for offset := range uint64(2) {
		log = log.addEntry(2, 0)
		entry, key := log[len(log)-1], &pb.KeyRecord{KeyHash: make([]byte, len(logstore.KeyHash{})), Result: &pb.AppendResult{Offset: offset}}
		entry.Body.Batches, entry.Body.Command = nil, &pb.Command{Kind: &pb.Command_AddImportId{AddImportId: &pb.KeyRecords{Keys: []*pb.KeyRecord{key}}}}
		entry.Raft.Data, _ = entry.Body.MarshalVT()
	}
	sources := Sources{Nodes: []Source{newSource(log, slices.Delete(slices.Clone(log), 1, 2), 8)}}
	described, err := sources.DescribeLog(t.Context())
	require.NoError(t, err)
	sink := &addedIDSink{recordingSink: recordingSink{t: t, records: map[uint64]string{}}}
	_, err = sources.Merge(t.Context(), described, &pb.CloneRequest{}, sink)
	require.NoError(t, err)
	require.Equal(t, []uint64{0}, sink.offsets)
}
