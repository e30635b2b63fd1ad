package replica

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/importer"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// importLog is a key table in memory, and all records of each job.
type importLog struct {
	state       groupState
	keys        logstore.PendingKeys
	records     map[string][]importer.Record
	scanMarks   map[scanKey]uint64
	lookupCount int
}

func newImportLog() *importLog {
	return &importLog{records: map[string][]importer.Record{}, scanMarks: map[scanKey]uint64{}}
}

func (l *importLog) findKey(term logstore.KeyTerm, maxSequence uint64) *pb.KeyRecord {
	l.lookupCount++
	return l.keys.FindLatest(term, maxSequence)
}

func (l *importLog) addKeys(jobID string, keys []*pb.KeyRecord) {
	for _, key := range keys {
		l.keys.Add(key)
	}
	l.records[jobID] = append(l.records[jobID], readImportRecord(keys[0]))
}

// appendFile does what a leader does with request, and returns its verdict.
func (l *importLog) appendFile(request importer.Request) importer.Verdict {
	d := &importDecision{Request: request}
	d.planScans(scanKey{}, l.scanMarks)
	verdict, c := d.decide(l.findKey)
	for _, scan := range d.scans {
		l.scanMarks[scan.scanKey] = scan.clearSequence
	}
	if verdict.AddsID {
		l.addKeys(request.JobID, applyKeyRecords(&l.state, makeIDRecords(&request, c.getKey(verdict.Record.Offset)), 1, 1))
	} else if verdict.State == importer.StateSave {
		batch := &pb.Batch{
			KeyHash: c.hashFileKey(request.File.Name, request.Digest, request.File.Copy), Digest: request.Digest,
			JobId: request.JobID, MetadataHash: 1, ImportFile: pb.TrimImportFile(request.File),
		}
		setEarlierVersion(batch, &verdict)
		l.addKeys(request.JobID, applyKey(&l.state, batch, l.state.NextOffset, 1, 1))
		l.state.NextOffset++
	}
	return verdict
}

// fetchRecords returns what an importer gets for request, and its lookups.
func (l *importLog) fetchRecords(request importer.Request) (records []importer.Record) {
	check := &ImportCheck{JobID: request.JobID, Files: []importer.Request{request}, ReturnsRecords: true}
	check.Lookups = []*api.ImportLookup{{Name: request.File.Name}, {Digest: request.Digest}}
	if len(request.File.Source) > 0 {
		check.Lookups = append(check.Lookups, &api.ImportLookup{Source: request.File.Source})
	}
	response := &api.CheckImportResponse{}
	check.answer(l.findKey, response)
	for _, record := range append(response.Files[0].Matches, response.Candidates...) {
		records = append(records, importer.ReadRecord(record.Result.Offset, record.Digest, record.File))
	}
	return records
}

func drawImportRequest(random *rand.Rand, nextOffset uint64) importer.Request {
	drawText := func(texts ...string) []byte { return []byte(texts[random.IntN(len(texts))]) }
	file := &api.ImportFile{Name: drawText("p", "q", "a/p"), RunId: random.Uint64N(3)}
	if random.IntN(6) > 0 {
		file.Source = fmt.Appendf(nil, "/%s/%s", drawText("a", "b"), drawText("p", "q"))
	}
	if random.IntN(5) == 0 {
		file.Name, file.NameIsId = drawText("x", "y"), true
	}
	if random.IntN(6) == 0 && len(file.Source) > 0 {
		file.ListedPath = []byte("/link")
	}
	if random.IntN(3) == 0 {
		file.CorrectsOffset = new(random.Uint64N(nextOffset + 1))
	}
	request := importer.Request{JobID: string(drawText("", "job")), File: file, Digest: api.ComputeDigest(drawText("", "A", "B", "C"))}
	if random.IntN(3) > 0 {
		request.CheckedOffset, request.HasUncheckedDigest = new(nextOffset-random.Uint64N(min(nextOffset, 2)+1)), random.IntN(4) == 0
	} else if !file.NameIsId && random.IntN(3) == 0 {
		file.SharesName, file.Copy = true, random.Uint32N(2)
	} else if random.IntN(3) == 0 {
		file.Aliases = [][]byte{drawText("p", "q")}
	}
	return request
}

// describeVerdict omits the record of an ambiguity, because any of several may be named.
func describeVerdict(verdict importer.Verdict) string {
	if verdict.Record == nil || verdict.State == importer.StateAmbiguous {
		return verdict.State.String()
	}
	return fmt.Sprint(verdict.State, verdict.Record.Offset, verdict.OriginalOffset, verdict.AddsID)
}

type importCase struct {
	request importer.Request
	records []importer.Record
}

