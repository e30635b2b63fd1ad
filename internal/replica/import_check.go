package replica

import (
	"cmp"
	"math"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/importer"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// A response takes no further candidates once it has about maxCandidateBytes of them, or its lookups have read maxLookupRecordCount records.
const (
	maxCandidateBytes    = 1 << 20
	maxLookupRecordCount = 1 << 14
)

// ImportCheck is a validated api.CheckImportRequest. Its memory must not change, even after its answer.
type ImportCheck struct {
	JobID                         string
	Files                         []importer.Request
	Lookups                       []*api.ImportLookup
	ReturnsRecords, RenewsRecords bool
}

// CheckImport passes done the answer to check, and a view whose records the answer covers. It is linearizable.
func (s *Set) CheckImport(target Target, check *ImportCheck, done func(*api.CheckImportResponse, *View, *api.Error)) {
	s.read(target, api.Consistency_CONSISTENCY_LEADER, func(r *replica, refusal *api.Error) {
		if refusal == nil && !s.Store.HasImportIndex() {
			refusal = r.newUnindexedError()
		}
		if refusal != nil {
			done(nil, nil, refusal)
			return
		}
		// The first run of the read gives the answer, so a large one does not delay the Set.
		view, response := r.makeView(), &api.CheckImportResponse{}
		var dueBlocks []uint64
		read := &KeyRead{queries: []func(keyFinder){func(find keyFinder) {
			if keys := check.answer(find, response); check.RenewsRecords {
				dueBlocks = listDueBlocks(find, keys, view.Now.LatestUnixMs)
			}
		}}}
		read.done = func(refusal *api.Error) {
			if refusal != nil {
				done(nil, nil, refusal)
				return
			}
			r.leader.keys.dropRead(read)
			s.renewBlocks(target, dueBlocks, func(err *api.Error) { done(response, view, err) })
		}
		r.leader.keys.startRead(r, read)
	})
}

// answer fills response, and returns the records that its files match.
func (check *ImportCheck) answer(find keyFinder, response *api.CheckImportResponse) (keys []*pb.KeyRecord) {
	for _, request := range check.Files {
		if !check.ReturnsRecords {
			result, c := predictAppend(find, request)
			response.Files, keys = append(response.Files, result), append(keys, c.keys...)
			continue
		}
		c, result := newRecordCollector(find, check.JobID), &api.ImportCheck{}
		c.addMatches(request.File)
		c.addKeyOnlyRecords(request.File, request.Digest)
		for _, key := range c.keys {
			record := describeImportRecord(key)
			record.HasOtherMetadata = hasOtherMetadata(key, request.MetadataHash)
			result.Matches = append(result.Matches, record)
		}
		response.Files, keys = append(response.Files, result), append(keys, c.keys...)
	}
	check.answerLookups(find, response)
	return keys
}

func (check *ImportCheck) answerLookups(find keyFinder, response *api.CheckImportResponse) {
	c, sizeBytes, readCount := newRecordCollector(find, check.JobID), 0, 0
	for index, lookup := range check.Lookups {
		term := c.makeLookupTerm(lookup)
		for key := range find.list(term, cmp.Or(lookup.MaxSequence, math.MaxUint64)) {
			if readCount++; sizeBytes >= maxCandidateBytes || readCount > maxLookupRecordCount {
				continued := lookup.CloneVT()
				continued.MaxSequence = key.Result.GetSequence()
				response.RemainingLookups = append([]*api.ImportLookup{continued}, check.Lookups[index+1:]...)
				return
			}
			if c.isOfJob(term, key) {
				c.add(key)
			}
			for _, added := range c.keys[len(response.Candidates):] {
				record := describeImportRecord(added)
				response.Candidates, sizeBytes = append(response.Candidates, record), sizeBytes+record.SizeVT()
			}
		}
	}
}

func (c *recordCollector) makeLookupTerm(lookup *api.ImportLookup) logstore.KeyTerm {
	switch {
	case len(lookup.Digest) > 0:
		return makeTerm(logstore.TermDigest, lookup.Digest)
	case len(lookup.Source) > 0:
		return c.makeSourceTerm(lookup.Source)
	default:
		return c.makeNameTerm(logstore.TermHistory, lookup.Name)
	}
}

func describeImportRecord(key *pb.KeyRecord) *api.ImportRecord {
	return &api.ImportRecord{Result: key.MakeDuplicateResponse(), File: key.ImportFile, Digest: key.Digest, TimeUnixMs: key.TimeUnixMs}
}

var checkStates = map[importer.State]api.ImportCheck_State{
	importer.StateSave:        api.ImportCheck_STATE_MISSING,
	importer.StateDuplicate:   api.ImportCheck_STATE_SAVED,
	importer.StateNeedsDigest: api.ImportCheck_STATE_DIGEST_REQUIRED,
	importer.StateConflict:    api.ImportCheck_STATE_CONFLICT,
	importer.StateAmbiguous:   api.ImportCheck_STATE_AMBIGUOUS,
}

// predictAppend returns what an append of the file without a checked offset would find.
func predictAppend(find keyFinder, request importer.Request) (*api.ImportCheck, *recordCollector) {
	d := &importDecision{Request: request}
	verdict, c := d.decide(find)
	check := &api.ImportCheck{State: checkStates[verdict.State], LacksId: verdict.AddsID}
	if len(request.Digest) == 0 && verdict.State != importer.StateNeedsDigest {
		check.Digest = d.findDigest(c)
	}
	if named := find.get(deriveKey(keyKindImportName, request.JobID, request.File.Name)); named != nil {
		check.LatestOffset = new(named.Result.GetOffset())
	}
	if verdict.State != importer.StateSave && verdict.Record != nil {
		key := c.getKey(verdict.Record.Offset)
		if check.Result = key.MakeDuplicateResponse(); key.MetadataHash != 0 {
			check.SavedAs = key.ImportFile
		}
	}
	if row := request.MakeRow(); verdict.IsRefusal() {
		check.Reason = verdict.DescribeRefusal(request.JobID, &row)
	}
	return check, c
}