func (c importCase) String() string {
	formatOffset := func(offset *uint64) any {
		if offset == nil {
			return nil
		}
		return *offset
	}
	r := c.request
	text := fmt.Sprintf("job %q, file {%v}, digest %.1x, checked offset %v, %v", r.JobID, r.File, r.Digest, formatOffset(r.CheckedOffset), r.HasUncheckedDigest)
	for _, r := range c.records {
		text += fmt.Sprintf("\n%d after %v: name %q, ID %q, path %q %q, digest %.1x, run %d, copy %d, key-only %v",
			r.Offset, formatOffset(r.EarlierOffset), r.Name, r.ID, r.Path, r.ListedPath, r.Digest, r.RunID, r.Copy, r.IsKeyOnly)
	}
	return text
}

func hasUncheckedCandidate(request importer.Request, records []importer.Record) bool {
	row := request.MakeRow()
	return slices.ContainsFunc(records, func(record importer.Record) bool {
		hasDigest := bytes.Equal(record.Digest, row.Digest) && !bytes.Equal(row.Digest, emptyDigest) && (row.Path != "" || record.Name == row.Name)
		isCandidate := hasDigest || record.Name == row.Name || record.Path != "" && record.Path == row.Path
		isUnchecked := record.Offset >= *request.CheckedOffset || hasDigest && request.HasUncheckedDigest
		return isCandidate && isUnchecked && (record.RunID == 0 || record.RunID != request.File.RunId)
	})
}

func TestCollectedRecordsGiveTheVerdictOfAllRecords(t *testing.T) {
	slow.SkipIfShort(t)
	for seed := range uint64(2000) {
		random, log := rand.New(rand.NewPCG(seed, 1)), newImportLog()
		for step := range 25 {
			request := drawImportRequest(random, log.state.NextOffset)
			all := log.records[request.JobID]
			if !slices.ContainsFunc(all, func(r importer.Record) bool {
				return r.Name == string(request.File.Name) && bytes.Equal(r.Digest, request.Digest)
			}) {
				request.File.Copy = 0 // An importer uses the indexes in order.
			}
			list := importer.List{JobID: request.JobID, Rows: []importer.Row{request.MakeRow()}}
			expected, actual := importer.Decide(list, all)[0], importer.Decide(list, log.fetchRecords(request))[0]
			require.Equal(t, describeVerdict(expected), describeVerdict(actual), "check at seed %d, step %d: %s", seed, step, importCase{request, all})
			expected, actual = importer.DecideCommit(request, all), log.appendFile(request)
			if expected.Cause == importer.CauseUncheckedRecord && actual.State == importer.StateSave && !hasUncheckedCandidate(request, all) {
				continue // A file of the name was checked, and has since got a version that shares nothing with the request.
			}
			require.Equal(t, describeVerdict(expected), describeVerdict(actual), "commit at seed %d, step %d: %s", seed, step, importCase{request, all})
		}
	}
}

func TestAppendsOfEqualFilesNeedLinearLookups(t *testing.T) {
	const fileCount, maxLookupsPerFile = 2000, 40
	for _, isChecked := range []bool{false, true} {
		log := newImportLog()
		for _, expected := range []importer.State{importer.StateSave, importer.StateDuplicate} {
			for index := range uint32(fileCount) {
				request := importer.Request{JobID: "job", Digest: api.ComputeDigest([]byte("A"))}
				request.File = &api.ImportFile{Name: []byte("part"), Source: fmt.Appendf(nil, "/%d/part", index), RunId: 1}
				if isChecked {
					request.CheckedOffset = new(uint64(0))
				} else {
					request.File.SharesName, request.File.Copy = true, index
				}
				require.Equal(t, expected, log.appendFile(request).State)
			}
		}
		require.Less(t, log.lookupCount, 2*fileCount*maxLookupsPerFile, "isChecked=%v", isChecked)
	}
}

func TestConcurrentAppendsOfEqualFilesWithIDsNeedLinearLookups(t *testing.T) {
	const fileCount, maxLookupsPerFile = 500, 40
	log := newImportLog()
	appendFile := func(name string, nameIsID bool, runID uint64) importer.State {
		file := &api.ImportFile{Name: []byte(name), NameIsId: nameIsID, Source: []byte("/" + name), RunId: runID}
		return log.appendFile(importer.Request{JobID: "job", File: file, Digest: api.ComputeDigest([]byte("A")), CheckedOffset: new(uint64(0))}).State
	}
	for index := range uint64(fileCount) {
		require.Equal(t, importer.StateSave, appendFile(fmt.Sprint(index), true, 1+index%2))
	}
	require.Less(t, log.lookupCount, fileCount*maxLookupsPerFile)
	require.Equal(t, importer.StateAmbiguous, appendFile("without-id", false, 2))
}

func TestLookupsArePaged(t *testing.T) {
	const fileCount = 1500
	log, name := newImportLog(), make([]byte, 1000)
	for index := range fileCount {
		file := &api.ImportFile{Name: name, Source: fmt.Append(nil, "/", index), RunId: 1}
		log.appendFile(importer.Request{File: file, Digest: api.ComputeDigest(fmt.Append(nil, index)), CheckedOffset: new(uint64(0))})
	}
	offsets, pageCount := map[uint64]bool{}, 0
	for lookups := []*api.ImportLookup{{Name: name}, {Source: []byte("/absent")}}; len(lookups) > 0; pageCount++ {
		response := &api.CheckImportResponse{}
		(&ImportCheck{Lookups: lookups}).answer(log.findKey, response)
		require.Less(t, response.SizeVT(), maxCandidateBytes+16<<10)
		for _, record := range response.Candidates {
			offsets[record.Result.Offset] = true
		}
		lookups = response.RemainingLookups
	}
	require.Len(t, offsets, fileCount)
	require.Equal(t, 2, pageCount)
}

func TestCorrectionsOfClusterVersion3BelongToOneFile(t *testing.T) {
	log := newImportLog()
	for offset, source := range []string{"/a/p", "/b/p", "/c/p"} {
		file := &api.ImportFile{Name: []byte("p"), Source: []byte(source)}
		if offset > 0 {
			file.CorrectsOffset = new(uint64(offset - 1))
		}
		digest := api.ComputeDigest([]byte(source))
		batch := &pb.Batch{KeyHash: HashKey(api.FormatImportKey("job", file.Name, digest, 0)), Digest: digest, JobId: "job", MetadataHash: 1, ImportFile: file}
		log.addKeys("job", applyKey(&log.state, batch, uint64(offset), 1, 1))
	}
	file := &api.ImportFile{Name: []byte("p"), Source: []byte("/a/p")}
	verdict := log.appendFile(importer.Request{JobID: "job", File: file, Digest: api.ComputeDigest(file.Source), CheckedOffset: new(uint64(3))})
	require.Equal(t, importer.StateConflict, verdict.State)
	require.EqualValues(t, 2, verdict.Record.Offset)
	require.Zero(t, verdict.OriginalOffset)
}

func TestRecordOfClusterVersion1OutlastsALaterOneWithItsKey(t *testing.T) {
	log, digest := newImportLog(), api.ComputeDigest([]byte("A"))
	log.keys.Add(applyKey(&log.state, &pb.Batch{KeyHash: HashKey(api.FormatImportKey("job", []byte("p"), digest, 0)), Digest: digest}, 0, 1, 1)[0])
	log.state.NextOffset++
	var requests []importer.Request
	for _, source := range []string{"/a/p", "/b/p"} {
		requests = append(requests, importer.Request{JobID: "job", File: &api.ImportFile{Name: []byte("p"), Source: []byte(source)}, Digest: digest, CheckedOffset: new(uint64(1))})
	}
	require.Equal(t, importer.StateSave, log.appendFile(requests[1]).State)
	list := importer.List{JobID: "job", Rows: []importer.Row{requests[0].MakeRow(), requests[1].MakeRow()}}
	for offset, verdict := range importer.Decide(list, log.fetchRecords(requests[0])) {
		require.Equal(t, importer.StateDuplicate, verdict.State)
		require.EqualValues(t, offset, verdict.Record.Offset)
	}
	requests[0].JobID = "other"
	require.Empty(t, log.fetchRecords(requests[0]))
}

// Replicas of both releases number the records of an entry alike.
func TestBatchOfReleaseA8ff57ebStoresTheSameRecords(t *testing.T) {
	file := &api.ImportFile{Name: []byte("p"), Source: []byte("/p"), EntryFingerprint: 7, CorrectsOffset: new(uint64(2)), OriginalOffset: new(uint64(1))}
	batch, hashes := &pb.Batch{KeyHash: HashKey("key"), JobId: "job", ImportFile: file}, [][]byte{}
	for _, record := range applyKey(&groupState{}, batch, 3, 1, 1) {
		hashes = append(hashes, record.KeyHash)
	}
	require.Equal(t, [][]byte{
		HashKey("key"), HashKey("\xf8\x03jobp"), HashKey("\xf9\x03job/p"), HashKey("\xfc\x03job\x00\x00\x00\x00\x00\x00\x00\x07"), HashKey("\xfd\x03job\x00\x00\x00\x00\x00\x00\x00\x01"),
	}, hashes)
}
